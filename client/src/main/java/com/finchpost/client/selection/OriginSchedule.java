package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** When one search may ask which origin node. Times are milliseconds since the search started. Not thread-safe. */
final class OriginSchedule {
    private static final long MIN_DELAY_MILLIS = 2_000;
    private static final long MAX_DELAY_MILLIS = 4_000;
    private static final long DELAY_JITTER_MILLIS = 1_000;
    private static final int COLD_RESPONSES_BEFORE_ORIGIN = 6;
    private static final long MAX_JITTER_MILLIS = 250;
    private static final long INTERVAL_MILLIS = 500;

    private final List<NodeAddress> origins;
    private final int firstIndex;
    private int turnCount;
    private long dueMillis;

    OriginSchedule(List<NodeAddress> origins, SearchPlan plan) {
        this.origins = origins;
        firstIndex = ThreadLocalRandom.current().nextInt(Math.max(1, origins.size()));
        dueMillis =
                Math.clamp(COLD_RESPONSES_BEFORE_ORIGIN * plan.coldResponseMillis(), MIN_DELAY_MILLIS, MAX_DELAY_MILLIS)
                        + ThreadLocalRandom.current().nextLong(DELAY_JITTER_MILLIS);
    }

    long getDueMillis() {
        return dueMillis;
    }

    /** Moves the first request forward to {@code earliestMillis} plus jitter. */
    void advanceFirstRequest(long earliestMillis) {
        if (turnCount == 0 && dueMillis > earliestMillis + MAX_JITTER_MILLIS) {
            dueMillis = earliestMillis + ThreadLocalRandom.current().nextLong(MAX_JITTER_MILLIS);
        }
    }

    /** Returns the next eligible origin node in rotation, and schedules the request after it. */
    Optional<NodeAddress> takeOrigin(long nowMillis, Predicate<NodeAddress> isEligible) {
        postponeRequest(nowMillis);
        for (int remaining = origins.size(); remaining > 0; remaining--) {
            NodeAddress origin = origins.get((firstIndex + turnCount++) % origins.size());
            if (isEligible.test(origin)) {
                return Optional.of(origin);
            }
        }
        return Optional.empty();
    }

    void postponeRequest(long nowMillis) {
        dueMillis = nowMillis + INTERVAL_MILLIS;
    }

    boolean hasCompletedPasses(int passCount) {
        return turnCount >= passCount * origins.size();
    }
}
