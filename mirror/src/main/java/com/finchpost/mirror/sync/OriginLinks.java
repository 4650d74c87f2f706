package com.finchpost.mirror.sync;

import com.finchpost.mirror.peer.OriginFallback;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.SlotSchedule;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to origin nodes: for the topics of this mirror's slots during their terms and, while a topic is
 * overdue, for all topics until it has caught up. A volunteer tries a shield for that first.
 */
final class OriginLinks {

    /** Limits the wait of a mirror that alone is cut off from a large fleet to 20 s. */
    private static final int MAX_RANK = 400;

    private static final long MAX_FALLBACK_MILLIS = 10_000;
    private static final long MAX_SHIELD_FALLBACK_MILLIS = 2_000;
    private static final long RECONNECT_DELAY_MILLIS = 1_000;

    private record Fallback(Upstream upstream, long deadlineMillis, long initialReceivedBytes) {}

    private final PeerTable peers;
    private final VersionChain chain;
    private final OverdueDetector overdueDetector;
    private final Function<DirectoryEntry, Upstream> subscriber;
    private final Predicate<DirectoryEntry> isMeshUpstream;
    private final Map<DirectoryEntry, Upstream> links = new HashMap<>();
    private SlotSchedule schedule = new SlotSchedule(List.of(), List.of());
    private long peersRevision;
    private int shardCount;
    private long nextReconnectMillis;
    private @Nullable Fallback fallback;
    private final OriginFallback fallbackRule;

    /** The rank among the mirrors that follow an overdue topic, as a fraction. */
    private double rankFraction = ThreadLocalRandom.current().nextDouble();

    private int fallbackIndex = ThreadLocalRandom.current().nextInt();

    /** A mirror whose last fallback delivered payloads has no working mesh, so it has rank 0. */
    private boolean dependsOnFallback;

    /** Whether the last fallback went to a shield, and a topic has been overdue ever since. */
    private boolean hasAskedShield;

    private @Nullable String lastFailure;

    OriginLinks(
            PeerTable peers,
            VersionChain chain,
            OverdueDetector overdueDetector,
            Function<DirectoryEntry, Upstream> subscriber,
            Predicate<DirectoryEntry> isMeshUpstream) {
        this.isMeshUpstream = isMeshUpstream;
        this.peers = peers;
        this.chain = chain;
        this.overdueDetector = overdueDetector;
        this.subscriber = subscriber;
        fallbackRule = new OriginFallback(peers.getScheduler(), Service.FEED);
    }

    Collection<Upstream> getUpstreams() {
        return links.values();
    }

    /** Returns why the last fallback failed, if it did. */
    @Nullable
    String getLastFailure() {
        return lastFailure;
    }

    void updateLinks(Set<Integer> overdueTopics, long now) {
        refreshSchedule();
        if (now >= nextReconnectMillis && links.values().removeIf(Upstream::isClosed)) {
            nextReconnectMillis = now + RECONNECT_DELAY_MILLIS;
        }
        if (fallback == null) {
            startFallback(overdueTopics, now);
        } else {
            finishFallback(fallback, now);
        }
        Map<DirectoryEntry, Set<Integer>> slotTopics = findSlotTopics(overdueDetector.estimateClusterTimeMillis(now));
        slotTopics.keySet().forEach(origin -> links.computeIfAbsent(origin, subscriber));
        links.values().removeIf(upstream -> {
            Set<Integer> topics = slotTopics.get(upstream.getEntry());
            if (fallback != null && fallback.upstream().equals(upstream)) {
                upstream.setSlotTopics(Set.of());
            } else if (topics != null) {
                upstream.setSlotTopics(topics);
            } else {
                upstream.close(DropReason.REDUNDANT, "no slot at this origin node");
                return true;
            }
            return false;
        });
    }

