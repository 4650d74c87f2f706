package com.finchpost.mirror.sync;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.feed.SubscriberTable;
import com.finchpost.replica.feed.Topics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Indexes the directory by topic, on demand and once per change, so that selecting an upstream does not scan it. */
final class MeshCandidates {

    private record RankingKey(int topic, boolean remote) {}

    private record RankedEntry(DirectoryEntry entry, double rank) {}

    private final PeerTable peers;
    private final Map<Integer, List<DirectoryEntry>> followersByTopic = new HashMap<>();
    private final Map<RankingKey, List<DirectoryEntry>> rankings = new HashMap<>();
    private long peersRevision;
    private int indexedShardCount;

    MeshCandidates(PeerTable peers) {
        this.peers = peers;
    }

    /** Returns the mirrors of any status that follow {@code topic} of {@code shardCount} shards. */
    List<DirectoryEntry> listFollowers(int topic, int shardCount) {
        discardOutdatedIndex(shardCount);
        return followersByTopic.computeIfAbsent(
                topic,
                _ -> peers.getMirrors().stream()
                        .filter(entry -> Topics.isAssigned(topic, shardCount, entry))
                        .toList());
    }

    /** Returns the online followers inside or outside this mirror's region, by link rank. Shields prefer each other. */
    List<DirectoryEntry> listRanking(int topic, int shardCount, boolean remote) {
        List<DirectoryEntry> followers = listFollowers(topic, shardCount);
        return rankings.computeIfAbsent(
                new RankingKey(topic, remote),
                _ -> followers.stream()
                        .filter(entry -> entry.status() == DirectoryEntry.Status.ONLINE
                                && entry.region().equals(peers.getOwnRegion()) != remote)
                        .map(entry -> new RankedEntry(entry, computeRank(entry)))
                        .sorted(Comparator.comparingDouble(RankedEntry::rank))
                        .map(RankedEntry::entry)
                        .toList());
    }

    private double computeRank(DirectoryEntry entry) {
        return SubscriberTable.computeLinkRank(peers.getOwnId(), entry.id())
                + (peers.hasShieldRole() && !entry.isShield() ? 1 : 0);
    }

    private void discardOutdatedIndex(int shardCount) {
        if (peersRevision != peers.getRevision() || indexedShardCount != shardCount) {
            peersRevision = peers.getRevision();
            indexedShardCount = shardCount;
            followersByTopic.clear();
            rankings.clear();
        }
    }
}
