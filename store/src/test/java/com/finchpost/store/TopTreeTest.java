package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TopTreeView;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopTreeTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 7, 12})
    void everyNodeMatchesTheReferenceBeforeAndAfterAnUpdate(int bucketBits) {
        int bucketCount = 1 << bucketBits;
        ReferenceTree expectedBefore = createReference(bucketBits, bucketCount / 2);
        ReferenceTree expectedAfter = createReference(bucketBits, bucketCount / 2 + 9);
        SortedMap<Integer, Hash> changes = new TreeMap<>();
        for (int index = 0; index < bucketCount; index++) {
            if (!expectedBefore.getNodeHash(bucketBits, index).equals(expectedAfter.getNodeHash(bucketBits, index))) {
                changes.put(index, expectedAfter.getNodeHash(bucketBits, index));
            }
        }

        TopTree before = TopTree.build(bucketBits, index -> expectedBefore.getNodeHash(bucketBits, index));
        TopTree after = before.withBucketHashes(changes);

        assertSameNodes(before, expectedBefore);
        assertSameNodes(after, expectedAfter);
        assertSameSubtrees(after, expectedAfter, 0, 0);
        assertThat(before.findDifferingBuckets(after, 0, bucketCount))
                .containsExactly(changes.keySet().toArray(Integer[]::new));
        assertThat(before.findDifferingBuckets(after, bucketCount / 3, 2 * bucketCount / 3))
                .containsExactly(changes.subMap(bucketCount / 3, 2 * bucketCount / 3)
                        .keySet()
                        .toArray(Integer[]::new));
    }

    @Test
    void treeIsPartOfAnotherUnlessOneOfItsBucketsIsOutdated() {
        Hash first = Hash.digest(new byte[] {1});
        Hash second = Hash.digest(new byte[] {2});
        TopTree empty = TopTree.createEmpty(10);
        TopTree whole = empty.withBucketHashes(Map.of(3, first, 700, second));

        assertThat(empty.withBucketHashes(Map.of(700, second)).isPartOf(whole)).isTrue();
        assertThat(empty.withBucketHashes(Map.of(700, first)).isPartOf(whole)).isFalse();
        assertThat(whole.withBucketHashes(Map.of(701, first)).isPartOf(whole)).isFalse();
    }

    @Test
    void bucketIndexOutOfRangeIsRefused() {
        TopTree tree = TopTree.createEmpty(4);

        assertThatThrownBy(() -> tree.getBucketHash(16)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> tree.withBucketHashes(Map.of(16, tree.getRootHash())))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    private static void assertSameNodes(TopTree actual, ReferenceTree expected) {
        for (int depth = 0; depth <= actual.getBucketBits(); depth++) {
            for (int index = 0; index < (1 << depth); index++) {
                assertThat(actual.getNodeHash(depth, index)).isEqualTo(expected.getNodeHash(depth, index));
            }
        }
    }

    private static void assertSameSubtrees(TopTreeView subtree, ReferenceTree expected, int depth, int index) {
        assertThat(subtree.getNodeHash(0, 0)).isEqualTo(expected.getNodeHash(depth, index));
        if (depth < expected.getBucketBits()) {
            assertSameSubtrees(subtree.getSubtree(0), expected, depth + 1, 2 * index);
            assertSameSubtrees(subtree.getSubtree(1), expected, depth + 1, 2 * index + 1);
        }
    }

    private static ReferenceTree createReference(int bucketBits, int recordCount) {
        return new ReferenceTree(
                bucketBits,
                IntStream.range(0, recordCount)
                        .boxed()
                        .collect(Collectors.toMap(
                                index -> RecordKey.of("company-" + index, "score"), _ -> Bytes.EMPTY)));
    }

    @Test
    void largeTreeInAFileKeepsEveryRetainedVersionWhileSlotsAreReused(@TempDir Path directory) throws Exception {
        int bucketBits = 21;
        int editedCount = 1 << 13;
        int firstBucket = 5 * editedCount;
        var random = new SplittableRandom(1);
        Path path = directory.resolve("blocks");
        // The edited subtree of the large tree must equal a small tree, whose groups are dense.
        Map<TopTree, TopTree> expectedByVersion = new HashMap<>();
        try (var blocks = new HashBlockFile(path)) {
            TopTree tree = TopTree.createEmpty(bucketBits, blocks);
            TopTree expected = TopTree.createEmpty(13);
            for (int version = 0; version < 600; version++) {
                Map<Integer, Hash> changes = new TreeMap<>();
                for (int count = random.nextInt(1500); count > 0; count--) {
                    changes.put(random.nextInt(editedCount), new Hash(random.nextLong(), version, 0, 0));
                }
                TopTree previous = tree;
                expected = expected.withBucketHashes(changes);
                tree = tree.withBucketHashes(changes.entrySet().stream()
                        .collect(Collectors.toMap(change -> firstBucket + change.getKey(), Map.Entry::getValue)));
                assertThat(tree.findDifferingBuckets(previous, 0, tree.getBucketCount()))
                        .isEqualTo(changes.keySet().stream()
                                .mapToInt(index -> firstBucket + index)
                                .toArray());
                if (version % 100 == 0) {
                    expectedByVersion.put(tree, expected);
                }
            }
            assertThat(Files.size(path)).as("about 18,000 blocks were written").isEqualTo(16 << 20);
        }

        expectedByVersion.forEach((tree, expected) -> {
            for (int depth = 0; depth <= 13; depth++) {
                for (int index = 0; index < (1 << depth); index++) {
                    assertThat(tree.getNodeHash(bucketBits - 13 + depth, (5 << depth) + index))
                            .isEqualTo(expected.getNodeHash(depth, index));
                }
            }
        });
        assertThat(path).doesNotExist();
    }

    @Test
    void blockThatTheDiskRefusesStaysOnTheHeap(@TempDir Path directory) throws Exception {
        IntFunction<Hash> hashes = index -> new Hash(index, 1, 2, 3);
        try (var blocks = new HashBlockFile(directory.resolve("missing/blocks"))) {
            TopTree tree = TopTree.createEmpty(21, blocks).withBucketRange(0, 1024, hashes);

            assertThat(tree.getNodeHash(11, 0))
                    .isEqualTo(TopTree.build(10, hashes).getRootHash());
            assertThat(tree.getBucketHash(700)).isEqualTo(hashes.apply(700));
        }
    }
}
