package com.finchpost.mirror.sync;

import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.feed.FeedServer;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Limits how long a mirror may lack a root that an origin node has announced. Other mirrors' announcements do not count,
 * because a false one would force a restart.
 */
final class RootDeadline {
    static final long MIN_TIMEOUT_MILLIS = 15_000;

    /** Keeps a fleet that fell behind together from restarting together. */
    static final long MAX_JITTER_MILLIS = 5_000;

    private final long timeoutMillis =
            MIN_TIMEOUT_MILLIS + ThreadLocalRandom.current().nextLong(MAX_JITTER_MILLIS);

    /** When each missing root was first announced. */
    private final NavigableMap<VersionHeader, Long> announcedMillis = new TreeMap<>(FeedServer.VERSION_ORDER);

    /** Records the {@code originRoots}, and returns whether one that is newer than {@code ownRoot} has timed out. */
    boolean checkExpired(List<VersionHeader> originRoots, @Nullable VersionHeader ownRoot, long now) {
        originRoots.forEach(header -> announcedMillis.putIfAbsent(header, now));
        if (ownRoot != null) {
            announcedMillis.headMap(ownRoot, true).clear();
        }
        var expired = Maps.filterValues(announcedMillis, millis -> now - millis >= timeoutMillis)
                .lastEntry();
        if (expired != null) {
            announcedMillis.headMap(expired.getKey(), false).clear();
        }
        return expired != null;
    }
}
