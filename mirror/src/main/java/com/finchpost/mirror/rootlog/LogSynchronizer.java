package com.finchpost.mirror.rootlog;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.sync.SyncStatus;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.Replica;
import com.finchpost.replica.feed.SlotSchedule;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.rootlog.LogEndpoints;
import com.finchpost.replica.rootlog.LogFollower;
import com.finchpost.replica.rootlog.RootLogDirectory;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps and serves a mirror's copy of the log of roots. It polls the feed's upstreams, to which it is connected anyway.
 * Only shields and the holders of the global topic's slots ask the origin, whose load is therefore constant.
 */
public final class LogSynchronizer {
    private static final Logger LOG = LoggerFactory.getLogger(LogSynchronizer.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_POLLED_MIRROR_COUNT = 3;

    /** A volunteer keeps the logs of this many key epochs. */
    private static final int RECENT_EPOCH_COUNT = 3;

    /** After this many rounds without a new entry, the upstreams may be withholding the log. */
    private static final int STALE_ROUND_COUNT = 12;

    /** An earlier epoch's last checkpoint is polled for this many rounds after a key change, and then hourly. */
    private static final int KEY_CHANGE_ROUND_COUNT = 24;

    private static final int ROUNDS_PER_HOUR = 720;

    private final RootLogDirectory directory;
    private final LogFollower follower;
    private final Replica replica;
    private final PeerTable peers;
    private final Supplier<SyncStatus> syncStatus;
    private final InstantSource clock;
    private volatile @Nullable ForkProof fork;

    // Used only by the thread of followLogs.
    private boolean isShield;
    private long keyEpoch;
    private long roundsSinceKeyChange;
    private long roundsSinceGrowth;
    private long slotRevision;
    private SlotSchedule slots = new SlotSchedule(List.of(), List.of());

    public LogSynchronizer(
            Path path,
            Replica replica,
            PeerTable peers,
            Supplier<SyncStatus> syncStatus,
            HttpTransport transport,
            InstantSource clock) {
        directory = new RootLogDirectory(path);
        follower = new LogFollower(directory, transport, this::recordFork);
        this.replica = replica;
        this.peers = peers;
        this.syncStatus = syncStatus;
        this.clock = clock;
    }

    public void registerRoutes(HttpServer server, Executor diskExecutor) {
        new LogEndpoints(directory).registerRoutes(server, diskExecutor);
        server.getRouter().get(ForkProof.PATH, TrafficClass.REPAIR, Handler.ofImmediate(_ -> {
            ForkProof current = fork;
            return current == null ? Response.ofNoContent() : Response.ofJson(200, Json.encode(current));
        }));
        LogEndpoints.registerSizeGauge(server.getMetrics(), () -> {
            PublishedCheckpoint newest = directory.readCheckpoint(directory.findNewestKeyEpoch());
            return newest == null ? null : newest.checkpoint();
        });
        server.getMetrics()
                .registerGauge(
                        "finchpost_root_log_fork_detected",
                        "1 if this mirror has seen two histories in the log of roots.",
                        () -> fork == null ? 0 : 1);
    }

    /** Starts to follow the logs. Closing the result returns once nothing writes to the directory any more. */
    public Closeable start() {
        Thread thread = Thread.ofVirtual().name("root-log").start(this::followLogs);
        return () -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        };
    }

