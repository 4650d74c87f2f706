package com.finchpost.server.connection;

import static java.util.Objects.requireNonNull;

import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Response;
import com.finchpost.server.Route;
import com.finchpost.server.Router;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.AdmissionController;
import com.finchpost.server.admission.Rejection;
import com.finchpost.server.admission.TrafficMeter;
import com.finchpost.server.admission.UplinkScheduler;
import com.finchpost.transport.MemoryAccount;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the connections of one server share: routes, admission control, limits and request counters. Thread-safe. */
public final class Dispatcher {
    static final int MAX_HEADER_BYTES = 16 * 1024;

    /** The heap of a decoded header field in addition to its characters. */
    static final int HEADER_FIELD_BYTES = 128;

    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final Response NOT_FOUND = Response.ofText(404, "no route has this path\n");

    /** A transfer's timeout grows by 1 s per 8 KiB, which any real link exceeds. */
    private static final long TIMEOUT_NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / 8192;

    record Counters(LongAdder requests, LongAdder errors, LongAdder requestBytes, LongAdder responseBytes) {}

    final Router router;
    final AdmissionController admission;
    final @Nullable String forwardedHeader;
    final long requestTimeoutNanos;
    final boolean servesHttp3;
    final TrafficMeter trafficMeter;
    final UplinkScheduler uplink;
    final DateHeader dateHeader;
    final LongAdder shedConnectionCount;
    final SplitResponses splitResponses;
    final EvictionQueue evictionQueue = new EvictionQueue();
    volatile @Nullable String nodeId;
    private final Map<TrafficClass, Counters> counters = new EnumMap<>(TrafficClass.class);
    private final AtomicLong nextErrorLogNanos = new AtomicLong(System.nanoTime());

    public Dispatcher(
            Router router,
            AdmissionController admission,
            TrafficMeter trafficMeter,
            ServerConfig config,
            InstantSource clock,
            Metrics metrics) {
        this.dateHeader = new DateHeader(clock);
        this.trafficMeter = trafficMeter;
        this.uplink = trafficMeter.getUplink();
        this.splitResponses = new SplitResponses(admission.getMemoryBudget().getSplitQuota());
        this.router = router;
        this.admission = admission;
        this.forwardedHeader = config.forwardedHeader();
        this.servesHttp3 = config.usesHttp3();
        this.requestTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(config.limits().requestTimeoutMillis());
        shedConnectionCount = metrics.registerCounter(
                "finchpost_http_shed_connections_total", "Established connections closed under overload.");
        for (TrafficClass trafficClass : TrafficClass.values()) {
            String[] labels = {"class", trafficClass.getLabel()};
            counters.put(
                    trafficClass,
                    new Counters(
                            metrics.registerCounter(
                                    "finchpost_http_requests_total", "Requests, shed ones included.", labels),
                            metrics.registerCounter(
                                    "finchpost_http_internal_errors_total", "Responses of status 500.", labels),
                            metrics.registerCounter(
                                    "finchpost_http_request_bytes_total", "Bytes of request bodies.", labels),
                            metrics.registerCounter(
                                    "finchpost_http_response_bytes_total", "Bytes of response bodies.", labels)));
        }
    }

    /** Returns an upper estimate of the heap of decoded header fields. */
    static long measureFields(Iterator<Map.Entry<CharSequence, CharSequence>> fields) {
        long byteCount = 0;
        while (fields.hasNext()) {
            Map.Entry<CharSequence, CharSequence> field = fields.next();
            byteCount += HEADER_FIELD_BYTES
                    + field.getKey().length()
                    + field.getValue().length();
        }
        return byteCount;
    }

    public void setNodeId(String nodeId) {
        this.nodeId = nodeId;
    }

    Counters getCounters(TrafficClass trafficClass) {
        return requireNonNull(counters.get(trafficClass));
    }

    long computeTransferTimeoutNanos(long byteCount) {
        return requestTimeoutNanos + byteCount * TIMEOUT_NANOS_PER_BYTE;
    }

    /** Returns the response to a request without a route: a CORS preflight response, status 405 or status 404. */
    Response createUnroutedResponse(String method, String path) {
        String methods = String.join(", ", router.findMethods(path));
        if (methods.isEmpty()) {
            return NOT_FOUND;
        }
        if (method.equals("OPTIONS")) {
            return Response.ofNoContent()
                    .withHeader("access-control-allow-methods", methods)
                    .withHeader("access-control-allow-headers", "authorization, content-type")
                    .withHeader("access-control-max-age", "86400");
        }
        return Response.ofText(405, "this path allows only " + methods + "\n").withHeader("allow", methods);
    }

    /** Logs an unexpected failure, at most once a second and without the request's query or address. */
    Response createErrorResponse(Route route, Throwable failure) {
        Throwable cause = failure;
        while ((cause instanceof CompletionException || cause instanceof ExecutionException)
                && cause.getCause() != null) {
            cause = cause.getCause();
        }
        if (cause instanceof HttpException exception) {
            return exception.toResponse();
        }
        if (MemoryAccount.isRefusal(cause)) {
            admission.recordRejection(route.trafficClass(), Rejection.MEMORY);
            return Rejection.MEMORY.getResponse();
        }
        long now = System.nanoTime();
        long next = nextErrorLogNanos.get();
        if (now - next >= 0 && nextErrorLogNanos.compareAndSet(next, now + TimeUnit.SECONDS.toNanos(1))) {
            LOG.error("Handler of {} {} failed", route.method(), route.path(), cause);
        }
        return Response.ofText(500, "internal error; see the node's log\n");
    }
}
