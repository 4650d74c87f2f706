package com.finchpost.mirror.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.sync.SyncStatus;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.finchpost.protocol.note.SigningKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiagnosticsTest {
    private static final String KEY =
            SigningKey.generate("mirror").getVerifierKey().toString();
    private static final long NOW_MILLIS = 1_000_000;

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
    void quotaWithoutRoomForAShardIsNamed() {
        assertThat(formatPage(true, createEntry(Status.ONLINE, List.of()), 2_000))
                .contains("no shard to a disk quota of 100000000 bytes");
    }

    private static DirectoryEntry createEntry(Status status, List<Integer> shards) {
        return new DirectoryEntry(
                "mirror", "europe", "https://mirror.example", 40, status, KEY, "operator", 16, shards);
    }

    private static String formatPage(boolean hasDirectory, DirectoryEntry entry, long rootAgeMillis) {
        List<Integer> shards = entry == null ? List.of() : entry.shards();
        long signedAtMillis = NOW_MILLIS - rootAgeMillis;
        var status = new MirrorStatus(
                1,
                "mirror",
                KEY,
                NOW_MILLIS,
                60,
                7L,
                signedAtMillis,
                true,
                true,
                entry,
                new MirrorStatus.Storage(hasDirectory, shards, shards, 0, 0, 0, 100_000_000L),
                new MirrorStatus.Traffic(0, 0, 0, 0, 0, null, false),
                new SyncStatus(7L, signedAtMillis, rootAgeMillis > 10_000, List.of(), List.of(), 0, null, null),
                null,
                List.of());
        return StatusFormatter.formatPage(status.withProblems(Diagnostics.findProblems(status, null, null, null)));
    }
}
