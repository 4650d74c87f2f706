package com.finchpost.mirror.repair;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.repair.BucketJob;
import com.finchpost.replica.repair.KeyInterval;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds and repairs the differing buckets of one shard, or of the directory. One thread repairs; any may read. */
final class ShardRepairer {

    /** A repair is nearly complete when at most one bucket in this many remains. */
    private static final int NEARLY_COMPLETE_RATIO = 1024;

    /** A shard stays ready while at most one bucket in this many awaits repair. */
    private static final int READY_TOLERANCE = 100;

    private final TreeId tree;
    private final int shard;
    private final int shardCount;
    private final Context context;
    private final ShardSources sources;
    private final Map<Integer, List<KeyInterval>> remainingIntervals = new ConcurrentHashMap<>();

    private volatile boolean ready;
    private volatile int remainingBucketCount;

    /** What all repairers of a mirror share. */
    record Context(RepairedStore store, HolderTable holders, RepairSources sources, Semaphore decodePermits) {}

    /** Creates a repairer. {@code wasReady} says that the shard is a part of one that was ready before a split. */
    ShardRepairer(TreeId tree, int shard, int shardCount, boolean wasReady, Context context) {
        this.tree = tree;
        this.shard = shard;
        this.shardCount = shardCount;
        this.context = context;
        int[] differing = compareShard().buckets();
        this.sources = new ShardSources(context.holders(), context.sources(), wasReady || hasOlderCopy(differing));
        remainingBucketCount = wasReady ? 0 : differing.length;
        ready = remainingBucketCount == 0;
    }

    int getShard() {
        return shard;
    }

    /** Returns the shards out of {@code targetCount} that share buckets with this one. */
    IntStream streamShards(int targetCount) {
        return ShardSet.streamOverlapping(shard, shardCount, targetCount);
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
        return context.store().getStoredTree(tree).getBucketCount() / shardCount;
    }

    /** Returns the repair that is due, or null. {@code endListener} runs when it has ended, complete or not. */
    RepairRunner.@Nullable Task createTask(Runnable endListener) {
        RepairedStore.Difference difference = compareShard();
        int[] differing = difference.buckets();
        if (differing.length == 0) {
            markComplete();
            return null;
        }
        // Repair would fetch the records of the late delta a second time.
        if (ready && difference.awaitsDelta()) {
            return null;
        }
        recordDifference(differing.length);
        HolderTable holders = context.holders();
        BucketJob job = new BucketJob(
                tree, differing, context.store()::pinVersion, remainingIntervals, context.decodePermits());
        int bucketCount = getBucketCount();
        RepairSource.Selector selector = () -> {
            holders.updateRanking();
            remainingBucketCount = job.getRemainingCount();
            return sources.acquireSource(
                    tree == TreeId.DATA ? holders.getShard(shard, shardCount) : HolderTable.ANY_SHARD,
                    remainingBucketCount <= bucketCount / NEARLY_COMPLETE_RATIO);
        };
        return new RepairRunner.Task(job, selector, () -> {
            if (job.isComplete()) {
                // A step may have pinned a version before the shard's first delta.
                RepairedStore.Difference remaining = compareShard();
                if (remaining.buckets().length == 0 || remaining.awaitsDelta()) {
                    markComplete();
                }
            }
            endListener.run();
        });
    }

    void updateReadiness() {
        RepairedStore.Difference difference = compareShard();
        if (!difference.awaitsDelta()) {
            recordDifference(difference.buckets().length);
        }
    }

    private void recordDifference(int differingBucketCount) {
        remainingBucketCount = differingBucketCount;
        if (differingBucketCount * READY_TOLERANCE > getBucketCount()) {
            ready = false;
        }
    }

    private RepairedStore.Difference compareShard() {
        return context.store().compareShard(tree, shard, shardCount);
    }

    /** Requires records in most {@code differing} buckets, because deltas also write to an empty shard. */
    private boolean hasOlderCopy(int[] differing) {
        var stored = context.store().getStoredTree(tree);
        long emptyCount = Arrays.stream(differing)
                .filter(bucketIndex ->
                        stored.getNodeHash(stored.getBucketBits(), bucketIndex).equals(TreeHashes.EMPTY_BUCKET))
                .count();
        return 2 * emptyCount < differing.length;
    }

    private void markComplete() {

        remainingIntervals.clear();
        sources.finishRepair();
        remainingBucketCount = 0;
        ready = true;
    }
}
