package com.finchpost.replica.lookup;

import static com.finchpost.transport.MemoryAccount.UNLIMITED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.transport.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SectionDifferenceTest {
    private static final Query QUERY =
            Query.of(KeyRange.ofPrefix(TestOrigin.createKey(0, 0).partitionHash(), "review/", 20));

    private static final MemoryAccount EXHAUSTED = new MemoryAccount() {
        @Override
        public boolean tryCharge(long byteCount) {
            return false;
        }

        @Override
        public MemoryAccount fork() {
            return this;
        }

        @Override
        public void close() {}
    };

    private final Random random = new Random(1);
    private final Map<RecordKey, Bytes> records = new HashMap<>();

    @Test
    void differenceReproducesTheSectionAfterRandomEdits() throws Exception {
        int differenceCount = 0;
        for (int round = 0; round < 300; round++) {
            SectionBase base = createBase();
            for (int count = random.nextInt(6); count > 0; count--) {
                if (random.nextInt(3) == 0) {
                    records.remove(TestOrigin.createKey(random.nextInt(3), random.nextInt(40)));
                } else {
                    putReview(random.nextInt(3), random.nextInt(40), random.nextInt(1000));
                }
            }
            byte[] response = encodeResponse(base, UNLIMITED);

            assertThat(CompressedBlock.compressIfUncompressed(base.decodeResponse(response, UNLIMITED)))
                    .isEqualTo(encodeSection());
            differenceCount += SectionDifference.isDifference(response) ? 1 : 0;
        }
        assertThat(differenceCount).isGreaterThan(250);
    }

    @Test
    void newReviewCostsLittleMoreThanItsValue() throws Exception {
        putReviews(700);
        SectionBase base = createBase();
        putReview(0, 0, 700);

        assertThat(encodeSection().length).isGreaterThan(14_000);
        assertThat(encodeResponse(base, UNLIMITED).length).isBetween(700, 1000);
        assertThat(base.getFingerprints().length).isLessThan(200);
    }

    @Test
    void sectionAboveTheSizeLimitIsSentWholeAndIsNoBase() throws Exception {
        putReviews(6000);
        SectionBase base = createBase();
        putReview(0, 1, 30_000);

        assertThat(encodeResponse(base, UNLIMITED)).isEqualTo(encodeSection());
        assertThat(SectionBase.fromSection(encodeSection(), QUERY, UNLIMITED)).isNull();
    }

    @Test
    void everyStepIsChargedToTheMemoryAccount() throws Exception {
        putReviews(700);
        SectionBase base = createBase();
        byte[] difference = encodeResponse(base, UNLIMITED);

        assertThat(SectionBase.fromSection(encodeSection(), QUERY, EXHAUSTED)).isNull();
        assertThat(encodeResponse(base, EXHAUSTED)).isEqualTo(encodeSection());
        assertThatThrownBy(() -> base.decodeResponse(difference, EXHAUSTED))
                .isInstanceOf(MemoryAccount.RefusedException.class);
    }

    @Test
    void differenceCannotExpandBeyondItsDeclaredLength() {
        putReviews(700);
        // content_length 100, and three references to items of the base.
        byte[] difference = {2, 100, 0, 7, 0, 5, 0, 6, 0, 7, 0};

        assertThatThrownBy(() -> createBase().decodeResponse(difference, UNLIMITED))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("content_length 100");
    }

    private void putReviews(int valueBytes) {
        for (int reviewIndex = 1; reviewIndex <= 30; reviewIndex++) {
            putReview(0, reviewIndex, valueBytes);
        }
    }

    private void putReview(int companyIndex, int reviewIndex, int valueBytes) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        records.put(TestOrigin.createKey(companyIndex, reviewIndex), Bytes.wrap(value));
    }

    private byte[] encodeSection() {
        return BucketSection.encode(
                new ReferenceTree(0, records).proveBucket(QUERY.splitByBucket(0).getFirst()), QUERY);
    }

    private SectionBase createBase() {
        return requireNonNull(SectionBase.fromSection(encodeSection(), QUERY, UNLIMITED));
    }

    private byte[] encodeResponse(SectionBase base, MemoryAccount memory) throws VerificationException {
        return SectionDifference.fromFingerprints(base.getFingerprints())
                .encodeResponse(encodeSection(), QUERY, memory);
    }
}
