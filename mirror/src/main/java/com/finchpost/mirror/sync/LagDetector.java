package com.finchpost.mirror.sync;

import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Drops an upstream that, at two consecutive checks, has not announced what this mirror had one check earlier. */
final class LagDetector {
    private static final long CHECK_INTERVAL_MILLIS = 2_000;

    private Map<Integer, Long> previousNextVersions = Map.of();
    private int previousShardCount;
    private @Nullable SignedRoot previousRoot;
    private Set<Upstream> previouslyLagging = Set.of();
    private long nextCheckMillis;

    void dropLaggingUpstreams(
            Collection<Upstream> upstreams,
            int shardCount,
            Map<Integer, Long> nextVersions,
            @Nullable SignedRoot root,
            long now) {
        if (now < nextCheckMillis) {
            return;
        }
        nextCheckMillis = now + CHECK_INTERVAL_MILLIS;
        if (shardCount != previousShardCount) {
            previousShardCount = shardCount;
            previousNextVersions = Map.of();
        }
        Set<Upstream> lagging = new HashSet<>();
        for (Upstream upstream : upstreams) {
            if (isLagging(upstream)) {
                lagging.add(upstream);
            }
        }
        // One per check: when many lag, they are usually overloaded, and so are their replacements.
        lagging.stream()
                .filter(previouslyLagging::contains)
                .min(Comparator.comparingLong(Upstream::getLastUsefulMillis))
                .ifPresent(upstream -> upstream.close(
                        DropReason.LAGGING, "more than " + CHECK_INTERVAL_MILLIS + " ms behind this mirror"));
        previouslyLagging = lagging;
        previousNextVersions = Map.copyOf(nextVersions);
        previousRoot = root;
    }

    private boolean isLagging(Upstream upstream) {
        Announcement announcement = upstream.getAnnouncement();
        // Version numbers of different key epochs are not comparable after a recovery.
        if (previousRoot == null
                || announcement == null
                || announcement.keyEpoch() > previousRoot.header().keyEpoch()) {
            return false;
        }
        SignedRoot root = announcement.root();
        if (root == null || FeedServer.VERSION_ORDER.compare(root.header(), previousRoot.header()) < 0) {
            return true;
        }
        return previousNextVersions.entrySet().stream().anyMatch(next -> {
            VersionRange range = upstream.getRange(next.getKey());
            return Topics.isAssigned(next.getKey(), previousShardCount, upstream.getEntry())
                    && (range == null || range.last() + 1 < next.getValue());
        });
    }
}
