package com.finchpost.mirror.holder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What this mirror has observed about one mirror or origin node. Probes show reachability and claimed readiness; only
 * verified data shows honesty, so a successful probe lifts no penalty. Thread-safe.
 */
public final class Holder {
    // Early probes correct a latency that was measured during start-up. Later ones only keep the connection open.
    private static final Duration MIN_PROBE_INTERVAL = Duration.ofSeconds(4);
    private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(60);

    private static final Duration PROBE_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_UNREADY_PROBE_DELAY = Duration.ofSeconds(4);
    private static final Duration MAX_UNREACHABLE_PROBE_DELAY = Duration.ofSeconds(30);
    private static final Duration BUSY_PENALTY = Duration.ofMillis(200);
    private static final Duration MAX_BUSY_REPAIR_DELAY = Duration.ofSeconds(2);
    private static final Duration UNAVAILABLE_PENALTY = Duration.ofMillis(500);
    private static final Duration FAILURE_PENALTY = Duration.ofSeconds(5);
    private static final Duration MAX_PENALTY = Duration.ofMinutes(10);

    /** Short, because honest holders also lack a bucket state whenever a delta is late. */
    private static final Duration MAX_LAGGING_PENALTY = Duration.ofSeconds(2);

    private static final int RELIABLE_SUCCESS_COUNT = 2;

    /** Long enough that a node which fails only sometimes keeps doubling its penalty. */
    private static final int PENALTY_RESET_SUCCESS_COUNT = 50;

    private static final int MAX_CONSECUTIVE_BUSY_REPAIRS = 30;
    private static final long MIN_HEDGE_MARGIN_NANOS = MILLISECONDS.toNanos(5);

    private final String url;

    // All guarded by this.
    private final Backoff probeDelay = new Backoff();
    private final Backoff lookupPenalty = new Backoff();
    private final Backoff repairPenalty = new Backoff();
    private final Backoff repairDelay = new Backoff();
    private @Nullable ReadyShards readyShards;
    private boolean probed;
    private boolean reachable;
    private boolean settled;
    private boolean probing;
    private boolean latencyMeasured;
    private long latencyNanos;
    private long deviationNanos;
    private int consecutiveSuccessCount;
    private int overdueRequestCount;
    private int repairStepCount;
    private int consecutiveBusyRepairCount;

    Holder(String url, Duration assumedLatency) {
        this.url = url;
        latencyNanos = assumedLatency.toNanos();
    }

    public String getUrl() {
        return url;
    }

    public synchronized long getLatencyNanos() {
        return latencyNanos;
    }

    /** Returns whether a request to this node needs no parallel request to another. */
    public synchronized boolean isReliable() {
        return consecutiveSuccessCount >= RELIABLE_SUCCESS_COUNT && overdueRequestCount == 0;
    }

    public synchronized boolean hasOverdueRequest() {
        return overdueRequestCount > 0;
    }

    /** Returns whether the node had a recent version when it was last probed. */
    public synchronized boolean hasVersion() {
        return readyShards != null;
    }

    public synchronized boolean acceptsLookups() {
        return !lookupPenalty.isActive();
    }

    /** Returns true for a node that is merely busy: it has the data, and is retried after a delay. */
    public synchronized boolean acceptsRepair() {
        return !repairPenalty.isActive();
    }

    /** Reserves this node for a repair step if it runs fewer than {@code maxStepCount}. */
    public synchronized @Nullable RepairSource tryAcquireForRepair(int maxStepCount) {
        if (repairStepCount >= maxStepCount || repairDelay.isActive() || repairPenalty.isActive()) {
            return null;
        }
        repairStepCount++;
        return new RepairSource(url, (outcome, _) -> recordRepairOutcome(outcome));
    }

    /** Returns the last probe's result, or null if the node was unreachable or had no recent version. */
    synchronized @Nullable ReadyShards getReadyShards() {
        return readyShards;
    }

    /** Returns whether the first probe has ended. */
    synchronized boolean isProbed() {
        return probed;
    }

    /** Returns true if a probe is due; the caller then sends it and calls {@link #finishProbe}. */
    synchronized boolean tryStartProbe() {
        if (probing || probeDelay.isActive()) {
            return false;
        }
        probing = true;
        return true;
    }

    /** Returns whether the last probe was answered. */
    synchronized boolean isReachable() {
        return reachable;
    }

