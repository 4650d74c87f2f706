package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.AuditResult;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.control.RegisterMirror;
import com.finchpost.origin.control.Tokens;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The apply rules of weights, on a simulated clock. */
class WeightSchedulerTest {
    private static final String INVITATION_HASH = Tokens.hashToken("secret");
    private static final Duration AUDIT_INTERVAL = Duration.ofSeconds(30);

    private ControlState state = ControlState.EMPTY;
    private long nowMillis;
    private long sequence;

    @BeforeEach
    void addInvitation() {
        applyCommand(
                new OperatorCommand.AddInvitation(new InvitationRecord("team", INVITATION_HASH, 9, Long.MAX_VALUE)));
    }

    @Test
    void weightGrowsWithOnlineHoursAndNotWithTheDeclaredUplink() {
        enrolMirror("small", 40);
        enrolMirror("large", 1_000);
        enrolMirror("offline", 1_000);
        enrolMirror("ipv6", 1_000);
        recordAudit("small", Status.ONLINE, "audit passed");
        recordAudit("large", Status.ONLINE, "audit passed");
        recordAudit("ipv6", Status.ONLINE, "audit passed" + MirrorRecord.IPV6_ONLY_REASON_SUFFIX);

        advanceClock(Duration.ofMinutes(59));
        assertThat(listWeights("small", "large", "offline", "ipv6")).containsOnly(10);
        advanceClock(Duration.ofHours(29).plusMinutes(1));
        assertThat(listWeights("small", "large", "offline", "ipv6")).containsExactly(40, 40, 10, 10);
        advanceClock(Duration.ofHours(121));
        assertThat(getMirror("large").entry().weight()).isLessThan(1_000);
        advanceClock(Duration.ofHours(1));

        assertThat(listWeights("small", "large", "offline", "ipv6")).containsExactly(40, 1_000, 10, 10);
        assertThat(getMirror("large").getSlowStart()).isNull();
    }

    @Test
    void interruptedHourAddsNoWeightAndLosesNone() {
        enrolMirror("a", 40);
        recordAudit("a", Status.ONLINE, "audit passed");
        advanceClock(Duration.ofMinutes(170));
        recordAudit("a", Status.OFFLINE, "unreachable");
        recordAudit("a", Status.ONLINE, "audit passed");
        advanceClock(Duration.ofMinutes(50));

        assertThat(listWeights("a")).containsExactly(12);
    }

    @Test
    void mirrorOfAnEarlierLogFormatKeepsItsWeightAndGainsMoreSlowly() {
        applyCommand(new RegisterMirror(createStatement("a", 200), INVITATION_HASH, 16, List.of(), nowMillis));
        assertThat(getMirror("a")).isEqualTo(getMirror("a").toLegacyRecord());

        enrolMirror("a", 200);
        assertThat(listWeights("a")).containsExactly(200);
        enrolMirror("a", 1_000);
        assertThat(listWeights("a")).containsExactly(200);
        assertThat(getMirror("a").getSlowStart().targetWeight()).isEqualTo(1_000);
        enrolMirror("a", 5);
        assertThat(listWeights("a")).containsExactly(5);
    }

    private void applyCommand(ControlCommand command) {
        state = command.applyTo(state);
    }

    private MirrorStatement createStatement(String id, int uplinkMbitS) {
        return new MirrorStatement(
                id, "key-" + id, "https://" + id + ".example", "europe", 1, uplinkMbitS, ++sequence, null);
    }

    private void enrolMirror(String id, int uplinkMbitS) {
        applyCommand(new RegisterMirror(
                createStatement(id, uplinkMbitS),
                INVITATION_HASH,
                16,
                List.of(),
                nowMillis,
                WeightScheduler.INITIAL_WEIGHT));
    }

    private void recordAudit(String id, Status status, String reason) {
        applyCommand(new ControlCommand.RecordAudits(
                List.of(new AuditResult(id, getMirror(id).entry().url(), status, reason)), nowMillis));
    }

    private void advanceClock(Duration duration) {
        for (long round = 0; round < duration.dividedBy(AUDIT_INTERVAL); round++) {
            nowMillis += AUDIT_INTERVAL.toMillis();
            applyCommand(new ControlCommand.RaiseWeights(
                    WeightScheduler.planWeights(state.mirrors().values(), AUDIT_INTERVAL, nowMillis), nowMillis));
        }
    }

    private MirrorRecord getMirror(String id) {
        return state.mirrors().get(id);
    }

    private List<Integer> listWeights(String... ids) {
        return Stream.of(ids).map(id -> getMirror(id).entry().weight()).toList();
    }
}
