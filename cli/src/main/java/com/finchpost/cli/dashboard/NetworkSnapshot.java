package com.finchpost.cli.dashboard;

import com.finchpost.origin.OriginStatus;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the page receives. It has no token, token hash or invitation.
 *
 * @param newestRoot the newest verified root that any node has served
 * @param directoryError why the last request for the directory failed; {@code survey} then uses the previous one
 */
record NetworkSnapshot(
        @Nullable Root newestRoot,
        List<Origin> origins,
        List<Double> egressHistoryMbps,
        @Nullable Survey survey,
        @Nullable String directoryError) {
    record Root(String networkId, long keyEpoch, long version, long ageMillis, long lifetimeMillis) {}

    /** {@code status} is null for a node that did not answer. */
    record Origin(
            String url,
            @Nullable OriginStatus status,
            @Nullable Double egressMbps) {}

    record Survey(List<Mirror> mirrors) {}

    /** {@code versionLag} is null for a mirror that sent no valid root. */
    record Mirror(
            DirectoryEntry entry,
            String statusReason,
            @Nullable Long versionLag) {}
}
