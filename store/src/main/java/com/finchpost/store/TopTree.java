package com.finchpost.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TopTreeView;
import com.finchpost.protocol.tree.TreeHashes;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The complete binary tree over all bucket hashes. Immutable; an update copies only the changed paths, so retained
 * versions share everything else, and so do subtrees of empty buckets.
 *
 * <p>The leaves are {@link BucketGroup}s. Above 2^20 buckets, most of their bytes are in a {@link HashBlockStore}, which a
 * tree passes on to the trees that are derived from it.
 */
public final class TopTree implements TopTreeView {
    private static final int INNER_HEAP_BYTES = 56;

    interface Node {
        Hash hash();

        /** Returns the node's own size, with compressed references. */
        int getHeapBytes();
    }

    /** Holds the words of its hash, because a separate {@link Hash} costs a CPU cache miss per level of a proof. */
    private record Inner(long word0, long word1, long word2, long word3, Node left, Node right) implements Node {
        Inner(Node left, Node right) {
            this(TreeHashes.hashTopNode(left.hash(), right.hash()), left, right);
        }

        private Inner(Hash hash, Node left, Node right) {
            this(hash.word0(), hash.word1(), hash.word2(), hash.word3(), left, right);
        }

        @Override
        public Hash hash() {
            return new Hash(word0, word1, word2, word3);
        }

        @Override
        public int getHeapBytes() {
            return INNER_HEAP_BYTES;
        }

        /** Bucket hashes cover their keys, so only empty siblings are equal. */
        boolean isEmpty() {
            return left.hash().equals(right.hash());
        }
    }

    private final int bucketBits;
    private final Node root;
    private final HashBlockStore blocks;

    private TopTree(int bucketBits, Node root, HashBlockStore blocks) {
        this.bucketBits = bucketBits;
        this.root = root;
        this.blocks = blocks;
    }

    /** Returns the tree in which every bucket is empty, and whose updates stay on the heap. */
    public static TopTree createEmpty(int bucketBits) {
        return createEmpty(bucketBits, HashBlockStore.HEAP);
    }

    public static TopTree createEmpty(int bucketBits, HashBlockStore blocks) {
        Node node = BucketGroup.createEmpty(bucketBits);
        for (int height = BucketGroup.getGroupBits(bucketBits); height < bucketBits; height++) {
            node = new Inner(node, node);
        }
        return new TopTree(bucketBits, node, blocks);
    }

    /** Calls {@code bucketHashes} once for each bucket, in ascending order. */
    public static TopTree build(int bucketBits, IntFunction<Hash> bucketHashes) {
        return createEmpty(bucketBits).withBucketRange(0, 1 << bucketBits, bucketHashes);
    }

    /** Returns this tree with the non-empty ones of {@code bucketHashes} in {@code [fromBucket, toBucket)}. */
    public TopTree withBucketRange(int fromBucket, int toBucket, IntFunction<Hash> bucketHashes) {
        Builder builder = new Builder(this);
        for (int bucketIndex = fromBucket; bucketIndex < toBucket; bucketIndex++) {
            Hash hash = bucketHashes.apply(bucketIndex);
            if (!hash.equals(TreeHashes.EMPTY_BUCKET)) {
                builder.putBucketHash(bucketIndex, hash);
            }
        }
        return builder.build();
    }

    HashBlockStore getBlockStore() {
        return blocks;
    }

    public int getBucketBits() {
        return bucketBits;
    }

    public int getBucketCount() {
        return 1 << bucketBits;
    }

    public Hash getRootHash() {
        return root.hash();
    }

    public Hash getBucketHash(int bucketIndex) {
        return getNodeHash(bucketBits, bucketIndex);
    }

    @Override
    public Hash getNodeHash(int depth, int index) {
        Objects.checkIndex(depth, bucketBits + 1);
        Objects.checkIndex(index, 1 << depth);
        Node node = root;
        for (int bit = depth - 1; bit >= 0; bit--) {
            if (!(node instanceof Inner inner)) {
                int height = bucketBits - depth;
                return ((BucketGroup) node).computeHash(index << height, 1 << height);
            }
            node = ((index >>> bit) & 1) == 0 ? inner.left() : inner.right();
        }
        return node.hash();
    }

