package com.finchpost.client.selection;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of what a {@link NodeSelector} has learned. Times are wall-clock milliseconds since 1970.
 *
 * @param regionExpiresAt for a provisional region, the negated number of slow races. Earlier releases share the file and
 *     reject a new member, but read this as expired
 */
public record SelectionState(
        @Nullable String region,
        long regionExpiresAt,
        List<String> preferredUrls,
        long latencyMillis,
        List<StoredPenalty> penalties) {
    /** A node that is tried last until {@code expiresAt}. */
    public record StoredPenalty(String url, long expiresAt, int failureCount) {}

    /** {@code slowRaceCount} is 0 unless the region is provisional. */
    static SelectionState of(
            @Nullable String region,
            long regionExpiresAt,
            int slowRaceCount,
            List<String> preferredUrls,
            long latencyMillis,
            List<StoredPenalty> penalties) {
        return new SelectionState(
                region, slowRaceCount > 0 ? -slowRaceCount : regionExpiresAt, preferredUrls, latencyMillis, penalties);
    }

    int getSlowRaceCount() {
        return region == null ? 0 : Math.clamp(-regionExpiresAt, 0, Integer.MAX_VALUE);
    }
}
