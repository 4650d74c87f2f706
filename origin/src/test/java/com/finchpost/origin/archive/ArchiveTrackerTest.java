package com.finchpost.origin.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogPosition;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchiveTrackerTest {
    private static final String TOKEN_HASH = "hash";

    private long nowNanos;
    private final ArchiveTracker tracker = new ArchiveTracker(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void timeoutIsPaidOncePerOutage() {
        recordRestorable(1, 10);
        assertThat(tracker.tryRelease(new LogPosition(1, 10), false)).isTrue();
        assertThat(tracker.tryRelease(new LogPosition(1, 11), false)).isFalse();
        assertThat(tracker.isBypassed()).isFalse();

        recordSeal(11);
        recordSeal(12);
        nowNanos += ArchiveTracker.TIMEOUT.toNanos();
        assertThat(tracker.tryRelease(new LogPosition(1, 11), true)).isTrue();
        assertThat(tracker.tryRelease(new LogPosition(1, 12), false)).isTrue();
        recordRestorable(1, 11);
        assertThat(tracker.isBypassed()).isTrue();

        recordRestorable(1, 12);
        assertThat(tracker.isBypassed()).isFalse();
        assertThat(tracker.tryRelease(new LogPosition(1, 13), false)).isFalse();
    }

    @Test
    void rootsWaitAgainOnceTheArchiveIsOnlySlightlyBehindThem() {
        recordSeal(1);
        nowNanos += ArchiveTracker.TIMEOUT.toNanos();
        recordSeal(2);
        assertThat(tracker.tryRelease(new LogPosition(1, 2), true)).isTrue();

        recordRestorable(1, 1);

        assertThat(tracker.tryRelease(new LogPosition(1, 3), false)).isFalse();
        assertThat(tracker.isBypassed()).isTrue();
    }

    @Test
    void reusedIndexOfALaterTermIsNotArchived() {
        recordRestorable(1, 10);
        assertThat(tracker.tryRelease(new LogPosition(2, 8), false)).isFalse();
    }

    @Test
    void lagCountsFromTheOldestUnarchivedVersion() {
        for (int index = 1; index <= 1000; index++) {
            recordSeal(index);
            nowNanos += Duration.ofSeconds(1).toNanos();
        }
        assertThat(tracker.measureLag()).hasSeconds(1000);
        recordRestorable(1, 990);
        assertThat(tracker.measureLag()).hasSeconds(10);
        recordRestorable(1, 1000);
        assertThat(tracker.measureLag()).isZero();
    }

    @Test
    void progressOfAReplacedCredentialIsNeitherKeptNorShared() {
        recordRestorable(1, 10);
        assertThat(tracker.getProgress("new")).isEqualTo(ArchiveApi.Progress.NONE);

        tracker.setCredential("new");
        tracker.updateReports(TOKEN_HASH, reports -> reports.recordReport("archive", createProgress(1, 11)));

        assertThat(tracker.getProgress()).isEqualTo(ArchiveApi.Progress.NONE);
    }

    @Test
    void onePeerCannotAdvanceTheProgress() {
        ReportedProgress reports = new ReportedProgress();
        Set<String> memberIds = Set.of("a", "b", "c");
        reports.recordPeerReply("a", memberIds, createProgress(9, 99));
        assertThat(reports.getProgress()).isEqualTo(ArchiveApi.Progress.NONE);
        reports.recordPeerReply("b", memberIds, createProgress(1, 10));
        assertThat(reports.getProgress()).isEqualTo(createProgress(1, 10));
    }

    @Test
    void upgradedArchiverDoesNotCountAsASecondOne() {
        ReportedProgress reports = new ReportedProgress();
        reports.recordReport(null, createProgress(1, 10));
        reports.recordReport("archive", createProgress(1, 20));
        assertThat(reports.getProgress()).isEqualTo(createProgress(1, 20));
    }

    private void recordSeal(long index) {
        tracker.recordSeal(new ArchiveApi.Seal(index, new LogPosition(1, index), ""));
    }

    private void recordRestorable(long term, long index) {
        tracker.setCredential(TOKEN_HASH);
        tracker.updateReports(TOKEN_HASH, reports -> reports.recordReport("archive", createProgress(term, index)));
    }

    private static ArchiveApi.Progress createProgress(long term, long index) {
        return new ArchiveApi.Progress(index, new LogPosition(term, index), 0, 0);
    }
}
