package com.finchpost.origin.setup;

import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.ManifestChain;
import com.finchpost.replica.Replica;
import com.finchpost.server.NodeRuntime;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The untrusted nodes that a restore asks, and the verified claims that they make. Not thread-safe. */
final class RestoreSources implements AutoCloseable {
    /** Outlasts the 12 s for which a restarted mirror searches for peers before it offers its saved version. */
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(20);

    /** Outlasts a leader election and a version's way to a mirror. */
    private static final Duration SIGNING_PAUSE = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** How many {@link ManifestChain} responses share the link within one request timeout. */
    private static final int CHAIN_BATCH_SIZE = 8;

    private final NetworkSpec spec;
    private final NodeRuntime runtime = NodeRuntime.create();
    private final HttpTransport transport;
    private final Set<String> mirrorUrls = new LinkedHashSet<>();
    private final Set<String> originUrls = new LinkedHashSet<>();
    private final List<String> extraMirrorUrls;
    private List<TrustRoot> trustRoots = List.of();

    /** The mirrors that may hold the newest version: those of the latest directory but the delisted, and the extra ones. */
    private List<String> expectedUrls = List.of();

    // These three accumulate over every fetch, so that a failed request withdraws no offer.
    private final Set<VersionHeader> offeredHeaders = new HashSet<>();
    private final Set<String> sourceUrls = new LinkedHashSet<>();

    /** The mirrors that have sent their newest manifest. A served root can be several versions older. */
    private final Set<String> offeringUrls = new HashSet<>();

    /** The results of {@link #fetchOlderOffers} by URL. */
    private final SetMultimap<String, VersionHeader> olderHeaders = HashMultimap.create();

    /** The manifests of {@link #olderHeaders}. */
    private final Map<Hash, VersionManifest> manifestsByHash = new HashMap<>();

    /** The manifest hashes in the fetched {@link ManifestChain}s, by the key epoch that they precede. */
    private final SetMultimap<Long, Hash> ancestorHashes = HashMultimap.create();

    /** The sources whose {@link ManifestChain} has been requested. */
    private final Set<String> chainRequestUrls = new HashSet<>();

    /** The mirrors for which {@link #awaitOffers} has timed out. */
    private final Set<String> timedOutUrls = new HashSet<>();

    /** The offers at which signing was last found to have stopped. */
    private @Nullable List<VersionHeader> finalHeaders;

    /** The offered versions of the newest key epoch and their ancestors, newest first, and the mirrors that offer any version. */
    record Offers(List<VersionHeader> headers, List<String> sourceUrls) {
        long getNewestVersion() {
            return headers.isEmpty() ? -1 : headers.getFirst().version();
        }
    }

    RestoreSources(NetworkSpec spec, List<String> extraMirrorUrls) {
        this.spec = spec;
        this.extraMirrorUrls = extraMirrorUrls;
        mirrorUrls.addAll(extraMirrorUrls);
        spec.origins().stream().map(NodeSpec::url).forEach(originUrls::add);
        List<String> operatorUrls =
                Stream.concat(mirrorUrls.stream(), originUrls.stream()).toList();
        transport = runtime.createTransport(
                spec.caCertificate(), AddressPolicy.of(spec.allowPrivateAddresses(), operatorUrls));
    }

    HttpTransport getTransport() {
        return transport;
    }

    /** Returns the trust roots of the backup or archive, and the later ones that a mirror has sent. */
    List<TrustRoot> getTrustRoots() {
        return trustRoots;
    }

    /** Adds the nodes in the directory of {@code store}, and returns whether that adds a mirror or a key epoch. */
    boolean addListedNodes(StateStore store) throws InterruptedException {
        originUrls.addAll(readUrls(store, DirectoryEntry.ORIGIN_PARTITION));
        boolean added = mirrorUrls.addAll(readUrls(store, DirectoryEntry.MIRROR_PARTITION));
        expectedUrls = Stream.concat(
                        extraMirrorUrls.stream(),
                        readDirectory(store, DirectoryEntry.MIRROR_PARTITION).stream()
                                .filter(entry -> entry.status() != DirectoryEntry.Status.DELISTED)
                                .map(DirectoryEntry::url))
                .distinct()
                .toList();
        return addTrustRoots(store.readControlState().listTrustRoots()) || added;
    }

