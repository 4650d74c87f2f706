package com.finchpost.mirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.DiskQuota;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits of an undo log. {@code RestartedMirrorTest} covers its use by repair. */
class UndoLogTest extends OriginTestBase {
    private static final long QUOTA_BYTES = 32L << 20;

    /** 2 MB of values, and so twice the undo log's share of {@link #QUOTA_BYTES}. */
    private final List<Mutation> records = TestOrigin.createRecords(20, 50, 2000, random);

    @ParameterizedTest
    @CsvSource({"22, true", "23, false"})
    void fileIsRetainedForLessThan23Hours(int ageHours, boolean isRetained) throws Exception {
        UndoLog log = startLog(Duration.ofHours(ageHours), null);
        assertThat(log.getMaxPurgedVersion()).isEqualTo(origin.getReplica().getLatestVersion());

        log.enforceLimits();

        assertThat(Files.exists(getFile())).isEqualTo(isRetained);
        assertThat(log.getMaxPurgedVersion() < Long.MAX_VALUE).isEqualTo(isRetained);
    }

    @Test
    void expiredFileIsDeletedAtTheStart() throws Exception {
        var _ = startLog(Duration.ofHours(23), null);

        var _ = new UndoLog(getFile(), origin.getReplica(), origin.getStore(), null);

        assertThat(getFile()).doesNotExist();
    }

    @Test
    void fileIsDeletedWhenItExceedsItsShareOfTheQuota() throws Exception {
        UndoLog log = startLog(Duration.ZERO, new DiskQuota(directory, QUOTA_BYTES));

        log.recordMutations(records, /* mayStart= */ false);

        assertThat(getFile()).doesNotExist();
    }

    @Test
    void fileIsDeletedWhenOtherFilesNeedTheQuota() throws Exception {
        UndoLog log = startLog(Duration.ZERO, new DiskQuota(directory, QUOTA_BYTES));
        log.enforceLimits();
        assertThat(getFile()).exists();
        try (var other = new RandomAccessFile(directory.resolve("other").toFile(), "rw")) {
            other.setLength(QUOTA_BYTES * 85 / 100);
        }

        log.enforceLimits();

        assertThat(getFile()).doesNotExist();
    }

    @Test
    void failedDeletionLimitsThePurgedVersionUntilARetrySucceeds() throws IOException {
        Path child = Files.createDirectories(getFile().resolve("child"));
        var log = new UndoLog(getFile(), origin.getReplica(), origin.getStore(), null);
        assertThat(log.getMaxPurgedVersion()).isZero();

        Files.delete(child);
        log.enforceLimits();

        assertThat(log.getMaxPurgedVersion()).isEqualTo(Long.MAX_VALUE);
    }

    /** Returns a log with one entry, for a complete version that was signed {@code age} ago. */
    private UndoLog startLog(Duration age, @Nullable DiskQuota quota) throws Exception {
        VersionHeader sealed = origin.publishVersion(TreeId.DATA, records).header();
        var header = new VersionHeader(
                sealed.networkId(),
                sealed.keyEpoch(),
                sealed.version() + 1,
                sealed.timestampMillis() - age.toMillis(),
                sealed.bucketBits(),
                sealed.dataRoot(),
                sealed.directoryRoot());
        Replica replica = origin.getReplica();
        replica.setHoldsAllShards(true);
        replica.publish(header, replica.getLatest().topTree(), origin.getStore().openSnapshot());
        replica.offerManifest(VersionManifest.sign(
                header,
                VersionManifest.NO_PREVIOUS,
                VersionSummary.EMPTY_DIGEST,
                List.of(ShardDelta.EMPTY_DIGEST),
                TestOrigin.NETWORK.onlineKey()));
        var log = new UndoLog(getFile(), replica, origin.getStore(), quota);
        log.recordMutations(records.subList(0, 1), /* mayStart= */ true);
        assertThat(getFile()).exists();
        return log;
    }

    private Path getFile() {
        return directory.resolve(UndoLog.FILE_NAME);
    }
}
