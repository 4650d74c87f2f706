package com.finchpost.mirror.sync;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/**
 * The {@code sync} object of a mirror's configuration; null selects the default.
 *
 * @param retentionVersions how many versions the mirror keeps in memory for subscribers that catch up
 * @param pushUpstreams how many upstreams send each payload without announcing it first. Pushing saves a round trip per
 *     hop, but it is off because every such upstream sends its own copy. Use it where bandwidth is free and latency
 *     matters; see journal/dissemination.md
 */
public record SyncConfig(Integer retentionVersions, Integer pushUpstreams) {
    public static final SyncConfig DEFAULT = new SyncConfig(null, null);

    public SyncConfig(@Nullable Integer retentionVersions, @Nullable Integer pushUpstreams) {
        this.retentionVersions = requireNonNullElse(retentionVersions, 120);
        this.pushUpstreams = requireNonNullElse(pushUpstreams, 0);
        checkArgument(
                this.retentionVersions >= 4, "sync.retention_versions is %s; expected at least 4", retentionVersions);
        checkArgument(this.pushUpstreams >= 0, "sync.push_upstreams is %s; expected at least 0", pushUpstreams);
    }
}