    @Override
    public TopTreeView getSubtree(int childIndex) {
        return root instanceof Inner inner
                ? new TopTree(bucketBits - 1, childIndex == 0 ? inner.left() : inner.right(), blocks)
                : TopTreeView.super.getSubtree(childIndex);
    }

    /** Returns this tree with the given hashes, by bucket index. */
    public TopTree withBucketHashes(Map<Integer, Hash> changes) {
        changes.keySet().forEach(bucketIndex -> Objects.checkIndex(bucketIndex, getBucketCount()));
        return new TopTree(
                bucketBits, updateNode(root, 0, getBucketCount(), ImmutableSortedMap.copyOf(changes)), blocks);
    }

    /** Returns an equal tree that uses the nodes of {@code other} for every non-empty subtree that both have. */
    public TopTree shareNodes(TopTree other) {
        Node shared = shareNode(root, other.root);
        return shared.hash().equals(other.getRootHash()) ? other : new TopTree(bucketBits, shared, blocks);
    }

    private static Node shareNode(Node node, Node other) {
        if (node.hash().equals(other.hash())) {
            return other;
        }
        if (!(node instanceof Inner inner && other instanceof Inner otherInner)
                || inner.isEmpty()
                || otherInner.isEmpty()) {
            return node;
        }
        Node left = shareNode(inner.left(), otherInner.left());
        Node right = shareNode(inner.right(), otherInner.right());
        return isSameNode(left, inner.left()) && isSameNode(right, inner.right())
                ? node
                : new Inner(inner.hash(), left, right);
    }

    /** Returns the most heap that a tree of this size takes, without its blocks. */
    public long getMaxHeapBytes() {
        return (long) (getBucketCount() >> BucketGroup.getGroupBits(bucketBits))
                * (BucketGroup.getMaxHeapBytes(bucketBits) + INNER_HEAP_BYTES);
    }

    /** Returns, for each tree, the heap size of the nodes that no earlier tree has. The first tree counts as 0. */
    public static long[] measureUnsharedBytes(List<TopTree> trees) {
        long[] byteCounts = new long[trees.size()];
        addUnsharedBytes(
                trees.stream().map(tree -> tree.root).toArray(Node[]::new),
                IntStream.range(0, trees.size()).toArray(),
                trees.size(),
                byteCounts);
        return byteCounts;
    }

