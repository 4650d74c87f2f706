package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.Backoff;
import com.finchpost.mirror.holder.Holder;
import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the repair sources of one shard. Thread-safe.
 *
 * <p>Ready holders come first. In a new fleet there are none, so the first holder of each region fetches from the
 * origin, and the others exchange whatever buckets they already have. Every uplink is then in use almost from the start.
 */
final class ShardSources {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

    /** Exceeds a first penalty, so mirrors that have the data but timed out are retried before the origin is asked. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);

    /** Applies while a ready holder is merely busy, which is usual when many mirrors catch up at once. */
    private static final Duration BUSY_STALL_TIMEOUT = Duration.ofSeconds(20);

    /** The verified bytes that restart the timeouts. Small steps also succeed while a large bucket is unavailable. */
    private static final int MIN_PROGRESS_BYTES = 256 * 1024;

    /** In a stalled region, the mirror of the lowest rank asks the origin first, and then supplies the others. */
    private static final Duration STALL_TIMEOUT_PER_RANK = Duration.ofMillis(500);

    private static final int MAX_STALL_RANK = 100;
    private static final Duration MIN_POLL_DELAY = Duration.ofMillis(200);
    private static final Duration MAX_POLL_DELAY = Duration.ofSeconds(1);

    private final HolderTable holders;
    private final StallClock stallClock;

    // All guarded by this.
    private final Map<String, Backoff> pollDelaysByUrl = new HashMap<>();
    private long verifiedBytesSinceProgress;
    private int readyHolderStepCount;
    private boolean hasReadyHolder;
    private boolean holderWasReady;
    private boolean lastPollFailed;
    /** Whether the current repair began without any ready holder. */
    private boolean seeding;

    private @Nullable Long stalledSinceNanos;

    /**
     * Creates the sources of one shard.
     *
     * @param hasOlderCopy whether the shard was stored before. The fleet is then not new, even if no holder responds
     */
    ShardSources(HolderTable holders, StallClock stallClock, boolean hasOlderCopy) {
        holderWasReady = hasOlderCopy;
        this.holders = holders;
        this.stallClock = stallClock;
    }

    /** Returns whether a source is expected soon, so that polling for other shards would only waste requests. */
    synchronized boolean isSourceImminent() {
        return !hasReadyHolder
                && stalledSinceNanos != null
                && System.nanoTime() - stalledSinceNanos < IDLE_TIMEOUT.toNanos();
    }

    /**
     * Reserves a source for {@code shard} of the holder table.
     *
     * @param nearlyComplete whether few buckets remain. In a new fleet those are the largest, which peers can pass on
     *     only as whole copies, so the origin supplies them
     */
    synchronized @Nullable RepairSource acquireSource(int shard, boolean nearlyComplete) {
        HolderTable.Selection ready =
                holders.selectHolders(shard, RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair);
        hasReadyHolder = !ready.usable().isEmpty();
        holderWasReady |= hasReadyHolder;
        seeding |= !holderWasReady && ready.unprobed().isEmpty();

        RepairSource source = null;
        if (ready.usable().size() == RepairRunner.MAX_PARALLEL_STEPS) {
            source = acquireReadyHolder(shard, ready);
        }
        if (source == null && seeding && (nearlyComplete || holders.isFirstInRegion(shard))) {
            source = RepairSources.acquireOrigin(holders);
        }
        // While few holders are ready, their uplinks are left for the buckets that no other mirror has.
        if (source == null && !lastPollFailed) {
            source = acquireUnreadyHolder(shard);
        }
        if (source == null) {
            source = acquireReadyHolder(shard, ready);
        }
        if (source == null) {
            source = acquireOriginIfStalled(shard);
        }
        return source != null ? source : acquireUnreadyHolder(shard);
    }

    /** Ends a repair, so that the next one waits for mirrors again before it asks the origin. */
    synchronized void finishRepair() {
        stalledSinceNanos = null;
        seeding = false;
        pollDelaysByUrl.clear();
    }

    private @Nullable RepairSource acquireOriginIfStalled(int shard) {
        if (readyHolderStepCount > 0) {
            return null;
        }
        holders.moveSearchWindow(shard);
        if (stalledSinceNanos == null) {
            stalledSinceNanos = stallClock.startStall();
        }
        Duration timeout = (hasReadyHolder ? BUSY_STALL_TIMEOUT : STALL_TIMEOUT)
                .plus(STALL_TIMEOUT_PER_RANK.multipliedBy(Math.min(holders.getSeedingRank(shard), MAX_STALL_RANK)));
        return stallClock.tryExpireStall(stalledSinceNanos, timeout.toNanos())
                ? RepairSources.acquireOrigin(holders)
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
        recordProgress(outcome, byteCount);
    }

    private @Nullable RepairSource acquireUnreadyHolder(int shard) {
        RepairSource source = RepairSources.acquireRandom(holders.listUnreadyHolders(shard).stream()
                .filter(holder -> !getPollDelay(holder.getUrl()).isActive())
                .toList());
        if (source == null) {
            return null;
        }
        return new RepairSource(
                source.url(),
                /* partial= */ true,
                (outcome, byteCount) -> {
                    // The holder has not claimed to be ready, so lacking the buckets is no fault.
                    source.release()
                            .accept(outcome == PeerOutcome.UNAVAILABLE ? PeerOutcome.VERIFIED : outcome, byteCount);
                    recordUnreadyHolderOutcome(source.url(), outcome, byteCount);
                });
    }

    private synchronized void recordUnreadyHolderOutcome(String url, PeerOutcome outcome, long byteCount) {
        lastPollFailed = outcome != PeerOutcome.VERIFIED;
        if (outcome == PeerOutcome.VERIFIED) {
            getPollDelay(url).resetDelay();
        } else if (outcome == PeerOutcome.UNAVAILABLE) {
            getPollDelay(url).startNextDelay(MIN_POLL_DELAY, MAX_POLL_DELAY);
        }
        // Mirrors that exchange what each has fetched from the origin would otherwise restart each other's timeouts.
        if (seeding || hasReadyHolder || !stallClock.hasExpiredStall()) {
            recordProgress(outcome, byteCount);
        }
    }

    private Backoff getPollDelay(String url) {
        return pollDelaysByUrl.computeIfAbsent(url, _ -> new Backoff());
    }

    private void recordProgress(PeerOutcome outcome, long byteCount) {
        verifiedBytesSinceProgress += outcome == PeerOutcome.VERIFIED ? byteCount : 0;
        if (verifiedBytesSinceProgress >= MIN_PROGRESS_BYTES) {
            verifiedBytesSinceProgress = 0;
            stallClock.recordProgress();
            stalledSinceNanos = null;
        }
    }
}
