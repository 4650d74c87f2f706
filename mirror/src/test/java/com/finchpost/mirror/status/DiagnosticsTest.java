package com.finchpost.mirror.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.sync.SyncStatus;
import com.finchpost.mirror.time.ShieldStatus;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.finchpost.protocol.note.SigningKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiagnosticsTest {
    private static final String KEY =
            SigningKey.generate("mirror").getVerifierKey().toString();
    private static final long NOW_MILLIS = 1_000_000;

    private String originFailure;
    private boolean hasCertificateOrderFailed;
    private String statusReason;

    @Test
    void originOutageIsNamedBeforeLocalCausesAndSocketErrors() {
        originFailure = "Connection refused";

        assertThat(formatPage(true, createEntry(Status.ONLINE, List.of(0)), 90_000))
                .containsSubsequence("origin is down", "DNS", originFailure)
                .containsOnlyOnce(originFailure)
                .containsOnlyOnce("DNS");
    }

    @Test
    void failedCertificateOrderIsAProblem() {
        hasCertificateOrderFailed = true;

        assertThat(formatPage(true, createEntry(Status.ONLINE, List.of(0)), 2_000))
                .contains("certificate order failed. The mirror", "log has the reason");
    }

    @Test
    void offlineMirrorShowsTheReasonOfTheOrigin() {
        statusReason = "unreachable: SunCertPathBuilderException";

        assertThat(formatPage(true, createEntry(Status.OFFLINE, List.of(0)), 2_000))
                .contains(statusReason, "intermediate certificates");
    }

    @Test
    void failedAuditsPointToTheFirewallOnlyWhileTheRootIsRecent() {
        DirectoryEntry entry = createEntry(Status.OFFLINE, List.of(0));

        assertThat(formatPage(true, entry, 2_000)).contains("firewall");
        assertThat(formatPage(true, entry, 90_000))
                .contains("supplies new versions")
                .doesNotContain("firewall");
    }

    @Test
    void delistedOrRevokedMirrorIsNotSaidToServe() {
        assertThat(formatPage(true, createEntry(Status.ONLINE, List.of(0)), 2_000))
                .contains("is serving");
        assertThat(formatPage(true, createEntry(Status.DELISTED, List.of(0)), 2_000))
                .contains("is not listed")
                .doesNotContain("proxy");
        assertThat(formatPage(true, null, 2_000)).contains("is not listed");
    }

    @Test
    void restartedMirrorWithoutADirectoryClaimsNoEntryAndNoShardCount() {
        assertThat(formatPage(false, null, 2_000)).contains("is serving").doesNotContain("no entry", "0 held");
    }

    @Test
    void mirrorThatReceivesVersionsIsStartingUntilItHasADirectory() {
        assertThat(formatPage(false, null, 2_000)).contains("is downloading");
        assertThat(formatPage(false, null, 20_000)).as("with a saved root").doesNotContain("is downloading");
    }

    @Test
    void shieldThatCannotSignSaysSo() {
        DirectoryEntry entry = createEntry(Status.ONLINE, List.of(0));

        assertThat(formatPage(true, entry.toShield(), 2_000))
                .contains("Shield mirror is serving", "no current delegation");
        assertThat(formatPage(true, entry, 2_000)).doesNotContain("delegation");
    }

    @Test
    void quotaWithoutRoomForAShardIsNamed() {
        assertThat(formatPage(true, createEntry(Status.ONLINE, List.of()), 2_000))
                .contains("no shard to a disk quota of 100000000 bytes");
    }

    @Test
    void oldVersionWithWhichAMirrorStartsIsNotBlamedOnItsClock() {
        assertThat(formatPage(false, null, 90_000, false, 1, false)).doesNotContain("clock");
        assertThat(formatPage(false, null, 90_000, false, 60, false)).contains("clock");
    }

    @Test
    void mirrorThatNoAuditReachesIsNotSaidToServe() {
        assertThat(formatPage(true, createEntry(Status.OFFLINE, List.of(0)), 2_000))
                .doesNotContain("is serving");
    }

    @Test
    void cappedMirrorIsNotSaidToRequestUpdates() {
        assertThat(formatPage(false, null, 90_000, true, 60, true)).doesNotContain("updates are requested");
    }

    @Test
    void diskFigureNamesTheReservedSpace() {
        assertThat(formatPage(false, null, 2_000)).contains("reserved for the page file");
    }

    private static DirectoryEntry createEntry(Status status, List<Integer> shards) {
        return new DirectoryEntry(
                "mirror", "europe", "https://mirror.example", 40, status, KEY, "operator", 16, shards);
    }

    private String formatPage(boolean hasDirectory, DirectoryEntry entry, long rootAgeMillis) {
        return formatPage(hasDirectory, entry, rootAgeMillis, rootAgeMillis > 10_000, 60, false);
    }

    private String formatPage(
            boolean hasDirectory,
            DirectoryEntry entry,
            long rootAgeMillis,
            boolean overdue,
            long uptimeSeconds,
            boolean capped) {
        List<Integer> shards = entry == null ? List.of() : entry.shards();
        long signedAtMillis = NOW_MILLIS - rootAgeMillis;
        var status = new MirrorStatus(
                1,
                "mirror",
                KEY,
                NOW_MILLIS,
                uptimeSeconds,
                7L,
                signedAtMillis,
                true,
                true,
                entry,
                entry != null && entry.isShield() ? new ShieldStatus(false, 0, null) : null,
                new MirrorStatus.Storage(hasDirectory, shards, shards, 0, 0, 0, 100_000_000L),
                new MirrorStatus.Traffic(0, 0, 0, 0, 0, null, capped),
                new SyncStatus(7L, signedAtMillis, overdue, List.of(), List.of(), 0, originFailure, null),
                null,
                List.of());
        return StatusFormatter.formatPage(status.withProblems(
                Diagnostics.findProblems(status, hasCertificateOrderFailed, null, statusReason, null, null, false)));
    }
}
