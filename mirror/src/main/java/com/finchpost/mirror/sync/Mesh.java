package com.finchpost.mirror.sync;

import static java.util.Objects.requireNonNull;

import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.Metrics;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the mirrors that this mirror subscribes to. One subscription serves every topic that both ends follow, so the
 * meshes share their links where they can: a fleet of full mirrors has 8 per mirror, not 8 per shard.
 */
final class Mesh {
    private static final Logger LOG = LoggerFactory.getLogger(Mesh.class);

    static final int GLOBAL_DEGREE = 8;
    static final int SHARD_DEGREE = 5;
    static final int REMOTE_DEGREE = 2;

    /** Links chosen without regard to shards. Without them, the global mesh would split into one part per shard. */
    static final int CROSS_SHARD_DEGREE = 3;

    /** A mirror of many shards among mirrors of few stops at this many links, once each shard has the minimum. */
    private static final int UPSTREAM_LIMIT = 24;

    private static final int MIN_SHARD_DEGREE = 3;
    private static final int MAX_SEARCH_LINKS = 2;

    private static final long SELECTION_INTERVAL_MILLIS = 1_000;

    /** Usually only one version is late, which arrives before a new connection would be ready. */
    private static final long SEARCH_DELAY_MILLIS = 1_500;

    private static final long MIN_SEARCH_INTERVAL_MILLIS = 400;
    private static final long MAX_SEARCH_INTERVAL_MILLIS = 10_000;

    /** Overload makes peers time out, and each replacement costs a TLS handshake, so replacements have a budget. */
    private static final double SUBSCRIPTIONS_PER_SECOND = 0.5;

    /**
     * Applies while an overdue shard has at most one upstream that answers, although manifests arrive on time. Its holders
     * are then absent, not overloaded.
     */
    private static final double DISCONNECTED_SUBSCRIPTIONS_PER_SECOND = 4;

    private static final int SUBSCRIPTION_BURST = 16;

    /** Why an upstream was selected. */
    private enum Role {
        CROSS_SHARD,
        REGULAR,
        /** Added at random for an overdue topic. */
        SEARCH
    }

    private final PeerTable peers;
    private final Function<DirectoryEntry, Upstream> subscriber;
    private final Metrics metrics;
    private final MeshCandidates candidates;
    private final Map<Upstream, Role> roles = new LinkedHashMap<>();
    private final Set<String> upstreamIds = new HashSet<>();

    private int shardCount;
    private double spentSubscriptions;
    private int subscriptionBudget;
    private long lastUpdateMillis;
    private long peersRevision;
    private long nextSelectionMillis;
    private long lastOnTimeMillis;
    private long nextSearchMillis;

    Mesh(PeerTable peers, Function<DirectoryEntry, Upstream> subscriber, Metrics metrics) {
        this.peers = peers;
        this.subscriber = subscriber;
        this.metrics = metrics;
        candidates = new MeshCandidates(peers);
    }

    Collection<Upstream> getUpstreams() {
        return roles.keySet();
    }

    boolean isUpstream(DirectoryEntry entry) {
        return upstreamIds.contains(entry.id());
    }

