package com.finchpost.mirror.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The health record of one mirror or origin node, shared by every {@link Service}. Thread-safe.
 *
 * <table>
 *   <caption>For how long an outcome excludes a mirror</caption>
 *   <tr><td>Busy, or lacks the data<td>from that service, for the service's retry delay
 *   <tr><td>Failed<td>from all services, for 4 s, doubling to a minute
 *   <tr><td>Invalid data<td>from all services, for 10 minutes
 * </table>
 *
 * <p>An origin node is trusted and has no substitute, so each of its faults counts as a refusal.
 */
public final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    private static final Duration FIRST_FAILURE_DELAY = Duration.ofSeconds(4);
    private static final Duration MAX_FAILURE_DELAY = Duration.ofMinutes(1);
    private static final Duration BAN_DURATION = Duration.ofMinutes(10);

    // The probe interval doubles while the result stays the same.
    private static final Duration FIRST_PROBE_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_UNREADY_PROBE_INTERVAL = Duration.ofSeconds(4);
    private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(45);

    private static final int RELIABLE_SUCCESS_COUNT = 2;

    /** A second step keeps a source's uplink busy while the first is being applied. */
    private static final int MIN_REPAIR_STEP_LIMIT = 2;

    private static final int LARGE_REPAIR_STEP_BYTES = 128 * 1024;
    private static final long MIN_HEDGE_MARGIN_NANOS = MILLISECONDS.toNanos(5);
    private static final int MAX_LOGGED_CHARACTERS = 200;

    private final String url;
    private final boolean origin;

    /** The number of verified responses from all nodes. */
    private final LongAdder totalSuccessCount;

    // All guarded by this.
    private final Map<Service, Backoff> retryDelays = new EnumMap<>(Service.class);
    private final Backoff failureDelay;
    private final Backoff ban;
    private final Backoff probeDelay;
    private long successCountAtFailure = -1;
    private ProbeResult probeResult = ProbeResult.NONE;
    private @Nullable ReadyShards readyShards;
    private boolean probing;
    private boolean latencyMeasured;
    private long latencyNanos;
    private long deviationNanos;
    private int consecutiveSuccessCount;
    private int overdueRequestCount;
    private int repairStepCount;
    private int repairStepLimit = MIN_REPAIR_STEP_LIMIT;

    /** The result of the last request for the node's ready shards. */
    enum ProbeResult {
        NONE,
        UNREACHABLE,
        /** The response does not decode. */
        UNREADABLE,
        /** The node lacks a recent version or an assigned shard. */
        UNREADY,
        READY
    }

    Peer(String url, boolean origin, Duration assumedLatency, Scheduler scheduler, LongAdder totalSuccessCount) {
        this.url = url;
        this.origin = origin;
        this.totalSuccessCount = totalSuccessCount;
        latencyNanos = assumedLatency.toNanos();
        failureDelay = new Backoff(scheduler);
        ban = new Backoff(scheduler);
        probeDelay = new Backoff(scheduler);
        for (Service service : Service.values()) {
            retryDelays.put(service, new Backoff(scheduler));
        }
    }

    public String getUrl() {
        return url;
    }

    public boolean isOrigin() {
        return origin;
    }

    /** Returns whether the node has recently sent invalid data. */
    public synchronized boolean isBanned() {
        return ban.isActive();
    }

    /** Returns whether the node has neither failed nor sent invalid data recently. It may be busy. */
    public synchronized boolean isHealthy() {
        return !ban.isActive() && !failureDelay.isActive();
    }

    /** A node that is overdue and has not just answered is excluded before its request times out. */
    public synchronized boolean acceptsRequests(Service service) {
        boolean silent = service == Service.LOOKUP && overdueRequestCount > 0 && consecutiveSuccessCount == 0;
        return isHealthy() && !silent && !getRetryDelay(service).isActive();
    }

    /** Returns how often the node has recently failed, or refused {@code service}. */
    public synchronized int countFailures(Service service) {
        return failureDelay.getDelayCount() + getRetryDelay(service).getDelayCount();
    }

    /** Records how a request ended. {@code detail} is logged, and may contain text from the node. */
    public synchronized void recordOutcome(Service service, PeerOutcome outcome, String detail) {
        if (outcome == PeerOutcome.VERIFIED) {
            totalSuccessCount.increment();
            getRetryDelay(service).resetCount();
        } else if (origin || outcome == PeerOutcome.BUSY || outcome == PeerOutcome.UNAVAILABLE) {
            getRetryDelay(service).startNextDelay(service.firstRetryDelay, service.maxRetryDelay);
        } else if (outcome == PeerOutcome.FAILED) {
            recordFailure(detail);
        } else if (!ban.isActive()) {
            LOG.warn(
                    "Ignoring {} for up to {} minutes; it sent invalid data: {}",
                    url,
                    BAN_DURATION.toMinutes(),
                    sanitizeText(detail));
            ban.startNextDelay(BAN_DURATION, BAN_DURATION);
        }
        if (outcome == PeerOutcome.FAILED || outcome == PeerOutcome.UNAVAILABLE) {
            probeDelay.limitDelay(MAX_UNREADY_PROBE_INTERVAL);
        }
        if (outcome == PeerOutcome.FAILED || outcome == PeerOutcome.INVALID) {
            consecutiveSuccessCount = 0;
        }
    }

    public synchronized long getLatencyNanos() {
        return latencyNanos;
    }

    /** Returns the time after which a small response on an open connection is overdue. */
    public synchronized long getHedgeDelayNanos() {
        return latencyNanos + Math.max(MIN_HEDGE_MARGIN_NANOS, 3 * deviationNanos);
    }

    /** Updates the estimates as TCP does, but discards at once an estimate that a past delay has inflated. */
    public synchronized void recordLatency(long sampleNanos) {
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

    /** Returns whether a request to this node needs no parallel request to another. */
    public synchronized boolean isReliable() {
        return consecutiveSuccessCount >= RELIABLE_SUCCESS_COUNT && overdueRequestCount == 0;
    }

    /** Returns whether the node had a recent version when it was last probed. */
    public synchronized boolean hasVersion() {
        return readyShards != null;
    }

    /** Returns whether the node had a recent version and all its shards when it was last probed. */
    public synchronized boolean isReady() {
        return probeResult == ProbeResult.READY;
    }

    /** Reserves this node for a repair step if it runs fewer than {@code maxStepCount}. */
    public synchronized @Nullable RepairSource tryAcquireForRepair(int maxStepCount) {
        if (repairStepCount >= Math.min(maxStepCount, repairStepLimit) || !acceptsRequests(Service.REPAIR)) {
            return null;
        }
        repairStepCount++;
        return new RepairSource(url, this::finishRepairStep);
    }

    synchronized boolean hasOverdueRequest() {
        return overdueRequestCount > 0;
    }

    /** Records that a hedged request has passed its hedge delay, until {@link #finishHedgedRequest} ends it. */
    synchronized void recordOverdueRequest() {
        overdueRequestCount++;
    }

    /** {@code useful} means verified, and before a hedged request could have finished. */
    synchronized void finishHedgedRequest(boolean wasOverdue, boolean useful) {
        overdueRequestCount -= wasOverdue ? 1 : 0;
        consecutiveSuccessCount = useful ? Math.min(consecutiveSuccessCount + 1, RELIABLE_SUCCESS_COUNT) : 0;
    }

    /** Returns the last probe's result, or null if the node was unreachable or had no recent version. */
    synchronized @Nullable ReadyShards getReadyShards() {
        return readyShards;
    }

    synchronized boolean isProbed() {
        return probeResult != ProbeResult.NONE;
    }

    synchronized boolean isReachable() {
        return probeResult == ProbeResult.UNREADY || probeResult == ProbeResult.READY;
    }

    /** Makes the next probe of an unreachable node due as soon as that of an unready one. */
    synchronized void limitUnreachableProbeDelay() {
        if (probeResult == ProbeResult.UNREACHABLE) {
            probeDelay.limitDelay(MAX_UNREADY_PROBE_INTERVAL);
        }
    }

    /** Returns true if a probe is due; the caller then sends it and calls {@link #finishProbe}. */
    synchronized boolean tryStartProbe() {
        if (probing || probeDelay.isActive()) {
            return false;
        }
        probing = true;
        return true;
    }

    synchronized void finishProbe(ProbeResult result, @Nullable ReadyShards ready, String detail) {
        if (result != probeResult || !getShards(ready).equals(getShards(readyShards))) {
            probeDelay.resetCount();
        }
        if (result == ProbeResult.UNREADABLE && probeResult != result) {
            LOG.warn("Ignoring {}; its response to {} is unreadable: {}", url, ReadyShards.PATH, sanitizeText(detail));
        }
        boolean wasUnreachable = probeResult == ProbeResult.UNREACHABLE;
        probing = false;
        probeResult = result;
        readyShards = ready;
        if (wasUnreachable && isReachable()) {
            // The outage explains the failures.
            failureDelay.clearDelay();
        }
        probeDelay.startNextDelay(
                FIRST_PROBE_INTERVAL, result == ProbeResult.UNREADY ? MAX_UNREADY_PROBE_INTERVAL : MAX_PROBE_INTERVAL);
    }

    synchronized void clearPenalties() {
        ban.clearDelay();
        failureDelay.clearDelay();
        retryDelays.values().forEach(Backoff::clearDelay);
    }

    private void recordFailure(String detail) {
        if (failureDelay.isActive()) {
            return;
        }
        // If no node has answered since the last failure, this mirror's own link may be the cause.
        if (totalSuccessCount.sum() == successCountAtFailure
                || -failureDelay.getRemainingNanos() > MAX_FAILURE_DELAY.toNanos()) {
            failureDelay.resetCount();
        } else if (failureDelay.getDelayCount() == 0) {
            LOG.info("A request to {} failed: {}", url, sanitizeText(detail));
        }
        successCountAtFailure = totalSuccessCount.sum();
        failureDelay.startNextDelay(FIRST_FAILURE_DELAY, MAX_FAILURE_DELAY);
    }

    /** Adapts the limit of parallel steps like a congestion window: a large step adds one, and any failure halves it. */
    private synchronized void finishRepairStep(RepairSource.StepResult result) {
        if (result.outcome() != PeerOutcome.VERIFIED) {
            repairStepLimit = Math.max(MIN_REPAIR_STEP_LIMIT, repairStepLimit / 2);
        } else if (result.byteCount() >= LARGE_REPAIR_STEP_BYTES) {
            repairStepLimit = Math.min(RepairRunner.MAX_PARALLEL_STEPS, repairStepLimit + 1);
        }
        repairStepCount--;
        recordOutcome(Service.REPAIR, result.outcome(), result.detail());
    }

    private Backoff getRetryDelay(Service service) {
        return requireNonNull(retryDelays.get(service));
    }

    private static Set<Integer> getShards(@Nullable ReadyShards ready) {
        return ready == null ? Set.of() : ready.shards();
    }

    private static String sanitizeText(String text) {
        return Ascii.truncate(
                CharMatcher.inRange(' ', '~').negate().replaceFrom(text, '?'), MAX_LOGGED_CHARACTERS, "...");
    }
}
