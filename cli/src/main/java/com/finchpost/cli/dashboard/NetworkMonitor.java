package com.finchpost.cli.dashboard;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.admin.MirrorSurvey;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Polls the directory, the origin nodes and the mirrors, each on its own thread, so that timeouts in one do not delay
 * the others. From a mirror it takes only a root that verifies. Thread-safe.
 */
final class NetworkMonitor implements AutoCloseable {
    private static final Duration DIRECTORY_INTERVAL = Duration.ofSeconds(15);
    private static final Duration ORIGIN_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MIRROR_INTERVAL = Duration.ofSeconds(10);
    private static final int EGRESS_SAMPLE_COUNT = 90;

    private final AdminConfig config;
    private final AdminClient client;
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpTransport originTransport;

    // Confined to the thread that runs pollOrigins.
    private final Map<String, OriginProbe> probesByUrl = new HashMap<>();
    private final Queue<Double> egressSamples = EvictingQueue.create(EGRESS_SAMPLE_COUNT);

    private volatile AdminApi.@Nullable Overview overview;
    private volatile @Nullable String directoryError;
    private volatile @Nullable VersionHeader newestHeader;
    private volatile NetworkSnapshot.@Nullable Survey survey;
    private volatile List<NetworkSnapshot.Origin> origins = List.of();
    private volatile List<Double> egressHistory = List.of();

    private interface PollTask {
        void run() throws InterruptedException;
    }

    NetworkMonitor(AdminConfig config) {
        this.config = config;
        client = new AdminClient(config);
        originTransport = runtime.createTransport(config.caCertificate(), AddressPolicy.ALLOW_PRIVATE);
    }

    void startPolling() {
        repeatTask(DIRECTORY_INTERVAL, this::pollDirectory);
        repeatTask(ORIGIN_INTERVAL, this::pollOrigins);
    }

    NetworkSnapshot buildSnapshot() {
        VersionHeader header = newestHeader;
        NetworkSnapshot.Root root = header == null
                ? null
                : new NetworkSnapshot.Root(
                        header.networkId(),
                        header.keyEpoch(),
                        header.version(),
                        runtime.getClock().millis() - header.timestampMillis(),
                        Limits.MAX_ROOT_AGE_MILLIS);
        return new NetworkSnapshot(root, origins, egressHistory, survey, directoryError);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        client.close();
        runtime.close();
    }

    private void repeatTask(Duration interval, PollTask task) {
        executor.execute(() -> {
            try {
                while (true) {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        LoggerFactory.getLogger(NetworkMonitor.class).error("poll failed; retrying", e);
                    }
                    Thread.sleep(interval);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void pollDirectory() throws InterruptedException {
        try {
            AdminApi.Overview fetched = client.fetchOverview();
            boolean isFirst = overview == null;
            overview = fetched;
            directoryError = null;
            if (isFirst) {
                // Volunteers choose their URLs, so the network's address policy applies to them.
                HttpTransport transport = runtime.createTransport(
                        fetched.caCertificate(), AddressPolicy.of(fetched.allowPrivateAddresses(), listOriginUrls()));
                repeatTask(
                        MIRROR_INTERVAL,
                        () -> pollMirrors(
                                transport, requireNonNullElse(overview, fetched).mirrors()));
            }
        } catch (IOException | IllegalArgumentException e) {
            directoryError = e.getMessage();
        }
    }

    private void pollOrigins() throws InterruptedException {
        List<String> urls = listOriginUrls();
        List<Callable<NetworkSnapshot.Origin>> probes = urls.stream()
                .map(url -> probesByUrl.computeIfAbsent(url, _ -> new OriginProbe(url, client, originTransport)))
                .<Callable<NetworkSnapshot.Origin>>map(probe -> probe::probeNode)
                .toList();
        origins = executor.invokeAll(probes).stream().map(Future::resultNow).toList();
        egressSamples.add(origins.stream()
                .mapToDouble(origin -> requireNonNullElse(origin.egressMbps(), 0.0))
                .sum());
        egressHistory = List.copyOf(egressSamples);
        fetchRoots(originTransport, listReachableOriginUrls());
    }

    private void pollMirrors(HttpTransport transport, List<MirrorRecord> mirrors) throws InterruptedException {
        // Read first: a survey lasts seconds, and versions that are released meanwhile are not lag.
        Map<String, VersionHeader> originRoots = fetchRoots(originTransport, listReachableOriginUrls());
        Map<String, VersionHeader> mirrorRoots = fetchRoots(
                transport, mirrors.stream().map(mirror -> mirror.entry().url()).toList());
        long referenceVersion = (originRoots.isEmpty() ? mirrorRoots : originRoots)
                .values().stream().mapToLong(VersionHeader::version).max().orElse(0);
        survey = new NetworkSnapshot.Survey(mirrors.stream()
                .map(mirror -> {
                    VersionHeader header = mirrorRoots.get(mirror.entry().url());
                    Long versionLag = header == null ? null : Math.max(0, referenceVersion - header.version());
                    return new NetworkSnapshot.Mirror(mirror.entry(), mirror.statusReason(), versionLag);
                })
                .toList());
    }

    private Map<String, VersionHeader> fetchRoots(HttpTransport transport, List<String> urls)
            throws InterruptedException {
        AdminApi.Overview current = overview;
        if (current == null) {
            return Map.of();
        }
        Map<String, VersionHeader> headers =
                new MirrorSurvey(transport, urls).fetchServedVersions(current.decodeTrustRoots());
        headers.values().forEach(this::recordHeader);
        return headers;
    }

    /** Compares key epochs first, because a stolen key may have signed a huge version before a recovery. */
    private synchronized void recordHeader(VersionHeader header) {
        VersionHeader newest = newestHeader;
        if (newest == null
                || header.keyEpoch() > newest.keyEpoch()
                || (header.keyEpoch() == newest.keyEpoch() && header.version() > newest.version())) {
            newestHeader = header;
        }
    }

    private List<String> listOriginUrls() {
        AdminApi.Overview current = overview;
        return current == null
                ? config.origins()
                : current.origins().stream().map(NodeAddress::url).toList();
    }

    private List<String> listReachableOriginUrls() {
        return listOriginUrls().stream()
                .filter(url ->
                        origins.stream().noneMatch(origin -> origin.url().equals(url) && origin.status() == null))
                .toList();
    }
}
