package com.finchpost.origin.admin;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.OriginStatus;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.ManifestChain;
import com.finchpost.replica.PurgeStatus;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.TrustHistory;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Sends one request to many untrusted nodes concurrently. Versions and trust roots are returned only if verified. */
public final class FanOutClient {
    private static final int MAX_CONCURRENT_REQUESTS = 256;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final HttpTransport transport;
    private final List<String> urls;

    public FanOutClient(HttpTransport transport, List<String> urls) {
        this.transport = transport;
        this.urls = List.copyOf(urls);
    }

    /** Returns {@code known}, followed by the later trust roots that any mirror has. */
    public List<TrustRoot> extendTrustChain(List<TrustRoot> known) throws InterruptedException {
        TrustRoot last = known.getLast();
        List<TrustRoot> longest = fetchFromAll(ReadPaths.TRUST + "?after=" + last.getKeyEpoch(), response -> {
                    TrustChain chain = TrustChain.decode(response.body());
                    chain.verifyFrom(last);
                    return chain.roots();
                })
                .values()
                .stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return longest.isEmpty()
                ? known
                : extendTrustChain(
                        Stream.concat(known.stream(), longest.stream()).toList());
    }

    /** Returns the version that each mirror serves to clients, by URL. */
    public Map<String, VersionHeader> fetchServedVersions(List<TrustRoot> trustRoots) throws InterruptedException {
        return fetchFromAll(ReadPaths.ROOT, response -> {
            SignedRoot root = SignedRoot.decode(response.body());
            selectTrustRoot(trustRoots, root.header()).verifyRoot(root);
            return root.header();
        });
    }

    /** Returns the version through which each node claims to have purged its disk, by URL. */
    public Map<String, Long> fetchPurgedVersions() throws InterruptedException {
        return fetchFromAll(
                PurgeStatus.PATH,
                response -> Json.decode(response.body(), PurgeStatus.class).purgedVersion());
    }

    /** Returns the newest version that each mirror has applied, by URL. Its root may never have been released. */
    public Map<String, VersionHeader> fetchAppliedVersions(List<TrustRoot> trustRoots) throws InterruptedException {
        return Maps.transformValues(fetchManifests(ReadPaths.MANIFEST, trustRoots), VersionManifest::header);
    }

    /** Returns each mirror's newest retained version up to {@code maxVersion}, by URL. */
    public Map<String, VersionManifest> fetchRetainedVersions(List<TrustRoot> trustRoots, long maxVersion)
            throws InterruptedException {
        return fetchManifests(ReadPaths.MANIFEST + "?max_version=" + maxVersion, trustRoots);
    }

    private Map<String, VersionManifest> fetchManifests(String target, List<TrustRoot> trustRoots)
            throws InterruptedException {
        return fetchFromAll(target, response -> {
            VersionManifest manifest = VersionManifest.decode(response.body());
            selectTrustRoot(trustRoots, manifest.header()).verifyManifest(manifest);
            return manifest;
        });
    }

    /** Returns the URLs at which an origin node runs, ready or not. */
    public List<String> findOriginNodes() throws InterruptedException {
        return selectUrls(
                OriginStatus.PATH,
                response ->
                        Json.decode(response.body(), OriginStatus.class).role().equals("origin"));
    }

    /** Returns the URLs whose nodes claim to follow a split into {@code shardCount} shards. */
    public List<String> findSplitFollowers(int shardCount) throws InterruptedException {
        return selectUrls(
                ReadyShards.PATH,
                response -> Integer.parseInt(requireNonNullElse(response.getHeader(ReadyShards.MAX_SHARDS_HEADER), "0"))
                        >= shardCount);
    }

    private List<String> selectUrls(String target, ResponseDecoder<Boolean> filter) throws InterruptedException {
        Map<String, Boolean> results = fetchFromAll(target, filter);
        return urls.stream().filter(url -> results.getOrDefault(url, false)).toList();
    }

    private static TrustRoot selectTrustRoot(List<TrustRoot> trustRoots, VersionHeader header) {
        return new TrustHistory(trustRoots).selectRoot(header.keyEpoch());
    }

    /** Turns one node's response into its result, or throws to leave the node out. */
    public interface ResponseDecoder<T> {
        T decodeResponse(HttpResponse response) throws VerificationException;
    }

    /** Requests {@code target} from every node, and returns the results by URL. */
    public <T> Map<String, T> fetchFromAll(String target, ResponseDecoder<T> decoder) throws InterruptedException {
        Map<String, T> results = new ConcurrentHashMap<>();
        Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String url : urls) {
                permits.acquire();
                // A mirror that is unreachable or sends anything invalid is left out of the results.
                var _ = executor.submit(() -> {
                    try {
                        HttpRequest request = HttpRequest.get(url + target)
                                .withTimeout(TIMEOUT)
                                .withMaxResponseBytes(
                                        Math.max(TrustChain.MAX_ENCODED_BYTES, ManifestChain.MAX_ENCODED_BYTES));
                        return results.put(
                                url,
                                decoder.decodeResponse(transport.send(request).get()));
                    } finally {
                        permits.release();
                    }
                });
            }
        }
        return results;
    }
}
