package com.finchpost.origin.control;

import static java.util.Objects.requireNonNull;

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

    /** Ends the status reason of a mirror whose host has no IPv4 address. */
    public static final String IPV6_ONLY_REASON_SUFFIX = "; IPv6 only, so clients without IPv6 cannot reach it";

    /** The private part of the latest statement, and the invitation that admitted the mirror. */
    public record Enrolment(
            long diskQuotaBytes,
            long sequence,
            @Nullable String invitationId,
            @Nullable String contact,
            @Nullable SlowStart slowStart) {
        /** Creates an enrolment with the members that release 0.6.0 knows. */
        public Enrolment(long diskQuotaBytes, long sequence, @Nullable String invitationId, @Nullable String contact) {
            this(diskQuotaBytes, sequence, invitationId, contact, null);
        }

        Enrolment withSlowStart(@Nullable SlowStart newSlowStart) {
            return new Enrolment(diskQuotaBytes, sequence, invitationId, contact, newSlowStart);
        }
    }

    public static MirrorRecord ofListed(DirectoryEntry entry, long nowMillis) {
        return new MirrorRecord(entry, null, nowMillis, "listed by the operator");
    }

    public @Nullable String getContact() {
        return enrolment == null ? null : enrolment.contact();
    }

    public boolean hasAliasUrl() {
        return statusReason.startsWith(ALIAS_REASON_PREFIX);
    }

    public boolean isIpv6Only() {
        return statusReason.endsWith(IPV6_ONLY_REASON_SUFFIX);
    }

    public @Nullable SlowStart getSlowStart() {
        return enrolment == null ? null : enrolment.slowStart();
    }

    /** Returns this record without {@code slowStart}, which the commands of release 0.6.0 reject. */
    public MirrorRecord toLegacyRecord() {
        return enrolment == null
                ? this
                : new MirrorRecord(entry, enrolment.withSlowStart(null), statusSinceMillis, statusReason);
    }

    /** Sets the weight to at most {@code limit}. The slow start ends once the limit permits its target. */
    MirrorRecord withWeightLimit(int limit, SlowStart slowStart) {
        return new MirrorRecord(
                entry.withWeight(Math.min(limit, slowStart.targetWeight())),
                requireNonNull(enrolment).withSlowStart(limit < slowStart.targetWeight() ? slowStart : null),
                statusSinceMillis,
                statusReason);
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
