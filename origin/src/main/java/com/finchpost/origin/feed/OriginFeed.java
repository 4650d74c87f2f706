package com.finchpost.origin.feed;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Router;
import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The feed of one origin node. Its egress depends on the edit rate and not on the number of mirrors. Thread-safe. */
public final class OriginFeed {
    public static final String EDIT_BYTES_METRIC = "finchpost_feed_edit_bytes_total";

    private static final int RETAINED_VERSIONS = 120;
    private static final long MAX_RETAINED_BYTES = 256L * 1024 * 1024;

    /** In the common pool, compressing one version would delay the state machine's parallel work on the next. */
    private static final ForkJoinPool COMPRESSION_POOL = new ForkJoinPool(4);

    private final FeedLog log;
    private final OriginPolicy policy;
    private final FeedServer server;
    private final LongAdder editBytes;
    private @Nullable VersionManifest newestManifest;

    public OriginFeed(String networkId, String ownNodeId, NodeRuntime runtime, Metrics metrics) {
        log = createLog(Runtime.getRuntime().maxMemory());
        policy = new OriginPolicy(networkId, ownNodeId, log, runtime.getScheduler(), Ticker.systemTicker());
        server = new FeedServer(log, policy, runtime, metrics);
        editBytes = metrics.registerCounter(EDIT_BYTES_METRIC, "Uncompressed bytes of all shard deltas.");
    }

    static FeedLog createLog(long heapBytes) {
        return new FeedLog(RETAINED_VERSIONS, Math.min(MAX_RETAINED_BYTES, heapBytes / 8));
    }

    public void register(Router router) {
        server.registerRoutes(router);
    }

    /** Sets the mirrors that may subscribe, and derives the slot schedule. */
    public void setDirectory(List<DirectoryEntry> mirrors, List<DirectoryEntry> origins) {
        policy.setDirectory(mirrors, origins);
    }

    /**
     * Compresses and announces a version. A version that does not follow the previous one discards the retained ones.
     *
     * @param deltaCompressor returns a shard's {@link ShardDelta} as a compressed block; called on several threads
     */
    public synchronized void offerVersion(
            VersionManifest manifest, VersionSummary summary, IntFunction<byte[]> deltaCompressor) {
        List<PayloadDigest> deltas = manifest.shardDeltas();
        long version = manifest.getVersion();
        List<Payload> payloads = new ArrayList<>();
        payloads.add(Payload.ofSummary(manifest, summary));
        payloads.addAll(COMPRESSION_POOL
                .submit(() -> IntStream.range(0, deltas.size())
                        .parallel()
                        .mapToObj(shard -> deltas.get(shard).equals(ShardDelta.EMPTY_DIGEST)
                                ? Payload.ofEmptyDelta(Topics.ofShard(shard), version)
                                : new Payload(Topics.ofShard(shard), version, Bytes.wrap(deltaCompressor.apply(shard))))
                        .toList())
                .join());
        if (newestManifest == null || newestManifest.getVersion() + 1 != version) {
            log.removeAllTopics();
        }
        // A split adds topics and keeps the earlier payloads, which mirrors that are behind still need.
        payloads.stream()
                .filter(payload -> log.getRange(payload.topic()) == null)
                .forEach(payload -> log.resetTopic(payload.topic(), version));
        editBytes.add(
                manifest.shardDeltas().stream().mapToLong(PayloadDigest::length).sum());
        announcePayloads(manifest, payloads);
    }

    /** Restarts the feed at a version whose deltas are lost. Mirrors then obtain its records by repair. */
    public synchronized void offerCheckpoint(Payload checkpoint) throws VerificationException {
        VersionManifest manifest = checkpoint.decodeManifest();
        if (newestManifest != null && newestManifest.getVersion() >= manifest.getVersion()) {
            return;
        }
        log.removeAllTopics();
        log.resetTopic(Topics.GLOBAL, manifest.getVersion());
        for (int shard = 0; shard < manifest.shardDeltas().size(); shard++) {
            log.resetTopic(Topics.ofShard(shard), manifest.getVersion() + 1);
        }
        announcePayloads(manifest, List.of(checkpoint));
    }

    /** Releases a root. It shares its announcement with a version that is offered directly afterwards. */
    public void offerRoot(SignedRoot root) {
        server.offerRoot(root);
    }

    private void announcePayloads(VersionManifest manifest, List<Payload> payloads) {
        newestManifest = manifest;
        server.setKeyEpoch(manifest.header().keyEpoch());
        payloads.forEach(log::appendPayload);
        policy.recordVersion(manifest.header(), Payload.sumLengths(payloads));
        server.announceState();
        policy.serveAnnouncements();
    }
}
