package com.finchpost.store;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.store.engine.EngineBatch;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted changes to one tree. */
final class TreeUpdate {
    /** Fewer buckets are not worth waking other threads for. */
    private static final int MIN_PARALLEL_BUCKETS = 512;

    private record BucketRange(int fromBucket, int toBucket) {}

    private final StoredTree base;
    private final List<BucketRange> clearedRanges = new ArrayList<>();
    private final NavigableMap<Integer, BucketUpdate> buckets = new TreeMap<>();

    /** The base's bucket hashes after {@link #clearedRanges}, but before {@link #buckets}. */
    private TopTree uneditedHashes;

    private @Nullable TopTree cachedTopTree;

    TreeUpdate(StoredTree base) {
        this.base = base;
        uneditedHashes = base.topTree();
    }

    void applyMutation(Mutation mutation) {
        cachedTopTree = null;
        selectBucket(mutation).applyMutation(mutation);
    }

    void applyMutations(List<Mutation> mutations) {
        cachedTopTree = null;
        Map<BucketUpdate, List<Mutation>> mutationsByBucket =
                mutations.stream().collect(Collectors.groupingBy(this::selectBucket));
        processBuckets(mutationsByBucket.entrySet(), entry -> entry.getValue().forEach(entry.getKey()::applyMutation));
    }

    void clearBuckets(int fromBucket, int toBucket) {
        Objects.checkFromToIndex(fromBucket, toBucket, uneditedHashes.getBucketCount());
        int bucketBits = uneditedHashes.getBucketBits();
        cachedTopTree = null;
        buckets.subMap(fromBucket, toBucket).clear();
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
        if (cachedTopTree == null) {
            // Tries cache their hashes, so the second pass only collects them.
            processBuckets(buckets.values(), BucketUpdate::computeHash);
            cachedTopTree = uneditedHashes.withBucketHashes(Maps.transformValues(buckets, BucketUpdate::computeHash));
        }
        return cachedTopTree;
    }

    long estimateClearedBytes() {
        return clearedRanges.stream()
                .mapToLong(range -> base.estimateDiskBytes(range.fromBucket(), range.toBucket()))
                .sum();
    }

    /** Range deletions go first: the changes that preceded them have already been dropped from this update. */
    void writeChanges(EngineBatch batch) {
        for (BucketRange range : clearedRanges) {
            KeySpace.deleteBuckets(
                    batch, base.id(), uneditedHashes.getBucketBits(), range.fromBucket(), range.toBucket());
        }
        processBuckets(buckets.values(), BucketUpdate::encodePages);
        buckets.values().forEach(bucket -> bucket.writeValues(batch));
        buckets.values().forEach(bucket -> bucket.writePages(batch));
    }

    private BucketUpdate selectBucket(Mutation mutation) {
        return buckets.computeIfAbsent(
                mutation.partitionHash().getBucketIndex(uneditedHashes.getBucketBits()),
                bucketIndex -> new BucketUpdate(base, bucketIndex, uneditedHashes.getBucketHash(bucketIndex)));
    }

    /** Throws a failure only after all actions have ended, because the caller then closes the snapshot that they read. */
    private static <T> void processBuckets(Collection<T> items, Consumer<T> action) {
        if (items.size() < MIN_PARALLEL_BUCKETS) {
            items.forEach(action);
            return;
        }
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        List.copyOf(items).parallelStream().forEach(item -> {
            try {
                action.accept(item);
            } catch (RuntimeException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.remove();
        }
    }
}
