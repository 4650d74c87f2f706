package com.finchpost.client.selection;

import com.finchpost.client.selection.SelectionState.StoredPenalty;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Demotions and backoff by node URL, on the monotonic clock. Not thread-safe. */
final class PenaltyTable {
    private static final long DEMOTION_MILLIS = Duration.ofDays(1).toMillis();
    private static final long FIRST_BACKOFF_MILLIS = 10_000;
    private static final long MAX_BACKOFF_MILLIS = Duration.ofHours(1).toMillis();
    private static final int MAX_FAILURE_COUNT = 16;

    // An origin node is not asked at all during its penalty, so these are short.
    private static final long FIRST_ORIGIN_BACKOFF_MILLIS = 1_000;
    private static final long MAX_ORIGIN_BACKOFF_MILLIS = 4_000;
    private static final long MAX_ORIGIN_DELAY_MILLIS = 60_000;

    private record Penalty(long expiryMillis, int failureCount) {}

    private final Map<String, Penalty> penaltiesByUrl = new HashMap<>();

    boolean isPenalized(String url, long nowMillis) {
        return getRemainingMillis(url, nowMillis) > 0;
    }

    long getRemainingMillis(String url, long nowMillis) {
        Penalty penalty = penaltiesByUrl.get(url);
        return penalty == null ? 0 : Math.max(0, penalty.expiryMillis() - nowMillis);
    }

    void penalizeMirror(String url, AttemptException failure, long nowMillis) {
        int failureCount = countFailures(url, nowMillis);
        long backoffMillis = Math.max(
                FIRST_BACKOFF_MILLIS << (failureCount - 1),
                failure.getRetryAfter().toMillis());
        long durationMillis =
                failure.provesMisbehavior() ? DEMOTION_MILLIS : Math.min(backoffMillis, MAX_BACKOFF_MILLIS);
        extendPenalty(url, nowMillis, durationMillis, failureCount);
    }

    /** An overloaded origin node closes connections before TLS, so a failure without a response defers it too. */
    void deferOrigin(String url, Duration retryAfter, long nowMillis, RandomGenerator random) {
        int failureCount = countFailures(url, nowMillis);
        long backoffMillis = Math.min(FIRST_ORIGIN_BACKOFF_MILLIS << (failureCount - 1), MAX_ORIGIN_BACKOFF_MILLIS);
        long delayMillis = (long) (Math.max(backoffMillis, retryAfter.toMillis()) * random.nextDouble(1, 1.5));
        extendPenalty(url, nowMillis, Math.min(delayMillis, MAX_ORIGIN_DELAY_MILLIS), failureCount);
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

    void importPenalties(
            List<StoredPenalty> penalties, NodeDirectory directory, long nowMillis, long wallOffsetMillis) {
        for (StoredPenalty stored : penalties) {
            // The cap applies when the wall clock has been set back since the penalty was stored.
            long maxMillis = directory.isOrigin(stored.url()) ? MAX_ORIGIN_DELAY_MILLIS : DEMOTION_MILLIS;
            long expiryMillis = Math.min(stored.expiresAt() - wallOffsetMillis, nowMillis + maxMillis);
            penaltiesByUrl.put(stored.url(), new Penalty(expiryMillis, stored.failureCount()));
        }
    }

    /** Includes the present failure. Concurrent lookups that fail together count as one. */
    private int countFailures(String url, long nowMillis) {
        Penalty previous = penaltiesByUrl.getOrDefault(url, new Penalty(nowMillis, 0));
        return Math.clamp(previous.failureCount() + (isPenalized(url, nowMillis) ? 0L : 1L), 1, MAX_FAILURE_COUNT);
    }

    private void extendPenalty(String url, long nowMillis, long durationMillis, int failureCount) {
        long expiryMillis = nowMillis + Math.max(durationMillis, getRemainingMillis(url, nowMillis));
        penaltiesByUrl.put(url, new Penalty(expiryMillis, failureCount));
    }
}
