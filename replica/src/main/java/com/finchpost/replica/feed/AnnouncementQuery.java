package com.finchpost.replica.feed;

import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.server.Request;
import java.util.Map;

/**
 * The condition that ends a long poll. A subscriber names only what it lacks, so a version that reaches the node in
 * several parts usually still costs one response.
 *
 * @param keyEpoch any other announced key epoch ends the poll
 * @param nextVersions by topic, the version that ends the poll
 * @param rootVersion a root above it ends the poll
 */
public record AnnouncementQuery(long keyEpoch, Map<Integer, Long> nextVersions, long rootVersion) {
    private static final long IGNORE_ROOTS = Long.MAX_VALUE;

    /** A request without parameters is answered at once. */
    static AnnouncementQuery parseRequest(Request request) {
        return request.query().isEmpty()
                ? new AnnouncementQuery(-1, Map.of(), IGNORE_ROOTS)
                : new AnnouncementQuery(
                        request.requireLongParameter("epoch"),
                        Topics.parseVersions(request),
                        request.getLongParameter("root", IGNORE_ROOTS));
    }

    /** Returns the path and query of the request. */
    public String formatTarget() {
        return Announcement.PATH + "?" + Topics.formatVersions(nextVersions) + "&epoch=" + keyEpoch + "&root="
                + rootVersion;
    }

    boolean isSatisfiedBy(Announcement announcement) {
        SignedRoot root = announcement.root();
        return announcement.keyEpoch() != keyEpoch
                || (root != null && root.getVersion() > rootVersion)
                || nextVersions.entrySet().stream().anyMatch(next -> {
                    VersionRange range = announcement.ranges().get(next.getKey());
                    return range != null && range.last() >= next.getValue();
                });
    }
}
