package com.finchpost.origin.directory;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.finchpost.origin.control.Sharding;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/admin/shards}.
 *
 * @param waitReason why a split that is pending or due has not happened
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ShardStatus(
        int shardCount,
        int maxShardCount,
        long largestShardBytes,
        long maxShardBytes,
        Sharding.@Nullable PendingSplit pendingSplit,
        @Nullable String waitReason) {}
