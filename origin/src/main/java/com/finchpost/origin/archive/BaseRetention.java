package com.finchpost.origin.archive;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Decides which bases an archive keeps: all that the erasure limits allow, and never none. */
final class BaseRetention {
    /** Just within the four days in which removed text leaves the origin's log. */
    static final Duration MAX_AGE = Duration.ofHours(95);

    private BaseRetention() {}

    /** Returns the base before which everything is to be deleted, or empty if a new one must be taken first. */
    static Optional<Base> findOldestKept(List<Timeline> timelines, long purgeVersion, long nowMillis) {
        return timelines.stream()
                .flatMap(timeline -> timeline.bases().stream())
                .filter(base -> isCurrent(base, purgeVersion, nowMillis, MAX_AGE))
                .findFirst();
    }

    /** Whether {@code base} holds nothing that a purge through {@code purgeVersion} covers, and is younger than {@code maxAge}. */
    static boolean isCurrent(Base base, long purgeVersion, long nowMillis, Duration maxAge) {
        return base.cutoff().version() >= purgeVersion
                && Math.abs(nowMillis - base.cutoff().timeMillis()) < maxAge.toMillis();
    }
}
