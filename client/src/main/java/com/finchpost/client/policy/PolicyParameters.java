package com.finchpost.client.policy;

import com.finchpost.protocol.codec.Json;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** Every parameter of the {@link SelectionPolicy}. The table in docs/design/selection.md explains each. */
public record PolicyParameters(
        int keepAliveMillis,
        int hedgeMarginMillis,
        int minHedgeMillis,
        int roundMillis,
        int maxDelayMillis,
        int raceWidth,
        int coldWidth,
        int failoverWidth,
        int distantWidth,
        int preflightThreshold,
        int budgetTokens,
        int maxConnectionStarts,
        int endedConnectionMillis,
        int maxSilentConnections,
        int silentConnectionMillis,
        int attemptTimeoutMillis,
        int maxDownloadCount,
        int loadedQueueMillis,
        int overloadMillis,
        int originDelayMillis,
        int blockedOriginMillis,
        int scanDelayMillis,
        int unreachableSearchMillis,
        int busySearchMillis,
        int nearbyMillis,
        int suspectAgeMillis) {
    public static final PolicyParameters DEFAULT = new PolicyParameters(
            /* keepAliveMillis= */ 170_000,
            /* hedgeMarginMillis= */ 15,
            /* minHedgeMillis= */ 50,
            /* roundMillis= */ 500,
            /* maxDelayMillis= */ 4_000,
            /* raceWidth= */ 2,
            /* coldWidth= */ 2,
            /* failoverWidth= */ 2,
            /* distantWidth= */ 8,
            /* preflightThreshold= */ 0,
            /* budgetTokens= */ 64,
            /* maxConnectionStarts= */ 256,
            /* endedConnectionMillis= */ 1_000,
            /* maxSilentConnections= */ 256,
            /* silentConnectionMillis= */ 0,
            /* attemptTimeoutMillis= */ 5_000,
            /* maxDownloadCount= */ 3,
            /* loadedQueueMillis= */ 16,
            /* overloadMillis= */ 7_000,
            /* originDelayMillis= */ 1_500,
            /* blockedOriginMillis= */ 0,
            /* scanDelayMillis= */ 10_000,
            /* unreachableSearchMillis= */ 15_000,
            /* busySearchMillis= */ 60_000,
            /* nearbyMillis= */ 55,
            /* suspectAgeMillis= */ 10_000);

    /** Where the TypeScript client's {@code BROWSER_PARAMETERS} differ. decision-vectors.test.ts compares the two. */
    public static final Map<String, Integer> BROWSER_VALUES = Map.ofEntries(
            Map.entry("keep_alive_millis", 590_000),
            Map.entry("hedge_margin_millis", 10),
            Map.entry("race_width", 1),
            Map.entry("cold_width", 3),
            Map.entry("failover_width", 4),
            Map.entry("distant_width", 2),
            Map.entry("preflight_threshold", 3),
            Map.entry("max_connection_starts", 32),
            Map.entry("ended_connection_millis", 5000),
            Map.entry("max_silent_connections", 96),
            Map.entry("silent_connection_millis", 135_000),
            Map.entry("max_download_count", 2),
            Map.entry("overload_millis", 30_000),
            Map.entry("blocked_origin_millis", 8000));

    public static final PolicyParameters BROWSER = DEFAULT.withValues(BROWSER_VALUES);

    /** Returns a copy with other values, whose keys are the parameters' names in snake_case. */
    public PolicyParameters withValues(Map<String, Integer> valuesByName) {
        ObjectNode json = Json.MAPPER.valueToTree(this);
        valuesByName.forEach(json::put);
        return Json.decode(Json.encode(json), PolicyParameters.class);
    }
}
