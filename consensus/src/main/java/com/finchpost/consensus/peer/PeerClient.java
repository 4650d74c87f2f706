package com.finchpost.consensus.peer;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** Calls other members. It never retries, so a call is delivered at most once. Thread-safe. */
public final class PeerClient implements AutoCloseable {
    /** More than the largest packet of any link. */
    public static final int PATH_PROBE_BYTES = 10_000;

    private static final long RECONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    private static final int BULK_REQUEST_BYTES = 256 << 10;

    private static final int PADDING_SAMPLE_BYTES = 4096;

    /** Large messages have their own connection, so that heartbeats do not queue behind them. */
    private record Route(String memberId, boolean bulk) {}

    private static final class Connection {
        final ManagedChannel channel;
        final String serviceName;
        final long createdNanos = System.nanoTime();
        volatile long lastReplyNanos = createdNanos;
        volatile boolean silent;

        Connection(ManagedChannel channel, String serviceName) {
            this.channel = channel;
            this.serviceName = serviceName;
        }

        /** Replacing a channel avoids both gRPC's and TCP's exponential backoff, which outlast a healed partition. */
        boolean needsReplacement() {
            return silent
                    || (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE
                            && System.nanoTime() - createdNanos > RECONNECT_INTERVAL_NANOS);
        }
    }

    private record ReplyObserver(Connection connection, CompletableFuture<byte[]> reply)
            implements StreamObserver<byte[]> {
        @Override
        public void onNext(byte[] message) {
            connection.lastReplyNanos = System.nanoTime();
            reply.complete(message);
        }

        @Override
        public void onError(Throwable failure) {
            if (Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED
                    && System.nanoTime() - connection.lastReplyNanos > SILENCE_TIMEOUT_NANOS) {
                connection.silent = true;
            }
            reply.completeExceptionally(failure);
        }

        @Override
        public void onCompleted() {}
    }

    private final LogConfig config;
    private final Executor executor;
    private final ChannelCredentials credentials;
    private final Map<String, String> advertisedAddresses = new HashMap<>();
    private final Map<Route, Connection> connections = new HashMap<>();
    /** The members whose last large call failed without an established connection. */
    private final Set<String> unconnectedBulkIds = ConcurrentHashMap.newKeySet();

    private final Set<String> unverifiedPathIds = ConcurrentHashMap.newKeySet();
    private final TransferTimeouts transferTimeouts = new TransferTimeouts();
    private final AtomicLong highestSentIndex = new AtomicLong(-1);
    private boolean closed;
    private volatile boolean appendsSuspended;

    public PeerClient(LogConfig config, Executor executor) throws IOException {
        this.config = config;
        this.executor = executor;
        credentials = PeerCredentials.loadForClient(config.tls());
        addMembers(config.members());
    }

    /** Learns addresses from the log or from a peer. Addresses in the node's own config take precedence. */
    public synchronized void addMembers(List<Member> members) {
        Stream.concat(members.stream(), config.members().stream())
                .forEach(member -> advertisedAddresses.put(member.id(), member.address()));
    }

    /** Learns the address of {@code member}, unless it has one already. */
    public synchronized void addUnknownMember(Member member) {
        advertisedAddresses.putIfAbsent(member.id(), member.address());
    }

    /** On a slow link, a large request or a checkpoint's chunk gets a multiple of {@code timeout}. */
    public CompletableFuture<byte[]> call(String memberId, PeerMethod method, byte[] request, Duration timeout) {
        Route route = new Route(memberId, method == PeerMethod.READ_CHECKPOINT || request.length > BULK_REQUEST_BYTES);
        return route.bulk()
                ? transferTimeouts.startTransfer(
                        memberId, timeout, scaled -> sendBulkCall(route, method, request, scaled))
                : sendCall(route, method, request, timeout);
    }

    /** Uses the heartbeats' connection while no other can be opened. They would keep a leader that replicates nothing. */
    private CompletableFuture<byte[]> sendBulkCall(Route route, PeerMethod method, byte[] request, Duration timeout) {
        String memberId = route.memberId();
        if (unconnectedBulkIds.contains(memberId) && !isConnected(route) && isConnected(memberId)) {
            return sendCall(new Route(memberId, false), method, request, timeout);
        }
        unconnectedBulkIds.remove(memberId);
        return sendCall(route, method, request, timeout);
    }