    /** Adopts the trusted {@code chain} if it is longer, asks the mirrors for more, and returns whether that adds an epoch. */
    boolean addTrustRoots(List<TrustRoot> chain) throws InterruptedException {
        int knownEpochCount = trustRoots.size();
        trustRoots = createFanOutClient().extendTrustChain(chain.size() > knownEpochCount ? chain : trustRoots);
        return trustRoots.size() > knownEpochCount;
    }

    static List<DirectoryEntry> readDirectory(StateStore store, Hash partition) {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            return snapshot.readRecords(TreeId.DIRECTORY, 0).entrySet().stream()
                    .filter(entry -> entry.getKey().partitionHash().equals(partition))
                    .map(entry -> DirectoryEntry.decode(entry.getValue()))
                    .toList();
        }
    }

    /** Asks every mirror, and returns the offers of this and all earlier calls. */
    Offers fetchOffers() throws InterruptedException {
        FanOutClient fanOutClient = createFanOutClient();
        trustRoots = fanOutClient.extendTrustChain(trustRoots);
        Map<String, VersionHeader> served = fanOutClient.fetchServedVersions(trustRoots);
        Map<String, VersionHeader> applied = fanOutClient.fetchAppliedVersions(trustRoots);
        for (Map<String, VersionHeader> headersByUrl : List.of(served, applied)) {
            sourceUrls.addAll(headersByUrl.keySet());
            offeredHeaders.addAll(headersByUrl.values());
        }
        offeringUrls.addAll(applied.keySet());
        return getOffers();
    }

    /**
     * Asks every source for its newest version up to {@code maxVersion}, and returns all offers. A source can add at most
     * one window of versions, its active one and its last complete one, so that replayed manifests cannot prolong a search.
     */
    Offers fetchOlderOffers(long maxVersion) throws InterruptedException {
        boolean needsSuccessors = !fetchRetainedManifests(maxVersion);
        long version = Long.MAX_VALUE;
        while (needsSuccessors && version > maxVersion) {
            var _ = fetchRetainedManifests(version);
            long predecessorVersion = collectAuthenticHeaders().stream()
                    .filter(header -> header.version() > maxVersion)
                    .mapToLong(header -> header.version() - 1)
                    .reduce(version, Math::min);
            needsSuccessors = predecessorVersion < version;
            version = predecessorVersion;
        }
        fetchManifestChains(maxVersion);
        return getOffers();
    }

    /** Asks each source at most once, until the newest fetched manifest up to {@code maxVersion} is authentic. */
    private void fetchManifestChains(long maxVersion) throws InterruptedException {
        VersionHeader candidate = olderHeaders.values().stream()
                .filter(header -> header.version() <= maxVersion)
                .max(Comparator.comparingLong(VersionHeader::version))
                .orElse(null);
        TrustRoot trustRoot = trustRoots.getLast();
        List<String> remainingUrls = sourceUrls.stream()
                .filter(url -> !chainRequestUrls.contains(url))
                .toList();
        for (List<String> urls : Lists.partition(remainingUrls, CHAIN_BATCH_SIZE)) {
            if (candidate == null || collectAuthenticHeaders().contains(candidate)) {
                return;
            }
            chainRequestUrls.addAll(urls);
            new FanOutClient(transport, urls)
                    .fetchFromAll(
                            ManifestChain.PATH,
                            response -> ManifestChain.verifyAncestorHashes(response.body(), trustRoot))
                    .values()
                    .forEach(hashes -> ancestorHashes.putAll(trustRoot.getKeyEpoch(), hashes));
        }
    }

    /** Returns whether {@link #collectAuthenticHeaders} covers every response. */
    private boolean fetchRetainedManifests(long maxVersion) throws InterruptedException {
        Map<String, VersionManifest> manifests =
                new FanOutClient(transport, List.copyOf(sourceUrls)).fetchRetainedVersions(trustRoots, maxVersion);
        manifests.forEach((url, manifest) -> {
            if (olderHeaders.get(url).size() < Replica.WINDOW_SIZE + 2) {
                olderHeaders.put(url, manifest.header());
                offeredHeaders.add(manifest.header());
                manifestsByHash.put(manifest.computeHash(), manifest);
            }
        });
        return manifests.values().stream().map(VersionManifest::header).allMatch(collectAuthenticHeaders()::contains);
    }

    /** Returns the headers of the fetched manifests of the newest key epoch, and of their ancestors by {@code previousHash}. */
    private Set<VersionHeader> collectAuthenticHeaders() {
        Set<VersionHeader> headers = new HashSet<>();
        Set<Hash> linkedHashes = ancestorHashes.get(trustRoots.getLast().getKeyEpoch());
        for (Map.Entry<Hash, VersionManifest> entry : manifestsByHash.entrySet()) {
            VersionManifest manifest = entry.getValue();
            VersionManifest ancestor =
                    hasNewestKeyEpoch(manifest.header()) || linkedHashes.contains(entry.getKey()) ? manifest : null;
            while (ancestor != null && headers.add(ancestor.header())) {
                ancestor = manifestsByHash.get(ancestor.previousHash());
            }
        }
        return headers;
    }

    private boolean hasNewestKeyEpoch(VersionHeader header) {
        return header.keyEpoch() == trustRoots.getLast().getKeyEpoch();
    }

    /**
     * A version of an earlier key epoch is an offer only if the manifests' hash chain links it to the newest epoch. Its
     * signature and number prove nothing: that key may have signed on after a rotation.
     */
    Offers getOffers() {
        Set<VersionHeader> authenticHeaders = collectAuthenticHeaders();
        return new Offers(
                offeredHeaders.stream()
                        .filter(header -> hasNewestKeyEpoch(header) || authenticHeaders.contains(header))
                        .sorted(Comparator.comparingLong(VersionHeader::version).reversed())
                        .toList(),
                List.copyOf(sourceUrls));
    }

    /** Returns the offered versions of {@code minKeyEpoch} and later key epochs, newest first. */
    List<VersionHeader> listHeadersSinceKeyEpoch(long minKeyEpoch) {
        return offeredHeaders.stream()
                .filter(header -> header.keyEpoch() >= minKeyEpoch)
                .sorted(Comparator.comparingLong(VersionHeader::version).reversed())
                .toList();
    }

    /** Returns the offers once every expected mirror makes one, or after {@link #READINESS_TIMEOUT}. */
    Offers awaitOffers() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + READINESS_TIMEOUT.toNanos();
        Offers offers = fetchOffers();
        while (!timedOutUrls.containsAll(listMissingMirrors()) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            offers = fetchOffers();
        }
        timedOutUrls.addAll(listMissingMirrors());
        return offers;
    }

    /** Returns the expected mirrors that have not offered their newest version. */
    List<String> listMissingMirrors() {
        return expectedUrls.stream().filter(url -> !offeringUrls.contains(url)).toList();
    }

    void checkOriginStopped() throws IOException, InterruptedException {
        checkOriginNodesStopped();
        checkSigningStopped();
    }

    /** Throws if an origin node answers. One that does not sign now can regain its majority. */
    private void checkOriginNodesStopped() throws IOException, InterruptedException {
        List<String> running = new FanOutClient(transport, List.copyOf(originUrls)).findOriginNodes();
        if (!running.isEmpty()) {
            throw createRunningOriginError("the old origin still runs at " + String.join(", ", running));
        }
    }

    /** Throws if new versions reach the mirrors. A single rise can be a mirror that has just started or caught up. */
    private void checkSigningStopped() throws IOException, InterruptedException {
        if (trustRoots.isEmpty()) {
            return;
        }
        Offers offers = fetchOffers();
        if (offers.sourceUrls().isEmpty() || offers.headers().equals(finalHeaders)) {
            return;
        }
        for (int riseCount = 0; riseCount < 2; riseCount++) {
            long previousVersion = offers.getNewestVersion();
            Thread.sleep(SIGNING_PAUSE.plusMillis(2L * spec.settings().versionIntervalMillis()));
            offers = fetchOffers();
            if (offers.getNewestVersion() <= previousVersion) {
                finalHeaders = offers.headers();
                return;
            }
        }
        throw createRunningOriginError(
                "the old origin still signs: mirrors have just received version " + offers.getNewestVersion());
    }

    @Override
    public void close() {
        transport.close();
        runtime.close();
    }

    private FanOutClient createFanOutClient() {
        return new FanOutClient(transport, List.copyOf(mirrorUrls));
    }

    private static List<String> readUrls(StateStore store, Hash partition) {
        return readDirectory(store, partition).stream().map(DirectoryEntry::url).toList();
    }

    private static IOException createRunningOriginError(String cause) {
        return new IOException(cause
                + ". A client that reaches a restored origin rejects the old one for good. Stop the old nodes, or"
                + " rehearse with 'finchpost backup verify'. If you cannot stop them, pass --supersede-running-origin");
    }
}