    /** Replaces closed upstreams, widens the search for overdue topics, and drops links that no topic needs. */
    void updateUpstreams(ShardSet shards, Set<Integer> overdueTopics, long now) {
        shardCount = shards.shardCount();
        double rate =
                !overdueTopics.contains(Topics.GLOBAL) && overdueTopics.stream().anyMatch(this::isDisconnected)
                        ? DISCONNECTED_SUBSCRIPTIONS_PER_SECOND
                        : SUBSCRIPTIONS_PER_SECOND;
        spentSubscriptions = Math.max(0, spentSubscriptions - rate * (now - lastUpdateMillis) / 1000);
        subscriptionBudget =
                SUBSCRIPTION_BURST + MIN_SHARD_DEGREE * shards.indexes().size();
        lastUpdateMillis = now;
        boolean changed = refreshEntries();
        changed |= removeClosedUpstreams();
        if (changed || now >= nextSelectionMillis) {
            nextSelectionMillis = now + SELECTION_INTERVAL_MILLIS;

            List<Integer> shardTopics =
                    shards.indexes().stream().map(Topics::ofShard).toList();
            fillMeshes(shardTopics);
            if (overdueTopics.isEmpty()) {
                roles.replaceAll((_, role) -> role == Role.SEARCH ? Role.REGULAR : role);
                dropLeastUseful(roles.keySet().stream().filter(upstream -> isRedundant(upstream, shardTopics)));
            }
        }
        if (overdueTopics.isEmpty()) {
            lastOnTimeMillis = now;
            nextSearchMillis = now + SEARCH_DELAY_MILLIS;
        } else if (now >= nextSearchMillis) {
            // The search slows down, because an origin outage affects the whole fleet and each try opens a connection.
            nextSearchMillis = now
                    + Math.clamp((now - lastOnTimeMillis) / 3, MIN_SEARCH_INTERVAL_MILLIS, MAX_SEARCH_INTERVAL_MILLIS);
            widenSearch(requireNonNull(selectRandom(List.copyOf(overdueTopics))));
        }
    }

    private boolean refreshEntries() {
        if (peersRevision == peers.getRevision()) {
            return false;
        }
        peersRevision = peers.getRevision();
        Map<String, DirectoryEntry> entries = new HashMap<>();
        peers.getMirrors().stream()
                .filter(entry -> upstreamIds.contains(entry.id()))
                .forEach(entry -> entries.put(entry.id(), entry));
        for (Upstream upstream : roles.keySet()) {
            DirectoryEntry entry = entries.get(upstream.getEntry().id());
            if (entry == null || !entry.url().equals(upstream.getEntry().url())) {
                upstream.close(DropReason.UNREACHABLE, "the directory no longer lists its URL");
            } else {
                upstream.setEntry(entry);
            }
        }
        return true;
    }

    private boolean removeClosedUpstreams() {
        return roles.keySet().removeIf(upstream -> {
            if (upstream.getPeer().isBanned()) {
                upstream.close(DropReason.INVALID, "it sent invalid data for another service");
            }
            DropReason reason = upstream.getDropReason();
            if (reason == null) {
                return false;
            }
            String id = upstream.getEntry().id();
            upstreamIds.remove(id);

            metrics.registerCounter(
                            Synchronizer.DROPPED_UPSTREAMS_METRIC,
                            "Ended subscriptions to mirrors.",
                            "reason",
                            reason.getLabel())
                    .increment();
            LOG.debug(
                    "{} dropped upstream {} ({}): {}",
                    peers.getOwnId(),
                    id,
                    reason.getLabel(),
                    upstream.getDropDetail());
            return true;
        });
    }

    private boolean isDisconnected(int topic) {
        return listMembers(topic).stream().filter(Upstream::hasAnswered).count() <= 1;
    }

    private void fillMeshes(List<Integer> shardTopics) {
        fillMesh(Topics.GLOBAL, Role.CROSS_SHARD, CROSS_SHARD_DEGREE);
        for (int degree = MIN_SHARD_DEGREE; degree <= SHARD_DEGREE; degree++) {
            for (int topic : shardTopics) {
                if (degree == MIN_SHARD_DEGREE || roles.size() < UPSTREAM_LIMIT) {
                    fillMesh(topic, Role.REGULAR, degree);
                }
            }
        }
        fillMesh(Topics.GLOBAL, Role.REGULAR, GLOBAL_DEGREE);
    }

    /** Adds links until {@code topic} has {@code degree} of them, with a third of them, at most 2, to other regions. */
    private void fillMesh(int topic, Role role, int degree) {
        while (spentSubscriptions < subscriptionBudget) {
            List<Upstream> members = listMembers(topic).stream()
                    .filter(upstream -> role == Role.REGULAR || roles.get(upstream) == role)
                    .toList();
            boolean needsRemote = countRemote(members) < computeRemoteDegree(degree);
            DirectoryEntry candidate = needsRemote ? selectCandidate(topic, true) : null;
            if (candidate == null && members.size() < degree) {
                candidate = selectCandidate(topic, false);
                candidate = candidate == null ? selectCandidate(topic, true) : candidate;
            }
            if (candidate == null) {
                return;
            }
            addUpstream(candidate, role);
        }
    }

