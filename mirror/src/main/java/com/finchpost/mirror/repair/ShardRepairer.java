package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.repair.BucketJob;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Finds and repairs the differing buckets of one shard, or of the directory. One thread repairs; any may read. */
final class ShardRepairer {
    /** In a ready shard, a bucket usually differs only because a delta is late. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(4);

    /** Bounds how long other shards and corruption reports wait. Each slice ends with a wait for its slowest step. */
    private static final Duration TIME_SLICE = Duration.ofSeconds(8);

    /** A repair is nearly complete when at most one bucket in this many remains. */
    private static final int NEARLY_COMPLETE_RATIO = 1024;

    /** A shard stays ready while at most one bucket in this many awaits repair. */
    private static final int READY_TOLERANCE = 100;

    private final TreeId tree;
    private final int shard;
    private final int shardCount;
    private final Context context;
    private final ShardSources sources;
    private final Map<Integer, RecordKey> cursors = new ConcurrentHashMap<>();

    /** The buckets that have differed in every comparison since {@link #differingSinceNanos}. */
    private int[] persistentlyDiffering = {};

    private long differingSinceNanos;
    private volatile boolean ready;
    private volatile int remainingBucketCount;

    /** What all repairers of a mirror share. */
    record Context(
            StoreWriter writer,
            HolderTable holders,
            RepairRunner runner,
            AtomicLong lastProgressNanos,
            BooleanSupplier hasOwnershipChanged) {}

    ShardRepairer(TreeId tree, int shard, int shardCount, Context context) {
        this.tree = tree;
        this.shard = shard;
        this.shardCount = shardCount;
        this.context = context;
        int[] differing = findDifferingBuckets();
        this.sources = new ShardSources(context.holders(), context.lastProgressNanos(), hasOlderCopy(differing));
        remainingBucketCount = differing.length;
        ready = remainingBucketCount == 0;
    }

    int getShard() {
        return shard;
    }

    boolean isReady() {
        return ready;
    }

    boolean isSourceImminent() {
        return sources.isSourceImminent();
    }

    int getRemainingBucketCount() {
        return remainingBucketCount;
    }

    int getBucketCount() {
        return context.writer().getStoredTree(tree).getBucketCount() / shardCount;
    }

    /** Repairs for at most one time slice, and returns whether it used all of it and should continue at once. */
    boolean repairBuckets() throws InterruptedException {
        int[] differing = findDifferingBuckets();
        if (differing.length == 0) {
            markComplete();
            return false;
        }
        if (ready && !hasGracePeriodEnded(differing)) {
            return false;
        }
        remainingBucketCount = differing.length;
        if (differing.length * READY_TOLERANCE > getBucketCount()) {
            ready = false;
        }
        HolderTable holders = context.holders();
        BucketJob job = new BucketJob(tree, differing, context.writer()::pinVersion, cursors);
        int bucketCount = getBucketCount();
        RepairSource.Selector selector = () -> {
            holders.updateRanking();
            remainingBucketCount = job.getRemainingCount();
            return sources.acquireSource(
                    tree == TreeId.DATA ? holders.getShard(shard, shardCount) : HolderTable.ANY_SHARD,
                    remainingBucketCount <= bucketCount / NEARLY_COMPLETE_RATIO);
        };
        long startNanos = System.nanoTime();
        BooleanSupplier hasSliceEnded = () -> System.nanoTime() - startNanos >= TIME_SLICE.toNanos()
                || context.hasOwnershipChanged().getAsBoolean();
        if (context.runner().runJob(job, selector, hasSliceEnded)) {
            markComplete();
            return false;
        }
        return hasSliceEnded.getAsBoolean();
    }

    void restartGracePeriod() {
        persistentlyDiffering = new int[0];
    }

    private int[] findDifferingBuckets() {
        int firstBucket = shard * getBucketCount();
        return context.writer().findDifferingBuckets(tree, firstBucket, firstBucket + getBucketCount());
    }

    /** Requires records in most {@code differing} buckets, because deltas also write to an empty shard. */
    private boolean hasOlderCopy(int[] differing) {
        var stored = context.writer().getStoredTree(tree);
        long emptyCount = Arrays.stream(differing)
                .filter(bucketIndex ->
                        stored.getNodeHash(stored.getBucketBits(), bucketIndex).equals(TreeHashes.EMPTY_BUCKET))
                .count();
        return 2 * emptyCount < differing.length;
    }

    private boolean hasGracePeriodEnded(int[] differing) {
        persistentlyDiffering = Arrays.stream(persistentlyDiffering)
                .filter(bucketIndex -> Arrays.binarySearch(differing, bucketIndex) >= 0)
                .toArray();
        if (persistentlyDiffering.length == 0) {
            persistentlyDiffering = differing;
            differingSinceNanos = System.nanoTime();
        }
        return System.nanoTime() - differingSinceNanos >= GRACE_PERIOD.toNanos();
    }

    private void markComplete() {
        restartGracePeriod();
        cursors.clear();
        sources.finishRepair();
        remainingBucketCount = 0;
        ready = true;
    }
}
