package com.finchpost.replica.lookup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.MemoryAccount;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All partitions of these tests are in bucket 0. */
class SectionCacheTest extends OriginTestBase {
    private static final int SORT_KEY_COUNT = 6;

    private SectionCache cache;
    private int sliceCount = 1;
    private boolean forwardsMostLookups;

    @BeforeEach
    void createCache() {
        cache = new SectionCache(origin.getCache(), origin.getReplica(), () -> forwardsMostLookups);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "12, 1", "96, 1", "96, 16", "96, 1000"})
    void sectionsEqualTheStoresProofsUnderRandomEdits(int partitionCount, int sliceCount) throws VerificationException {
        this.sliceCount = sliceCount;
        origin.sealVersion(IntStream.range(0, sliceCount > 1 ? partitionCount / 2 : 0)
                .mapToObj(index -> createPut(index, 0, "a"))
                .toList());
        List<Query> queries = Stream.generate(() -> createRandomQuery(partitionCount))
                .limit(100)
                .toList();
        int hitCount = 0;
        for (int version = 0; version < 40; version++) {
            origin.sealVersion(Stream.generate(() -> createRandomMutation(partitionCount))
                    .limit(3)
                    .toList());
            for (Query query : queries) {
                hitCount += verifySection(query) ? 1 : 0;
                assertThat(verifySection(query)).as("repeated query is cached").isTrue();
            }
        }
        assertThat(hitCount).isPositive();
    }

    @Test
    void editInvalidatesOnlyItsOwnPartition() throws VerificationException {
        origin.sealVersion(List.of(createPut(0, 1, "a"), createPut(1, 1, "b")));
        assertThat(verifySection(createFullQuery(0))).isFalse();
        assertThat(verifySection(createFullQuery(1))).isFalse();

        origin.sealVersion(List.of(createPut(1, 1, "c")));

        assertThat(verifySection(createFullQuery(2)))
                .as("first absence reads the outline")
                .isFalse();
        assertThat(verifySection(createFullQuery(3))).as("second absence").isTrue();
        assertThat(verifySection(createFullQuery(0))).as("unchanged partition").isTrue();
        Query lastRecord = Query.of(KeyRange.ofPoint(new RecordKey(createPartition(1), createSortKey(1))));
        assertThat(verifySection(lastRecord)).as("short last record").isTrue();
        assertThat(verifySection(createFullQuery(1))).as("edited partition").isFalse();
    }

    @Test
    void nodeThatForwardsMostLookupsKeepsPartitionProofsOnTheHeap() throws VerificationException {
        origin.sealVersion(List.of(createPut(0, 1, "a"), createPut(1, 1, "b")));
        forwardsMostLookups = true;
        assertThat(verifySection(createFullQuery(2))).as("outline").isFalse();
        long outlineBytes = origin.getCache().getWrittenBytes();
        assertThat(outlineBytes).isPositive();

        assertThat(verifySection(createFullQuery(0))).isFalse();
        assertThat(verifySection(createFullQuery(0))).as("repeated query").isTrue();
        assertThat(origin.getCache().getWrittenBytes()).isEqualTo(outlineBytes);

        forwardsMostLookups = false;
        assertThat(verifySection(createFullQuery(1))).isFalse();
        assertThat(origin.getCache().getWrittenBytes()).isGreaterThan(outlineBytes);
    }

    @Test
    void editInALargeBucketInvalidatesOnlyItsOwnPartition() throws VerificationException {
        sliceCount = 16;
        origin.sealVersion(IntStream.range(0, 3 * OutlineBuilder.MAX_PARTITIONS)
                .mapToObj(index -> createPut(index, 1, "a"))
                .toList());
        assertThat(verifySection(createFullQuery(0))).isFalse();

        origin.sealVersion(List.of(createPut(1, 1, "b")));

        assertThat(verifySection(createFullQuery(10 * sliceCount)))
                .as("first absence in the slice")
                .isFalse();
        assertThat(verifySection(createFullQuery(11 * sliceCount)))
                .as("second absence")
                .isTrue();
        assertThat(verifySection(createFullQuery(0))).as("unchanged partition").isTrue();
        assertThat(verifySection(Query.of(KeyRange.ofPrefix(BucketOutline.PRUNED_BEFORE, "", 20))))
                .isFalse();
    }

    @Test
    void fragmentIsReusedOnlyWhileItsValuesAreUnchanged() throws VerificationException {
        origin.sealVersion(List.of(createPut(0, 1, "review ".repeat(200))));
        PartitionProof first = proveAfterEdit(createPut(0, 2, "4.1"), null);
        PartitionProof second = proveAfterEdit(createPut(0, 2, "4.2"), first);
        PartitionProof third = proveAfterEdit(createPut(0, 1, "edited ".repeat(200)), second);

        assertThat(second.fragment()).isSameAs(first.fragment());
        assertThat(second.suffix()).isNotEqualTo(first.suffix());
        assertThat(third.fragment().encoded()).isNotEqualTo(first.fragment().encoded());
    }

    @Test
    void valuesOfAnOutdatedFragmentAreNotReadAgain() throws VerificationException {
        origin.sealVersion(List.of(createPut(0, 1, "removed ".repeat(200))));
        PartitionProof outdated = proveAfterEdit(createPut(0, 2, "retained ".repeat(200)), null);
        PartitionProof expected =
                proveAfterEdit(new Mutation.Delete(createPut(0, 1, "").key()), null);
        try (StoreSnapshot withValue = origin.getStore().openSnapshot()) {
            origin.sealVersion(List.of(new Mutation.DeletePartition(createPartition(0))));
            try (StoreSnapshot withoutValue = origin.getStore().openSnapshot()) {
                PartitionProof actual = provePartition(withValue, withoutValue, outdated);

                assertThat(actual.fragment().encoded())
                        .isEqualTo(expected.fragment().encoded());
            }
        }
    }

    @Test
    void smallPartitionIsRebuiltOnlyFromTheValuesOfItsOutline() throws VerificationException {
        origin.sealVersion(List.of(
                createPut(0, 1, "first ".repeat(100)), createPut(0, 2, "second ".repeat(100)), createPut(0, 3, "4.1")));
        assertThat(verifySection(createFullQuery(0))).isFalse();
        try (StoreSnapshot original = origin.getStore().openSnapshot()) {
            BucketOutline outline = OutlineBuilder.buildOutline(
                    requireNonNull(original.getTrie(TreeId.DATA, 0)), BucketOutline.OVERSIZED);
            assertThat(outline.rebuildPartition(0, original)).isNotNull();

            Mutation.Put edit = createPut(0, 2, "edited ".repeat(100));
            for (Mutation mutation : List.of(edit, new Mutation.Delete(edit.key()))) {
                origin.sealVersion(List.of(mutation));
                try (StoreSnapshot edited = origin.getStore().openSnapshot()) {
                    assertThat(outline.rebuildPartition(0, edited)).isNull();
                }
            }
        }
    }

    @Test
    void partitionTooDeepForAnOutlineIsServed() throws VerificationException {
        origin.sealVersion(IntStream.range(0, 255 * Byte.SIZE)
                .mapToObj(bit -> {
                    byte[] sortKey = new byte[255];
                    sortKey[bit / Byte.SIZE] = (byte) (1 << (bit % Byte.SIZE));
                    return TestOrigin.createPut(new RecordKey(createPartition(0), Bytes.wrap(sortKey)), "a");
                })
                .toList());

        assertThat(verifySection(createFullQuery(0))).isFalse();
        assertThat(verifySection(createFullQuery(1))).isFalse();
    }

    private PartitionProof proveAfterEdit(Mutation edit, @Nullable PartitionProof outdated)
            throws VerificationException {
        origin.sealVersion(List.of(edit));
        try (StoreSnapshot snapshot = origin.getStore().openSnapshot()) {
            return provePartition(snapshot, snapshot, outdated);
        }
    }

    private PartitionProof provePartition(
            StoreSnapshot trieSource, StoreSnapshot valueSource, @Nullable PartitionProof outdated) {
        return PartitionProver.provePartition(
                leaves -> valueSource.readAdjacentValues(TreeId.DATA, leaves),
                requireNonNull(trieSource.getTrie(TreeId.DATA, 0)),
                createFullQuery(0),
                outdated);
    }

    /** Checks the section of {@code query} at the latest version, and returns whether it was cached. */
    private boolean verifySection(Query query) throws VerificationException {
        try (StoreSnapshot snapshot = requireNonNull(origin.getReplica().acquireLatestSnapshot())) {
            BucketQuery bucket = new BucketQuery(0, query);
            Hash bucketHash = snapshot.getBucketHash(TreeId.DATA, 0);
            List<byte[]> cached = cache.findSection(TreeId.DATA, bucket, bucketHash);
            List<byte[]> buffers =
                    cached != null ? cached : cache.readSection(snapshot, TreeId.DATA, bucket, MemoryAccount.UNLIMITED);
            byte[] section = com.google.common.primitives.Bytes.concat(buffers.toArray(byte[][]::new));
            assertThat(BucketSection.verify(section, query, bucketHash)).hasSameSizeAs(query.ranges());
            assertThat(CompressedBlock.decode(section, query.getMaxAnswerBytes()))
                    .isEqualTo(ProofCodec.forQuery(query).encode(snapshot.prove(TreeId.DATA, 0, query.ranges())));
            return cached != null;
        }
    }

    private Query createRandomQuery(int partitionCount) {
        int partitionIndex = random.nextInt(partitionCount + 2);
        return new Query(Stream.generate(() -> {
                    int low = random.nextInt(SORT_KEY_COUNT);
                    return new KeyRange(
                            createPartition(random.nextInt(10) == 0 ? 0 : partitionIndex),
                            createSortKey(low),
                            createSortKey(random.nextInt(low, SORT_KEY_COUNT + 1)),
                            random.nextInt(1, SORT_KEY_COUNT));
                })
                .limit(random.nextInt(1, 4))
                .toList());
    }

    private Mutation createRandomMutation(int partitionCount) {
        Mutation.Put put = createPut(
                random.nextInt(partitionCount), random.nextInt(SORT_KEY_COUNT), "review ".repeat(random.nextInt(2000)));
        return switch (random.nextInt(5)) {
            case 0 -> new Mutation.Delete(put.key());
            case 1 -> TestOrigin.createRandomPut(put.key(), random.nextInt(1000), random);
            case 2 -> TestOrigin.createRandomPut(put.key(), random.nextInt(100), random);
            default -> put;
        };
    }

    private Query createFullQuery(int partitionIndex) {
        return Query.of(KeyRange.ofPrefix(createPartition(partitionIndex), "", 20));
    }

    private Mutation.Put createPut(int partitionIndex, int sortKeyIndex, String value) {
        return TestOrigin.createPut(new RecordKey(createPartition(partitionIndex), createSortKey(sortKeyIndex)), value);
    }

    private Hash createPartition(int index) {
        return new Hash(
                (long) (index % sliceCount) << (Long.SIZE - OutlineBuilder.SLICE_BITS),
                Hash.digest(new byte[] {(byte) index}).word0(),
                0,
                0);
    }

    private static Bytes createSortKey(int index) {
        return Bytes.ofUtf8("review/" + index);
    }
}
