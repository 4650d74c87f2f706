package com.finchpost.client.policy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a policy has learned, for the next process or worker. Its size does not grow with the network, and losing it costs
 * only time. Times are on the policy's clock.
 *
 * @param connections until when each connection is assumed to be open
 * @param scanIndex the next mirror of a full scan
 * @param failedMillis the time that lookups have lasted since one succeeded
 * @param probedRegions the regions that a probe has found to be no nearer than the current one
 */
public record PolicyState(
        List<String> preferredUrls,
        List<Expiry> connections,
        List<Expiry> penalties,
        @Nullable String homeRegion,
        long homeRoundTripMillis,
        @Nullable String currentRegion,
        List<Long> samplesMillis,
        int scanIndex,
        long failedMillis,
        List<String> probedRegions,
        long probeIntervalMillis,
        long probeDueMillis) {
    /** A property of the node at {@code url} that ends at {@code untilMillis}. */
    public record Expiry(String url, long untilMillis) {}

    /** Returns the state for a process that has not inherited the connections. */
    public PolicyState withoutConnections() {
        return new PolicyState(
                preferredUrls,
                List.of(),
                penalties,
                homeRegion,
                homeRoundTripMillis,
                currentRegion,
                samplesMillis,
                scanIndex,
                failedMillis,
                probedRegions,
                probeIntervalMillis,
                probeDueMillis);
    }
}
