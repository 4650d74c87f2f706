package com.finchpost.cli.dashboard;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.dashboard.TrafficSampler.Traffic;
import com.finchpost.mirror.time.TimeService;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.SlowStart;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.TrustHistory;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Polls the directory, the origin nodes and the mirrors, each on its own thread, so that timeouts in one do not delay
 * the others. A mirror's root counts only if it verifies; its traffic is what it reports. Thread-safe.
 */
final class NetworkMonitor implements AutoCloseable {
    private static final Duration DIRECTORY_INTERVAL = Duration.ofSeconds(15);
    private static final Duration ORIGIN_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MIRROR_INTERVAL = Duration.ofSeconds(10);
    private static final int EGRESS_SAMPLE_COUNT = 90;

    private final AdminConfig config;
    private final Path cacheFile;
    private final AdminClient client;
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpTransport originTransport;
    private final OriginClock originClock = new OriginClock(runtime.getClock(), Ticker.systemTicker());

    // Each of these is confined to one polling thread.
    private final Queue<Double> egressSamples = EvictingQueue.create(EGRESS_SAMPLE_COUNT);
    private final TrafficSampler originSampler = new TrafficSampler();
    private final TrafficSampler originLookupSampler = new TrafficSampler();
    private final TrafficSampler mirrorSampler = new TrafficSampler();

    private volatile @Nullable KnownDirectory directory;
    private volatile @Nullable String directoryError;
    private volatile @Nullable VersionHeader newestHeader;
    private volatile @Nullable List<NetworkSnapshot.Mirror> mirrors;
    private volatile NetworkSnapshot.@Nullable Lookups lookups;
    private volatile int unmeasuredNodeCount;
    private volatile List<NetworkSnapshot.Origin> origins = List.of();
    private volatile List<Double> egressHistory = List.of();

    private interface PollTask {
        void run() throws InterruptedException;
    }

    NetworkMonitor(AdminConfig config, Path cacheFile) {
        this.config = config;
        this.cacheFile = cacheFile;
        client = new AdminClient(config);
        originTransport = runtime.createTransport(config.caCertificate(), AddressPolicy.ALLOW_PRIVATE);
    }

