package com.finchpost.cli.operator;

import static com.finchpost.cli.operator.OriginFixture.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.CommandResult;
import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.OriginCluster;
import com.finchpost.origin.TestSpecs;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.ArchiveWriter;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.state.RootLogTable;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.write.Operation;
import com.finchpost.store.Durability;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of one origin node without mirrors. After the base backup, a review is added and taken down. */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
class ArchiveRestoreTest {
    private static final String ADMIN = " --config @network/admin.json";
    private static final String RESTORED_ADMIN = " --config @restored/admin.json";
    private static final String OFFLINE_KEYS =
            " --offline-key @network/offline/offline-1.key --offline-key @network/offline/offline-2.key";
    private static final String RESTORE =
            "restore --archive @archive --spec @network.json --directory @restored" + OFFLINE_KEYS;
    private static final String CONFIRMED_RESTORE = RESTORE + " --min-version 1";
    private static final String SURVIVOR = " --backup @network/origin/data/store";
    private static final Operation PUT = Operation.ofPut("new.example", "review/10", "defamatory");

    private NetworkSpec spec;
    private OriginCluster origin;
    private long putVersion;
    private long takedownVersion;

    @TempDir
    private Path directory;

    @BeforeEach
    void createNetwork() throws Exception {
        spec = TestSpecs.createNetworkSpec(
                List.of(TestSpecs.createNodeSpec("origin", directory.resolve("run"))),
                List.of(),
                true,
                new OriginSettings(100, 0, 0, null));
        JsonFiles.writeFile(directory.resolve("network.json"), spec);
        origin = OriginCluster.start(directory.resolve("network"), spec);
        runCommand("backup --output @base" + ADMIN);
        putVersion = writeEdit("put", ADMIN, PUT, Operation.ofPut("new.example", "score", "3"));
        takedownVersion = parseVersion(runCommand("review takedown new.example 10 --reason case-4711" + ADMIN));
    }

