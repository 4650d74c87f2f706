package com.finchpost.client.selection;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of what a {@link NodeSelector} has learned. Times are wall-clock milliseconds since 1970.
 *
 * @param slowRaceCount null unless the region is provisional, because releases up to 0.3.0 reject a file with this member
 */
public record SelectionState(
        @Nullable String region,
        long regionExpiresAt,
        @Nullable Integer slowRaceCount,
        List<String> preferredUrls,
        long latencyMillis,
        List<StoredPenalty> penalties) {
    /** A node that is tried last until {@code expiresAt}. */
    public record StoredPenalty(String url, long expiresAt, int failureCount) {}
}
