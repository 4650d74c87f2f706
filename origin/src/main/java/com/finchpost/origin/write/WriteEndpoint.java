package com.finchpost.origin.write;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Route;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** {@code POST /v1/write}. A status from 400 to 429, or 503, means that this request proposed nothing. */
public final class WriteEndpoint {
    private static final double[] LATENCY_BOUNDS_SECONDS = {0.1, 0.25, 0.5, 1, 1.25, 1.5, 2, 5, 10};

    /** Mirrors retain a fixed number of versions, so the version rate must stay low. */
    private static final int MAX_BULK_SEALS_PER_SECOND = 3;

    private final RateLimiter bulkSealLimiter = RateLimiter.create(MAX_BULK_SEALS_PER_SECOND);
    private final ReplicatedState state;
    private final ClusterTime time;
    private final AtomicInteger bulkRequestCount = new AtomicInteger();
    private final SignedVersionWatch signedVersions;
    private final Executor executor;
    private final WriteBatcher batcher;
    private final Map<WriteResult.Outcome, LongAdder> outcomeCounts;
    private final Metrics.Histogram latency;

    /** Creates an endpoint whose {@code executor} must not also run lookups, which could otherwise delay writes. */
    public WriteEndpoint(
            ReplicatedState state,
            ClusterTime time,
            SignedVersionWatch signedVersions,
            LinkProbe linkProbe,
            Executor executor,
            Metrics metrics) {
        this.state = state;
        this.time = time;
        this.signedVersions = signedVersions;
        this.executor = executor;
        batcher = new WriteBatcher(state, executor, linkProbe::isSlow);
        outcomeCounts = Maps.toMap(
                List.of(WriteResult.Outcome.values()),
                outcome -> metrics.registerCounter(
                        "finchpost_origin_transactions_total",
                        "Transactions that this node answered.",
                        "outcome",
                        outcome.name().toLowerCase(Locale.ROOT)));
        latency = metrics.registerHistogram(
                "finchpost_origin_write_seconds", "Time from a write request to its response.", LATENCY_BOUNDS_SECONDS);
    }

    public void registerRoutes(Router router) {
        router.add(
                new Route("POST", WriteRequest.PATH, TrafficClass.WRITE, WriteRequest.MAX_BODY_BYTES),
                request -> state.findRefusal(request, Credential.Role.MODERATOR),
                this::handleWrite);
    }

    private CompletableFuture<Response> handleWrite(Request request) {
        long startNanos = System.nanoTime();
        Credential credential = state.authenticate(request, Credential.Role.MODERATOR);
        Set<Guard> guards = JsonBodies.validateInput(() -> Guard.parseHeader(request.getHeader(Guard.HEADER)));
        return CompletableFuture.supplyAsync(() -> JsonBodies.decodeRequest(request, WriteRequest.class), executor)
                .thenComposeAsync(body -> executeRequest(body, guards, credential), executor)
                .thenApply(results -> {
                    results.forEach(result ->
                            requireNonNull(outcomeCounts.get(result.outcome())).increment());
                    latency.observe((System.nanoTime() - startNanos) / 1e9);
                    return JsonBodies.createResponse(new WriteResponse(results));
                });
    }

    /**
     * A writer that keeps its requests in order could otherwise send only one per version interval, so a bulk request
     * is sealed at once. Concurrent bulk requests are not: they fill versions.
     */
    private CompletableFuture<List<WriteResult>> executeRequest(
            WriteRequest request, Set<Guard> guards, Credential credential) {
        checkLogFormat(request.transactions().stream()
                .mapToInt(WriteEndpoint::getRequiredFormat)
                .max()
                .orElse(LogFormat.MIN_WRITABLE));
        if (request.transactions().stream()
                .flatMap(transaction -> transaction.operations().stream())
                .anyMatch(WriteEndpoint::isRedirectPut)) {
            checkLogFormat(LogFormat.ALIASES);
        }
        WriteExecution execution = new WriteExecution(request, guards, credential, batcher, signedVersions);
        if (!execution.isBulk()) {
            return execution.execute(() -> {}, executor);
        }
        bulkRequestCount.incrementAndGet();
        return execution
                .execute(this::sealOnlyBulkRequest, executor)
                .whenComplete((_, _) -> bulkRequestCount.decrementAndGet());
    }

    private static int getRequiredFormat(Transaction transaction) {
        if (transaction.hasRestorableDeletes()) {
            return LogFormat.TAKEDOWN_RECORDS;
        }
        if (transaction.ifUnchangedSince() == null) {
            return LogFormat.MIN_WRITABLE;
        }
        return transaction.operations().stream().anyMatch(operation -> operation.op() == Operation.Kind.DELETE_COMPANY)
                ? LogFormat.TAKEDOWN_RECORDS
                : LogFormat.EDIT_VERSIONS;
    }

    private static boolean isRedirectPut(Operation operation) {
        return Redirect.KEY.equals(operation.key())
                && operation.value() != null
                && Redirect.hasKeyword(operation.value());
    }

    /** A guard is never ignored. The format follows soon after the last origin node's upgrade, so the caller can retry. */
    private void checkLogFormat(int requiredFormat) {
        int format = state.machine().getLogFormat();
        if (format < requiredFormat) {
            throw new HttpException(
                    503,
                    "this request needs log format %d, but it is %d until every origin node is upgraded and running"
                            .formatted(requiredFormat, format));
        }
    }

    /** If this seal fails, the leader's next timed seal follows anyway. */
    private void sealOnlyBulkRequest() {
        if (bulkRequestCount.get() == 1 && bulkSealLimiter.tryAcquire()) {
            time.readMillis().ifPresent(millis -> {
                var _ = state.log().append(LogEntry.Seal.withoutManifest(millis).encode());
            });
        }
    }
}