    @AfterEach
    void stopNetwork() throws IOException {
        origin.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void archiveAloneRestoresTheWholeState(boolean isRecovery) throws Exception {
        for (String name : List.of("kept", "revoked")) {
            JsonFiles.writeFile(
                    directory.resolve(name + ".json"), origin.admin.createCredential(name, Credential.Role.MODERATOR));
        }
        origin.admin.executeCommand(new OperatorCommand.RevokeCredential("revoked"));
        List<TrustRoot> trustRoots = rotateKey();
        long lastVersion = writeEdit("last", ADMIN, Operation.ofPut("last.example", "score", "1"));
        createArchive(stopOrigin()).close();
        DurableFiles.deleteRecursively(directory.resolve("network/origin"));
        DurableFiles.deleteRecursively(directory.resolve("network/offline/node-template"));
        String restore = RESTORE + (isRecovery ? " --recovery" : "");

        assertFails(executeCommand(restore), "confirm with --min-version");
        assertFails(executeCommand(restore + " --min-version 1000000"), "but --min-version is");
        String output = runCommand(restore + " --min-key-epoch 2 --min-version " + lastVersion);

        assertThat(startRestoredOrigin())
                .contains("new.example", "last.example")
                .doesNotContain("defamatory");
        assertThat(origin.admin.fetchOverview().decodeTrustRoots().subList(0, 2))
                .extracting(TrustRoot::getEncoded)
                .containsExactlyElementsOf(Iterables.transform(trustRoots, TrustRoot::getEncoded));
        assertThat(runCommand("audit" + RESTORED_ADMIN)).contains("case-4711");
        assertThat(writeEdit("put", RESTORED_ADMIN, PUT, Operation.ofPut("new.example", "score", "3")))
                .isEqualTo(putVersion);
        assertFails(executeCommand("review add new.example --id 10 --value x" + RESTORED_ADMIN), "--allow-reused-id");
        assertFails(executeCommand("audit --config @revoked.json"), "credential");
        for (String config : List.of("@kept.json", "@network/admin.json")) {
            assertThat(executeCommand("audit --config " + config).exitCode()).isEqualTo(isRecovery ? 1 : 0);
        }
        assertThat(output).contains(isRecovery ? "are void" : "stay valid: kept, operator.");
    }

    @Test
    void replayedIndexFollowsTakedownsBeforeAndAfterTheRestore() throws Exception {
        Files.writeString(
                directory.resolve("reviews.jsonl"),
                FilterTest.formatPuts("indexed.test") + RedirectTest.formatAlias("second.test", "indexed.test"));
        runCommand("write @reviews.jsonl" + ADMIN);
        runCommand("review takedown indexed.test 105" + ADMIN);
        createArchive(stopOrigin()).close();

        runCommand(CONFIRMED_RESTORE);
        startRestoredOrigin();

        FilterTest.checkRestoredIndex(directory, "restored/client.json");
        RedirectTest.checkRestoredAlias(directory);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gapInTheLogIsNamedAndPassedOnlyExplicitly(boolean isFileMissing) throws Exception {
        List<CommittedEntry> log = stopOrigin();
        int endIndex = findEndOfVersion(log, putVersion);
        Path segmentFile;
        try (ArchiveWriter writer = LogArchives.createArchive(
                directory,
                List.of(log.subList(0, endIndex), log.subList(endIndex, log.size())),
                directory.resolve("base"))) {
            segmentFile = directory
                    .resolve("archive")
                    .resolve(writer.listTimelines()
                            .getLast()
                            .segments()
                            .getLast()
                            .getFileName());
        }
        if (isFileMissing) {
            Files.delete(segmentFile);
        } else {
            flipLastBit(segmentFile);
        }
        String gap = "log entries %d to %d"
                .formatted(
                        log.get(endIndex).position().index(),
                        log.getLast().position().index());

        assertGapNeedsConsent(gap);
    }

    @Test
    void timelineWithoutABaseIsAGap() throws Exception {
        List<CommittedEntry> log = stopOrigin();
        try (ArchiveWriter writer = createArchive(log.subList(0, findEndOfVersion(log, putVersion)))) {
            writer.startTimeline(LogArchives.HISTORY_ID, 1_000_000);
        }

        assertGapNeedsConsent("to 999999 are missing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void olderBaseReplacesADamagedOneIfTheLogReachesThat(boolean isLogBehind) throws Exception {
        runCommand("backup --output @newer-base" + ADMIN);
        List<CommittedEntry> log = stopOrigin();
        Timeline timeline;
        try (ArchiveWriter writer = LogArchives.createArchive(
                directory,
                List.of(isLogBehind ? log.subList(0, findEndOfVersion(log, putVersion)) : log),
                directory.resolve("base"),
                directory.resolve("newer-base"))) {
            timeline = writer.listTimelines().getLast();
        }
        String fileName = timeline.bases().getLast().getFileName();
        flipLastBit(directory.resolve("archive").resolve(fileName));

        if (isLogBehind) {
            assertGapNeedsConsent(fileName);
        } else {
            runCommand(CONFIRMED_RESTORE);
            assertThat(startRestoredOrigin()).contains("new.example").doesNotContain("defamatory");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierTimelineOrBackupReplacesTheOnlyBaseOfTheLastTimeline(boolean usesBackup) throws Exception {
        runCommand("backup --output @newer-base" + ADMIN);
        List<CommittedEntry> log = stopOrigin();
        long backupVersion = readHead("newer-base").version();
        List<Path> baseFiles = new ArrayList<>();
        try (ArchiveWriter writer = createArchive(log.subList(0, findEndOfVersion(log, putVersion)))) {
            addTimeline(writer, "newer-base");
            writer.listTimelines()
                    .forEach(timeline -> baseFiles.add(directory
                            .resolve("archive")
                            .resolve(timeline.bases().getFirst().getFileName())));
        }
        flipLastBit(baseFiles.getLast());

        if (usesBackup) {
            flipLastBit(baseFiles.getFirst());
            String option = " --discard-after-version " + backupVersion;
            assertFails(executeCommand(CONFIRMED_RESTORE + " --backup @newer-base"), "cannot read the base", option);
            runCommand(RESTORE + " --backup @newer-base" + option);
            assertThat(startRestoredOrigin()).contains("new.example").doesNotContain("defamatory");
        } else {
            assertGapNeedsConsent(baseFiles.getLast().getFileName().toString());
        }
    }

    @Test
    void commandIsInTheSealedStateOnceItIsAcknowledged() throws Exception {
        origin.stopNodes();
        Path configFile = directory.resolve("network/origin/origin.json");
        Files.writeString(
                configFile, Files.readString(configFile).replaceFirst("(version_interval_millis\\D+)100", "$12000"));
        origin.startNodes(spec);

        for (int index = 0; index < 3; index++) {
            long version = origin.nodes.get("origin").getStatus().signedVersion();
            switch (index) {
                case 0 -> origin.admin.createCredential("contractor", Credential.Role.OPERATOR);
                case 1 -> origin.admin.executeCommand(new OperatorCommand.RevokeCredential("contractor"));
                default -> origin.admin.requestPurge();
            }
            assertThat(origin.nodes.get("origin").getStatus().signedVersion()).isGreaterThan(version);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {LogFormat.GUARDS, LogFormat.EDIT_VERSIONS})
    void backupWithoutEditVersionsRefusesAConditionOnItsVersions(int logFormat) throws Exception {
        runCommand("backup --output @old-backup" + ADMIN);
        origin.stopNodes();
        try (StateStore store = StateStore.open(directory.resolve("old-backup"));
                WriteTransaction transaction = store.records().beginTransaction()) {
            LogFormat.write(transaction, logFormat);
            transaction.deleteMetadataPrefix(Bytes.ofUtf8("edit/"));
            transaction.commit(Durability.SYNC);
        }
        runCommand(RESTORE.replace("--archive @archive", "--backup @old-backup") + " --accept-data-loss");
        startRestoredOrigin();
        Files.writeString(
                directory.resolve("edit.jsonl"),
                "{\"if_unchanged_since\": %d, \"operations\": [%s]}".formatted(putVersion, Json.encodeLine(PUT)));

        assertThat(executeCommand("write @edit.jsonl" + RESTORED_ADMIN).exitCode())
                .isOne();

        assertThat(runCommand("export" + RESTORED_ADMIN)).doesNotContain("defamatory");
    }

    @Test
    void conditionOnALostVersionIsRefused() throws Exception {
        createArchive(stopOrigin()).close();
        runCommand(RESTORE + " --discard-after-version " + putVersion);
        startRestoredOrigin();

        assertFails(deleteCompanyIfUnchangedSince(takedownVersion), "if_unchanged_since");
        assertThat(runCommand("export" + RESTORED_ADMIN)).contains("defamatory");

        assertThat(deleteCompanyIfUnchangedSince(putVersion).exitCode()).isZero();
    }

    private CommandResult deleteCompanyIfUnchangedSince(long version) throws IOException {
        Files.writeString(
                directory.resolve("edit.jsonl"),
                "{\"if_unchanged_since\": %d, \"operations\": [%s]}"
                        .formatted(version, Json.encodeLine(Operation.ofDeleteCompany("new.example"))));
        return executeCommand("write @edit.jsonl --yes" + RESTORED_ADMIN);
    }

    @Test
    void cosignedNetworkIsNotRestoredWithoutWitnesses() throws Exception {
        SigningKey key = SigningKey.generate("witness.example");
        Checkpoint checkpoint = Checkpoint.sign(spec.networkId(), 1, 1_000_000, Hash.digest(new byte[1]), key);
        Checkpoint cosigned =
                checkpoint.withNote(checkpoint.note().addSignature(WitnessKey.cosign(checkpoint, key, 1)));
        origin.stopNodes();
        try (StateStore store = StateStore.open(directory.resolve("base"));
                WriteTransaction transaction = store.records().beginTransaction()) {
            RootLogTable.writeCheckpoint(transaction, PublishedCheckpoint.sign(cosigned, key));
            transaction.commit(Durability.SYNC);
        }
        String restore = RESTORE.replace("--archive @archive", "--backup @base") + " --accept-data-loss";

        assertFails(executeCommand(restore), "cosignatures of 1 witness(es)", "--spec names no witnesses");

        OriginSettings settings = spec.settings()
                .withWitnesses(new WitnessPolicy(
                        1, List.of(new WitnessPolicy.Member(WitnessKey.of(key).toString(), "http://127.0.0.1:1"))));
        JsonFiles.writeFile(
                directory.resolve("network.json"),
                TestSpecs.createNetworkSpec(spec.origins(), List.of(), true, settings));
        runCommand(restore);
    }

    @Test
    void nextVersionExceedsThoseOfALaterTimeline() throws Exception {
        runCommand("backup --output @newer-base" + ADMIN);
        // That of an earlier restore on a fast clock.
        long highVersion = System.currentTimeMillis() + Duration.ofDays(3).toMillis();
        try (StateStore store = StateStore.open(directory.resolve("newer-base"))) {
            store.writeInitialState(
                    store.readControlState(), highVersion, store.readHead().timestampMillis());
        }
        try (ArchiveWriter writer = createArchive(stopOrigin())) {
            addTimeline(writer, "newer-base");
        }

        String output = runCommand(RESTORE + " --discard-after-version " + putVersion);

        assertThat(Long.parseLong(output.replaceFirst("(?s).*The next version is (\\d+).*", "$1")))
                .isGreaterThan(highVersion);
    }

    @Test
    void earlierVersionIsRestoredAfterTheLastKeyEpoch() throws Exception {
        rotateKey();
        createArchive(stopOrigin()).close();

        assertFails(executeCommand(RESTORE + " --discard-after-version 0"), "the archive starts at version");
        assertThat(runCommand(RESTORE + " --discard-after-version " + putVersion))
                .contains("are void");

        assertThat(startRestoredOrigin()).contains("defamatory");
        assertThat(origin.admin.fetchOverview().trustRoots()).hasSize(3);
        assertFails(executeCommand("review spread " + takedownVersion + RESTORED_ADMIN), "was lost in a restore");
    }

    @Test
    void archiverFollowsARestoreWhoseKeyEpochASecondRestoreKeeps() throws Exception {
        runCommand("archive init --archive @archive --output @archiver/archiver.json" + ADMIN);
        try (Archiver archiver = Archiver.start(directory.resolve("archiver/archiver.json"), origin.runtime)) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> archiver.getRestorablePosition().index() > 0);
        }
        origin.stopNodes();
        long firstVersion = parseRecoveredVersion(runCommand(CONFIRMED_RESTORE));
        assertThat(startRestoredOrigin()).contains("new.example");
        try (Archiver _ = Archiver.start(directory.resolve("archiver/archiver.json"), origin.runtime)) {
            var _ = writeEdit("last", RESTORED_ADMIN, Operation.ofPut("last.example", "score", "1"));
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> openArchive()
                                    .requireLatestTimeline()
                                    .bases()
                                    .getLast()
                                    .version()
                            > firstVersion);
        }
        List<String> trustRoots = origin.admin.fetchOverview().trustRoots();
        origin.stopNodes();
        DurableFiles.deleteRecursively(directory.resolve("restored"));
        DurableFiles.deleteRecursively(directory.resolve("run"));

        runCommand(RESTORE + " --discard-after-version " + firstVersion);

        assertThat(startRestoredOrigin()).contains("new.example").doesNotContain("last.example");
        assertThat(origin.admin.fetchOverview().trustRoots()).hasSize(3).containsAll(trustRoots);
    }

    @Test
    void rotationThatNoArchivedSealFollowsIsKept() throws Exception {
        rotateKey();
        List<CommittedEntry> log = stopOrigin();
        int rotationIndex = findEntry(
                log,
                entry -> (entry instanceof LogEntry.IdentifiedControl identified ? identified.control() : entry)
                                instanceof LogEntry.Control control
                        && control.command() instanceof ControlCommand.RotateKey);
        createArchive(log.subList(0, rotationIndex + 1)).close();

        runCommand(CONFIRMED_RESTORE + " --min-key-epoch 2");

        assertThat(startRestoredOrigin()).doesNotContain("defamatory");
        assertThat(origin.admin.fetchOverview().trustRoots()).hasSize(3);
    }

    @Test
    void logOfAnotherHistoryIsRefused() throws Exception {
        List<CommittedEntry> log = new ArrayList<>(stopOrigin());
        int batchIndex = findEntry(log, LogEntry.Batch.class::isInstance);
        log.set(batchIndex, new CommittedEntry(log.get(batchIndex).position(), null));
        createArchive(log).close();

        assertFails(executeCommand(CONFIRMED_RESTORE), "another history", "at version " + putVersion);
    }

    @Test
    void sealOfADivergedLeaderIsOverruledByALaterOne() throws Exception {
        var _ = writeEdit("last", ADMIN, Operation.ofPut("last.example", "score", "1"));
        List<CommittedEntry> log = new ArrayList<>(stopOrigin());
        int sealIndex = findEndOfVersion(log, putVersion) - 1;
        var seal = (LogEntry.Seal) LogEntry.decode(log.get(sealIndex).content());
        LogPosition position = log.get(sealIndex).position();
        byte[] diverged =
                new LogEntry.Seal(seal.timestampMillis(), seal.proposerVersion(), Hash.digest(new byte[1])).encode();
        log.set(sealIndex, new CommittedEntry(position, diverged));
        createArchive(log).close();

        runCommand(RESTORE + " --min-version " + takedownVersion);
    }

    @ParameterizedTest
    @ValueSource(strings = {"base", "later-backup"})
    void laterOfTheArchiveAndTheBackupIsRestored(String backupName) throws Exception {
        runCommand("backup --output @later-backup" + ADMIN);
        List<CommittedEntry> log = stopOrigin();
        createArchive(backupName.equals("base") ? log : log.subList(0, findEndOfVersion(log, putVersion)))
                .close();

        assertThat(runCommand(CONFIRMED_RESTORE + " --backup @" + backupName))
                .contains(backupName.equals("base") ? "stay valid" : "are void");

        assertThat(startRestoredOrigin()).contains("new.example").doesNotContain("defamatory");
        assertThat(runCommand("audit" + RESTORED_ADMIN)).contains("case-4711");
    }

    @Test
    void survivorsLogBeyondTheArchiveIsReplayedOrRefused() throws Exception {
        List<CommittedEntry> log = stopOrigin();
        createArchive(log.subList(0, findEndOfVersion(log, putVersion))).close();
        replaceSurvivorsStoreWithBase();

        assertFails(
                executeCommand(CONFIRMED_RESTORE + SURVIVOR),
                "has writes after version " + putVersion,
                "override-gate");
        runCommand(CONFIRMED_RESTORE + SURVIVOR + " --recovery");

        assertThat(startRestoredOrigin()).contains("new.example").doesNotContain("defamatory");
    }

    @Test
    void recoveryPrefersTheArchiveToASurvivorThatLags() throws Exception {
        origin.stopNodes();
        Path logDirectory = directory.resolve("network/origin/data/log");
        copyDirectory(logDirectory, directory.resolve("lagging-log"));
        origin.startNodes(spec);
        long lastVersion = writeEdit("last", ADMIN, Operation.ofPut("last.example", "score", "1"));
        createArchive(stopOrigin()).close();
        replaceSurvivorsStoreWithBase();
        DurableFiles.deleteRecursively(logDirectory);
        Files.move(directory.resolve("lagging-log"), logDirectory);

        runCommand(RESTORE + SURVIVOR + " --recovery --min-version " + lastVersion);

        assertThat(startRestoredOrigin()).contains("last.example").doesNotContain("defamatory");
    }

    @Test
    void missingSourceOrKeyIsNamed() throws Exception {
        createArchive(stopOrigin()).close();
        Files.move(directory.resolve("network/offline/archive.key"), directory.resolve("moved.key"));

        assertFails(executeCommand(CONFIRMED_RESTORE.replace(" --archive @archive", "")), "pass --archive, --backup");
        assertFails(executeCommand(CONFIRMED_RESTORE), "pass --archive-key");
        runCommand(CONFIRMED_RESTORE + " --archive-key @moved.key");
    }

    /** For an archive that is readable through {@link #putVersion}. */
    private void assertGapNeedsConsent(String gap) throws IOException {
        String option = " --discard-after-version " + putVersion;
        for (String options : List.of(" --min-version 1", " --accept-data-loss", " --recovery --min-version 1")) {
            assertFails(executeCommand(RESTORE + options), "the archive is incomplete", gap, option);
        }
        assertFails(executeCommand(RESTORE + " --discard-after-version 1000000"), gap);
        assertThat(directory.resolve("restored")).isEmptyDirectory();

        runCommand(RESTORE + option);

        assertThat(startRestoredOrigin()).contains("defamatory");
    }

    private ArchiveWriter createArchive(List<CommittedEntry> entries) throws IOException {
        return LogArchives.createArchive(directory, List.of(entries), directory.resolve("base"));
    }

    private void addTimeline(ArchiveWriter writer, String backupName) throws IOException {
        StateHead head = readHead(backupName);
        writer.startTimeline(new UUID(0, 2), head.position().index() + 1);
        writer.addBase(writer.listTimelines().getLast(), directory.resolve(backupName), head, new Base.Cutoff(0, 0));
    }

    private StateHead readHead(String backupName) throws IOException {
        try (StateStore store = StateStore.open(directory.resolve(backupName))) {
            return store.readHead();
        }
    }

    /** Returns the log. */
    private List<CommittedEntry> stopOrigin() throws IOException {
        origin.stopNodes();
        return LogArchives.readLog(directory.resolve("network/origin"));
    }

    /** Returns the exported records. */
    private String startRestoredOrigin() throws IOException {
        origin.close();
        origin = new OriginCluster(directory.resolve("restored"));
        origin.startNodes(spec);
        return runCommand("export" + RESTORED_ADMIN);
    }

    /** Returns the trust roots once a version has the new key epoch. */
    private List<TrustRoot> rotateKey() throws IOException, InterruptedException {
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        var _ = writeEdit("after-rotation", ADMIN, Operation.ofPut("shop.example", "score", "4"));
        return origin.admin.fetchOverview().decodeTrustRoots();
    }

    private void replaceSurvivorsStoreWithBase() throws IOException {
        Path store = directory.resolve("network/origin/data/store");
        DurableFiles.deleteRecursively(store);
        Files.move(directory.resolve("base"), store);
    }

    /** Returns the index in {@code log} after the seal of {@code version}. Each version here has a seal entry. */
    private static int findEndOfVersion(List<CommittedEntry> log, long version) {
        long[] sealCount = {0};
        return findEntry(log, entry -> entry instanceof LogEntry.Seal && ++sealCount[0] == version) + 1;
    }

    private static int findEntry(List<CommittedEntry> log, Predicate<LogEntry> predicate) {
        int index = Iterables.indexOf(log, entry -> entry.content() != null && predicate.test(decodeEntry(entry)));
        assertThat(index).isNotNegative();
        return index;
    }

    private static LogEntry decodeEntry(CommittedEntry entry) {
        try {
            return LogEntry.decode(entry.content());
        } catch (VerificationException e) {
            throw new AssertionError(e);
        }
    }

    private static void flipLastBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Returns the version of the acknowledgement. */
    private long writeEdit(String idPrefix, String adminOption, Operation... operations) throws IOException {
        Files.writeString(directory.resolve("edit.jsonl"), OriginFixture.formatEdit(operations));
        return parseVersion(runCommand("write --id-prefix " + idPrefix + " @edit.jsonl" + adminOption));
    }

    private static long parseVersion(String output) {
        return Long.parseLong(output.replaceFirst("(?s).*version\\D+(\\d+).*", "$1"));
    }

    private static long parseRecoveredVersion(String output) {
        return Long.parseLong(output.replaceFirst("(?s).*Recovered version (\\d+).*", "$1"));
    }

    private ArchiveReader openArchive() throws IOException {
        return ArchiveReader.open(
                directory.resolve("archive"), ArchiveKey.readFile(directory.resolve("network/offline/archive.key")));
    }

    private String runCommand(String commandLine) {
        CommandResult execution = executeCommand(commandLine);
        assertThat(execution.exitCode()).as(execution.toString()).isZero();
        return execution.output();
    }

    private CommandResult executeCommand(String commandLine) {
        return CommandResult.runInDirectory(directory, commandLine);
    }
}