    private void refreshSchedule() {
        if (peersRevision != peers.getRevision() || shardCount != chain.getShardCount()) {
            shardCount = chain.getShardCount();
            peersRevision = peers.getRevision();
            List<DirectoryEntry> mirrors = new ArrayList<>(peers.getMirrors());
            DirectoryEntry ownEntry = peers.getOwnEntry();
            if (ownEntry != null) {
                mirrors.add(ownEntry);
            }
            // The directory of a split is applied only after the deltas that these slots deliver.
            mirrors.replaceAll(mirror -> mirror.withShardCount(shardCount));
            schedule = new SlotSchedule(mirrors, peers.getOrigins());
        }
    }

    private Map<DirectoryEntry, Set<Integer>> findSlotTopics(long clusterTimeMillis) {
        Map<DirectoryEntry, Set<Integer>> topicsByOrigin = new HashMap<>();
        for (int topic : chain.getNextVersions().keySet()) {
            for (SlotSchedule.Slot slot : schedule.getSlots(topic, clusterTimeMillis)) {
                if (slot.mirrorId().equals(peers.getOwnId())) {
                    topicsByOrigin
                            .computeIfAbsent(slot.origin(), _ -> new HashSet<>())
                            .add(topic);
                }
            }
        }
        return topicsByOrigin;
    }

    private void startFallback(Set<Integer> overdueTopics, long now) {
        List<DirectoryEntry> origins = peers.getOrigins();
        if (overdueTopics.isEmpty() || origins.isEmpty()) {
            fallbackRule.resetWait();
            hasAskedShield = false;
            return;
        }
        int topic = overdueTopics.iterator().next();
        int followerCount = topic == Topics.GLOBAL ? peers.getMirrors().size() : schedule.getHolderCount(topic);
        if (hasAskedShield
                || fallbackRule.checkDue(
                        dependsOnFallback || peers.hasShieldRole()
                                ? 0
                                : rankFraction * Math.min(followerCount, MAX_RANK))) {
            fallbackRule.resetWait();
            rankFraction = ThreadLocalRandom.current().nextDouble();
            DirectoryEntry shield = hasAskedShield || peers.hasShieldRole() ? null : selectShield();
            hasAskedShield = shield != null;
            Upstream upstream = links.computeIfAbsent(
                    shield != null ? shield : origins.get(Math.floorMod(fallbackIndex++, origins.size())), subscriber);
            fallback = new Fallback(
                    upstream,
                    now + (hasAskedShield ? MAX_SHIELD_FALLBACK_MILLIS : MAX_FALLBACK_MILLIS),
                    upstream.getReceivedBytes());
        }
    }

    /** Returns the nearest ready shield that has not already failed to deliver the topic as an upstream. */
    private @Nullable DirectoryEntry selectShield() {
        return peers.getShields().stream()
                .filter(entry -> peers.getPeer(entry).isReady()
                        && peers.getPeer(entry).isHealthy()
                        && !isMeshUpstream.test(entry))
                .min(Comparator.comparingLong(entry -> peers.getPeer(entry).getLatencyNanos()))
                .orElse(null);
    }

    private void finishFallback(Fallback current, long now) {
        Upstream upstream = current.upstream();
        if (upstream.isClosed()) {
            lastFailure = upstream.getEntry().url() + ": " + upstream.getDropDetail();
            fallback = null;
            return;
        }
        boolean caughtUp = isCaughtUp(upstream);
        if (caughtUp && upstream.isOrigin()) {
            overdueDetector.confirmHead();
        }
        if (caughtUp || now >= current.deadlineMillis()) {
            dependsOnFallback = upstream.getReceivedBytes() > current.initialReceivedBytes();
            lastFailure = null;
            fallback = null;
        }
    }

    private boolean isCaughtUp(Upstream upstream) {
        Announcement announcement = upstream.getAnnouncement();
        VersionManifest head = chain.getHead();
        if (announcement == null) {
            return false;
        }
        if (head == null) {
            return announcement.ranges().isEmpty();
        }
        return announcement.keyEpoch() <= head.header().keyEpoch()
                && chain.getNextVersions().entrySet().stream().allMatch(next -> {
                    VersionRange range = upstream.getRange(next.getKey());
                    return range == null || range.last() < next.getValue();
                });
    }
}
