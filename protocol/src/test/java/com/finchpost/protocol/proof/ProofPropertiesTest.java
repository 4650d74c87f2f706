package com.finchpost.protocol.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.version.SignedRoot;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ProofPropertiesTest {
    private static final TestNetwork NETWORK = TestNetwork.create();

    /** Few symbols and short keys make prefixes, equal bounds and adjacent keys common. */
    private static final byte[] KEY_BYTES = {0x00, 0x01, 0x7F, (byte) 0x80, (byte) 0xFF};

    @Property(tries = 500, seed = "1")
    void honestAnswerEqualsTheSortedMap(@ForAll long seed) throws VerificationException {
        var random = new Random(seed);
        ReferenceTree tree = generateTree(random, random.nextInt(4), random.nextInt(120));
        Query query = generateQuery(random, 1 + random.nextInt(8));

        VerifiedAnswer answer =
                verifyAnswer(query, tree.encodeAnswer(NETWORK.signRoot(1, 0, tree), TreeId.DATA, query));

        assertMatchesModel(answer.results(), tree, query);
        assertThat(Query.decode(query.encode())).isEqualTo(query);
    }

    @Property(tries = 100, seed = "2")
    void cursorsVisitEveryRecordOnce(@ForAll long seed) throws VerificationException {
        var random = new Random(seed);
        ReferenceTree tree = generateTree(random, 1, 120);
        SignedRoot root = NETWORK.signRoot(1, 0, tree);
        KeyRange range = generateRange(random);

        List<ProofNode.ValueLeaf> visited = new ArrayList<>();
        for (Bytes cursor = range.low(); cursor != null; ) {
            Query query = Query.of(range.withLow(cursor));
            RangeResult page = verifyAnswer(query, tree.encodeAnswer(root, TreeId.DATA, query))
                    .results()
                    .getFirst();
            visited.addAll(page.records());
            cursor = page.cursor();
        }

        assertThat(visited)
                .isEqualTo(tree.evaluateRange(new KeyRange(range.partitionHash(), range.low(), range.high(), 128)));
    }

    @Property(tries = 60, seed = "3")
    void everyPruningIsRejectedOrGivesTheRightResult(@ForAll long seed) {
        var random = new Random(seed);
        ReferenceTree tree = generateTree(random, 0, 1 + random.nextInt(7));
        List<ProofNode> prunings = listPrunings(tree.buildBucket(0));

        for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
            Query query = generateQuery(random, 1 + random.nextInt(2));
            int acceptedCount = 0;
            for (ProofNode pruning : prunings) {
                byte[] section = CompressedBlock.encodeUncompressed(
                        ProofCodec.forQuery(query).encode(pruning));
                try {
                    assertMatchesModel(BucketSection.verify(section, query, tree.getRoot()), tree, query);
                    acceptedCount++;
                } catch (VerificationException e) {
                    assertThat(e.getReason()).isEqualTo(RejectionReason.BAD_PROOF);
                }
            }
            assertThat(acceptedCount).isPositive();
        }
    }

    @Property(tries = 12, seed = "4")
    void everySingleByteChangeOfAProofIsRejected(@ForAll long seed) throws VerificationException {
        var random = new Random(seed);
        ReferenceTree tree = generateTree(random, 2, random.nextInt(30));
        SignedRoot root = NETWORK.signRoot(1, 0, tree);
        Query query = generateQuery(random, 1 + random.nextInt(2));
        byte[] answer = tree.encodeAnswer(
                root,
                TreeId.DATA,
                query,
                bucket -> CompressedBlock.encodeUncompressed(
                        ProofCodec.forQuery(bucket.query()).encode(tree.proveBucket(bucket))));

        assertEveryByteChangeRejected(query, answer, 3 + root.getEncoded().length());
    }

    @Test
    void everySingleByteChangeOfASignedRootIsRejected() throws VerificationException {
        var tree = new ReferenceTree(0, Map.of());
        Query query = generateQuery(new Random(5), 1);

        assertEveryByteChangeRejected(query, tree.encodeAnswer(NETWORK.signRoot(1, 0, tree), TreeId.DATA, query), 0);
    }

    private static void assertEveryByteChangeRejected(Query query, byte[] answer, int firstOffset)
            throws VerificationException {
        // With the root as its floor, the client verifies a signature only when the root changes.
        var rules = new AcceptanceRules(
                new TrustState(NETWORK.trustRoot(), verifyAnswer(query, answer).root()), InstantSource.system());
        for (int offset = firstOffset; offset < answer.length; offset++) {
            for (int mask = 1; mask < 256; mask++) {
                byte[] changed = answer.clone();
                changed[offset] ^= (byte) mask;
                assertThrows(
                        VerificationException.class,
                        () -> rules.verifyAnswer(TreeId.DATA, query, Answer.decode(changed)),
                        "offset " + offset + ", mask " + mask);
            }
        }
    }

    private static List<ProofNode> listPrunings(ProofNode node) {
        List<ProofNode> prunings = new ArrayList<>(List.of(new ProofNode.Pruned(node.computeHash())));
        if (node instanceof ProofNode.Branch branch) {
            List<ProofNode> rightPrunings = listPrunings(branch.right());
            listPrunings(branch.left())
                    .forEach(left -> rightPrunings.forEach(right -> prunings.add(new ProofNode.Branch(left, right))));
        } else if (node instanceof ProofNode.Leaf leaf) {
            prunings.addAll(List.of(leaf, new ProofNode.HashLeaf(leaf.key(), leaf.valueHash())));
        }
        return prunings;
    }

    private static VerifiedAnswer verifyAnswer(Query query, byte[] answer) throws VerificationException {
        return new AcceptanceRules(new TrustState(NETWORK.trustRoot(), null), InstantSource.system())
                .verifyAnswer(TreeId.DATA, query, Answer.decode(answer));
    }

    private static void assertMatchesModel(List<RangeResult> results, ReferenceTree tree, Query query) {
        assertThat(results.stream().map(RangeResult::records).toList())
                .isEqualTo(query.ranges().stream().map(tree::evaluateRange).toList());
    }

    private static ReferenceTree generateTree(Random random, int bucketBits, int recordCount) {
        Map<RecordKey, Bytes> records = new HashMap<>();
        while (records.size() < recordCount) {
            records.put(new RecordKey(generatePartition(random), generateKey(random)), generateKey(random));
        }
        return new ReferenceTree(bucketBits, records);
    }

    private static Query generateQuery(Random random, int rangeCount) {
        return new Query(
                Stream.generate(() -> generateRange(random)).limit(rangeCount).toList());
    }

    private static KeyRange generateRange(Random random) {
        List<Bytes> bounds = Stream.generate(() -> generateKey(random))
                .limit(random.nextInt(4) == 0 ? 1 : 2)
                .sorted()
                .toList();
        return new KeyRange(generatePartition(random), bounds.getFirst(), bounds.getLast(), 1 + random.nextInt(5));
    }

    private static Hash generatePartition(Random random) {
        return RecordKey.hashPartition("partition-" + random.nextInt(3));
    }

    private static Bytes generateKey(Random random) {
        byte[] key = new byte[random.nextInt(4)];
        for (int index = 0; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return Bytes.wrap(key);
    }
}
