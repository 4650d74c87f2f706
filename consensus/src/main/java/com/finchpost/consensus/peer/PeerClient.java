package com.finchpost.consensus.peer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.Member;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;

/** Calls other members, each through its {@link PeerLink}. Thread-safe. */
public final class PeerClient implements AutoCloseable {
    /** More than the largest packet of any link. */
    public static final int PATH_PROBE_BYTES = 10_000;

    /** About what CUBIC sends in one round trip at 1% loss. */
    public static final int FRAGMENT_BYTES = 16 << 10;

    /** A smaller entry delays the next one by at most about a second at 3% loss. */
    public static final int MIN_STAGED_BYTES = 1 << 20;

    /** Closes an unused connection before a firewall forgets it. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final LogConfig config;
    private final Executor executor;
    private final ChannelCredentials credentials;
    private final Map<String, String> advertisedAddresses = new ConcurrentHashMap<>();
    private final Map<String, PeerLink> links = new HashMap<>();
    private final AtomicLong highestSentIndex = new AtomicLong(-1);
    private boolean closed;
    private volatile boolean appendsSuspended;

    public PeerClient(LogConfig config, Executor executor) throws IOException {
        this.config = config;
        this.executor = executor;
        credentials = PeerCredentials.loadForClient(config.tls());
        config.members().forEach(this::addUnknownMember);
    }

    /** Learns addresses from the log or from a peer. Addresses in the node's own config take precedence. */
    public void addMembers(List<Member> members) {
        members.stream()
                .filter(member ->
                        config.members().stream().noneMatch(own -> own.id().equals(member.id())))
                .forEach(member -> advertisedAddresses.put(member.id(), member.address()));
    }

    /** Learns the address of {@code member}, unless it has one already. */
    public void addUnknownMember(Member member) {
        advertisedAddresses.putIfAbsent(member.id(), member.address());
    }

    /**
     * Executes a request at most once. The upload of a large one fails only when it makes no progress, and {@code timeout}
     * starts after it.
     */
    public CompletableFuture<byte[]> call(String memberId, PeerMethod method, byte[] request, Duration timeout) {
        return startCall(memberId, method, link -> link.call(method, request, timeout));
    }

    /** Like {@link #call}, but a request of any size takes the heartbeats' connection. */
    public CompletableFuture<byte[]> callInline(String memberId, PeerMethod method, byte[] request, Duration timeout) {
        return startCall(memberId, method, link -> link.callInline(method, request, timeout));
    }

    /**
     * Executes an idempotent request with a reply of about {@link #FRAGMENT_BYTES}, possibly more than once. Any number may be
     * pending; {@code timeout} counts only time in which none completes. The future's callbacks must not block.
     */
    public CompletableFuture<byte[]> download(String memberId, PeerMethod method, byte[] request, Duration timeout) {
        return startCall(
                memberId,
                method,
                link -> link.submitCall(
                        new ConnectionPool.Call(method.name(), request, CallOptions.DEFAULT, timeout, true)));
    }

    /**
     * Uploads {@code entry} to each member behind all other calls, so that a later append of it carries only a reference.
     * Compresses on the calling thread.
     *
     * @return true when {@code requiredCount} members have the entry, or false when every upload has ended without that
     */
    public CompletableFuture<Boolean> stageEntry(byte[] entry, List<String> memberIds, int requiredCount) {
        Fragments fragments = Fragments.splitRequest(entry);
        return awaitUploads(
                memberIds.stream()
                        .flatMap(id -> findLink(id).stream())
                        .map(link -> link.stageEntry(entry, fragments))
                        .toList(),
                requiredCount);
    }

