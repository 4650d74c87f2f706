package com.finchpost.consensus.gate;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives a gate's floor from reports that were all requested after the node started. No I/O.
 *
 * @param reports by node id, this node's included
 */
public record Survey(String nodeId, Map<String, LogReport> reports) {
    /** Twice the lifetime of an acknowledgement, so that clock rates need not agree. */
    public static final Duration ABSENT_PEER_DELAY = Acknowledgements.LIFETIME.multipliedBy(2);

    /**
     * Returns why the reports do not yet bound this node's earlier replies, or null if they do.
     *
     * @param uptime from the start of the node until the reports were requested
     */
    @Nullable
    public String findWaitReason(Duration uptime) {
        // An old disk has an old membership too.
        LogReport newest = reports.values().stream()
                .max(Comparator.comparing(report -> report.log().position()))
                .orElseThrow();
        // In a new cluster, empty nodes have lost nothing.
        boolean newCluster = computeFloor().position().equals(LogPosition.INITIAL);
        for (List<Member> members : List.of(newest.members(), newest.previousMembers())) {
            List<String> peers = members.stream()
                    .map(Member::id)
                    .filter(id -> !id.equals(nodeId))
                    .toList();
            List<String> absent =
                    peers.stream().filter(id -> !reports.containsKey(id)).toList();
            List<String> empty = newCluster
                    ? List.of()
                    : peers.stream().filter(this::reportsLostDisk).toList();
            // The usable reports must include another member of every majority that this node can have been part of.
            int othersInMajority = members.size() / 2 + (peers.size() == members.size() ? 1 : 0);
            int toleratedCount = Math.max(0, othersInMajority - 1);
            if (absent.size() + empty.size() > toleratedCount) {
                return "this node cannot prove its disk current and needs log reports from %d of %s; unreachable: %s, with empty disks: %s"
                        .formatted(peers.size() - toleratedCount, peers, absent, empty);
            }
            if (!absent.isEmpty() && uptime.compareTo(ABSENT_PEER_DELAY) < 0) {
                return "waiting up to " + ABSENT_PEER_DELAY.toSeconds() + " s for log reports from " + absent;
            }
        }
        return null;
    }

    private boolean reportsLostDisk(String id) {
        LogReport report = reports.get(id);
        return report != null && !report.coversEarlierReplies();
    }

    public Watermark computeFloor() {
        return reports.values().stream().map(LogReport::mergeLogAndFloor).reduce(Watermark.INITIAL, Watermark::merge);
    }

    /** The floor under an operator's override: the newest entry that a reachable node really holds. */
    public Watermark computeReachableFloor() {
        return reports.values().stream()
                .map(LogReport::log)
                .reduce(new Watermark(computeFloor().term(), LogPosition.INITIAL), Watermark::merge);
    }
}
