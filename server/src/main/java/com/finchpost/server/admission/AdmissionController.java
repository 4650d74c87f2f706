package com.finchpost.server.admission;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.server.Metrics;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.TokenBucket;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.math.IntMath;
import java.net.InetAddress;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds what clients hold: connections, requests in progress and the {@link MemoryBudget} are each a {@link FairQuota}.
 * It also applies the monthly cap, and knows which addresses belong to nodes and operators. Thread-safe.
 */
public final class AdmissionController {
    /**
     * Writes have a budget of their own. It is small, because a write grows several times when it is decoded, and it
     * limits the write rate, because a write holds its body until its version is signed.
     */
    private static final int WRITE_MEMORY_BYTES =
            computeWriteMemoryBytes(Runtime.getRuntime().maxMemory());

    /** Long polls are cheap, and every mirror of the network may hold several at an origin node. */
    private static final int SYNC_CONCURRENCY_FACTOR = 16;

    /** The rest of max_connections is for known clients. */
    private static final double MAX_UNKNOWN_CONNECTION_UTILIZATION = 0.95;

    /** Above the number of mirrors that an origin node serves. */
    private static final int MAX_KNOWN_CLIENT_COUNT = 16_384;

    /** The handshakes that each TLS fingerprint gets from the share of known clients: a burst, and then per second. */
    private static final int RESERVED_HANDSHAKE_BURST = 8;

    private static final double RESERVED_HANDSHAKES_PER_SECOND = 0.5;
    private static final int MAX_FINGERPRINT_COUNT = 256;

    private record ClassState(FairQuota requests, MemoryBudget.Pool memory, Map<Rejection, LongAdder> shedCounts) {}

    private final ClientKey clientKeys = new ClientKey();
    private final Cache<Integer, Boolean> knownClients =
            CacheBuilder.newBuilder().maximumSize(MAX_KNOWN_CLIENT_COUNT).build();
    private final LoadingCache<Long, TokenBucket> reservedHandshakes = CacheBuilder.newBuilder()
            .maximumSize(MAX_FINGERPRINT_COUNT)
            .build(CacheLoader.from(
                    () -> new TokenBucket(RESERVED_HANDSHAKE_BURST, RESERVED_HANDSHAKES_PER_SECOND, System::nanoTime)));
    private final Map<TrafficClass, ClassState> states = new EnumMap<>(TrafficClass.class);
    private final OverloadDetector overloadDetector = new OverloadDetector(System::nanoTime);
    private final FairQuota connections;
    private final MemoryBudget memoryBudget = new MemoryBudget(MemoryBudget.computeLimit(0));
    private final MemoryBudget.Pool connectionMemory = memoryBudget.new Pool();
    private final MonthlyTraffic monthlyTraffic;
    private final Metrics metrics;
    private final LongAdder acceptedConnectionCount;
    private final LongAdder refusedConnectionCount;
    private volatile ServiceClass unknownHandshakeClass = ServiceClass.HANDSHAKE;

    public AdmissionController(ServerConfig.Limits limits, MonthlyTraffic monthlyTraffic, Metrics metrics) {
        this.monthlyTraffic = monthlyTraffic;
        this.metrics = metrics;
        connections = new FairQuota(limits.maxConnections());
        MemoryBudget writeBudget = new MemoryBudget(WRITE_MEMORY_BYTES);
        for (TrafficClass trafficClass : TrafficClass.values()) {
            FairQuota requests = new FairQuota(IntMath.saturatedMultiply(
                    limits.maxConcurrentRequests(), trafficClass == TrafficClass.SYNC ? SYNC_CONCURRENCY_FACTOR : 1));
            states.put(
                    trafficClass,
                    new ClassState(
                            requests,
                            (trafficClass == TrafficClass.WRITE ? writeBudget : memoryBudget).new Pool(),
                            new ConcurrentHashMap<>()));
            metrics.registerGauge(
                    "finchpost_http_active_requests",
                    "Requests in progress.",
                    () -> (double) requests.getTotal(),
                    "class",
                    trafficClass.getLabel());
        }
        metrics.registerGauge(
                "finchpost_http_connections", "Open incoming connections.", () -> (double) connections.getTotal());
        metrics.registerGauge("finchpost_http_connection_limit", "The most incoming connections.", () ->
                (double) connections.getCapacity());
        metrics.registerGauge("finchpost_http_memory_bytes", "Memory charged to clients, writes excepted.", () ->
                (double) memoryBudget.getChargedBytes());
        metrics.registerGauge("finchpost_http_memory_limit_bytes", "The most memory that clients can be charged.", () ->
                (double) memoryBudget.getLimit());
        acceptedConnectionCount =
                metrics.registerCounter("finchpost_http_accepted_connections_total", "Connections accepted.");
        refusedConnectionCount = metrics.registerCounter(
                "finchpost_http_refused_connections_total", "Connections closed by admission control.");
    }