    /** Visits the first {@code count} of {@code nodes}, which have one position in the trees {@code treeIndexes}. */
    private static void addUnsharedBytes(Node[] nodes, int[] treeIndexes, int count, long[] byteCounts) {
        Inner[] parents = new Inner[count];
        int[] parentTreeIndexes = new int[count];
        int parentCount = 0;
        for (int index = 0; index < count; index++) {
            int firstIndex = 0;
            while (!isSameNode(nodes[firstIndex], nodes[index])) {
                firstIndex++;
            }
            if (firstIndex < index) {
                continue;
            }
            if (treeIndexes[index] > 0) {
                byteCounts[treeIndexes[index]] += nodes[index].getHeapBytes();
            }
            if (nodes[index] instanceof Inner inner && !inner.isEmpty()) {
                parents[parentCount] = inner;
                parentTreeIndexes[parentCount++] = treeIndexes[index];
            }
        }
        if (parentCount == 0 || parentTreeIndexes[parentCount - 1] == 0) {
            return;
        }
        Node[] children = new Node[parentCount];
        Arrays.setAll(children, index -> parents[index].left());
        addUnsharedBytes(children, parentTreeIndexes, parentCount, byteCounts);
        Arrays.setAll(children, index -> parents[index].right());
        addUnsharedBytes(children, parentTreeIndexes, parentCount, byteCounts);
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameNode(Node first, Node second) {
        return first == second;
    }

    /** Returns whether every bucket is empty or the same as in {@code other}, which has the same number of buckets. */
    public boolean isPartOf(TopTree other) {
        return isPartOf(other, createEmpty(getBucketBits()), 0, 0);
    }

    private boolean isPartOf(TopTree other, TopTree empty, int depth, int index) {
        Hash hash = getNodeHash(depth, index);
        return hash.equals(other.getNodeHash(depth, index))
                || hash.equals(empty.getNodeHash(depth, 0))
                || (depth < getBucketBits()
                        && isPartOf(other, empty, depth + 1, 2 * index)
                        && isPartOf(other, empty, depth + 1, 2 * index + 1));
    }

    /** Returns, in order, the buckets in {@code [fromBucket, toBucket)} whose hashes differ. Skips equal subtrees. */
    public int[] findDifferingBuckets(TopTree other, int fromBucket, int toBucket) {
        checkArgument(
                other.bucketBits == bucketBits, "other has bucket_bits %s, expected %s", other.bucketBits, bucketBits);
        IntStream.Builder differing = IntStream.builder();
        new Comparison(fromBucket, toBucket, differing).compareNodes(root, other.root, 0, getBucketCount());
        return differing.build().toArray();
    }

    /** Returns this tree's hash of every bucket whose hash differs in {@code previous}. */
    public SortedMap<Integer, Hash> findChangesSince(TopTree previous) {
        SortedMap<Integer, Hash> changes = new TreeMap<>();
        for (int bucketIndex : findDifferingBuckets(previous, 0, getBucketCount())) {
            changes.put(bucketIndex, getBucketHash(bucketIndex));
        }
        return changes;
    }

    private Node updateNode(Node node, int firstBucket, int bucketCount, NavigableMap<Integer, Hash> changes) {
        Integer firstChange = changes.ceilingKey(firstBucket);
        if (firstChange == null || firstChange >= firstBucket + bucketCount) {
            return node;
        }
        int half = bucketCount / 2;
        return node instanceof Inner inner
                ? new Inner(
                        updateNode(inner.left(), firstBucket, half, changes),
                        updateNode(inner.right(), firstBucket + half, half, changes))
                : ((BucketGroup) node).withHashes(changes.subMap(firstBucket, firstBucket + bucketCount), blocks);
    }

    private record Comparison(int fromBucket, int toBucket, IntConsumer differingBucketSink) {
        void compareNodes(Node first, Node second, int firstBucket, int bucketCount) {
            int start = Math.max(firstBucket, fromBucket);
            int end = Math.min(firstBucket + bucketCount, toBucket);
            if (start >= end || first.hash().equals(second.hash())) {
                return;
            }
            if (first instanceof Inner firstInner && second instanceof Inner secondInner) {
                int half = bucketCount / 2;
                compareNodes(firstInner.left(), secondInner.left(), firstBucket, half);
                compareNodes(firstInner.right(), secondInner.right(), firstBucket + half, half);
                return;
            }
            byte[] firstHashes = ((BucketGroup) first).readHashes();
            byte[] secondHashes = ((BucketGroup) second).readHashes();
            for (int bucketIndex = start; bucketIndex < end; bucketIndex++) {
                int offset = (bucketIndex - firstBucket) * Hash.BYTES;
                if (!Arrays.equals(
                        firstHashes, offset, offset + Hash.BYTES, secondHashes, offset, offset + Hash.BYTES)) {
                    differingBucketSink.accept(bucketIndex);
                }
            }
        }
    }

    /** Applies any number of changes in batches, so that they never need more memory than the tree itself. */
    static final class Builder {
        private static final int BATCH_SIZE = 1024;

        private final Map<Integer, Hash> batch = new HashMap<>();
        private final UnaryOperator<TopTree> deduplicator;
        private TopTree tree;

        Builder(TopTree initialTree) {
            this(initialTree, UnaryOperator.identity());
        }

        /** Creates a builder that passes the tree through {@code deduplicator} after each batch. */
        Builder(TopTree initialTree, UnaryOperator<TopTree> deduplicator) {
            this.deduplicator = deduplicator;
            tree = initialTree;
        }

        void putBucketHash(int bucketIndex, Hash hash) {
            batch.put(bucketIndex, hash);
            if (batch.size() == BATCH_SIZE) {
                tree = build();
                batch.clear();
            }
        }

        TopTree build() {
            return deduplicator.apply(tree.withBucketHashes(batch));
        }
    }
}
