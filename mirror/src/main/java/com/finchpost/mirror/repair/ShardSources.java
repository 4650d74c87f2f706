package com.finchpost.mirror.repair;

import static java.util.Objects.requireNonNull;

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
    /** How many holders at the head of the pipeline the origin feeds. */
    private static final int HEAD_COUNT = 2;

    /** Exceeds a first penalty, so mirrors that have the data but timed out are retried before the origin is asked. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);

    /** In a stalled pipeline, the earliest mirror asks the origin first, which restarts the flow to the others. */
    private static final Duration STALL_TIMEOUT_PER_RANK = Duration.ofMillis(500);

    private static final int MAX_STALL_RANK = 100;
    private static final Duration MIN_POLL_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_POLL_DELAY = Duration.ofSeconds(2);

    private final HolderTable holders;
    private final AtomicLong lastProgressNanos;

    // All guarded by this.
    private final Map<Holder, Backoff> pollDelays = new HashMap<>();
    private boolean holderWasReady;
    private @Nullable Long stalledSinceNanos;

    /** {@code lastProgressNanos} is when a mirror last supplied any shard; predecessors may be busy with another one. */
    ShardSources(HolderTable holders, AtomicLong lastProgressNanos) {
        this.holders = holders;
        this.lastProgressNanos = lastProgressNanos;
    }

    /** Returns whether a source is expected soon, so that polling for other shards would only waste requests. */
    synchronized boolean isSourceImminent() {
        return stalledSinceNanos != null && System.nanoTime() - stalledSinceNanos < STALL_TIMEOUT.toNanos() / 2;
    }

    /** Reserves a source for {@code shard} of the holder table. */
    synchronized @Nullable RepairSource acquireSource(int shard) {
        HolderTable.Selection ready =
                holders.selectHolders(shard, RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair);
        holderWasReady |= !ready.usable().isEmpty();
        RepairSource source = RepairSources.acquireReadyMirror(holders, shard, ready);
        if (source != null) {
            return new RepairSource(source.url(), source.release().andThen(this::recordOutcome));
        }
        if (!ready.unprobed().isEmpty() && stalledSinceNanos == null && pollDelays.isEmpty()) {
            return null;
        }
        HolderTable.Selection predecessors = holders.selectPredecessors(shard);
        source = acquirePredecessor(predecessors.usable());
        if (source != null || !ready.usable().isEmpty()) {
            return source;
        }
        holders.moveSearchWindow(shard);
        if (stalledSinceNanos == null) {
            stalledSinceNanos = System.nanoTime();
        }
        boolean isHead = predecessors.usable().size() + predecessors.unprobed().size() < HEAD_COUNT;
        Duration timeout = STALL_TIMEOUT.plus(
                STALL_TIMEOUT_PER_RANK.multipliedBy(Math.min(holders.getSeedingRank(shard), MAX_STALL_RANK)));
        long stalledNanos =
                Math.min(System.nanoTime() - stalledSinceNanos, System.nanoTime() - lastProgressNanos.get());
        return (isHead && !holderWasReady) || stalledNanos >= timeout.toNanos()
                ? RepairSources.acquireLeastLoaded(holders.listReadyOrigins())
                : null;
    }

    /** Ends a repair, so that the next one waits for mirrors again before it asks the origin. */
    synchronized void finishRepair() {
        stalledSinceNanos = null;
        pollDelays.clear();
    }

    private @Nullable RepairSource acquirePredecessor(List<Holder> predecessors) {
        List<Holder> due = predecessors.stream()
                .filter(holder -> holder.hasVersion()
                        && !pollDelays
                                .computeIfAbsent(holder, _ -> new Backoff())
                                .isActive())
                .toList();
        RepairSource source = RepairSources.acquireLeastLoaded(due);
        if (source == null) {
            return null;
        }
        Backoff pollDelay = requireNonNull(
                pollDelays.get(Iterables.find(due, holder -> holder.getUrl().equals(source.url()))));
        return new RepairSource(source.url(), outcome -> {
            // A predecessor has not claimed to be ready, so lacking the buckets is no fault.
            source.release().accept(outcome == PeerOutcome.UNAVAILABLE ? PeerOutcome.VERIFIED : outcome);
            synchronized (this) {
                if (outcome == PeerOutcome.UNAVAILABLE) {
                    pollDelay.startNextDelay(MIN_POLL_DELAY, MAX_POLL_DELAY);
                } else {
                    pollDelay.resetDelay();
                }
            }
            recordOutcome(outcome);
        });
    }

    private synchronized void recordOutcome(PeerOutcome outcome) {
        if (outcome == PeerOutcome.VERIFIED) {
            lastProgressNanos.set(System.nanoTime());
            stalledSinceNanos = null;
        }
    }
}
