package com.finchpost.chaos.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.chaos.driver.SimulatedClock;
import com.finchpost.chaos.response.InterceptingTransport;
import com.finchpost.chaos.workload.RecordingClient;
import com.finchpost.chaos.workload.WorkloadContext;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The network as one device sees it: any number of mirrors, whose names do not resolve, and the cluster's origin nodes and shields.
 * Each request gets a {@link NodeFault}, and only those that need a real response reach the cluster. Thread-safe.
 */
final class VirtualNetwork implements HttpTransport {
    static final int REGION_COUNT = 4;
    private static final Executor LINK = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);
    private static final byte[] BLOCK_PAGE =
            "<!doctype html><title>Blocked</title><p>Access is denied.".getBytes(UTF_8);

    private final WorkloadContext context;
    private final HttpTransport cluster;
    private final SimulatedClock clock;
    private final Set<String> connectedUrls = ConcurrentHashMap.newKeySet();
    private final Queue<String> requestUrls = new ConcurrentLinkedQueue<>();
    private final AtomicLong interruptionStart = new AtomicLong();
    private volatile Conditions conditions;
    private volatile @Nullable Recording recording;
    private volatile @Nullable Recording firstRecording;

    /**
     * @param faultyUrls the faulty virtual mirrors; if there is any, those that the device learns from the directory are faulty too
     * @param backendUrl the node of the cluster that answers for the mirrors
     */
    record Conditions(
            DeviceStep step,
            Set<String> faultyUrls,
            String backendUrl,
            @Nullable StolenKey stolenKey) {}

    private record Recording(HttpResponse answer, SignedRoot root) {}

    /** Does not close {@code cluster}. */
    VirtualNetwork(WorkloadContext context, HttpTransport cluster, SimulatedClock clock) {
        this.context = context;
        this.cluster = cluster;
        this.clock = clock;
        conditions = new Conditions(new DeviceStep(), Set.of(), "", null);
    }

    /** Returns {@code count} mirrors, ordered by region. */
    static List<NodeAddress> createMirrors(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new NodeAddress(
                        "virtual-" + index,
                        "https://virtual-" + index + ".invalid",
                        formatRegion(index * REGION_COUNT / count),
                        1))
                .toList();
    }

    static boolean isVirtual(String baseUrl) {
        return baseUrl.endsWith(".invalid");
    }

    static String formatRegion(int index) {
        return "region-" + index;
    }

    void setConditions(Conditions newConditions) {
        conditions = newConditions;
        interruptionStart.set(0);
        requestUrls.clear();
    }

    /** Returns the URL of each request since {@link #setConditions}. */
    List<String> listRequests() {
        return List.copyOf(requestUrls);
    }

    Optional<SignedRoot> findRecordedRoot() {
        return Optional.ofNullable(recording).map(Recording::root);
    }

    /** Returns the time in a header of this kind, if it has one. */
    Optional<Long> computeDateMillis(DeviceStep.DateHeader date) {
        long trueMillis = System.currentTimeMillis() + context.sleepMillis().get();
        return switch (date) {
            case TRUE -> Optional.of(trueMillis);
            case DEVICE_TIME -> Optional.of(trueMillis + clock.getErrorMillis());
            case ROOT_TIME -> findRecordedRoot().map(root -> root.header().timestampMillis());
            case ABSENT -> Optional.empty();
        };
    }

    /** Records the backend's answer to {@code target}, if it has one. */
    void recordAnswer(String target) throws InterruptedException {
        try {
            HttpResponse response = cluster.fetchResponse(
                    HttpRequest.get(conditions.backendUrl() + target).withMaxResponseBytes(4 << 20));
            if (response.status() == 200) {
                var next =
                        new Recording(response, Answer.decode(response.body()).getRoot());
                firstRecording = requireNonNullElse(firstRecording, next);
                recording = next;
            }
        } catch (TransportException | VerificationException _) {
            // The earlier recording stays.
        }
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        requestUrls.add(request.url());
        Conditions current = conditions;
        DeviceStep step = current.step();
        String baseUrl = extractBaseUrl(request.url());
        String path = URI.create(request.url()).getPath();
        boolean isOrigin = context.network().config().origins().stream()
                .anyMatch(origin -> origin.url().equals(baseUrl));
        boolean isShield = context.network().config().shields().stream()
                .anyMatch(shield -> shield.url().equals(baseUrl));
        boolean isReal = isOrigin || isShield;
        boolean isFaulty = !isReal
                && (isVirtual(baseUrl)
                        ? current.faultyUrls().contains(baseUrl)
                        : !current.faultyUrls().isEmpty());
        NodeFault fault = isReal
                ? isOrigin ? step.originFault : step.shieldFault
                : isFaulty ? selectMirrorFault(current, path) : selectHonestFault(step, path);
        String url = (isReal ? baseUrl : current.backendUrl()) + request.url().substring(baseUrl.length());
        NodeFault timeFault = isFaulty ? selectMirrorFault(current, ReadPaths.TIME) : step.honestTime;
        if (!isReal && path.equals(ReadPaths.LOOKUP) && timeFault != NodeFault.NONE) {
            // A node that fails time requests attaches no proof to an answer either.
            url = url.replaceFirst("&nonce=[^&]*", "");
        }
        HttpRequest forwarded = InterceptingTransport.replaceUrl(request, url);
        var delivered = new CompletableFuture<HttpResponse>();
        var _ = applyFault(fault, forwarded, path, current)
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                connectedUrls.add(baseUrl);
                                delivered.complete(isFaulty ? replaceDate(response, step.faultyDate) : response);
                            } else {
                                connectedUrls.remove(baseUrl);
                                delivered.completeExceptionally(failure);
                            }
                        },
                        LINK);
        return delivered;
    }

    @Override
    public boolean isConnected(String url) {
        return connectedUrls.contains(extractBaseUrl(url));
    }

    /** The device's next client uses this network again. */
    @Override
    public void close() {
        connectedUrls.clear();
    }

    private static NodeFault selectMirrorFault(Conditions current, String path) {
        NodeFault fault = current.step().mirrorFault;
        if (fault == NodeFault.STOLEN_KEY && current.stolenKey() == null) {
            fault = NodeFault.REPLAY;
        }
        return fault == NodeFault.REPLAY && path.equals(ReadPaths.TIME) && current.step().forgery == null
                ? current.step().faultyTime
                : fault;
    }

    private NodeFault selectHonestFault(DeviceStep step, String path) {
        long now = HistoryWriter.readTime();
        boolean isFirst = path.equals(ReadPaths.LOOKUP) && interruptionStart.compareAndSet(0, now);
        long start = interruptionStart.get();
        boolean interrupted = isFirst || (start > 0 && now - start < step.interruptionDuration.toMillis() * 1000);
        if (path.equals(ReadPaths.TIME) && step.honestTime != NodeFault.NONE) {
            return step.honestTime;
        }
        return interrupted ? step.interruption : NodeFault.NONE;
    }

    private CompletableFuture<HttpResponse> applyFault(
            NodeFault fault, HttpRequest request, String path, Conditions current) {
        Recording newest = recording;
        Recording oldest = firstRecording;
        return switch (fault) {
            case NONE -> cluster.send(request);
            case REPLAY ->
                switch (path) {
                    case ReadPaths.TRUST -> cluster.send(request);
                    case ReadPaths.LOOKUP ->
                        newest == null ? createBusyResponse(429) : CompletableFuture.completedFuture(newest.answer());
                    case ReadPaths.ROOT ->
                        newest == null
                                ? createBusyResponse(429)
                                : createResponse(200, newest.root().getEncoded().array());
                    case ReadPaths.TIME -> {
                        DelegatedForgery forgery = current.step().forgery;
                        yield newest == null || forgery == null
                                ? createBusyResponse(429)
                                : createResponse(
                                        200,
                                        forgery.forgeProof(newest.root().header(), parseNonce(request))
                                                .encode());
                    }
                    default -> createBusyResponse(429);
                };
            case STOLEN_KEY ->
                new InterceptingTransport(
                                cluster, requireNonNull(current.stolenKey()), InterceptingTransport.Listener.NONE)
                        .send(request);
            case BUSY -> createBusyResponse(429);
            case UNAVAILABLE -> createBusyResponse(503);
            case BEHIND ->
                oldest != null && request.url().contains("min_version=")
                        ? createResponse(409, oldest.root().getEncoded().array())
                        : cluster.send(request);
            case BLOCK_PAGE -> createResponse(200, BLOCK_PAGE.clone());
            case REFUSE ->
                CompletableFuture.failedFuture(
                        new TransportException(TransportException.Reason.CONNECT_FAILED, "connection refused"));
            case DROP -> {
                var dropped = new CompletableFuture<HttpResponse>();
                CompletableFuture.delayedExecutor(request.timeout().toMillis(), TimeUnit.MILLISECONDS)
                        .execute(() -> dropped.completeExceptionally(
                                new TransportException(TransportException.Reason.TIMEOUT, "no response")));
                yield dropped;
            }
        };
    }

    private static Hash parseNonce(HttpRequest request) {
        return Hash.read(BinaryParameters.decode("nonce", RecordingClient.extractNonce(request.url())), 0);
    }

    private CompletableFuture<HttpResponse> createBusyResponse(int status) {
        return CompletableFuture.completedFuture(replaceDate(
                new HttpResponse(status, Map.of("retry-after", "1"), "busy".getBytes(UTF_8)),
                DeviceStep.DateHeader.TRUE));
    }

    private CompletableFuture<HttpResponse> createResponse(int status, byte[] body) {
        return CompletableFuture.completedFuture(
                replaceDate(new HttpResponse(status, Map.of(), body), DeviceStep.DateHeader.TRUE));
    }

    private HttpResponse replaceDate(HttpResponse response, DeviceStep.DateHeader date) {
        Map<String, String> headers = new HashMap<>(response.headers());
        headers.remove("date");
        computeDateMillis(date)
                .ifPresent(millis -> headers.put("date", HTTP_DATE.format(Instant.ofEpochMilli(millis))));
        return new HttpResponse(response.status(), headers, response.body());
    }

    static String extractBaseUrl(String url) {
        return url.replaceFirst("^(\\w+://[^/]+).*", "$1");
    }
}
