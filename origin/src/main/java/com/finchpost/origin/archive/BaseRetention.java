package com.finchpost.origin.archive;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Decides which bases an archive keeps: all that the erasure limits allow, and never none. All times are signed ones. */
final class BaseRetention {
    /** Just within the four days in which removed text leaves the origin's log. */
    static final Duration MAX_AGE = Duration.ofHours(95);

    private BaseRetention() {}

    /**
     * Returns the base before which everything is to be deleted, or empty if a new one must be taken first. No base outlives
     * a later one, whatever its own version and time.
     */
    static Optional<Base> findOldestKept(List<Timeline> timelines, long purgeVersion, long nowMillis) {
        return listBases(timelines).reversed().stream()
                .takeWhile(base -> isCurrent(base, purgeVersion, nowMillis, MAX_AGE))
                .reduce((_, older) -> older);
    }

    /** Returns the bases of all timelines, oldest first. */
    static List<Base> listBases(List<Timeline> timelines) {
        return timelines.stream().flatMap(timeline -> timeline.bases().stream()).toList();
    }

    /** Whether {@code base} holds nothing that a purge through {@code purgeVersion} covers, and is younger than {@code maxAge}. */
    static boolean isCurrent(Base base, long purgeVersion, long nowMillis, Duration maxAge) {
        return base.cutoff().version() >= purgeVersion && nowMillis - base.timestampMillis() < maxAge.toMillis();
    }
}
