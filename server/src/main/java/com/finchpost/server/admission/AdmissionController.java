package com.finchpost.server.admission;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.server.Metrics;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.google.common.math.IntMath;
import java.net.InetAddress;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits or sheds each connection and request at once; nothing queues. Thread-safe.
 *
 * <p>Rates (uplink, CPU) are expressed as a load level that stays near 0 while the resource has spare capacity. Each
 * traffic class is shed within its own band of levels, the client with the highest recent demand first. Under overload
 * the level settles where the admitted requests just use the capacity, so the scheme is work-conserving for any number
 * of clients. Held resources (connections, requests in progress, the {@link MemoryBudget}) are each a {@link
 * FairQuota}.
 */
public final class AdmissionController {
    /** The demand of an admitted request in addition to its response body. */
    private static final int REQUEST_COST_BYTES = 1024;

    /**
     * Writes have a budget of their own. It is small, because a write grows several times when it is decoded, and it
     * limits the write rate, because a write holds its body until its version is signed.
     */
    private static final int WRITE_MEMORY_BYTES =
            computeWriteMemoryBytes(Runtime.getRuntime().maxMemory());

    private static final double BAND_WIDTH = 0.1;

    /** Long polls are cheap, and every mirror of the network may hold several at an origin node. */
    private static final int SYNC_CONCURRENCY_FACTOR = 16;

    /**
     * Routes of a high class are open to anyone. So while other clients are active, one client's priority covers only
     * this share of what the node serves, highest class first.
     */
    private static final double MAX_PRIORITY_SHARE = 0.5;

    /** The band for a client beyond that share: so low that one large response leaves the level below the others'. */
    private static final double DEMOTED_MAX_LOAD = 0.25;

    /**
     * Repair outranks lookups while it has less than this share of what the node serves. Otherwise a shard with too few
     * ready holders is overloaded by forwarded lookups, and can never gain another.
     */
    private static final double RESERVED_REPAIR_SHARE = 0.25;

    /** Just above the band of forwarded lookups, so that one large response leaves the level below that of time proofs. */
    private static final double RESERVED_REPAIR_MAX_LOAD = 1.15;

    /** The share of the uplink for the overhead of one client behind a reverse proxy, which is only estimated. */
    private static final double MAX_FORWARDED_OVERHEAD_SHARE = 0.25;

    /** Above the levels that lookups cause, and below the band of the next higher class. */
    private static final double HIGHER_CLASS_LOAD = 0.8;

    /** One client's overhead above that level, where all overhead is taken from the share reserved for lookups. */
    private static final double MAX_RESERVED_OVERHEAD_SHARE = 0.02;

    /** How long that share also applies at lower levels, after overhead has displaced all lookups. */
    private static final long OVERHEAD_RESTRICTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Allows several handshakes on an uplink of which one would exceed that share. */
    private static final int MIN_EXCESS_OVERHEAD_BYTES_PER_SECOND = 32 * 1024;

    /** A client below this rank connects at most half as often as the mean. */
    private static final double INFREQUENT_RANK = 1.0 / 3;

    private record ClassState(
            double maxLoad,
            FairQuota requests,
            MemoryBudget.Pool memory,
            RecentDemand demand,
            Map<Rejection, LongAdder> shedCounts) {}

    private final ClientKey clientKey = new ClientKey();
    private final Map<TrafficClass, ClassState> states = new EnumMap<>(TrafficClass.class);
    private final FairQuota connections;
    private final MemoryBudget memoryBudget = new MemoryBudget(MemoryBudget.computeLimit(0));
    private final MemoryBudget.Pool connectionMemory = memoryBudget.new Pool();
    private final RecentDemand connectionAttempts;
    private final RecentDemand overhead;

    /** Separate, because these clients must not count as competitors of the proxy that carries them. */
    private final RecentDemand forwardedOverhead;

    private final TrafficMeter trafficMeter;
    private final MonthlyTraffic monthlyTraffic;
    private final Metrics metrics;
    private final LongAdder acceptedConnectionCount;
    private final LongAdder refusedConnectionCount;
    private volatile long overheadRestrictionEndNanos;