    private static int computeRemoteDegree(int degree) {
        return Math.min(REMOTE_DEGREE, (degree + 1) / 3);
    }

    /** Prefers untried peers to silent ones, whose retries would otherwise use the whole subscription budget. */
    private @Nullable DirectoryEntry selectCandidate(int topic, boolean remote) {
        DirectoryEntry selected = null;
        int minFailureCount = Integer.MAX_VALUE;
        for (DirectoryEntry entry : candidates.listRanking(topic, shardCount, remote)) {
            if (countFailures(entry) < minFailureCount && isAvailable(entry)) {
                selected = entry;
                minFailureCount = countFailures(entry);
                if (minFailureCount == 0) {
                    break;
                }
            }
        }
        return selected;
    }

    /** Ignores directory status, because the directory is old while versions are overdue. */
    private void widenSearch(int topic) {
        DirectoryEntry candidate = selectRandom(candidates.listFollowers(topic, shardCount).stream()
                .filter(this::isAvailable)
                .toList());
        if (candidate == null) {
            return;
        }
        List<Upstream> searchLinks = roles.keySet().stream()
                .filter(upstream -> roles.get(upstream) == Role.SEARCH)
                .toList();
        if (searchLinks.size() >= MAX_SEARCH_LINKS) {
            dropLeastUseful(searchLinks.stream());
        }
        addUpstream(candidate, Role.SEARCH);
    }

    private boolean isRedundant(Upstream upstream, List<Integer> shardTopics) {
        int shardDegree = roles.size() > UPSTREAM_LIMIT + REMOTE_DEGREE ? MIN_SHARD_DEGREE : SHARD_DEGREE;
        return roles.get(upstream) == Role.REGULAR
                && isSurplus(upstream, Topics.GLOBAL, GLOBAL_DEGREE)
                && shardTopics.stream().allMatch(topic -> isSurplus(upstream, topic, shardDegree));
    }

    private boolean isSurplus(Upstream upstream, int topic, int degree) {
        List<Upstream> members = listMembers(topic);
        return !members.contains(upstream)
                || (members.size() > degree
                        && (!isRemote(upstream.getEntry()) || countRemote(members) > computeRemoteDegree(degree)));
    }

    private static void dropLeastUseful(Stream<Upstream> upstreams) {
        upstreams
                .min(Comparator.comparingLong(Upstream::getLastUsefulMillis))
                .ifPresent(upstream -> upstream.close(DropReason.REDUNDANT, "other upstreams cover its topics"));
    }

    private void addUpstream(DirectoryEntry entry, Role role) {
        spentSubscriptions++;
        upstreamIds.add(entry.id());
        roles.put(subscriber.apply(entry), role);
    }

    private boolean isAvailable(DirectoryEntry entry) {
        Peer peer = peers.findPeer(entry);
        return !upstreamIds.contains(entry.id()) && (peer == null || peer.acceptsRequests(Service.FEED));
    }

    private int countFailures(DirectoryEntry entry) {
        Peer peer = peers.findPeer(entry);
        return peer == null ? 0 : peer.countFailures(Service.FEED);
    }

    private List<Upstream> listMembers(int topic) {
        return roles.keySet().stream()
                .filter(upstream -> Topics.isAssigned(topic, shardCount, upstream.getEntry()))
                .toList();
    }

    private long countRemote(List<Upstream> upstreams) {
        return upstreams.stream()
                .filter(upstream -> isRemote(upstream.getEntry()))
                .count();
    }

    private boolean isRemote(DirectoryEntry entry) {
        return !entry.region().equals(peers.getOwnRegion());
    }

    private static <T> @Nullable T selectRandom(List<T> items) {
        return items.isEmpty() ? null : items.get(ThreadLocalRandom.current().nextInt(items.size()));
    }
}