    /** Like {@link #stageEntry}, but with random bytes that nothing uses. The uploads end with the result, or its {@code timeout}. */
    public CompletableFuture<Boolean> probeLinks(
            int byteCount, List<String> memberIds, int requiredCount, Duration timeout) {
        byte[] content = new byte[byteCount];
        ThreadLocalRandom.current().nextBytes(content);
        Fragments fragments = Fragments.splitRequest(content);
        List<Upload> uploads = memberIds.stream()
                .flatMap(id -> findLink(id).stream())
                .filter(PeerLink::supportsPipelining)
                .map(link -> link.uploadFragments(fragments, timeout.multipliedBy(2), ConnectionPool.Priority.LOW))
                .toList();
        return awaitUploads(
                        uploads.stream()
                                .map(upload -> upload.awaitFragments().handle((_, failure) -> failure == null))
                                .toList(),
                        requiredCount)
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> uploads.forEach(upload -> upload.calls().forEach(call -> call.cancel(false))));
    }

    private static CompletableFuture<Boolean> awaitUploads(
            List<CompletableFuture<Boolean>> uploads, int requiredCount) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        AtomicInteger successCount = new AtomicInteger();
        var _ = CompletableFuture.allOf(uploads.stream()
                        .map(upload -> upload.thenAccept(isSuccess -> {
                            if (isSuccess && successCount.incrementAndGet() >= requiredCount) {
                                result.complete(true);
                            }
                        }))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> result.complete(requiredCount == 0));
        return result;
    }

    private CompletableFuture<byte[]> startCall(
            String memberId, PeerMethod method, Function<PeerLink, CompletableFuture<byte[]>> call) {
        try {
            checkState(!appendsSuspended || method != PeerMethod.APPEND_ENTRIES, "appends are suspended");
            return call.apply(getLink(memberId));
        } catch (IllegalArgumentException | IllegalStateException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Whether the member's latest reply had {@link PeerServer#PIPELINING_HEADER}. */
    public boolean supportsPipelining(String memberId) {
        return findLink(memberId).filter(PeerLink::supportsPipelining).isPresent();
    }

    /** Whether an upload has failed, and no inline request of {@link #PATH_PROBE_BYTES} has succeeded since. */
    public boolean needsPathProbe(String memberId) {
        return findLink(memberId).filter(PeerLink::needsPathProbe).isPresent();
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
        try {
            return getLink(memberId).ensureConnected();
        } catch (IllegalArgumentException | IllegalStateException _) {
            return false;
        }
    }

    /** Keeps a few connections for large requests open, so that a new leader's first entries wait for no handshake. */
    public void openSpareConnections(String memberId) {
        findLink(memberId).ifPresent(PeerLink::openSpareConnections);
    }

    public boolean isOtherMemberConnected(String memberId) {
        return advertisedAddresses.keySet().stream()
                .anyMatch(id -> !id.equals(memberId) && !id.equals(config.nodeId()) && isConnected(id));
    }

    private synchronized Optional<PeerLink> findLink(String memberId) {
        return Optional.ofNullable(links.get(memberId));
    }

    private synchronized PeerLink getLink(String memberId) {
        checkState(!closed, "the log is closed");
        checkArgument(advertisedAddresses.containsKey(memberId), "unknown member %s", memberId);
        return links.computeIfAbsent(
                memberId,
                id -> new PeerLink(PeerMethod.getServiceName(config.clusterId(), id), () -> openChannel(id), executor));
    }

    /** Runs under the locks of a link, so it must not take this object's. */
    private ManagedChannel openChannel(String memberId) {
        String advertised = Objects.requireNonNull(advertisedAddresses.get(memberId));
        String dialed = config.dialOverrides().getOrDefault(memberId, advertised);
        PeerCredentials.checkAddress(config, dialed);
        HostAndPort address = HostAndPort.fromString(dialed);
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(address.getHost(), address.getPort(), credentials)
                .overrideAuthority(advertised)
                .proxyDetector(_ -> null)
                .disableRetry()
                .executor(executor)
                .maxInboundMessageSize(PeerMethod.MAX_MESSAGE_BYTES)
                .flowControlWindow(PeerMethod.FLOW_CONTROL_WINDOW_BYTES)
                .idleTimeout(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        if (BbrOption.ENABLED) {
            builder.withOption(BbrOption.OPTION, BbrOption.VALUE);
        }
        return builder.build();
    }

    /** Whether a failed call certainly had no effect: the peer refused it, or no connection was established. */
    public static boolean isRefusal(Throwable failure) {
        return Status.fromThrowable(failure).getCode() == Status.Code.FAILED_PRECONDITION
                || Throwables.getCausalChain(failure).stream().anyMatch(ConnectException.class::isInstance);
    }

    /** Whether a call failed through its connection or its timeout, and not through an error of the member. */
    public static boolean isLinkFailure(Throwable failure) {
        Status.Code code = Status.fromThrowable(failure).getCode();
        return code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED;
    }

    @Override
    public void close() {
        List<PeerLink> openLinks;
        synchronized (this) {
            closed = true;
            openLinks = List.copyOf(links.values());
        }
        openLinks.forEach(PeerLink::close);
    }
}