    public AdmissionController(
            ServerConfig.Limits limits,
            TrafficMeter trafficMeter,
            MonthlyTraffic monthlyTraffic,
            Metrics metrics,
            LongSupplier nanoTime) {
        this.trafficMeter = trafficMeter;
        this.monthlyTraffic = monthlyTraffic;
        this.metrics = metrics;
        connections = new FairQuota(limits.maxConnections());
        connectionAttempts = new RecentDemand(nanoTime.getAsLong());
        overhead = new RecentDemand(nanoTime.getAsLong());
        forwardedOverhead = new RecentDemand(nanoTime.getAsLong());
        overheadRestrictionEndNanos = nanoTime.getAsLong();
        MemoryBudget writeBudget = new MemoryBudget(WRITE_MEMORY_BYTES);
        for (TrafficClass trafficClass : TrafficClass.values()) {
            FairQuota requests = new FairQuota(IntMath.saturatedMultiply(
                    limits.maxConcurrentRequests(), trafficClass == TrafficClass.SYNC ? SYNC_CONCURRENCY_FACTOR : 1));
            states.put(
                    trafficClass,
                    new ClassState(
                            getMaxLoad(trafficClass),
                            requests,
                            (trafficClass == TrafficClass.WRITE ? writeBudget : memoryBudget).new Pool(),
                            new RecentDemand(nanoTime.getAsLong()),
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

    /** Returns the top of the class's band of load levels. */
    private static double getMaxLoad(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case OPERATIONS, WRITE -> 20;
            case SYNC -> 10;
            case TIME -> 1.5;
            case FORWARDED -> 1;
            case CLIENT -> 0.6;
            case REFRESH -> 0.4;
            case REPAIR -> 0.3;
        };
    }

    /** Returns the {@code clientSlot} that identifies {@code address} in the other methods. */
    public int computeClientSlot(InetAddress address) {
        return clientKey.computeSlot(address);
    }

    /**
     * Acquires a connection, which the caller releases through {@link #getConnectionQuota}.
     *
     * @param handshakeBytes 0 without TLS
     * @return the nanoseconds for which the handshake must wait, or empty if the connection is refused
     */
    public OptionalLong admitConnection(
            InetAddress address, int clientSlot, int handshakeBytes, EventLoopDelay loopDelay, long nowNanos) {
        connectionAttempts.applyDecay(nowNanos);
        connectionAttempts.addDemand(clientSlot, REQUEST_COST_BYTES);
        boolean infrequentClient =
                connectionAttempts.computeRank(connectionAttempts.getClientBytes(clientSlot)) < INFREQUENT_RANK;
        OptionalLong delayNanos = trafficMeter.reserveHandshake(handshakeBytes, infrequentClient, nowNanos);
        boolean admitted = mayStayConnected(address)
                && delayNanos.isPresent()
                && loopDelay.tryAdmitConnection(infrequentClient, nowNanos)
                && connections.tryAcquire(clientSlot, 1);
        (admitted ? acceptedConnectionCount : refusedConnectionCount).increment();
        return admitted ? delayNanos : OptionalLong.empty();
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

    /**
     * Returns why the request is shed, or null if it is admitted and {@link #releaseRequest} must follow.
     *
     * @param cpuLoad from {@link EventLoopDelay#measureLoad}
     */
    public @Nullable Rejection admitRequest(
            TrafficClass trafficClass, int clientSlot, ConnectionDemand connection, double cpuLoad, long nowNanos) {
        ClassState state = getState(trafficClass);
        state.demand().applyDecay(nowNanos);
        state.demand().markActive(clientSlot, nowNanos);
        if (trafficClass != TrafficClass.OPERATIONS && monthlyTraffic.isExhausted()) {
            return Rejection.MONTHLY_CAP;
        }
        double uplinkLoad = trafficMeter.measureClassLoad(trafficClass, trafficClass == TrafficClass.REPAIR, nowNanos);
        double load = Math.max(uplinkLoad, cpuLoad);
        if (load > BAND_WIDTH && load > computeMaxLoad(trafficClass, clientSlot, connection, 0, nowNanos)) {
            return uplinkLoad > cpuLoad ? Rejection.UPLINK : Rejection.CPU;
        }
        if (!state.requests().tryAcquire(clientSlot, 1)) {
            return Rejection.CONCURRENCY;
        }
        addDemand(state, clientSlot, connection, REQUEST_COST_BYTES, nowNanos);
        return null;
    }

    /**
     * Returns whether the uplink can afford the response to an admitted request. Any number of requests can be admitted
     * before the first response has a size. The limit is a band higher than for the request, whose work is already done.
     */
    public boolean admitResponse(
            TrafficClass trafficClass, int clientSlot, ConnectionDemand connection, int byteCount, long nowNanos) {
        double load =
                trafficMeter.measureClassLoad(trafficClass, isBulk(trafficClass, byteCount), nowNanos) - BAND_WIDTH;
        return load <= BAND_WIDTH || load <= computeMaxLoad(trafficClass, clientSlot, connection, 1, nowNanos);
    }

    public void releaseRequest(TrafficClass trafficClass, int clientSlot) {
        getState(trafficClass).requests().release(clientSlot, 1);
    }

    /** Charges a response body to the client and to the uplink, before any of it is written. */
    public void chargeResponse(
            TrafficClass trafficClass, int clientSlot, ConnectionDemand connection, int byteCount, long nowNanos) {
        addDemand(getState(trafficClass), clientSlot, connection, byteCount, nowNanos);
        trafficMeter.chargeUplink(trafficClass, byteCount, isBulk(trafficClass, byteCount), nowNanos);
    }

    /** Charges bytes that are in no admitted response body: handshakes, framing, refusals and acknowledgements. */
    public void chargeOverhead(int clientSlot, int byteCount, long nowNanos) {
        overhead.applyDecay(nowNanos);
        overhead.markActive(clientSlot, nowNanos);
        overhead.addDemand(clientSlot, byteCount);
        trafficMeter.chargeUplink(null, byteCount, false, nowNanos);
    }

    /**
     * Returns whether a client's overhead, which shedding requests cannot reduce, takes the uplink from other clients.
     *
     * @param isReverseProxy whether {@code clientSlot} has the overhead of all clients behind a reverse proxy
     */
    public boolean causesExcessOverhead(int clientSlot, boolean isReverseProxy, long nowNanos) {
        if (trafficMeter.measureLoad(false, nowNanos) <= DEMOTED_MAX_LOAD) {
            return false;
        }
        overhead.applyDecay(nowNanos);
        double bytesPerSecond = overhead.estimateBytesPerSecond(clientSlot);
        return overhead.hasOtherClients(clientSlot, nowNanos)
                && (trafficMeter.computeUplinkShare(bytesPerSecond) > MAX_PRIORITY_SHARE
                        || (!isReverseProxy && exceedsReservedOverhead(bytesPerSecond, nowNanos)));
    }

    /** Attributes overhead to a client behind a reverse proxy. The proxy's connection charges the uplink for it. */
    public void recordForwardedOverhead(int clientSlot, int byteCount, long nowNanos) {
        forwardedOverhead.applyDecay(nowNanos);
        forwardedOverhead.addDemand(clientSlot, byteCount);
    }

    /** Like {@link #causesExcessOverhead}, for a client behind a reverse proxy. */
    public boolean causesExcessForwardedOverhead(int clientSlot, long nowNanos) {
        forwardedOverhead.applyDecay(nowNanos);
        double bytesPerSecond = forwardedOverhead.estimateBytesPerSecond(clientSlot);
        // Below the band of demoted clients, in which the level settles during a flood.
        return trafficMeter.measureLoad(false, nowNanos) > BAND_WIDTH
                && (trafficMeter.computeUplinkShare(bytesPerSecond) > MAX_FORWARDED_OVERHEAD_SHARE
                        || exceedsReservedOverhead(bytesPerSecond, nowNanos));
    }

    private boolean exceedsReservedOverhead(double bytesPerSecond, long nowNanos) {
        if (bytesPerSecond <= MIN_EXCESS_OVERHEAD_BYTES_PER_SECOND
                || trafficMeter.computeUplinkShare(bytesPerSecond) <= MAX_RESERVED_OVERHEAD_SHARE) {
            return false;
        }
        if (trafficMeter.measureClassLoad(TrafficClass.CLIENT, false, nowNanos) > HIGHER_CLASS_LOAD) {
            overheadRestrictionEndNanos = nowNanos + OVERHEAD_RESTRICTION_NANOS;
        }
        return nowNanos - overheadRestrictionEndNanos < 0
                || trafficMeter.measureLoad(false, nowNanos) > HIGHER_CLASS_LOAD;
    }

    public void recordRejection(TrafficClass trafficClass, Rejection rejection) {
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

    private static void addDemand(
            ClassState state, int clientSlot, ConnectionDemand connection, int byteCount, long nowNanos) {
        state.demand().addDemand(clientSlot, byteCount);
        connection.addDemand(byteCount, nowNanos);
    }

    /** Sync is never bulk, because it outranks the lookups beyond their reserved share. */
    private boolean isBulk(TrafficClass trafficClass, int byteCount) {
        return trafficClass != TrafficClass.SYNC && trafficMeter.computeUplinkShare(byteCount) > DEMOTED_MAX_LOAD;
    }

    /** {@code ownRequestCount} is 1 if the request in question is already admitted. */
    private double computeMaxLoad(
            TrafficClass trafficClass,
            int clientSlot,
            ConnectionDemand connection,
            int ownRequestCount,
            long nowNanos) {
        ClassState state = getState(trafficClass);
        double nodeBytes = 0;
        double clientPriorityBytes = 0;
        boolean hasOtherClients = false;
        for (ClassState other : states.values()) {
            other.demand().applyDecay(nowNanos);
            nodeBytes += other.demand().getTotalBytes();
            clientPriorityBytes +=
                    other.maxLoad() >= state.maxLoad() ? other.demand().getClientBytes(clientSlot) : 0;
            hasOtherClients |=
                    other.maxLoad() <= state.maxLoad() && other.demand().hasOtherClients(clientSlot, nowNanos);
        }
        // One request at a time, because a response counts towards the share only when it is written.
        boolean usesReservedShare = trafficClass == TrafficClass.REPAIR
                && state.requests().getTotal() == ownRequestCount
                && state.demand().getTotalBytes() < RESERVED_REPAIR_SHARE * nodeBytes;
        double classMaxLoad = usesReservedShare ? RESERVED_REPAIR_MAX_LOAD : state.maxLoad();
        double maxLoad = hasOtherClients && clientPriorityBytes > MAX_PRIORITY_SHARE * nodeBytes
                ? DEMOTED_MAX_LOAD
                : classMaxLoad;
        // The connection's own rank lets the clients behind a shared address compete as individuals.
        RecentDemand demand = state.demand();
        double rank = demand.computeRank(demand.getClientBytes(clientSlot))
                + demand.computeRank((double) connection.getBytes(nowNanos));
        return maxLoad - BAND_WIDTH * rank / 2;
    }

    private ClassState getState(TrafficClass trafficClass) {
        return requireNonNull(states.get(trafficClass));
    }
}
