package com.finchpost.mirror.sync;

import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.feed.Topics;
import java.time.Clock;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the topics that the upstreams fail to deliver, from signed timestamps and so without trusting any peer. */
final class OverdueDetector {
    /** How much later than one version interval the next manifest may arrive. */
    private static final long MANIFEST_TIMEOUT_MILLIS = 1_000;

    private static final long DELTA_TIMEOUT_MILLIS = 1_200;
    private static final long MAX_VERSION_INTERVAL_MILLIS = 5_000;
    private static final long MAX_MANIFEST_LAG_MILLIS = 4_000;
    private static final long MAX_ROOT_LAG_MILLIS = 6_500;

    /** Replaces that limit, on top of {@link #rootDelayMillis}, in a network that releases its roots later. */
    private static final long ROOT_DELAY_MARGIN_MILLIS = 2_000;

    private final VersionChain chain;
    private final Clock wallClock;
    private @Nullable VersionHeader head;
    private long headArrivalMillis;
    private long lastIntervalMillis = 1_000;
    private long versionIntervalMillis = 1_000;

    /** The local wall time minus the head's timestamp when it arrived. */
    private long headAgeMillis;

    /** The part of {@link #headAgeMillis} that is clock error: what remains when an origin node has nothing newer. */
    private long clockOffsetMillis;

    /** By how much the root trailed the head at the last check. */
    private long rootLagMillis;

    /** The part of {@link #rootLagMillis} that remains when an origin node has nothing newer. */
    private long rootDelayMillis;

    OverdueDetector(VersionChain chain, Clock wallClock) {
        this.chain = chain;
        this.wallClock = wallClock;
    }

    void recordHead(VersionHeader newHead, long now) {
        if (newHead.equals(head)) {
            return;
        }
        if (head != null && newHead.version() > head.version()) {
            long intervalMillis =
                    (newHead.timestampMillis() - head.timestampMillis()) / (newHead.version() - head.version());
            // The shorter of two, so that one leader election does not lengthen the timeout.
            versionIntervalMillis =
                    Math.clamp(Math.min(intervalMillis, lastIntervalMillis), 0, MAX_VERSION_INTERVAL_MILLIS);
            lastIntervalMillis = intervalMillis;
        }
        head = newHead;
        headArrivalMillis = now;
        headAgeMillis = wallClock.millis() - newHead.timestampMillis();
        clockOffsetMillis = Math.min(clockOffsetMillis, headAgeMillis);
    }

    /** Records that an origin node has no newer manifest than the head. */
    void confirmHead() {
        clockOffsetMillis = headAgeMillis;
        rootDelayMillis = rootLagMillis;
    }

    /** Returns a lower bound on cluster time that does not depend on the local wall clock, or 0 without a head. */
    long estimateClusterTimeMillis(long now) {
        return head == null ? 0 : head.timestampMillis() + now - headArrivalMillis;
    }

    /** Returns topics as the newest manifest numbers them. */
    Set<Integer> findOverdueTopics(@Nullable SignedRoot root, long now) {
        Set<Integer> overdue = new TreeSet<>();
        rootLagMillis = head == null || root == null
                ? 0
                : head.timestampMillis() - root.header().timestampMillis();
        // A lag that an outage caused ends with the next root.
        rootDelayMillis = Math.min(rootDelayMillis, rootLagMillis + versionIntervalMillis);
        if (head == null
                || root == null
                || now - headArrivalMillis > versionIntervalMillis + MANIFEST_TIMEOUT_MILLIS
                || headAgeMillis - clockOffsetMillis > MAX_MANIFEST_LAG_MILLIS
                || rootLagMillis > Math.max(MAX_ROOT_LAG_MILLIS, rootDelayMillis + ROOT_DELAY_MARGIN_MILLIS)) {
            overdue.add(Topics.GLOBAL);
        }
        for (int topic : chain.getNextVersions().keySet()) {
            VersionManifest pending = chain.getPendingManifest(topic);
            if (pending != null
                    && estimateClusterTimeMillis(now) - pending.header().timestampMillis() > DELTA_TIMEOUT_MILLIS) {
                ShardSet.streamOverlapping(
                                Topics.toShard(topic), pending.shardDeltas().size(), chain.getShardCount())
                        .forEach(shard -> overdue.add(Topics.ofShard(shard)));
            }
        }
        return overdue;
    }
}
