package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.Backoff;
import com.finchpost.mirror.holder.Holder;
import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the repair sources of one shard. Thread-safe.
 *
 * <p>Ready holders come first. In a new fleet there are none, so the holders form a pipeline: all fetch in bucket order,
 * each from its predecessors in an order that all share, and only the first ones from the origin. Every uplink is then
 * in use almost from the start.
 */
final class ShardSources {
    /**
     * How many predecessors feed each holder, and how many holders the origin feeds. If the first were larger, the heads'
     * uplinks would be divided among successors that all need the same buckets.
     */
    private static final int PIPELINE_WIDTH = 2;

    /** A holder that receives nothing adds one predecessor per interval, until one of them supplies data. */
    private static final Duration WIDENING_INTERVAL = Duration.ofSeconds(2);

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

    /** Exceeds a first penalty, so mirrors that have the data but timed out are retried before the origin is asked. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);

    /** Applies while a ready holder is merely busy, which is usual when many mirrors catch up at once. */
    private static final Duration BUSY_STALL_TIMEOUT = Duration.ofSeconds(20);

    /** The verified bytes that restart the timeouts. Small steps also succeed while a large bucket is unavailable. */
    private static final int MIN_PROGRESS_BYTES = 256 * 1024;

    /** In a stalled pipeline, the earliest mirror asks the origin first, which restarts the flow to the others. */
    private static final Duration STALL_TIMEOUT_PER_RANK = Duration.ofMillis(500);

    private static final int MAX_STALL_RANK = 100;
    private static final Duration MIN_POLL_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_POLL_DELAY = Duration.ofSeconds(1);

    private final HolderTable holders;
    private final AtomicLong lastProgressNanos;

    // All guarded by this.
    private final Map<String, Backoff> pollDelaysByUrl = new HashMap<>();
    private int width = PIPELINE_WIDTH;
    private long widthChangedNanos;
    private long pipelineProgressNanos;
    private long nextPriorityPollNanos = System.nanoTime();
    private long verifiedBytesSinceProgress;
    private int readyHolderStepCount;
    private boolean hasReadyHolder;
    private boolean holderWasReady;
    private @Nullable Long stalledSinceNanos;

    /** {@code lastProgressNanos} is when a mirror last supplied any shard; predecessors may be busy with another one. */
    ShardSources(HolderTable holders, AtomicLong lastProgressNanos) {
        this.holders = holders;
        this.lastProgressNanos = lastProgressNanos;
    }

    /** Returns whether a source is expected soon, so that polling for other shards would only waste requests. */
    synchronized boolean isSourceImminent() {
        return !hasReadyHolder && stalledSinceNanos != null && isRecent(stalledSinceNanos);
    }

    /** Reserves a source for {@code shard} of the holder table. */
    synchronized @Nullable RepairSource acquireSource(int shard) {
        HolderTable.Selection ready =
                holders.selectHolders(shard, RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair);
        hasReadyHolder = !ready.usable().isEmpty();
        holderWasReady |= hasReadyHolder;
        if (!ready.unprobed().isEmpty()
                && ready.usable().isEmpty()
                && stalledSinceNanos == null
                && pollDelaysByUrl.isEmpty()) {
            return null;
        }
        boolean hasEnoughReady = ready.usable().size() + ready.unprobed().size() == RepairRunner.MAX_PARALLEL_STEPS;
        RepairSource source = hasEnoughReady ? acquireReadyHolder(shard, ready) : null;
        if (source != null) {
            return source;
        }
        HolderTable.Selection predecessors = holders.selectPredecessors(shard);
        boolean isHead = predecessors.usable().size() + predecessors.unprobed().size() < PIPELINE_WIDTH;
        // While a pipeline advances, the few ready holders are its heads, whose uplinks their successors need.
        if (!isHead && (pollDelaysByUrl.isEmpty() || isRecent(pipelineProgressNanos))) {
            source = acquirePredecessor(predecessors.usable());
            return source != null || hasReadyHolder ? source : acquireOriginIfStalled(shard, false);
        }
        // A large bucket has one step at a time, so unsuccessful polls would otherwise exclude all other sources.
        if (System.nanoTime() - nextPriorityPollNanos >= 0) {
            source = acquirePredecessor(predecessors.usable());
        }
        if (source == null) {
            source = acquireReadyHolder(shard, ready);
        }
        if (source == null) {
            source = acquireOriginIfStalled(shard, isHead);
        }
        return source != null ? source : acquirePredecessor(predecessors.usable());
    }

