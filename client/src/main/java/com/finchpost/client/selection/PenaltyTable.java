package com.finchpost.client.selection;

import com.finchpost.client.selection.SelectionState.StoredPenalty;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Demotions and backoff by node URL, on the monotonic clock. Not thread-safe. */
final class PenaltyTable {
    private static final long DEMOTION_MILLIS = Duration.ofDays(1).toMillis();
    private static final long FIRST_BACKOFF_MILLIS = 10_000;
    private static final long MAX_BACKOFF_MILLIS = Duration.ofHours(1).toMillis();
    private static final int MAX_FAILURE_COUNT = 16;

    /** An origin node is not asked at all during its penalty, so that penalty must be short. */
    private static final long MAX_ORIGIN_BACKOFF_MILLIS = 60_000;

    /** {@code failureCount} is 0 for an origin node, whose backoff does not grow. */
    private record Penalty(long expiryMillis, int failureCount) {}

    private final Map<String, Penalty> penaltiesByUrl = new HashMap<>();

    boolean isPenalized(String url, long nowMillis) {
        Penalty penalty = penaltiesByUrl.get(url);
        return penalty != null && nowMillis < penalty.expiryMillis();
    }

    void penalizeMirror(String url, AttemptException failure, long nowMillis) {
        Penalty previous = penaltiesByUrl.getOrDefault(url, new Penalty(nowMillis, 0));
        // Concurrent lookups that fail together count as one failure.
        int failureCount =
                Math.clamp(previous.failureCount() + (isPenalized(url, nowMillis) ? 0L : 1L), 1, MAX_FAILURE_COUNT);
        long backoffMillis = Math.max(
                FIRST_BACKOFF_MILLIS << (failureCount - 1),
                failure.getRetryAfter().toMillis());
        long durationMillis =
                failure.provesMisbehavior() ? DEMOTION_MILLIS : Math.min(backoffMillis, MAX_BACKOFF_MILLIS);
        penaltiesByUrl.put(
                url, new Penalty(Math.max(previous.expiryMillis(), nowMillis + durationMillis), failureCount));
    }

    void deferOrigin(String url, Duration retryAfter, long nowMillis) {
        long delayMillis =
                (long) (retryAfter.toMillis() * ThreadLocalRandom.current().nextDouble(1, 1.5));
        if (delayMillis > 0) {
            penaltiesByUrl.put(url, new Penalty(nowMillis + Math.min(delayMillis, MAX_ORIGIN_BACKOFF_MILLIS), 0));
        }
    }

    /** Ends a backoff, but not a demotion: one valid answer does not excuse a mirror that lies sometimes. */
    void clearBackoff(String url, long nowMillis) {
        if (!isPenalized(url, nowMillis + MAX_BACKOFF_MILLIS)) {
            penaltiesByUrl.remove(url);
        }
    }

    /** {@code wallOffsetMillis} is the wall clock minus the monotonic clock. */
    List<StoredPenalty> exportPenalties(long nowMillis, long wallOffsetMillis) {
        penaltiesByUrl.values().removeIf(penalty -> penalty.expiryMillis() < nowMillis - MAX_BACKOFF_MILLIS);
        return penaltiesByUrl.entrySet().stream()
                .map(entry -> new StoredPenalty(
                        entry.getKey(),
                        entry.getValue().expiryMillis() + wallOffsetMillis,
                        entry.getValue().failureCount()))
                .toList();
    }

    void importPenalties(List<StoredPenalty> penalties, long nowMillis, long wallOffsetMillis) {
        for (StoredPenalty stored : penalties) {
            // The cap applies when the wall clock has been set back since the penalty was stored.
            long maxMillis = stored.failureCount() == 0 ? MAX_ORIGIN_BACKOFF_MILLIS : DEMOTION_MILLIS;
            long expiryMillis = Math.min(stored.expiresAt() - wallOffsetMillis, nowMillis + maxMillis);
            penaltiesByUrl.put(stored.url(), new Penalty(expiryMillis, stored.failureCount()));
        }
    }
}