    void startPolling() {
        KnownDirectory cached = KnownDirectory.readFile(cacheFile);
        if (cached != null) {
            adoptDirectory(cached);
        }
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
                        computeAgeMillis(header),
                        Limits.MAX_ROOT_AGE_MILLIS,
                        originClock.getLagMillis());
        KnownDirectory known = directory;
        Collection<String> regions = known == null ? List.of() : known.regions();
        return new NetworkSnapshot(
                root, origins, egressHistory, lookups, unmeasuredNodeCount, regions, mirrors, directoryError);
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
            KnownDirectory fetched = KnownDirectory.of(client.fetchOverview(), directory);
            if (!fetched.equals(directory)) {
                fetched.writeFile(cacheFile);
                adoptDirectory(fetched);
            }
            directoryError = null;
        } catch (IOException | IllegalArgumentException e) {
            directoryError = e.getMessage();
        }
    }

    private void adoptDirectory(KnownDirectory adopted) {
        boolean isFirst = directory == null;
        directory = adopted;
        if (isFirst) {
            // Volunteers choose their URLs, so the network's address policy applies to them.
            HttpTransport transport = runtime.createTransport(
                    adopted.overview().caCertificate(),
                    AddressPolicy.of(adopted.overview().allowPrivateAddresses(), listOriginUrls()));
            repeatTask(
                    MIRROR_INTERVAL,
                    () -> pollMirrors(
                            transport,
                            requireNonNullElse(directory, adopted).overview().mirrors()));
        }
    }

    private void pollOrigins() throws InterruptedException {
        Map<String, Traffic> trafficByUrl = originSampler.sampleTraffic(originTransport, listReachableOriginUrls());
        List<Callable<NetworkSnapshot.Origin>> probes = listOriginUrls().stream()
                .<Callable<NetworkSnapshot.Origin>>map(url -> () -> probeOrigin(url, trafficByUrl.get(url)))
                .toList();
        origins = executor.invokeAll(probes).stream().map(Future::resultNow).toList();
        // A sum that omits a running node is not the total.
        if (trafficByUrl.size() >= listReachableOriginUrls().size()) {
            egressSamples.add(trafficByUrl.values().stream()
                    .mapToDouble(Traffic::egressMbps)
                    .sum());
            egressHistory = List.copyOf(egressSamples);
        }
        fetchRoots(originTransport, listReachableOriginUrls());
    }

    private NetworkSnapshot.Origin probeOrigin(String url, @Nullable Traffic traffic) throws InterruptedException {
        try {
            OriginStatus status = client.fetchStatus(url);
            return new NetworkSnapshot.Origin(status.id(), url, status, traffic == null ? null : traffic.egressMbps());
        } catch (IOException | IllegalArgumentException _) {
            Optional<String> id = Optional.ofNullable(directory).stream()
                    .flatMap(known -> known.overview().origins().stream())
                    .filter(origin -> origin.url().equals(url))
                    .map(NodeAddress::id)
                    .findAny();
            return new NetworkSnapshot.Origin(id.orElse(null), url, null, null);
        }
    }

    private void pollMirrors(HttpTransport transport, List<MirrorRecord> records) throws InterruptedException {
        // Read first: a poll lasts seconds, and versions that are released meanwhile are not lag.
        Map<String, VersionHeader> originRoots = fetchRoots(originTransport, listReachableOriginUrls());
        Map<String, VersionHeader> mirrorRoots = fetchRoots(
                transport, records.stream().map(mirror -> mirror.entry().url()).toList());
        long referenceVersion = (originRoots.isEmpty() ? mirrorRoots : originRoots)
                .values().stream().mapToLong(VersionHeader::version).max().orElse(0);
        // A delisted mirror is a known liar, and one false report can distort every sum.
        List<String> reportingUrls = records.stream()
                .filter(mirror -> mirror.entry().status() != DirectoryEntry.Status.DELISTED)
                .map(mirror -> mirror.entry().url())
                .filter(mirrorRoots::containsKey)
                .toList();
        // Rates add up only if they cover the same interval.
        Collection<Traffic> originTraffic = originLookupSampler
                .sampleTraffic(originTransport, listReachableOriginUrls())
                .values();
        Map<String, Traffic> trafficByUrl = mirrorSampler.sampleTraffic(transport, reportingUrls);
        lookups = TrafficSampler.summarizeLookups(originTraffic, trafficByUrl.values());
        unmeasuredNodeCount = originLookupSampler.countUnmeasuredNodes() + mirrorSampler.countUnmeasuredNodes();
        mirrors = records.stream()
                .map(mirror -> {
                    VersionHeader header = mirrorRoots.get(mirror.entry().url());
                    Traffic traffic = trafficByUrl.get(mirror.entry().url());
                    SlowStart slowStart = mirror.getSlowStart();
                    return new NetworkSnapshot.Mirror(
                            mirror.entry(),
                            mirror.statusReason(),
                            mirror.statusSinceMillis(),
                            mirror.getContact(),
                            slowStart == null ? null : slowStart.targetWeight(),
                            mirror.isIpv6Only(),
                            header == null ? null : Math.max(0, referenceVersion - header.version()),
                            header != null && computeAgeMillis(header) > Limits.MAX_ROOT_AGE_MILLIS,
                            mirrorSampler.findSoftwareVersion(mirror.entry().url()),
                            traffic == null ? null : traffic.lookupRate(),
                            mirrorSampler.findGauge(mirror.entry().url(), TimeService.REMAINING_METRIC));
                })
                .toList();
    }

    private Map<String, VersionHeader> fetchRoots(HttpTransport transport, List<String> urls)
            throws InterruptedException {
        Map<String, SignedRoot> roots = new FanOutClient(transport, urls)
                .fetchFromAll(ReadPaths.ROOT, response -> SignedRoot.decode(response.body()));
        KnownDirectory known = directory;
        // Without a directory, only the origin nodes of admin.json are known, and they are trusted.
        if (known != null) {
            TrustHistory history =
                    new TrustHistory(extendTrustRoots(known.overview().decodeTrustRoots(), roots.values()));
            roots.values().removeIf(root -> !isAuthentic(history, root));
        }
        Map<String, VersionHeader> headers = Maps.transformValues(roots, SignedRoot::header);
        headers.values().forEach(this::recordHeader);
        return headers;
    }

    /** Asks the origin for later trust roots only if one of {@code roots} claims a key epoch after {@code known}. */
    private List<TrustRoot> extendTrustRoots(List<TrustRoot> known, Collection<SignedRoot> roots)
            throws InterruptedException {
        return roots.stream()
                        .anyMatch(root ->
                                root.header().keyEpoch() > known.getLast().getKeyEpoch())
                ? new FanOutClient(originTransport, listReachableOriginUrls()).extendTrustChain(known)
                : known;
    }

    private static boolean isAuthentic(TrustHistory history, SignedRoot root) {
        try {
            history.selectRoot(root.header().keyEpoch()).verifyRoot(root);
            return true;
        } catch (VerificationException _) {
            return false;
        }
    }

    /** Compares key epochs first, because a stolen key may have signed a huge version before a recovery. */
    private synchronized void recordHeader(VersionHeader header) {
        VersionHeader newest = newestHeader;
        if (newest == null
                || header.keyEpoch() > newest.keyEpoch()
                || (header.keyEpoch() == newest.keyEpoch() && header.version() > newest.version())) {
            originClock.recordTimestamp(header.timestampMillis());
            newestHeader = header;
        }
    }

    private long computeAgeMillis(VersionHeader header) {
        return originClock.estimateMillis() - header.timestampMillis();
    }

    private List<String> listOriginUrls() {
        KnownDirectory known = directory;
        return known == null
                ? config.origins()
                : known.overview().origins().stream().map(NodeAddress::url).toList();
    }

    private List<String> listReachableOriginUrls() {
        return listOriginUrls().stream()
                .filter(url ->
                        origins.stream().noneMatch(origin -> origin.url().equals(url) && origin.status() == null))
                .toList();
    }
}
