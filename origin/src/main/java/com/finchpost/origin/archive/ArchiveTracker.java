package com.finchpost.origin.archive;

import com.finchpost.consensus.LogPosition;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's knowledge of the archive, and the rule for releasing roots: a root waits until its version is archived, for
 * at most {@link #TIMEOUT} beyond the root delay. After one timeout no root waits, until the archive has
 * caught up. Thread-safe.
 */
public final class ArchiveTracker {
    public static final Duration TIMEOUT = Duration.ofSeconds(2);

    private static final int RECENT_SEAL_COUNT = 256;

    private final Ticker ticker;
    private final Deque<TimedSeal> recentSeals = new ArrayDeque<>();
    private ArchiveApi.Progress progress = ArchiveApi.Progress.NONE;

    /** The last position whose root was released without being archived. */
    private LogPosition bypassedPosition = LogPosition.INITIAL;

    /** The last unarchived seal that has left {@code recentSeals}, with the time of the first. */
    private @Nullable TimedSeal overflow;

    private record TimedSeal(ArchiveApi.Seal seal, long nanos) {}

    public ArchiveTracker(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Records a version of a network that has an archive. */
    public synchronized void recordSeal(ArchiveApi.Seal seal) {
        recentSeals.add(new TimedSeal(seal, ticker.read()));
        if (recentSeals.size() > RECENT_SEAL_COUNT) {
            overflow = new TimedSeal(
                    recentSeals.getFirst().seal(),
                    findOldestUnarchived().orElse(recentSeals.getFirst()).nanos());
            recentSeals.removeFirst();
        }
    }

    synchronized void recordProgress(ArchiveApi.Progress reported) {
        progress = progress.mergeWith(reported);
    }

    public synchronized ArchiveApi.Progress getProgress() {
        return progress;
    }

    /**
     * Returns whether the root that {@code position} sealed may be released now. If so, the caller must release it.
     *
     * @param isOverdue whether the root can wait no longer
     */
    public synchronized boolean tryRelease(LogPosition position, boolean isOverdue) {
        if (isArchived(position)) {
            return true;
        }
        if (!isOverdue && !isOutage()) {
            return false;
        }
        bypassedPosition = Comparators.max(bypassedPosition, position);
        return true;
    }

    /** The lag counts too, because with a short root delay even a healthy archive never overtakes the released roots. */
    private boolean isOutage() {
        return isBypassed() && measureLag().compareTo(TIMEOUT) >= 0;
    }

    /** Whether this node has released a root whose version the archive may lack. */
    public synchronized boolean isBypassed() {
        return !isArchived(bypassedPosition);
    }

    /** Returns the time since this node sealed the oldest version that the archive may lack. */
    public synchronized Duration measureLag() {
        return findOldestUnarchived()
                .map(oldest -> Duration.ofNanos(ticker.read() - oldest.nanos()))
                .orElse(Duration.ZERO);
    }

    synchronized List<ArchiveApi.Seal> listSealsAfter(long version) {
        return recentSeals.stream()
                .map(TimedSeal::seal)
                .filter(seal -> seal.version() > version)
                .toList();
    }

    private Optional<TimedSeal> findOldestUnarchived() {
        return Stream.concat(Stream.ofNullable(overflow), recentSeals.stream())
                .filter(timed -> !isArchived(timed.seal().position()))
                .findFirst();
    }

    /** The term counts too, because an override of the vote gate can reuse indexes. */
    private boolean isArchived(LogPosition position) {
        return !progress.restorable().isBefore(position)
                && progress.restorable().index() >= position.index();
    }
}
