package com.finchpost.mirror.sync;

import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.replica.feed.SubscriberTable;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.HttpTransport;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a mirror current and relays the feed. The sync thread subscribes, downloads and verifies, and the {@link
 * VersionApplier} writes to the sink. Both are platform threads: a store call pins the carrier of a virtual thread, and a
 * one-core mirror has only one carrier.
 */
public final class Synchronizer implements AutoCloseable {
    public static final String DELAY_METRIC = "finchpost_sync_delay_seconds";
    public static final String RECEIVED_BYTES_METRIC = "finchpost_sync_received_bytes_total";
    public static final String DROPPED_UPSTREAMS_METRIC = "finchpost_sync_dropped_upstreams_total";

    private static final double[] DELAY_BOUNDS_SECONDS = {0.25, 0.5, 1, 1.5, 2, 3, 5, 15};
    private static final Logger LOG = LoggerFactory.getLogger(Synchronizer.class);
    private static final long TICK_MILLIS = 200;
    private static final long RETAINED_BYTES = 32L * 1024 * 1024;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    /** How a mirror identifies itself to its peers, and the uplink that it shares with them. */
    public record Identity(String networkId, SigningKey key, int uplinkMbps) {}

    private final Identity identity;
    private final PeerTable peers;
    private final TrustChainStore trustStore;
    private final VersionSink sink;
    private final HttpTransport transport;
    private final SyncExecutor executor;
    private final LagDetector lagDetector = new LagDetector();
    private final SubscriberTable subscribers;
    private final FeedServer feed;
    private final VersionChain chain;
    private final OverdueDetector overdueDetector;
    private final Mesh mesh;
    private final OriginLinks originLinks;
    private final GapResolver gapResolver;
    private final SavedRootDetector savedRootDetector;
    private final PayloadDownloader downloader;
    private final VersionApplier applier;
    private final List<Thread> threads = new ArrayList<>();
    private long publishedRevision;
    private long publishedKeyEpoch;
    private long peersRevision;
    private volatile SyncStatus status = SyncStatus.INITIAL;

    /** Adds the feed's routes and metrics to {@code server}. */
    public Synchronizer(
            SyncConfig config,
            Identity identity,
            PeerTable peers,
            TrustChainStore trustStore,
            VersionSink sink,
            HttpServer server,
            HttpTransport transport,
            NodeRuntime runtime) {
        this.identity = identity;
        this.peers = peers;
        this.trustStore = trustStore;
        this.sink = sink;
        this.transport = transport;
        executor = new SyncExecutor(peers.getScheduler());
        FeedLog log = new FeedLog(config.retentionVersions(), RETAINED_BYTES);
        var self = new NodeAddress(peers.getOwnId(), "", peers.getOwnRegion(), identity.uplinkMbps());
        subscribers = new SubscriberTable(identity.networkId(), self, log, peers.getScheduler()::getNowNanos);
        feed = new FeedServer(log, subscribers, runtime, server.getMetrics());
        feed.registerRoutes(server.getRouter());
        chain = new VersionChain(log, trustStore, sink::checkForFork);
        overdueDetector = new OverdueDetector(chain, runtime.getClock());
        mesh = new Mesh(peers, this::subscribe, server.getMetrics());
        originLinks = new OriginLinks(peers, chain, overdueDetector, this::subscribe, mesh::isUpstream);
        gapResolver = new GapResolver(chain, sink.getSavedVersions(), runtime.getClock());
        savedRootDetector = new SavedRootDetector(sink, trustStore);
        downloader = new PayloadDownloader(chain, executor, config.pushUpstreams(), server.getMetrics());
        Metrics.Histogram delays = server.getMetrics()
                .registerHistogram(
                        DELAY_METRIC,
                        "Time from a version's timestamp until it is stored, by the local clock.",
                        DELAY_BOUNDS_SECONDS);
        applier = new VersionApplier(
                peers.getScheduler(),
                log,
                chain::getShardHistory,
                sink,
                feed::getRoot,
                header -> delays.observe((runtime.getClock().millis() - header.timestampMillis()) / 1e3));
        server.getMetrics()
                .registerGauge(
                        "finchpost_sync_upstreams",
                        "Current subscriptions.",
                        () -> status.upstreams().size());
        server.getMetrics()
                .registerGauge(
                        "finchpost_sync_subscribers", "Mirrors that follow this one.", () -> status.subscriberCount());
    }

    public void start() {
        threads.add(
                Thread.ofPlatform().daemon().name(peers.getOwnId() + "-sync").start(this::runSyncLoop));
        threads.add(
                Thread.ofPlatform().daemon().name(peers.getOwnId() + "-apply").start(applier));
    }

    /** Returns the state at the last tick. Thread-safe. */
    public SyncStatus getStatus() {
        return status;
    }

