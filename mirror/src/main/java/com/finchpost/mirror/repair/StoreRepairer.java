package com.finchpost.mirror.repair;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.repair.BucketJob;
import com.finchpost.replica.repair.RepairRunner;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repairs every owned bucket whose stored hash differs from the top tree's, whatever the cause. One thread calls {@link
 * #runPass}; the other methods are thread-safe.
 */
public final class StoreRepairer {
    /** Bounds how long earlier shards wait. Each slice ends with a wait for its slowest step, of up to 2 s on a long link. */
    private static final Duration TIME_SLICE = Duration.ofSeconds(30);

    private final RepairRunner runner;
    private final BooleanSupplier isPassObsolete;
    private final ShardRepairer.Context context;
    private final ShardRepairer directoryRepairer;
    private volatile List<ShardRepairer> shardRepairers = List.of();

    @GuardedBy("this")
    private int shardCount;

    /**
     * Creates a repairer without shards. Its repaired intervals and readiness assume an unbroken delta stream, so each
     * resynchronisation needs a new one.
     *
     * @param isPassObsolete ends a pass early
     */
    public StoreRepairer(
            RepairedStore store, HolderTable holders, RepairRunner runner, BooleanSupplier isPassObsolete) {
        this.runner = runner;
        this.isPassObsolete = isPassObsolete;
        context =
                new ShardRepairer.Context(store, holders, new RepairSources(holders), BucketJob.createDecodePermits());
        directoryRepairer = new ShardRepairer(TreeId.DIRECTORY, 0, 1, false, context);
    }

    /** Gives each of {@code shards} a repairer. All mirrors repair in the same order, so that they can supply each other. */
    public synchronized void setShards(int newShardCount, Set<Integer> shards) {
        List<ShardRepairer> reusable = newShardCount == shardCount ? shardRepairers : List.of();
        Set<Integer> readyParts =
                newShardCount > shardCount ? findReadyShards(shardRepairers, newShardCount) : Set.of();
        List<Integer> added = new ArrayList<>(shards);
        added.removeAll(Lists.transform(reusable, ShardRepairer::getShard));
        Collections.sort(added);
        shardRepairers = Stream.concat(
                        reusable.stream().filter(repairer -> shards.contains(repairer.getShard())),
                        added.stream()
                                .map(shard -> new ShardRepairer(
                                        TreeId.DATA, shard, newShardCount, readyParts.contains(shard), context)))
                .toList();
        shardCount = newShardCount;
    }

    /** Returns the state of the {@code ownedShards}. Does not block. */
    public RepairProgress getProgress(int ownedShardCount, Set<Integer> ownedShards) {
        List<ShardRepairer> repairers = shardRepairers;
        return new RepairProgress(
                ownedShardCount,
                ownedShards,
                findReadyShards(repairers, ownedShardCount),
                repairers.stream().mapToInt(ShardRepairer::getBucketCount).sum(),
                repairers.stream()
                        .mapToInt(ShardRepairer::getRemainingBucketCount)
                        .sum(),
                runner.getTransferredBytes());
    }

    private static Set<Integer> findReadyShards(List<ShardRepairer> repairers, int targetCount) {
        return repairers.stream()
                .filter(ShardRepairer::isReady)
                .flatMap(repairer -> repairer.streamShards(targetCount).boxed())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Ends the readiness of every shard that lacks too many buckets. Does no I/O. Call on the thread of {@link #runPass}. */
    public void updateReadiness() {
        shardRepairers.stream().filter(ShardRepairer::isReady).forEach(ShardRepairer::updateReadiness);
    }

    /** Repairs for at most one time slice, and returns whether it used all of it and should continue at once. */
    public boolean runPass() throws InterruptedException {
        List<ShardRepairer> repairers = shardRepairers;
        var pass = new Pass(
                Stream.concat(Stream.of(directoryRepairer), repairers.stream()).iterator());
        runner.runTasks(pass::takeTask, pass::hasSliceEnded);
        if (pass.wasStopped) {
            return true;
        }
        if (directoryRepairer.getRemainingBucketCount() == 0
                && repairers.stream()
                        .allMatch(repairer -> repairer.isReady() && repairer.getRemainingBucketCount() == 0)) {
            context.sources().getFallback().resetWait();
        }
        return false;
    }

    /** Visits the repairers in order. Each starts a new time slice. */
    private final class Pass {
        private final Iterator<ShardRepairer> repairers;
        private long sliceStartNanos = context.holders().getScheduler().getNowNanos();
        private boolean hasTask;
        private boolean earlierAreReady = true;
        private boolean awaitingSource;
        boolean wasStopped;

        Pass(Iterator<ShardRepairer> repairers) {
            this.repairers = repairers;
        }

        RepairRunner.@Nullable Task takeTask() {
            while (repairers.hasNext()) {
                ShardRepairer repairer = repairers.next();
                RepairRunner.Task task =
                        repairer.isReady() || !awaitingSource ? repairer.createTask(() -> recordEnd(repairer)) : null;
                if (task != null) {
                    hasTask = true;
                    sliceStartNanos = context.holders().getScheduler().getNowNanos();
                    return task;
                }
            }
            return null;
        }

        /** Also holds once the pass is obsolete. */
        boolean hasSliceEnded() {
            long nowNanos = context.holders().getScheduler().getNowNanos();
            wasStopped |=
                    hasTask && (nowNanos - sliceStartNanos >= TIME_SLICE.toNanos() || isPassObsolete.getAsBoolean());
            return wasStopped;
        }

        /** Only the first unready shard makes the others wait; otherwise their timeouts would add up. */
        private void recordEnd(ShardRepairer repairer) {
            if (!repairer.equals(directoryRepairer)) {
                awaitingSource |= earlierAreReady && repairer.isSourceImminent();
                earlierAreReady &= repairer.isReady();
            }
        }
    }
}
