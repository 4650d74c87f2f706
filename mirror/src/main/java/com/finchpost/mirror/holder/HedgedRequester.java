package com.finchpost.mirror.holder;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.protocol.VerificationException;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Obtains one verified response from a sequence of nodes. The next node is asked when the current one fails, when it
 * passes its usual latency, or at once if it has not proven reliable. Requests that lose the race still complete,
 * because their outcomes are how faulty nodes are found without a client waiting for them. Thread-safe.
 */
public final class HedgedRequester {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_IMMEDIATE_REQUESTS = 3;

    /** TCP, TLS and the request itself. */
    private static final int COLD_ROUND_TRIPS = 3;

    private final HttpTransport transport;
    private final ScheduledExecutorService scheduler;
    private final HedgeBudget budget = new HedgeBudget(System::nanoTime);
    private final Map<PeerOutcome, LongAdder> outcomeCounts = new EnumMap<>(PeerOutcome.class);

    /** Why a further node is asked. The later stages justify costly nodes. */
    public enum Stage {
        /** Another request is pending. */
        HEDGE,
        /** No request is pending. */
        REQUIRED,
        /** The race has lasted so long that more nodes of the same kind are unlikely to help. */
        LAST_RESORT
    }

    /** What to request, from whom, and how to verify it. */
    public interface Plan<T> {
        /** Returns the next node, or null if none should be asked now. Calls are serialised. */
        @Nullable
        Holder selectNext(Stage stage);

        HttpRequest createRequest(String baseUrl);

        T verifyResponse(byte[] body) throws VerificationException;
    }

    /** Creates a requester whose requests are counted under the label {@code purpose}. */
    public HedgedRequester(String purpose, HttpTransport transport, NodeRuntime runtime, Metrics metrics) {
        this.transport = transport;
        this.scheduler = runtime.getScheduler();
        for (PeerOutcome outcome : PeerOutcome.values()) {
            outcomeCounts.put(
                    outcome,
                    metrics.registerCounter(
                            "finchpost_peer_requests_total",
                            "Requests to other nodes on behalf of clients, hedges included.",
                            "purpose",
                            purpose,
                            "outcome",
                            outcome.getLabel()));
        }
    }

    /** Returns the first verified response, or fails with status 503 after every node of {@code plan} has failed. */
    public <T> CompletableFuture<T> requestFirst(Plan<T> plan) {
        Race<T> race = new Race<>(plan);
        budget.recordRequest();
        race.startAttempts(false);
        return race.result;
    }

    private final class Race<T> {
        private static final Duration LAST_RESORT_DELAY = Duration.ofMillis(750);

        private final Plan<T> plan;
        private final CompletableFuture<T> result = new CompletableFuture<>();

        @GuardedBy("this")
        private int pendingCount;

        @GuardedBy("this")
        private boolean lastResortScheduled;

        @GuardedBy("this")
        private boolean overloadReported;

        private final long lastResortNanos = System.nanoTime() + LAST_RESORT_DELAY.toNanos();

        Race(Plan<T> plan) {
            this.plan = plan;
        }

        /** {@code optional} attempts are those that overload would multiply; they need a token of the budget. */
        void startAttempts(boolean optional) {
            for (int count = 0; count < MAX_IMMEDIATE_REQUESTS && !result.isDone(); count++) {
                Holder holder;
                boolean exhausted;
                synchronized (this) {
                    // Without a busy response, earlier requests have ended because their nodes are dead.
                    boolean needsToken = (optional || count > 0) && (pendingCount > 0 || overloadReported);
                    holder = needsToken && !budget.tryAcquireToken() ? null : selectHolder();
                    exhausted = pendingCount == 0;
                }
                if (exhausted) {
                    result.completeExceptionally(new HttpException(503, "no other node supplied the data"));
                }
                if (holder == null || sendRequest(holder)) {
                    return;
                }
            }
        }

        /** Called only after a request is overdue, because most races need no such timer. */
        private synchronized void scheduleLastResort() {
            if (!lastResortScheduled && !result.isDone()) {
                lastResortScheduled = true;
                var _ = scheduler.schedule(this::startLastResort, lastResortNanos - System.nanoTime(), NANOSECONDS);
            }
        }

        private void startLastResort() {
            Holder holder;
            synchronized (this) {
                holder = result.isDone() || (overloadReported && !budget.tryAcquireToken()) ? null : selectHolder();
            }
            if (holder != null) {
                var _ = sendRequest(holder);
            }
        }

        private synchronized @Nullable Holder selectHolder() {
            Stage stage = pendingCount == 0 ? Stage.REQUIRED : Stage.HEDGE;
            Holder holder = plan.selectNext(System.nanoTime() - lastResortNanos >= 0 ? Stage.LAST_RESORT : stage);
            pendingCount += holder == null ? 0 : 1;
            return holder;
        }

        /** Returns whether the request can be expected to succeed in one round trip. */
        private boolean sendRequest(Holder holder) {
            boolean warm = transport.isConnected(holder.getUrl());
            boolean reliable = warm && holder.isReliable();
            long hedgeDelayNanos = holder.getHedgeDelayNanos() * (warm ? 1 : COLD_ROUND_TRIPS);
            long startNanos = System.nanoTime();
            // Set by the hedge timer or by the response, whichever comes first.
            AtomicBoolean decided = new AtomicBoolean();
            ScheduledFuture<?> hedgeTimer = scheduler.schedule(
                    () -> {
                        if (!decided.getAndSet(true)) {
                            holder.recordOverdueRequest();
                            scheduleLastResort();
                            startAttempts(true);
                        }
                    },
                    hedgeDelayNanos,
                    NANOSECONDS);
            var _ = transport
                    .send(plan.createRequest(holder.getUrl()).withTimeout(REQUEST_TIMEOUT))
                    .whenComplete((response, _) -> {
                        long elapsedNanos = System.nanoTime() - startNanos;
                        boolean wasOverdue = decided.getAndSet(true);
                        hedgeTimer.cancel(false);
                        PeerOutcome outcome = response == null ? PeerOutcome.FAILED : acceptResponse(response);
                        if (outcome == PeerOutcome.VERIFIED && warm) {
                            holder.recordLatency(elapsedNanos);
                        }
                        holder.recordLookupOutcome(outcome, wasOverdue, elapsedNanos > 2 * hedgeDelayNanos);
                        requireNonNull(outcomeCounts.get(outcome)).increment();
                        synchronized (this) {
                            pendingCount--;
                            overloadReported |= outcome == PeerOutcome.BUSY;
                        }
                        startAttempts(outcome == PeerOutcome.BUSY || wasOverdue);
                    });
            return reliable;
        }

        private PeerOutcome acceptResponse(HttpResponse response) {
            if (response.status() != 200) {
                return PeerOutcome.ofErrorStatus(response.status());
            }
            try {
                result.complete(plan.verifyResponse(response.body()));
                return PeerOutcome.VERIFIED;
            } catch (VerificationException e) {
                return e.getReason().provesMisbehavior() ? PeerOutcome.INVALID : PeerOutcome.UNAVAILABLE;
            }
        }
    }
}
