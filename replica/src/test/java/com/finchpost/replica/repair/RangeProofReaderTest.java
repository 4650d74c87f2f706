package com.finchpost.replica.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.trie.TrieBranch;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeProofReaderTest extends OriginTestBase {
    private static final int BUCKET_INDEX =
            TestOrigin.createKey(0, 0).partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);

    /** A dishonest source can produce any pruning of the authentic trie; none may yield a wrong patch. */
    @Test
    void everyAcceptedPruningYieldsTheTargetRecords() throws Exception {
        origin.sealVersion(IntStream.of(1, 2, 4, 5, 8)
                .mapToObj(index -> TestOrigin.createPut(TestOrigin.createKey(0, index), "old"))
                .toList());
        StoreSnapshot local = closeAfterTest(origin.getStore().openSnapshot());
        origin.sealVersion(List.of(
                TestOrigin.createPut(TestOrigin.createKey(0, 0), "new"),
                TestOrigin.createPut(TestOrigin.createKey(0, 2), "new"),
                TestOrigin.createPut(TestOrigin.createKey(0, 3), "new"),
                TestOrigin.createPut(TestOrigin.createKey(0, 7), "new"),
                new Mutation.Delete(TestOrigin.createKey(0, 4)),
                new Mutation.Delete(TestOrigin.createKey(0, 8))));
        StoreSnapshot target = closeAfterTest(origin.getStore().openSnapshot());

        for (int cursorIndex = -1; cursorIndex <= 9; cursorIndex++) {
            LocalRange range = new LocalRange(
                    BUCKET_INDEX,
                    target.getBucketHash(TreeId.DATA, BUCKET_INDEX),
                    local.getTrie(TreeId.DATA, BUCKET_INDEX),
                    new KeyInterval(cursorIndex < 0 ? null : TestOrigin.createKey(0, cursorIndex), null));
            range.splitUnmatched(1);
            int acceptedCount = 0;
            for (byte[] proof : listEncodings(target, target.getTrie(TreeId.DATA, BUCKET_INDEX), range)) {
                try {
                    checkPatch(RangeProofReader.readPatch(new ByteReader(proof), range), range, local, target);
                    acceptedCount++;
                } catch (VerificationException e) {
                    assertThat(e.getReason().provesMisbehavior()).isTrue();
                }
            }
            assertThat(acceptedCount).isPositive();
        }
    }

    private static void checkPatch(
            RangeProofReader.Patch patch, LocalRange range, StoreSnapshot local, StoreSnapshot target) {
        KeyInterval proven = new KeyInterval(range.getInterval().after(), patch.cursor());
        Predicate<RecordKey> isProven = key -> !proven.startsAbove(key) && !proven.endsBelow(key);
        Map<RecordKey, Bytes> expected = local.readRecords(TreeId.DATA, BUCKET_INDEX);
        expected.keySet().removeIf(isProven);
        Map<RecordKey, Bytes> provenRecords = target.readRecords(TreeId.DATA, BUCKET_INDEX);
        provenRecords.keySet().removeIf(isProven.negate());
        expected.putAll(provenRecords);

        Map<RecordKey, Bytes> actual = local.readRecords(TreeId.DATA, BUCKET_INDEX);
        patch.mutations().forEach(mutation -> ReferenceTree.applyMutation(actual, mutation));

        assertThat(actual).isEqualTo(expected);
        assertThat(patch.cursor() == null || !proven.startsAbove(patch.cursor()))
                .as("cursor advances")
                .isTrue();
    }

    private static List<byte[]> listEncodings(StoreSnapshot target, TrieNode node, LocalRange range) {
        List<ByteWriter> encodings = new ArrayList<>();
        encodings.add(new ByteWriter().writeU8(RangeProof.PRUNED).writeHash(node.hash()));
        for (int skipCount = range.getSubtrees().indexOf(node); skipCount >= 0; skipCount--) {
            encodings.add(new ByteWriter().writeU8(RangeProof.REFERENCE).writeVarint(skipCount));
        }
        switch (node) {
            case TrieLeaf leaf -> {
                encodings.add(leaf.key()
                        .write(new ByteWriter().writeU8(RangeProof.NEIGHBOR))
                        .writeHash(leaf.valueHash()));
                encodings.add(leaf.key()
                        .write(new ByteWriter().writeU8(RangeProof.RECORD))
                        .writeVarintPrefixed(target.readValue(TreeId.DATA, leaf)));
            }
            case TrieBranch branch -> {
                for (byte[] left : listEncodings(target, branch.getLeft(), range)) {
                    for (byte[] right : listEncodings(target, branch.getRight(), range)) {
                        encodings.add(new ByteWriter()
                                .writeU8(RangeProof.BRANCH)
                                .writeBytes(left)
                                .writeBytes(right));
                    }
                }
            }
        }
        return encodings.stream().map(ByteWriter::toByteArray).toList();
    }
}
