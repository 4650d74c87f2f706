package com.finchpost.checker;

import static com.finchpost.checker.TestHistory.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final Event QUORUM_LOSS =
            new Event.Fault("kill", toMicros(30), toMicros(400), List.of("origin"), List.of(), true);

    private final TestHistory history = new TestHistory();

    @Test
    void correctHistoryPasses() {
        assertThat(history.checkHistory().passed()).isTrue();
    }

    @Test
    void addedRecordViolatesAuthenticity() {
        history.addLookup("new", 30, history.firstRoot, "a=1 b=1 c=forged first=1");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void reorderedRecordsViolateAuthenticity() {
        history.addLookup("new", 30, history.firstRoot, "b=1 a=1 first=1");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void fullPageWithCursorPasses() {
        history.addLookup("new", 30, history.firstRoot, TestHistory.createRange(2, "a=1 b=1", "b\0"));
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void shortPageViolatesAuthenticity() {
        history.addLookup("new", 30, history.firstRoot, TestHistory.createRange(2, "a=1", "a\0"));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void rootSignedByAnotherKeyViolatesAuthenticity() {
        history.addLookup("new", 30, new TestHistory().firstRoot, "a=1 b=1 first=1");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void forgedRootThatNoClientAcceptedPasses() {
        history.addProbe(30, new TestHistory().signRoot(2, 21));
        history.addProbe(31, "not a note");
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void secondRootOfVersionViolatesOneHistory() {
        history.addProbe(30, history.signRoot(2, 21));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.ONE_HISTORY);
    }

    @Test
    void dataRootWithUnwrittenRecordViolatesOneHistory() {
        history.applyRecords("c=9");
        history.addProbe(30, history.signRoot(3, 29));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.ONE_HISTORY);
    }

    @Test
    void unknownWriteMayAppearInLaterVersions() {
        history.addWrite("unknown", 28, Event.Outcome.UNKNOWN, 0, "y=9");
        history.applyRecords("y=9");
        history.addLookup("new", 30, history.signRoot(3, 29), "a=2 b=2 first=1 second=2 y=9");
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void unknownWriteInEarlierVersionViolatesAuthenticity() {
        history.addWrite("unknown", 28, Event.Outcome.UNKNOWN, 0, "y=9");
        history.addLookup("new", 30, history.secondRoot, "a=2 b=2 first=1 second=2 y=9");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void partialTransactionViolatesAtomicity() {
        history.addLookup("new", 30, history.secondRoot, "a=2 b=1 first=1 second=2");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC, Promise.ATOMIC, Promise.SAVED);
    }

    @Test
    void missingWriteViolatesDurability() {
        history.addLookup("new", 30, history.secondRoot, "a=1 b=1 first=1");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC, Promise.SAVED);
    }

    @Test
    void writeThatTheAuditDoesNotReachViolatesDurability() {
        history.addWrite("late", 30, Event.Outcome.ACKNOWLEDGED, 3, "late=3");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.SAVED);
    }

    @Test
    void acknowledgementBeforeSigningViolatesDurability() {
        history.addWrite("early", 30, Event.Outcome.ACKNOWLEDGED, 3, "y=3");
        history.addLookup("audit", 50, history.signRoot(3, 40), "a=2 b=2 first=1 second=2 y=3");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.SAVED);
    }

    @Test
    void writeAddedToAcknowledgedVersionViolatesDurability() {
        history.addWrite("early", 30, Event.Outcome.ACKNOWLEDGED, 3, "x=3");
        history.addWrite("late", 35, Event.Outcome.ACKNOWLEDGED, 3, "y=3");
        history.addLookup("audit", 50, history.signRoot(4, 40), "a=2 b=2 first=1 second=2 x=3 y=3");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.SAVED);
    }

    @Test
    void secondVersionOfWriteViolatesAtMostOnce() {
        history.addReply("first", 30, Event.Outcome.ACKNOWLEDGED, 3);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AT_MOST_ONCE);
    }

    @Test
    void visibleRefusedWriteViolatesRefusal() {
        history.addLookup("new", 30, history.secondRoot, "a=2 b=2 first=1 second=2 z=3");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC, Promise.REFUSED);
    }

    @Test
    void visibleRemovedRecordViolatesRemoval() {
        history.addLookup("new", 30, history.secondRoot, "a=2 b=2 first=1 r=0 second=2");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC, Promise.SAVED, Promise.REMOVED);
    }

    @Test
    void completeDirectoryPasses() {
        history.addEvent(new Event.DirectoryChange("mirror", "m2", false, toMicros(29), 3));
        history.addDirectoryLookup(30, history.secondRoot, "m1=url m2=url");
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void hiddenDirectoryEntryViolatesAuthenticity() {
        history.addDirectoryLookup(30, history.secondRoot, "m1=url");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void listedRevokedMirrorViolatesAuthenticity() {
        history.addEvent(new Event.DirectoryChange("mirror", "m2", false, toMicros(19), 2));
        history.addDirectoryLookup(30, history.secondRoot, "m1=url m2=url");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void olderDirectoryViolatesMonotonicity() {
        history.addDirectoryLookup(30, history.firstRoot, "m1=url m2=url");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.MONOTONIC);
    }

    @Test
    void stolenKeyViolatesAuthenticityOnlyAfterTheClientSawTheRecovery() {
        history.addEvent(new Event.StolenKey(1, toMicros(27), 1000));
        String forgedRoot = history.signRoot(1000, 28);
        history.addLookup("reader", 29, forgedRoot, "r=0");
        history.rotateKey();
        history.addLookup("reader", 31, history.signRoot(3, 30), "a=2 b=2 first=1 second=2");
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addLookup("reader", 32, forgedRoot, "r=0");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void stolenKeyViolatesAuthenticityAfterACheckOfTheEpochWasDue() {
        history.addEvent(new Event.StolenKey(1, toMicros(27), 1000));
        String forgedRoot = history.signRoot(1000, 28);
        history.rotateKey();
        String recoveredRoot = history.signRoot(3, 30);
        List.of(30, 39, 60).forEach(time -> history.addProbe(time, recoveredRoot));
        history.addDevice(35, 0, true, false, "origin");
        for (long time : List.of(toMicros(40), toMicros(50))) {
            history.addEvent(new Event.Lookup("reader", time, time, time, "mirror", forgedRoot, List.of(), false));
        }
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addEvent(new Event.TimeJump(toMicros(35), toMicros(3600)));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);

        history.addDevice(36, -600, true, false, "origin");
        history.addDevice(37, -1200, false, false, "origin");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.AUTHENTIC);
    }

    @Test
    void replayingMirrorsDoNotExemptOtherNodesFromThePropagationBound() {
        addLookupWithoutSecondWrite(81);
        history.addEvent(new Event.Device("new", toMicros(70), 0, true, false, List.of(), List.of("origin"), null, ""));
        assertThat(history.listViolatedPromises()).isEmpty();

        history.addEvent(new Event.Device("new", toMicros(71), 0, true, false, List.of(), List.of("mirror"), null, ""));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void propagationBoundRestartsAtTheEndOfANodesFault() {
        history.addEvent(new Event.Fault("pause", toMicros(19), toMicros(30), List.of("mirror"), List.of(), false));
        addLookupWithoutSecondWrite(90);
        assertThat(history.listViolatedPromises()).isEmpty();

        addLookupWithoutSecondWrite(91);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    private void addLookupWithoutSecondWrite(int seconds) {
        long time = toMicros(seconds);
        history.addEvent(new Event.Lookup("new", time, time, time, "mirror", history.firstRoot, List.of(), false));
    }

    @Test
    void dataRootCoversTheJournalRecordsOfAPartitionsLastMinute() {
        Value value = Value.of(new byte[] {1});
        var first = new Event.JournalRecord("journal", 0, "\0".repeat(7) + "\3", value);
        var second = new Event.JournalRecord("journal", 1500, "\0".repeat(7) + "\4", value);
        history.addProbe(30, history.signRoot(4, 30, second));
        history.addEvent(new Event.JournalRead(4, List.of(first)));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.ONE_HISTORY);

        history.addEvent(new Event.JournalRead(4, List.of(second)));
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void rootOf300SecondsPasses() {
        history.addLookup("new", 320, history.secondRoot, "a=2 b=2 first=1 second=2");
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    @Test
    void rootOf301SecondsViolatesFreshness() {
        history.addLookup("new", 321, history.secondRoot, "a=2 b=2 first=1 second=2");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void writeMissingAfter61SecondsViolatesFreshness() {
        addLookupOfFirstVersion(81);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void writeMissing61SecondsAfterItsReleaseViolatesFreshnessWithoutQuorum() {
        history.addEvent(QUORUM_LOSS);
        addLookupOfFirstVersion(85);
        assertThat(history.listViolatedPromises()).isEmpty();

        addLookupOfFirstVersion(86);
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void timeJumpAgesRoots() {
        history.addEvent(new Event.TimeJump(toMicros(29), toMicros(300)));
        history.addLookup("new", 30, history.secondRoot, "a=2 b=2 first=1 second=2");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void futureTimestampViolatesFreshness() {
        history.addProbe(30, history.signRoot(3, 31));
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void quorumLossAloneDoesNotExcuseStaleRoot() {
        history.addEvent(QUORUM_LOSS);
        history.addLookup("new", 321, history.secondRoot, "a=2 b=2 first=1 second=2");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.FRESH);
    }

    @Test
    void olderVersionAfterNewerViolatesMonotonicity() {
        history.addLookup("reader", 30, history.firstRoot, "a=1 b=1 first=1");
        assertThat(history.listViolatedPromises()).containsExactly(Promise.MONOTONIC);
    }

    @Test
    void stepTimeoutFailsTheReportWithoutAViolation() {
        history.addEvent(new Event.StepTimeout(toMicros(30), "no election"));
        Report report = history.checkHistory();
        assertThat(report.passed()).isFalse();
        assertThat(report.formatText()).contains("timed out at 30.000 s: no election");
        assertThat(history.listViolatedPromises()).isEmpty();
    }

    private void addLookupOfFirstVersion(int seconds) {
        long time = toMicros(seconds);
        List<Event.Range> ranges = List.of(TestHistory.createRange(128, "a=1 b=1 first=1", null));
        history.addEvent(new Event.Lookup("new", time, time, time, "mirror", history.firstRoot, ranges, false));
    }
}