    /** Whether {@code request} has an entry that ends its log segment with zeros. Other requests are not worth compressing. */
    private static boolean isPadded(byte[] request) {
        return request.length > ReplicatedLog.MAX_SEGMENT_BYTES
                && IntStream.range(0, PADDING_SAMPLE_BYTES)
                        .allMatch(offset -> request[request.length / 2 + offset] == 0);
    }

    private CompletableFuture<byte[]> sendCall(Route route, PeerMethod method, byte[] request, Duration timeout) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        try {
            checkState(!appendsSuspended || method != PeerMethod.APPEND_ENTRIES, "appends are suspended");
            Connection connection = getConnection(route);
            var _ = reply.whenComplete((_, failure) -> {
                if (failure != null && route.bulk() && connection.channel.getState(false) != ConnectivityState.READY) {
                    unconnectedBulkIds.add(route.memberId());
                }
                if (failure != null && route.bulk()) {
                    unverifiedPathIds.add(route.memberId());
                } else if (failure == null && request.length >= PATH_PROBE_BYTES) {
                    unverifiedPathIds.remove(route.memberId());
                }
            });
            CallOptions options =
                    CallOptions.DEFAULT.withDeadlineAfter(timeout).withCompression(isPadded(request) ? "gzip" : null);
            // The root context detaches this call from the deadline of any call that the thread is serving.
            Context.ROOT.run(() -> ClientCalls.asyncUnaryCall(
                    connection.channel.newCall(method.createDescriptor(connection.serviceName), options),
                    request,
                    new ReplyObserver(connection, reply)));
        } catch (IllegalArgumentException | IllegalStateException e) {
            reply.completeExceptionally(e);
        }
        return reply;
    }

    /** Whether a large call has failed, and no request of {@link #PATH_PROBE_BYTES} has succeeded since. */
    public boolean needsPathProbe(String memberId) {
        return unverifiedPathIds.contains(memberId);
    }

    /** While {@code suspended}, every append and heartbeat fails without being sent. */
    public void setAppendsSuspended(boolean suspended) {
        appendsSuspended = suspended;
    }

    void recordSentIndex(long index) {
        highestSentIndex.accumulateAndGet(index, Math::max);
    }

    /** Returns the highest log index sent since the previous call, or -1. Unlike the log itself, it takes no lock. */
    public long takeHighestSentIndex() {
        return highestSentIndex.getAndSet(-1);
    }

    /** Starts connecting if the answer is false. */
    public boolean isConnected(String memberId) {
        return isConnected(new Route(memberId, false));
    }

    private boolean isConnected(Route route) {
        try {
            return getConnection(route).channel.getState(true) == ConnectivityState.READY;
        } catch (IllegalArgumentException | IllegalStateException _) {
            return false;
        }
    }

    private synchronized Connection getConnection(Route route) {
        checkState(!closed, "the log is closed");
        Connection connection = connections.get(route);
        if (connection == null || connection.needsReplacement()) {
            if (connection != null) {
                // Also ends the calls that would wait on a dead connection until their own timeouts.
                connection.channel.shutdownNow();
            }
            connection = openConnection(route.memberId());
            connections.put(route, connection);
        }
        return connection;
    }

    private Connection openConnection(String memberId) {
        String advertised = advertisedAddresses.get(memberId);
        if (advertised == null) {
            throw new IllegalArgumentException("unknown member " + memberId);
        }
        String dialed = config.dialOverrides().getOrDefault(memberId, advertised);
        PeerCredentials.checkAddress(config, dialed);
        HostAndPort address = HostAndPort.fromString(dialed);
        ManagedChannel channel = NettyChannelBuilder.forAddress(address.getHost(), address.getPort(), credentials)
                .overrideAuthority(advertised)
                .proxyDetector(_ -> null)
                .disableRetry()
                .executor(executor)
                .maxInboundMessageSize(PeerMethod.MAX_MESSAGE_BYTES)
                .flowControlWindow(PeerMethod.FLOW_CONTROL_WINDOW_BYTES)
                .build();
        return new Connection(channel, PeerMethod.getServiceName(config.clusterId(), memberId));
    }

    /** Whether a failed call certainly had no effect: the peer refused it, or no connection was established. */
    public static boolean isRefusal(Throwable failure) {
        return Status.fromThrowable(failure).getCode() == Status.Code.FAILED_PRECONDITION
                || Throwables.getCausalChain(failure).stream().anyMatch(ConnectException.class::isInstance);
    }

    @Override
    public synchronized void close() {
        closed = true;
        connections.values().forEach(connection -> connection.channel.shutdownNow());
    }
}