    /**
     * Records a probe's result.
     *
     * @param isSettled whether the node is ready for all of its shards and its latency has been measured
     */
    synchronized void finishProbe(boolean isReachable, @Nullable ReadyShards result, boolean isSettled) {
        if (isReachable != reachable
                || isSettled != settled
                || !getShards(result).equals(getShards(readyShards))) {
            probeDelay.resetDelay();
        }
        probed = true;
        probing = false;
        reachable = isReachable;
        settled = isSettled;
        readyShards = result;
        if (isSettled) {
            probeDelay.startNextDelay(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        } else {
            probeDelay.startNextDelay(
                    PROBE_RETRY_DELAY, isReachable ? MAX_UNREADY_PROBE_DELAY : MAX_UNREACHABLE_PROBE_DELAY);
        }
    }

    /** Updates the estimates as TCP does, but discards at once an estimate that a past delay has inflated. */
    synchronized void recordLatency(long sampleNanos) {
        if (!latencyMeasured || sampleNanos < latencyNanos * 2 / 3) {
            latencyMeasured = true;
            latencyNanos = sampleNanos;
        } else {
            // Capped, so that one pause does not make a nearby node look distant.
            long errorNanos = Math.min(sampleNanos - latencyNanos, latencyNanos + MIN_HEDGE_MARGIN_NANOS);
            deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 4;
            latencyNanos += errorNanos / 8;
        }
    }

    synchronized long getHedgeDelayNanos() {
        return latencyNanos + Math.max(MIN_HEDGE_MARGIN_NANOS, 3 * deviationNanos);
    }

    /** Records that a request has passed its hedge delay, until {@link #recordLookupOutcome} ends it. */
    synchronized void recordOverdueRequest() {
        overdueRequestCount++;
    }

    /**
     * Records the end of a request for a section or time proof.
     *
     * @param slow whether it took so long that a hedged request would have finished first
     */
    synchronized void recordLookupOutcome(PeerOutcome outcome, boolean wasOverdue, boolean slow) {
        if (wasOverdue) {
            overdueRequestCount--;
        }
        consecutiveSuccessCount = outcome == PeerOutcome.VERIFIED && !slow
                ? Math.min(consecutiveSuccessCount + 1, PENALTY_RESET_SUCCESS_COUNT)
                : 0;
        if (consecutiveSuccessCount == PENALTY_RESET_SUCCESS_COUNT) {
            lookupPenalty.resetDelay();
        }
        if (outcome == PeerOutcome.FAILED || outcome == PeerOutcome.UNAVAILABLE || slow) {
            probeDelay.limitDelay(MIN_PROBE_INTERVAL);
        }
        applyPenalty(lookupPenalty, outcome, MAX_LAGGING_PENALTY);
    }

    private synchronized void recordRepairOutcome(PeerOutcome outcome) {
        repairStepCount--;
        consecutiveBusyRepairCount = outcome == PeerOutcome.BUSY ? consecutiveBusyRepairCount + 1 : 0;
        if (outcome == PeerOutcome.VERIFIED) {
            repairPenalty.resetDelay();
            repairDelay.resetDelay();
        } else if (outcome != PeerOutcome.BUSY) {
            applyPenalty(repairPenalty, outcome, MAX_PENALTY);
        } else if (consecutiveBusyRepairCount < MAX_CONSECUTIVE_BUSY_REPAIRS) {
            // A request that is shed has already sent its fingerprints, so retries are not free.
            repairDelay.startNextDelay(BUSY_PENALTY, MAX_BUSY_REPAIR_DELAY);
        } else {
            applyPenalty(repairPenalty, PeerOutcome.FAILED, MAX_PENALTY);
        }
    }

    private static Set<Integer> getShards(@Nullable ReadyShards ready) {
        return ready == null ? Set.of() : ready.shards();
    }

    private void applyPenalty(Backoff penalty, PeerOutcome outcome, Duration maxUnavailablePenalty) {
        switch (outcome) {
            case VERIFIED -> {}
            case BUSY -> penalty.startDelay(BUSY_PENALTY);
            case UNAVAILABLE -> penalty.startNextDelay(UNAVAILABLE_PENALTY, maxUnavailablePenalty);
            case FAILED -> penalty.startNextDelay(FAILURE_PENALTY, MAX_PENALTY);
            case INVALID -> {
                lookupPenalty.startDelay(MAX_PENALTY);
                repairPenalty.startDelay(MAX_PENALTY);
            }
        }
    }
}