    private void followLogs() {
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL);
                runRound();
            }
        } catch (InterruptedException _) {
            // The mirror is closing.
        }
    }

    private void runRound() throws InterruptedException {
        TrustChain chain = replica.getTrustChain();
        long newestEpoch = chain.roots().getLast().getKeyEpoch();
        if (newestEpoch != keyEpoch) {
            if (chain.skipThrough(keyEpoch).containsRecovery()) {
                fork = null;
            }
            keyEpoch = newestEpoch;
            roundsSinceKeyChange = 0;
        }
        DirectoryEntry own = peers.getOwnEntry();
        // A seed has no key and no role, and a shield that took itself for a volunteer would delete most of its log.
        if (own == null || own.key().isEmpty()) {
            return;
        }
        isShield = own.isShield();
        List<String> sources = selectSources(own);
        roundsSinceGrowth = copyLog(sources, chain, keyEpoch) ? 0 : roundsSinceGrowth + 1;
        if (roundsSinceKeyChange < KEY_CHANGE_ROUND_COUNT || roundsSinceKeyChange % ROUNDS_PER_HOUR == 0) {
            for (TrustRoot root : chain.roots()) {
                if (root.getKeyEpoch() >= getFirstKeyEpoch() && root.getKeyEpoch() < keyEpoch) {
                    var _ = copyLog(sources, chain, root.getKeyEpoch());
                }
            }
        }
        roundsSinceKeyChange++;
    }

    /** Returns whether any of {@code sources} had something new. */
    private boolean copyLog(List<String> sources, TrustChain chain, long logEpoch) throws InterruptedException {
        boolean hasCopied = false;
        for (String url : sources) {
            try {
                hasCopied |= follower.copyLog(
                        url,
                        chain.roots(),
                        logEpoch,
                        isShield ? LogFollower.Retention.ALL : LogFollower.Retention.RECENT);
                directory.deleteEarlierLogs(getFirstKeyEpoch());
            } catch (IOException | VerificationException | RuntimeException e) {
                LOG.debug("Cannot copy the log of key epoch {} from {}: {}", logEpoch, url, e.toString());
            }
        }
        return hasCopied;
    }

    private long getFirstKeyEpoch() {
        return isShield ? 1 : keyEpoch - RECENT_EPOCH_COUNT + 1;
    }

    /** Returns the URLs to poll, an origin node's last. */
    private List<String> selectSources(DirectoryEntry own) {
        Set<String> upstreamIds =
                syncStatus.get().upstreams().stream().map(SyncStatus.Peer::id).collect(Collectors.toSet());

        List<DirectoryEntry> sources = new ArrayList<>(
                isShield
                        ? peers.getShields()
                        : peers.getMirrors().stream()
                                .filter(mirror -> upstreamIds.contains(mirror.id()))
                                .toList());
        Collections.shuffle(sources);
        sources.subList(Math.min(sources.size(), MAX_POLLED_MIRROR_COUNT), sources.size())
                .clear();
        RandomGenerator random = ThreadLocalRandom.current();
        // As many stale mirrors as there are slots ask the origin, however large the fleet is.
        boolean isOverdue = roundsSinceGrowth >= STALE_ROUND_COUNT
                && random.nextInt(peers.getMirrors().size() + 1) < SlotSchedule.SLOTS_PER_TOPIC;
        List<DirectoryEntry> origins = peers.getOrigins();
        if ((isShield || isOverdue) && !origins.isEmpty()) {
            sources.add(origins.get(random.nextInt(origins.size())));
        } else {
            findSlotOrigin(own).ifPresent(sources::add);
        }
        return Lists.transform(sources, DirectoryEntry::url);
    }

    private Optional<DirectoryEntry> findSlotOrigin(DirectoryEntry own) {
        if (slotRevision != peers.getRevision()) {
            slotRevision = peers.getRevision();
            slots = new SlotSchedule(
                    Stream.concat(peers.getMirrors().stream(), Stream.of(own)).toList(), peers.getOrigins());
        }
        return slots.getSlots(Topics.GLOBAL, clock.millis()).stream()
                .filter(slot -> slot.mirrorId().equals(peers.getOwnId()))
                .map(SlotSchedule.Slot::origin)
                .findFirst();
    }

    private void recordFork(ForkProof evidence) {
        if (fork == null) {
            LOG.error("The log of roots has forked; GET {} returns the evidence", ForkProof.PATH);
            fork = evidence;
        }
    }
}
