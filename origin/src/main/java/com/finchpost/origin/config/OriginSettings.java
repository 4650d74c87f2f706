package com.finchpost.origin.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.consensus.LogConfig;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Timing and retention; null selects the default. Nodes may differ, so a change needs only a rolling restart.
 *
 * @param rootDelayMillis how long a version's data spreads before its root is released
 * @param auditIntervalMillis between audits of one mirror; 0 disables audits, which freezes each mirror's status
 * @param retainedEntryCount log entries kept for a lagging node, which otherwise needs a checkpoint
 * @param maxShardBytes the size of the largest shard above which the shards split
 * @param witnesses who cosigns the log of roots; by default nobody
 */
public record OriginSettings(
        Integer versionIntervalMillis,
        Integer rootDelayMillis,
        Integer auditIntervalMillis,
        Integer retainedEntryCount,
        Long maxShardBytes,
        @Nullable WitnessPolicy witnesses) {
    /** Half of a small mirror's disk quota. */
    private static final long DEFAULT_MAX_SHARD_BYTES = 4L << 30;

    public static final OriginSettings DEFAULT = new OriginSettings(null, null, null, null);

    public OriginSettings(
            @Nullable Integer versionIntervalMillis,
            @Nullable Integer rootDelayMillis,
            @Nullable Integer auditIntervalMillis,
            @Nullable Integer retainedEntryCount) {
        this(versionIntervalMillis, rootDelayMillis, auditIntervalMillis, retainedEntryCount, null, null);
    }

    public OriginSettings(
            @Nullable Integer versionIntervalMillis,
            @Nullable Integer rootDelayMillis,
            @Nullable Integer auditIntervalMillis,
            @Nullable Integer retainedEntryCount,
            @Nullable Long maxShardBytes,
            @Nullable WitnessPolicy witnesses) {
        this.witnesses = witnesses;
        this.versionIntervalMillis =
                checkRange("version_interval_millis", requireNonNullElse(versionIntervalMillis, 1_000), 20, 10_000);
        this.rootDelayMillis = checkRange("root_delay_millis", requireNonNullElse(rootDelayMillis, 2_000), 0, 10_000);
        this.auditIntervalMillis =
                checkRange("audit_interval_millis", requireNonNullElse(auditIntervalMillis, 30_000), 0, 3_600_000);
        this.retainedEntryCount = checkRange(
                "retained_entry_count",
                requireNonNullElse(retainedEntryCount, LogConfig.DEFAULT_RETAINED_ENTRY_COUNT),
                1,
                Integer.MAX_VALUE);
        this.maxShardBytes = requireNonNullElse(maxShardBytes, DEFAULT_MAX_SHARD_BYTES);
        checkArgument(this.maxShardBytes > 0, "max_shard_bytes is %s; expected at least 1", maxShardBytes);
    }

    public OriginSettings withMaxShardBytes(long newMaxShardBytes) {
        return new OriginSettings(
                versionIntervalMillis,
                rootDelayMillis,
                auditIntervalMillis,
                retainedEntryCount,
                newMaxShardBytes,
                witnesses);
    }

    public OriginSettings withWitnesses(@Nullable WitnessPolicy newWitnesses) {
        return new OriginSettings(
                versionIntervalMillis,
                rootDelayMillis,
                auditIntervalMillis,
                retainedEntryCount,
                maxShardBytes,
                newWitnesses);
    }

    private static int checkRange(String key, int value, int minimum, int maximum) {
        checkArgument(
                value >= minimum && value <= maximum, "%s is %s; expected %s to %s", key, value, minimum, maximum);
        return value;
    }
}
