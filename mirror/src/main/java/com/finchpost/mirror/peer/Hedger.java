package com.finchpost.mirror.peer;

import com.finchpost.protocol.VerificationException;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.MemoryAccount;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Obtains one verified response from a sequence of nodes. The next node is asked when the current one fails, when it
 * passes its usual latency, or at once if it has not proven reliable. Requests that lose the race still complete,
 * because their outcomes are how faulty nodes are found without a client waiting for them. Thread-safe.
 */
public final class Hedger {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_IMMEDIATE_REQUESTS = 3;

    /** TCP, TLS and the request itself. */
    private static final int COLD_ROUND_TRIPS = 3;

    private final HttpTransport transport;
    private final Scheduler scheduler;
    private final HedgeBudget budget;
    private final OutcomeCounts outcomeCounts;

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
        Peer selectNext(Stage stage);

        HttpRequest createRequest(String baseUrl);

        T verifyResponse(byte[] body) throws VerificationException;

        /** Called at least once when the result is known and no request is pending. */
        default void releaseMemory() {}
    }

    /** Creates a requester whose requests are counted under the label {@code purpose}. */
    public Hedger(String purpose, HttpTransport transport, Scheduler scheduler, Metrics metrics) {
        this.transport = transport;
        this.scheduler = scheduler;
        budget = new HedgeBudget(scheduler::getNowNanos);
        outcomeCounts = new OutcomeCounts(purpose, metrics);
    }

    /** Returns the first verified response, or fails with status 503 after every node of {@code plan} has failed. */
    public <T> CompletableFuture<T> requestFirst(Plan<T> plan) {
        Race<T> race = new Race<>(plan);
        budget.recordRequest();
        race.startAttempts(false);
        race.releaseIfFinished();
        return race.result;
    }

    private final class Race<T> {

        private final Plan<T> plan;
        private final CompletableFuture<T> result = new CompletableFuture<>();

        @GuardedBy("this")
        private int pendingCount;

        @GuardedBy("this")
        private boolean lastResortScheduled;

        @GuardedBy("this")
        private boolean overloadReported;

        /** Why a response did not fit in the client's memory, if one did not. */
        private volatile @Nullable Throwable memoryRefusal;

        private final long lastResortNanos = scheduler.getNowNanos() + Service.LOOKUP.originTimeout.toNanos();

        Race(Plan<T> plan) {
            this.plan = plan;
        }

        /** {@code optional} attempts are those that overload would multiply; they need a token of the budget. */
        void startAttempts(boolean optional) {
            for (int count = 0; count < MAX_IMMEDIATE_REQUESTS && !result.isDone(); count++) {
                Peer peer;
                boolean exhausted;
                synchronized (this) {
                    // Without a busy response, earlier requests have ended because their nodes are dead.
                    boolean needsToken = (optional || count > 0) && (pendingCount > 0 || overloadReported);
                    peer = needsToken && !budget.tryAcquireToken() ? null : selectPeer();
                    exhausted = pendingCount == 0;
                }
                if (exhausted) {
                    result.completeExceptionally(Objects.requireNonNullElseGet(
                            memoryRefusal, () -> new HttpException(503, "no other node supplied the data")));
                }
                if (peer == null || sendRequest(peer)) {
                    return;
                }
            }
        }

        synchronized void releaseIfFinished() {
            if (result.isDone() && pendingCount == 0) {
                plan.releaseMemory();
            }
        }

        /** Called only after a request is overdue, because most races need no such timer. */
        private synchronized void scheduleLastResort() {
            if (!lastResortScheduled && !result.isDone()) {
                lastResortScheduled = true;
                var _ = scheduler.scheduleTask(this::startLastResort, lastResortNanos - scheduler.getNowNanos());
            }
        }

        private void startLastResort() {
            Peer peer;
            synchronized (this) {
                peer = result.isDone() || (overloadReported && !budget.tryAcquireToken()) ? null : selectPeer();
            }
            if (peer != null) {
                var _ = sendRequest(peer);
            }
        }

        private synchronized @Nullable Peer selectPeer() {
            Stage stage = pendingCount == 0 ? Stage.REQUIRED : Stage.HEDGE;
            Peer peer = plan.selectNext(scheduler.getNowNanos() - lastResortNanos >= 0 ? Stage.LAST_RESORT : stage);
            pendingCount += peer == null ? 0 : 1;
            return peer;
        }

        /** Returns whether the request can be expected to succeed in one round trip. */
        private boolean sendRequest(Peer peer) {
            boolean warm = transport.isConnected(peer.getUrl());
            boolean reliable = warm && peer.isReliable();
            long hedgeDelayNanos = peer.getHedgeDelayNanos() * (warm ? 1 : COLD_ROUND_TRIPS);
            long startNanos = scheduler.getNowNanos();
            // Set by the hedge timer or by the response, whichever comes first.
            AtomicBoolean decided = new AtomicBoolean();
            Future<?> hedgeTimer = scheduler.scheduleTask(
                    () -> {
                        if (!decided.getAndSet(true)) {
                            peer.recordOverdueRequest();
                            scheduleLastResort();
                            startAttempts(true);
                        }
                    },
                    hedgeDelayNanos);
            var _ = transport
                    .send(plan.createRequest(peer.getUrl()).withTimeout(REQUEST_TIMEOUT))
                    .whenComplete((response, failure) -> {
                        long elapsedNanos = scheduler.getNowNanos() - startNanos;
                        boolean wasOverdue = decided.getAndSet(true);
                        hedgeTimer.cancel(false);
                        PeerOutcome outcome = recordResponse(peer, response, failure);
                        if (outcome == PeerOutcome.VERIFIED && warm) {
                            peer.recordLatency(elapsedNanos);
                        }
                        peer.finishHedgedRequest(
                                wasOverdue, outcome == PeerOutcome.VERIFIED && elapsedNanos <= 2 * hedgeDelayNanos);
                        outcomeCounts.recordOutcome(outcome);
                        synchronized (this) {
                            pendingCount--;
                            overloadReported |= outcome == PeerOutcome.BUSY;
                        }
                        startAttempts(outcome == PeerOutcome.BUSY || wasOverdue);
                        releaseIfFinished();
                    });
            return reliable;
        }

        private PeerOutcome recordResponse(Peer peer, @Nullable HttpResponse response, @Nullable Throwable failure) {
            PeerOutcome outcome = PeerOutcome.VERIFIED;
            String detail = "";
            if (failure != null && MemoryAccount.isRefusal(failure)) {
                return failWithoutBlame(peer, failure);
            } else if (response == null) {
                outcome = PeerOutcome.FAILED;
                detail = String.valueOf(failure);
            } else if (response.status() != 200) {
                outcome = PeerOutcome.ofErrorStatus(response.status());
                detail = PeerOutcome.describeResponse(response);
            } else {
                try {
                    result.complete(plan.verifyResponse(response.body()));
                } catch (VerificationException e) {
                    outcome = PeerOutcome.ofRejection(e);
                    detail = PeerOutcome.describeResponse(response) + ": " + e.getMessage();
                } catch (MemoryAccount.RefusedException e) {
                    return failWithoutBlame(peer, e);
                }
            }
            peer.recordOutcome(Service.LOOKUP, outcome, detail);
            return outcome;
        }

        /** The client lacks the memory for the response. Only an origin node's ends the race, because a mirror can inflate its own. */
        private PeerOutcome failWithoutBlame(Peer peer, Throwable refusal) {
            memoryRefusal = refusal;
            if (peer.isOrigin()) {
                result.completeExceptionally(refusal);
            }
            return PeerOutcome.BUSY;
        }
    }
}
