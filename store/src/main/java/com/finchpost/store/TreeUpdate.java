package com.finchpost.store;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.store.engine.EngineBatch;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted changes to one tree. */
final class TreeUpdate {
    /** Fewer buckets are not worth waking other threads for. */
    private static final int MIN_PARALLEL_BUCKETS = 512;

    private record BucketRange(int fromBucket, int toBucket) {}

    private final StoredTree base;
    private final List<BucketRange> clearedRanges = new ArrayList<>();
    private final Map<Integer, BucketUpdate> buckets = new ConcurrentHashMap<>();

    /** The base's bucket hashes after {@link #clearedRanges}, but before {@link #buckets}. */
    private TopTree uneditedHashes;

    /** The current bucket hashes, except those of {@link #unhashedBuckets}. */
    private TopTree topTree;

    private final Map<Integer, BucketUpdate> unhashedBuckets = new HashMap<>();

    TreeUpdate(StoredTree base) {
        this.base = base;
        uneditedHashes = base.topTree();
        topTree = uneditedHashes;
    }

    void applyMutation(Mutation mutation) {
        unhashedBuckets
                .computeIfAbsent(getBucketIndex(mutation), this::openBucket)
                .applyMutation(mutation);
    }

    /** Hashes each bucket at once, while its nodes are in the processor's cache. */
    void applyMutations(List<Mutation> mutations) {
        // Sorting pairs of bucket index and list index groups the mutations in order, without a serial pass over them.
        IntStream indexes = IntStream.range(0, mutations.size());
        long[] pairs = (mutations.size() < MIN_PARALLEL_BUCKETS ? indexes : indexes.parallel())
                .mapToLong(index -> ((long) getBucketIndex(mutations.get(index)) << Integer.SIZE) | index)
                .toArray();
        Arrays.sort(pairs);
        IntUnaryOperator bucketOfPair = index -> (int) (pairs[index] >>> Integer.SIZE);
        List<Integer> groupStarts = IntStream.range(0, pairs.length)
                .filter(index -> index == 0 || bucketOfPair.applyAsInt(index) != bucketOfPair.applyAsInt(index - 1))
                .boxed()
                .toList();
        Map<Integer, Hash> hashes = new ConcurrentHashMap<>(groupStarts.size());
        processBuckets(groupStarts, start -> {
            int bucketIndex = bucketOfPair.applyAsInt(start);
            BucketUpdate bucket = openBucket(bucketIndex);
            for (int index = start; index < pairs.length && bucketOfPair.applyAsInt(index) == bucketIndex; index++) {
                bucket.applyMutation(mutations.get((int) pairs[index]));
            }
            hashes.put(bucketIndex, bucket.computeHash());
        });
        topTree = topTree.withBucketHashes(hashes);
    }

    void mergeLeafLog(int bucketIndex) {
        openBucket(bucketIndex).disableLeafLog();
    }

    void clearBuckets(int fromBucket, int toBucket) {
        Objects.checkFromToIndex(fromBucket, toBucket, uneditedHashes.getBucketCount());
        int bucketBits = uneditedHashes.getBucketBits();
        buckets.keySet().removeIf(bucketIndex -> bucketIndex >= fromBucket && bucketIndex < toBucket);
        int[] storedBuckets =
                uneditedHashes.findDifferingBuckets(TopTree.createEmpty(bucketBits), fromBucket, toBucket);
        if (storedBuckets.length > 0) {
            TopTree.Builder builder = new TopTree.Builder(uneditedHashes);
            for (int bucketIndex : storedBuckets) {
                builder.putBucketHash(bucketIndex, TreeHashes.EMPTY_BUCKET);
            }
            uneditedHashes = builder.build();
            clearedRanges.add(new BucketRange(fromBucket, toBucket));
        }
        topTree = uneditedHashes;
        unhashedBuckets.clear();
        unhashedBuckets.putAll(buckets);
    }

    Hash getBucketHash(int bucketIndex) {
        BucketUpdate bucket = buckets.get(bucketIndex);
        return bucket == null ? uneditedHashes.getBucketHash(bucketIndex) : bucket.computeHash();
    }

    @Nullable
    TrieNode getTrie(int bucketIndex) {
        BucketUpdate bucket = buckets.get(bucketIndex);
        return bucket == null
                ? base.loadTrie(bucketIndex, uneditedHashes.getBucketHash(bucketIndex))
                : bucket.getEditor().getRoot();
    }

    Bytes readValue(TrieLeaf leaf) {
        BucketUpdate bucket = buckets.get(leaf.key().partitionHash().getBucketIndex(uneditedHashes.getBucketBits()));
        return bucket == null ? base.readValue(leaf) : bucket.readValue(leaf);
    }

    TopTree computeTopTree() {
        // Tries cache their hashes, so the second pass only collects them.
        processBuckets(unhashedBuckets.values(), BucketUpdate::computeHash);
        topTree = topTree.withBucketHashes(Maps.transformValues(unhashedBuckets, BucketUpdate::computeHash));
        unhashedBuckets.clear();
        return topTree;
    }

    long estimateHeapBytes() {
        return buckets.values().stream()
                .mapToLong(BucketUpdate::estimateHeapBytes)
                .sum();
    }

    long estimateOverwrittenBytes() {
        return buckets.values().stream()
                .mapToLong(BucketUpdate::estimateOverwrittenBytes)
                .sum();
    }

    long estimateClearedBytes() {
        return clearedRanges.stream()
                .mapToLong(range ->
                        base.estimateDiskBytes(range.fromBucket(), range.toBucket(), /* includeMemtables= */ true))
                .sum();
    }

    /** Range deletions go first: the changes that preceded them have already been dropped from this update. */
    void writeChanges(EngineBatch batch, boolean mayLogLeaves) {
        for (BucketRange range : clearedRanges) {
            KeySpace.deleteBuckets(
                    batch, base.id(), uneditedHashes.getBucketBits(), range.fromBucket(), range.toBucket());
        }
        List<BucketUpdate> sortedBuckets =
                ImmutableSortedMap.copyOf(buckets).values().asList();
        ParallelTasks.writeItems(
                sortedBuckets, MIN_PARALLEL_BUCKETS, batch, (bucket, part) -> bucket.writeChanges(part, mayLogLeaves));
    }

    private int getBucketIndex(Mutation mutation) {
        return mutation.partitionHash().getBucketIndex(uneditedHashes.getBucketBits());
    }

    private BucketUpdate openBucket(int bucketIndex) {
        return buckets.computeIfAbsent(
                bucketIndex, _ -> new BucketUpdate(base, bucketIndex, uneditedHashes.getBucketHash(bucketIndex)));
    }

    private static <T> void processBuckets(Collection<T> items, Consumer<T> action) {
        ParallelTasks.processItems(items, MIN_PARALLEL_BUCKETS, action);
    }
}