    /** One client's 80% of the result cover the largest request and its head. */
    static int computeWriteMemoryBytes(long heapBytes) {
        return Math.clamp(heapBytes / 32, WriteRequest.MAX_BODY_BYTES / 4 * 5 + (2 << 20), 256 << 20);
    }

    /** Returns the {@code clientKey} that identifies {@code address} in the other methods. */
    public int computeClientKey(InetAddress address) {
        return clientKeys.computeKey(address);
    }

    /** Records a client that has sent a request which browsers do not send, or to which this node has connected. */
    public void addKnownClient(int clientKey) {
        knownClients.put(clientKey, true);
    }

    /**
     * Returns whether the client is probably a node, a writer or a scraper. Anyone can become known, and gains one
     * client's share of the classes for known clients.
     */
    public boolean isKnownClient(int clientKey) {
        return knownClients.getIfPresent(clientKey) != null;
    }

    /**
     * Returns whether an unknown client's handshake counts as a known client's. A stampede of browsers uses up only their own
     * few fingerprints' budgets, so a writer's or scraper's first connection does not compete with it.
     */
    public boolean tryAcquireReservedHandshake(long fingerprint) {
        return reservedHandshakes.getUnchecked(fingerprint).tryAcquire(1);
    }

    /** Like {@link #tryAcquireReservedHandshake}, but acquires nothing. */
    public boolean hasReservedHandshake(long fingerprint) {
        return reservedHandshakes.getUnchecked(fingerprint).getBalance() >= 1;
    }

    /** Gives handshakes a larger share and a longer wait, on a node whose clients have no alternative. */
    public void useLastResortHandshakeShare() {
        unknownHandshakeClass = ServiceClass.LAST_RESORT_HANDSHAKE;
    }

    public ServiceClass getHandshakeClass(boolean knownClient) {
        return knownClient ? ServiceClass.KNOWN_HANDSHAKE : unknownHandshakeClass;
    }

    /** Acquires a connection, which the caller releases through {@link #getConnectionQuota}. */
    public boolean tryAcquireConnection(InetAddress address, int clientKey) {
        boolean admitted = mayStayConnected(address)
                && (connections.getUtilization() < MAX_UNKNOWN_CONNECTION_UTILIZATION || isKnownClient(clientKey))
                && connections.tryAcquire(clientKey, 1);
        (admitted ? acceptedConnectionCount : refusedConnectionCount).increment();
        return admitted;
    }

    /** Counts a connection whose handshake a scheduler has refused. */
    public void recordRefusedConnection() {
        refusedConnectionCount.increment();
    }

    /** Returns false once the monthly cap is exceeded, except on loopback, where the operator reads the status. */
    public boolean mayStayConnected(InetAddress address) {
        return !monthlyTraffic.isExceeded() || address.isLoopbackAddress();
    }

    public FairQuota getConnectionQuota() {
        return connections;
    }

    public MemoryBudget getMemoryBudget() {
        return memoryBudget;
    }

    public MemoryBudget.Pool getConnectionMemory() {
        return connectionMemory;
    }

    public MemoryBudget.Pool getRequestMemory(TrafficClass trafficClass) {
        return getState(trafficClass).memory();
    }

    public boolean isRefusedByMonthlyCap(TrafficClass trafficClass) {
        return trafficClass != TrafficClass.OPERATIONS && monthlyTraffic.isExhausted();
    }

    /** Acquires one of max_concurrent_requests, which the caller releases through {@link #releaseRequest}. */
    public boolean tryAcquireRequest(TrafficClass trafficClass, int clientKey) {
        return getState(trafficClass).requests().tryAcquire(clientKey, 1);
    }

    public void releaseRequest(TrafficClass trafficClass, int clientKey) {
        getState(trafficClass).requests().release(clientKey, 1);
    }

    /** Returns whether the node has refused many requests within the last minute. */
    public boolean isOverloaded() {
        return overloadDetector.isOverloaded();
    }

    public void recordRejection(TrafficClass trafficClass, Rejection rejection) {
        overloadDetector.recordRefusal();
        getState(trafficClass)
                .shedCounts()
                .computeIfAbsent(
                        rejection,
                        key -> metrics.registerCounter(
                                "finchpost_http_shed_requests_total",
                                "Requests shed by admission control.",
                                "class",
                                trafficClass.getLabel(),
                                "reason",
                                key.name().toLowerCase(Locale.ROOT)))
                .increment();
    }

    private ClassState getState(TrafficClass trafficClass) {
        return requireNonNull(states.get(trafficClass));
    }
}
