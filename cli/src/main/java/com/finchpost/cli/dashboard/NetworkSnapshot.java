package com.finchpost.cli.dashboard;

import com.finchpost.origin.OriginStatus;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the page receives. It has no token, token hash or invitation.
 *
 * @param newestRoot the newest verified root that any node has served
 * @param unmeasuredNodeCount the answering nodes that {@code lookups} omits, because a rate needs two readings
 * @param mirrors null until they have been polled
 * @param directoryError why the last request for the directory failed; {@code mirrors} then uses the previous one
 */
record NetworkSnapshot(
        @Nullable Root newestRoot,
        List<Origin> origins,
        List<Double> egressHistoryMbps,
        @Nullable Lookups lookups,
        int unmeasuredNodeCount,
        Collection<String> regions,
        @Nullable List<Mirror> mirrors,
        @Nullable String directoryError) {
    /** {@code clockLagMillis} is how far this machine's clock is at least behind the origin's; the age allows for it. */
    record Root(
            String networkId, long keyEpoch, long version, long ageMillis, long lifetimeMillis, long clockLagMillis) {}

    /** {@code status} is null for a node that did not answer. */
    record Origin(
            @Nullable String id,
            String url,
            @Nullable OriginStatus status,
            @Nullable Double egressMbps) {}

    /**
     * The sum of what the nodes report.
     *
     * @param p99Millis an upper bound of the time inside a node; null if it is above every bound of the histogram
     * @param localShare the share of the mirrors' answers that waited for no other node
     */
    record Lookups(
            double perSecond,
            @Nullable Double p50Millis,
            @Nullable Double p99Millis,
            double shedShare,
            @Nullable Double localShare,
            @Nullable Double originShare) {}

    /**
     * @param targetWeight null unless the weight is still growing
     * @param versionLag null for a mirror that sent no valid root
     * @param signingSeconds for how long a shield reports that it signs without a renewal
     */
    record Mirror(
            DirectoryEntry entry,
            String statusReason,
            long statusSinceMillis,
            @Nullable String contact,
            @Nullable Integer targetWeight,
            boolean ipv6Only,
            @Nullable Long versionLag,
            boolean rootExpired,
            @Nullable String softwareVersion,
            @Nullable Double lookupsPerSecond,
            @Nullable Double signingSeconds) {}
}
