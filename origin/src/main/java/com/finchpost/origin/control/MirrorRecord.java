package com.finchpost.origin.control;

import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's public directory entry, and what only the origin knows about it.
 *
 * @param enrolment null for a mirror that was listed at creation or restore and has sent no statement since; its shards
 *     are never reassigned
 * @param statusReason the audit result or operator action that set the status
 */
public record MirrorRecord(
        DirectoryEntry entry, @Nullable Enrolment enrolment, long statusSinceMillis, String statusReason) {
    /** Starts the status reason of a mirror whose URL another node serves. */
    public static final String ALIAS_REASON_PREFIX = "the URL is served by node ";

    /** The private part of the latest statement, and the invitation that admitted the mirror. */
    public record Enrolment(
            long diskQuotaBytes,
            long sequence,
            @Nullable String invitationId,
            @Nullable String contact) {}

    public static MirrorRecord ofListed(DirectoryEntry entry, long nowMillis) {
        return new MirrorRecord(entry, null, nowMillis, "listed by the operator");
    }

    public @Nullable String getContact() {
        return enrolment == null ? null : enrolment.contact();
    }

    public boolean hasAliasUrl() {
        return statusReason.startsWith(ALIAS_REASON_PREFIX);
    }

    MirrorRecord withStatus(DirectoryEntry.Status status, long nowMillis, String reason) {
        return new MirrorRecord(
                entry.withStatus(status), enrolment, status == entry.status() ? statusSinceMillis : nowMillis, reason);
    }

    MirrorRecord withShardCount(int shardCount) {
        return new MirrorRecord(entry.withShardCount(shardCount), enrolment, statusSinceMillis, statusReason);
    }

    MirrorRecord withShards(List<Integer> shards) {
        return new MirrorRecord(entry.withShards(shards), enrolment, statusSinceMillis, statusReason);
    }
}
