package com.finchpost.mirror.holder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What this mirror has observed about one mirror or origin node. Probes show reachability and claimed readiness; only
 * verified data shows honesty, so a successful probe lifts no penalty. Thread-safe.
 */
public final class Holder {
    /** Below the idle timeout of connections. */
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(15);

    private static final Duration PROBE_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_UNREADY_PROBE_DELAY = Duration.ofSeconds(4);
    private static final Duration MAX_UNREACHABLE_PROBE_DELAY = Duration.ofSeconds(30);
    private static final Duration BUSY_PENALTY = Duration.ofMillis(200);
    private static final Duration UNAVAILABLE_PENALTY = Duration.ofMillis(500);
    private static final Duration FAILURE_PENALTY = Duration.ofSeconds(5);
    private static final Duration MAX_PENALTY = Duration.ofMinutes(10);

    private static final int RELIABLE_SUCCESS_COUNT = 2;

    /** Long enough that a node which fails only sometimes keeps doubling its penalty. */
    private static final int PENALTY_RESET_SUCCESS_COUNT = 50;

    private static final int MAX_CONSECUTIVE_BUSY_REPAIRS = 50;
    private static final long MIN_HEDGE_MARGIN_NANOS = MILLISECONDS.toNanos(5);

    private final String url;

    // All guarded by this.
    private final Backoff probeDelay = new Backoff();
    private final Backoff lookupPenalty = new Backoff();
    private final Backoff repairPenalty = new Backoff();
    private final Backoff repairDelay = new Backoff();
    private @Nullable ReadyShards readyShards;
    private boolean probed;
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

    public synchronized boolean acceptsLookups() {
        return !lookupPenalty.isActive();
    }

    /** Returns true for a node that is merely busy: it has the data, so the origin is not needed. */
    public synchronized boolean acceptsRepair() {
        return !repairPenalty.isActive();
    }

    /** Reserves this node for a repair step if it runs fewer than {@code maxStepCount}. */
    public synchronized @Nullable RepairSource tryAcquireForRepair(int maxStepCount) {
        if (repairStepCount >= maxStepCount || repairDelay.isActive() || repairPenalty.isActive()) {
            return null;
        }
        repairStepCount++;
        return new RepairSource(url, this::recordRepairOutcome);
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

    /**
     * Records a probe's result.
     *
     * @param settled whether the node is ready for all of its shards and its latency has been measured
     */
    synchronized void finishProbe(boolean reachable, @Nullable ReadyShards result, boolean settled) {
        probed = true;
        probing = false;
        if (result != null && (readyShards == null || !result.shards().equals(readyShards.shards()))) {
            probeDelay.resetFailures();
        }
        readyShards = result;
        if (settled) {
            probeDelay.resetFailures();
            probeDelay.startDelay(PROBE_INTERVAL);
        } else {
            probeDelay.recordFailure(
                    PROBE_RETRY_DELAY, reachable ? MAX_UNREADY_PROBE_DELAY : MAX_UNREACHABLE_PROBE_DELAY);
        }
    }

    /** Updates the estimates as TCP does, but discards at once an estimate that a past delay has inflated. */
    synchronized void recordLatency(long sampleNanos) {
        if (!latencyMeasured || sampleNanos < latencyNanos * 2 / 3) {
            latencyMeasured = true;
            latencyNanos = sampleNanos;
        } else {
            deviationNanos += (Math.abs(sampleNanos - latencyNanos) - deviationNanos) / 4;
            latencyNanos += (sampleNanos - latencyNanos) / 8;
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
            lookupPenalty.resetFailures();
        }
        applyPenalty(lookupPenalty, outcome);
    }

    private synchronized void recordRepairOutcome(PeerOutcome outcome) {
        repairStepCount--;
        consecutiveBusyRepairCount = outcome == PeerOutcome.BUSY ? consecutiveBusyRepairCount + 1 : 0;
        if (outcome == PeerOutcome.VERIFIED) {
            repairPenalty.resetFailures();
        } else if (outcome != PeerOutcome.BUSY) {
            applyPenalty(repairPenalty, outcome);
        } else if (consecutiveBusyRepairCount < MAX_CONSECUTIVE_BUSY_REPAIRS) {
            applyPenalty(repairDelay, outcome);
        } else {
            applyPenalty(repairPenalty, PeerOutcome.FAILED);
        }
    }

    private void applyPenalty(Backoff penalty, PeerOutcome outcome) {
        switch (outcome) {
            case VERIFIED -> {}
            case BUSY -> penalty.startDelay(BUSY_PENALTY);
            case UNAVAILABLE -> penalty.recordFailure(UNAVAILABLE_PENALTY, MAX_PENALTY);
            case FAILED -> penalty.recordFailure(FAILURE_PENALTY, MAX_PENALTY);
            case INVALID -> {
                lookupPenalty.startDelay(MAX_PENALTY);
                repairPenalty.startDelay(MAX_PENALTY);
            }
        }
    }
}