    @Override
    public void close() {
        applier.stop();
        threads.forEach(Thread::interrupt);
        threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT));
    }

    private Upstream subscribe(DirectoryEntry entry) {
        Peer peer = peers.getPeer(entry);
        String audience = peer.isOrigin() ? FeedCredential.ORIGIN_AUDIENCE : entry.id();
        var credential = FeedCredential.sign(identity.networkId(), peers.getOwnId(), audience, identity.key());
        return new Upstream(entry, peer, credential, transport, trustStore, executor);
    }

    private void runSyncLoop() {
        long nextTickMillis = 0;
        long nextHedgeMillis = Long.MAX_VALUE;
        while (true) {
            try {
                long deadlineMillis = Math.min(nextTickMillis, nextHedgeMillis);
                nextHedgeMillis = Long.MAX_VALUE;
                executor.runTasks(deadlineMillis);
                long now = executor.getNowMillis();
                boolean tickDue = now >= nextTickMillis;
                nextTickMillis = tickDue ? now + TICK_MILLIS : nextTickMillis;
                publishChanges(now);
                if (tickDue) {
                    runTick(now);
                }
                List<Upstream> upstreams = listUpstreams();
                nextHedgeMillis = downloader.scheduleDownloads(upstreams.stream()
                        .filter(upstream -> !gapResolver.isReservedForCheckpoint(upstream))
                        .toList());
                upstreams.stream()
                        .filter(upstream -> !upstream.isPushSufficient(topic -> chain.getPendingDigest(topic) != null))
                        .forEach(upstream -> upstream.pollAnnouncement(chain.getNextVersions(), feed.getRoot()));
            } catch (InterruptedException e) {
                listUpstreams().forEach(upstream -> upstream.close(DropReason.REDUNDANT, "the mirror is stopping"));
                return;
            } catch (RuntimeException e) {
                LOG.error("Sync step of {} failed", peers.getOwnId(), e);
            }
        }
    }

    /** Passes new payloads and roots to the subscribers and the applier. */
    private void publishChanges(long now) {
        VersionManifest head = chain.getHead();
        if (head == null) {
            return;
        }
        chain.followShards(applier.getCursors());
        listUpstreams().forEach(upstream -> acceptRoot(upstream, head.header()));
        if (chain.getRevision() == publishedRevision) {
            return;
        }
        publishedRevision = chain.getRevision();
        overdueDetector.recordHead(head.header(), now);
        if (publishedKeyEpoch != head.header().keyEpoch()) {
            boolean isNewEpoch = publishedKeyEpoch != 0;
            publishedKeyEpoch = head.header().keyEpoch();
            feed.setKeyEpoch(publishedKeyEpoch);
            if (isNewEpoch) {
                peers.clearPenalties();
            }
        }
        feed.announceState();
        applier.signalChange();
    }

    private void acceptRoot(Upstream upstream, VersionHeader head) {
        SignedRoot root = upstream.takeRoot(head);
        if (root == null) {
            return;
        }
        try {
            // Only the first copy of a root costs a signature check.
            if (!feed.isNewerRoot(root)) {
                sink.checkForFork(root);
                return;
            }
            sink.activateRoot(root);
            feed.offerRoot(root);
            applier.signalChange();
        } catch (VerificationException e) {
            if (e.getReason().provesMisbehavior()) {
                upstream.close(DropReason.INVALID, e.getMessage());
            }
        }
    }

    private void runTick(long now) {
        trustStore.retryFailedSave();
        if (peersRevision != peers.getRevision()) {
            peersRevision = peers.getRevision();
            subscribers.setMirrors(peers.getMirrors());
        }
        SignedRoot activeRoot = sink.getActiveRoot();
        if (activeRoot != null) {
            feed.offerRoot(activeRoot);
        }
        Set<Integer> overdueTopics = overdueDetector.findOverdueTopics(feed.getRoot(), now);
        int shardCount = chain.getShardCount();
        lagDetector.dropLaggingUpstreams(mesh.getUpstreams(), shardCount, chain.getNextVersions(), feed.getRoot(), now);
        mesh.updateUpstreams(applier.getCursors().getShards().withShardCount(shardCount), overdueTopics, now);
        originLinks.updateLinks(overdueTopics, now);
        List<Upstream> upstreams = listUpstreams();
        upstreams.forEach(Upstream::renewPollBudget);
        gapResolver.resolveGaps(upstreams, feed.getRoot(), now);
        VersionManifest head = chain.getHead();
        applier.setTargetHeader(savedRootDetector.findTargetHeader(
                upstreams, head == null ? null : head.header(), applier.getReachedTarget(), now));
        status = buildStatus(upstreams, overdueTopics);
    }

    private List<Upstream> listUpstreams() {
        List<Upstream> upstreams = new ArrayList<>(mesh.getUpstreams());
        upstreams.addAll(originLinks.getUpstreams());
        upstreams.removeIf(Upstream::isClosed);
        return upstreams;
    }

    private SyncStatus buildStatus(List<Upstream> upstreams, Set<Integer> overdueTopics) {
        VersionManifest head = chain.getHead();
        return new SyncStatus(
                head == null ? null : head.getVersion(),
                head == null ? null : head.header().timestampMillis(),
                overdueTopics.contains(Topics.GLOBAL),
                overdueTopics.stream()
                        .filter(topic -> topic != Topics.GLOBAL)
                        .map(Topics::toShard)
                        .toList(),
                upstreams.stream().map(Synchronizer::describeUpstream).toList(),
                subscribers.getSubscriberCount(),
                originLinks.getLastFailure(),
                applier.getLastFailure());
    }

    private static SyncStatus.Peer describeUpstream(Upstream upstream) {
        VersionRange range = upstream.getRange(Topics.GLOBAL);
        DirectoryEntry entry = upstream.getEntry();
        return new SyncStatus.Peer(
                entry.id(),
                entry.region(),
                upstream.isOrigin(),
                range == null ? null : range.last(),
                upstream.getReceivedBytes());
    }
}