    /** Ends a repair, so that the next one waits for mirrors again before it asks the origin. */
    synchronized void finishRepair() {
        stalledSinceNanos = null;
        pollDelaysByUrl.clear();
    }

    private @Nullable RepairSource acquireOriginIfStalled(int shard, boolean isHead) {
        if (readyHolderStepCount > 0) {
            return null;
        }
        holders.moveSearchWindow(shard);
        if (stalledSinceNanos == null) {
            stalledSinceNanos = System.nanoTime();
        }

        Duration timeout = (hasReadyHolder ? BUSY_STALL_TIMEOUT : STALL_TIMEOUT)
                .plus(STALL_TIMEOUT_PER_RANK.multipliedBy(Math.min(holders.getSeedingRank(shard), MAX_STALL_RANK)));
        long stalledNanos =
                Math.min(System.nanoTime() - stalledSinceNanos, System.nanoTime() - lastProgressNanos.get());
        return (isHead && !holderWasReady) || stalledNanos >= timeout.toNanos()
                ? RepairSources.acquireLeastLoaded(holders.listReadyOrigins())
                : null;
    }

    private @Nullable RepairSource acquireReadyHolder(int shard, HolderTable.Selection ready) {
        RepairSource source = RepairSources.acquireReadyMirror(holders, shard, ready);
        if (source == null) {
            return null;
        }
        readyHolderStepCount++;
        return new RepairSource(source.url(), source.release().andThen(this::recordReadyHolderOutcome));
    }

    private synchronized void recordReadyHolderOutcome(PeerOutcome outcome, long byteCount) {
        readyHolderStepCount--;
        var _ = recordProgress(outcome, byteCount);
    }

    private @Nullable RepairSource acquirePredecessor(List<Holder> predecessors) {
        if (pollDelaysByUrl.isEmpty()) {
            setWidth(PIPELINE_WIDTH);
            pipelineProgressNanos = System.nanoTime();
        } else if (System.nanoTime() - widthChangedNanos > WIDENING_INTERVAL.toNanos()) {
            setWidth(Math.min(width + 1, predecessors.size()));
        }
        RepairSource source = RepairSources.acquireLeastLoaded(predecessors.stream()
                .limit(width)
                .filter(holder -> !getPollDelay(holder.getUrl()).isActive() && holder.hasVersion())
                .toList());
        if (source == null) {
            return null;
        }
        int distance = Iterables.indexOf(predecessors, holder -> holder.getUrl().equals(source.url())) + 1;
        return new RepairSource(source.url(), (outcome, byteCount) -> {
            // A predecessor has not claimed to be ready, so lacking the buckets is no fault.
            source.release().accept(outcome == PeerOutcome.UNAVAILABLE ? PeerOutcome.VERIFIED : outcome, byteCount);
            recordPollOutcome(source.url(), distance, outcome, byteCount);
        });
    }

    private synchronized void recordPollOutcome(String url, int distance, PeerOutcome outcome, long byteCount) {
        if (outcome == PeerOutcome.VERIFIED) {
            getPollDelay(url).resetDelay();
        } else {
            nextPriorityPollNanos = System.nanoTime() + MAX_POLL_DELAY.toNanos();
        }
        if (outcome == PeerOutcome.UNAVAILABLE) {
            getPollDelay(url).startNextDelay(MIN_POLL_DELAY, MAX_POLL_DELAY);
        }
        if (recordProgress(outcome, byteCount)) {
            setWidth(Math.min(width, distance));
            pipelineProgressNanos = System.nanoTime();
        }
    }

    private Backoff getPollDelay(String url) {
        return pollDelaysByUrl.computeIfAbsent(url, _ -> new Backoff());
    }

    private void setWidth(int predecessorCount) {
        width = Math.max(PIPELINE_WIDTH, predecessorCount);
        widthChangedNanos = System.nanoTime();
    }

    private static boolean isRecent(long nanoTime) {
        return System.nanoTime() - nanoTime < IDLE_TIMEOUT.toNanos();
    }

    /** Counts a step that went to a mirror, and returns whether it completes {@link #MIN_PROGRESS_BYTES}. */
    private boolean recordProgress(PeerOutcome outcome, long byteCount) {
        verifiedBytesSinceProgress += outcome == PeerOutcome.VERIFIED ? byteCount : 0;
        if (verifiedBytesSinceProgress < MIN_PROGRESS_BYTES) {
            return false;
        }
        verifiedBytesSinceProgress = 0;
        lastProgressNanos.set(System.nanoTime());
        stalledSinceNanos = null;
        return true;
    }
}
