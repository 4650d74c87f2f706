package com.finchpost.mirror.peer;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.ReadyShards;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One mirror's peer package in virtual time, among simulated nodes that are all a round trip of 30 ms away. */
public final class SimulatedFleet implements HttpTransport {
    public static final int SHARD_COUNT = 16;
    public static final String ORIGIN_URL = "https://origin.example";
    private static final Duration ROUND_TRIP = Duration.ofMillis(30);

    public final VirtualScheduler scheduler = new VirtualScheduler();
    public final PeerTable peers = new PeerTable("own", "europe", List.of(), List.of(), scheduler);
    public final HolderTable holders = new HolderTable(peers, () -> 1, this);
    public final List<HttpRequest> requests = new ArrayList<>();

    /** While true, every request ends with {@code LOCAL_FAILURE}. */
    boolean failsLocally;

    private final List<DirectoryEntry> mirrors = new ArrayList<>();
    private final Map<String, Node> nodesByUrl = new HashMap<>();
    private final Set<String> connectedUrls = new HashSet<>();

    /** Returns null for a request that times out. */
    public interface Node {
        HttpResponse answerRequest(HttpRequest request);
    }

    /** {@code origin} handles the origin's requests other than probes. */
    public SimulatedFleet(Node origin) {
        nodesByUrl.put(ORIGIN_URL, withProbes(true, origin));
        mirrors.add(createEntry("own", List.of(0)));
        publishDirectory();
    }

    public static HttpResponse createResponse(int status, byte[] body) {
        return new HttpResponse(status, Map.of(), body);
    }

    /** Returns a node that answers probes, and passes other requests to {@code node}. */
    public static Node withProbes(boolean ready, Node node) {
        byte[] shards = Json.encode(ReadyShards.of(1, 1, ready ? Set.of(0) : Set.of()));
        return request ->
                request.url().endsWith(ReadyShards.PATH) ? createResponse(200, shards) : node.answerRequest(request);
    }

    @CanIgnoreReturnValue
    public DirectoryEntry addMirror(int shard, Node node) {
        return addEntry(createEntry("mirror-" + mirrors.size(), List.of(shard)), node);
    }

    /** Adds a ready shield, and waits until it has been probed. */
    @CanIgnoreReturnValue
    public DirectoryEntry addShield(Node node) {
        DirectoryEntry entry = addEntry(createEntry("shield", List.of(0)).toShield(), withProbes(true, node));
        scheduler.advanceTime(Duration.ofSeconds(2));
        return entry;
    }

    private DirectoryEntry addEntry(DirectoryEntry entry, Node node) {
        mirrors.add(entry);
        nodesByUrl.put(entry.url(), node);
        publishDirectory();
        return entry;
    }

    public void replaceNode(String url, Node node) {
        nodesByUrl.put(url, node);
    }

    /** Counts the requests other than probes whose URL starts with {@code urlPrefix}. */
    public long countDataRequests(String urlPrefix) {
        return requests.stream()
                .map(HttpRequest::url)
                .filter(url -> url.startsWith(urlPrefix) && !url.endsWith(ReadyShards.PATH))
                .count();
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        requests.add(request);
        if (failsLocally) {
            return CompletableFuture.failedFuture(
                    new TransportException(TransportException.Reason.LOCAL_FAILURE, "too many open files"));
        }
        String url = getBaseUrl(request.url());
        HttpResponse response = nodesByUrl.get(url).answerRequest(request);
        var result = new CompletableFuture<HttpResponse>();
        var _ = response == null
                ? scheduler.scheduleTask(
                        () -> result.completeExceptionally(
                                new TransportException(TransportException.Reason.TIMEOUT, "timeout")),
                        request.timeout().toNanos())
                : scheduler.scheduleTask(
                        () -> {
                            connectedUrls.add(url);
                            result.complete(response);
                        },
                        ROUND_TRIP.toNanos() * (isConnected(url) ? 1 : 3));
        return result;
    }

    @Override
    public boolean isConnected(String url) {
        return connectedUrls.contains(getBaseUrl(url));
    }

    @Override
    public void close() {}

    private void publishDirectory() {
        peers.setDirectory(mirrors, List.of(createEntry("origin", List.of())));
        holders.updateRanking();
    }

    private static String getBaseUrl(String url) {
        return "https://" + URI.create(url).getHost();
    }

    private static DirectoryEntry createEntry(String id, List<Integer> shards) {
        return new DirectoryEntry(
                id,
                "europe",
                "https://" + id + ".example",
                40,
                DirectoryEntry.Status.ONLINE,
                "",
                id,
                SHARD_COUNT,
                shards);
    }
}
