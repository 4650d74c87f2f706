package com.finchpost.origin.archive;

import com.finchpost.consensus.LogPosition;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

    /** The archiver's credential, to which {@code reports} belongs. */
    private @Nullable String tokenHash;

    private ReportedProgress reports = new ReportedProgress();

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

    /** Forgets all progress if the archiver's credential has changed. {@code newTokenHash} is null without one. */
    synchronized void setCredential(@Nullable String newTokenHash) {
        if (!Objects.equals(tokenHash, newTokenHash)) {
            tokenHash = newTokenHash;
            reports = new ReportedProgress();
        }
    }

    /** Applies {@code update} only if {@code reporterHash} is of the archiver's current credential. */
    synchronized void updateReports(String reporterHash, Consumer<ReportedProgress> update) {
        if (reporterHash.equals(tokenHash)) {
            update.accept(reports);
            notifyAll();
        }
    }

    /**
     * Blocks until the last recorded seal is archived, or the archive's lag reaches {@link #TIMEOUT}. In the second case,
     * mirrors can show a restore that the archive ends early.
     */
    synchronized void awaitLastSeal() throws InterruptedException {
        TimedSeal last = recentSeals.peekLast();
        while (last != null && !isArchived(last.seal().position())) {
            Duration remaining = TIMEOUT.minus(measureLag());
            if (!remaining.isPositive()) {
                return;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remaining.toNanos());
        }
    }

    public synchronized ArchiveApi.Progress getProgress() {
        return reports.getProgress();
    }

    /** Returns no progress unless {@code reporterHash} is of the archiver's current credential. */
    synchronized ArchiveApi.Progress getProgress(String reporterHash) {
        return reporterHash.equals(tokenHash) ? getProgress() : ArchiveApi.Progress.NONE;
    }

    synchronized int getArchiveCount() {
        return reports.getArchiveCount();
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
        ArchiveApi.Progress progress = getProgress();
        return !progress.restorable().isBefore(position)
                && progress.restorable().index() >= position.index();
    }
}
