package com.finchpost.chaos.scenario;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.finchpost.chaos.scenario.ArchiverFaults.Kind;
import com.finchpost.checker.Event;
import com.finchpost.harness.cluster.ClusterTopology;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.setup.NetworkRestorer;
import com.finchpost.origin.setup.RestoreOptions;
import com.finchpost.origin.setup.RestorePlan;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.note.SigningKey;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The loss of every origin disk at a random moment under load, and a restore from the archive.
 *
 * @param archiverFault what stops the archiver before the loss, or null
 * @param rotatesKey whether the key is rotated after the base backup, and during {@code archiverFault}
 * @param damagesArchive whether the first restore finds half of the last log segment missing, and must refuse
 */
record ArchiveFault(@Nullable Kind archiverFault, Survivor survivor, boolean rotatesKey, boolean damagesArchive) {
    private static final Pattern DISCARD_ADVICE = Pattern.compile("pass --discard-after-version (\\d+)");

    /** Where the last versions remain. The mirrors are lost with the origin, unless they are named. */
    enum Survivor {
        /** The archiver catches up after its fault. */
        ARCHIVE,
        MIRRORS,
        /** The operator confirms an older version. */
        NONE
    }

    static ArchiveFault generateFault(ScenarioRun run) {
        Kind fault = run.random.nextInt(3) == 0 ? null : run.selectOne(List.of(Kind.values()));
        Survivor survivor = fault == null ? Survivor.ARCHIVE : run.selectOne(List.of(Survivor.values()));
        // Nothing can continue a key epoch of which no copy is left.
        return new ArchiveFault(
                fault,
                survivor,
                survivor != Survivor.NONE && run.random.nextBoolean(),
                survivor == Survivor.ARCHIVE && run.random.nextBoolean());
    }

    void injectFault(ScenarioRun run) throws IOException, InterruptedException {
        run.describeFault("restore from the archive", this);
        ModerationCheck moderation = new ModerationCheck(run);
        ArchiverFaults.awaitCurrentArchive(run);
        ArchiverFaults.startFault(run, archiverFault);
        if (rotatesKey) {
            KeyScenarios.rotateKey(run, false);
        }
        long keyEpoch = RestoreFault.fetchKeyEpoch(run);
        if (archiverFault != null) {
            // Outlasts the time for which roots wait for the archive.
            run.sleepSeconds(4, 6);
        }
        if (survivor == Survivor.ARCHIVE) {
            ArchiverFaults.endFault(run, archiverFault);
            ArchiverFaults.awaitCurrentArchive(run);
            run.sleepSeconds(1, 3);
        }
        loseNodes(run);
        AdminConfig earlierAdmin = run.cluster.getAdminConfig();
        RestorePlan plan;
        try (var _ = run.workload.getWriters().pauseAllWriters()) {
            var restored =
                    new NetworkFiles(run.cluster.getNetworkFiles().directory().resolveSibling("restored"));
            plan = damagesArchive ? restoreDamagedArchive(run, keyEpoch, restored) : restore(run, keyEpoch, restored);
            run.history.appendEvent(new Event.Restore(
                    plan.version(),
                    plan.signingTime().toEpochMilli() * 1000,
                    plan.nextVersion(),
                    survivor == Survivor.NONE));
            run.injector.installNetwork(restored);
            run.injector.startNodes(listAllNodes(run));
            run.workload
                    .getWriters()
                    .resumeAfterLoss(survivor == Survivor.MIRRORS ? run.cluster.getAdminConfig() : earlierAdmin);
            run.waiter.awaitReadyOrigins();
            // Clients read the restored records before any is overwritten.
            run.waiter.awaitVersion("mirrors follow the restored origin", run.cluster.getMirrors(), plan.nextVersion());
            moderation.checkRestoredOrigin(plan.localVersion());
            run.waiter.awaitResolvedWrites();
        }
        ArchiverFaults.awaitCurrentArchive(run);
        KeyScenarios.awaitReturningClient(run);
    }

    /** The archiver's host stops last, so that a restore reads a fixed archive. */
    private void loseNodes(ScenarioRun run) throws IOException {
        List<String> lostIds = ImmutableList.<String>builder()
                .addAll(run.injector.listOrigins())
                .addAll(survivor == Survivor.MIRRORS ? List.of() : run.injector.listMirrors())
                .build();
        run.killNodes(lostIds);
        run.cluster.killNodes(List.of(ClusterTopology.ARCHIVER_ID));
        for (String id : lostIds) {
            run.cluster.wipeNode(id);
        }
    }

    private static List<String> listAllNodes(ScenarioRun run) {
        return ImmutableList.<String>builder()
                .addAll(run.injector.listOrigins())
                .addAll(run.injector.listMirrors())
                .add(ClusterTopology.ARCHIVER_ID)
                .build();
    }

    /** If the damaged archive is accepted, the checker finds the versions that it has lost. */
    private static RestorePlan restoreDamagedArchive(ScenarioRun run, long keyEpoch, NetworkFiles target)
            throws IOException, InterruptedException {
        Path segmentFile = ArchiverFaults.getDirectory(run)
                .resolve(ArchiverFaults.openArchive(run).listTimelines().getLast().segments().reversed().stream()
                        .filter(segment -> segment.byteCount() > 0)
                        .findFirst()
                        .orElseThrow()
                        .getFileName());
        byte[] content = Files.readAllBytes(segmentFile);
        try (FileChannel channel = FileChannel.open(segmentFile, WRITE)) {
            channel.truncate(content.length / 2);
        }
        try {
            // Without the wait for the lost mirrors.
            return runRestorer(run, false, null, 1, target);
        } catch (IOException e) {
            run.describeFault("refused restore", e.getMessage());
            String message = String.valueOf(e.getMessage());
            run.requireCondition("a refusal names the gap", message.matches(".*log entries \\d+ to \\d+.*"), message);
        }
        Files.write(segmentFile, content);
        return runRestorer(run, false, null, keyEpoch, target);
    }

    /** The operator confirms whatever is found, so that the checker decides whether that is enough. */
    private RestorePlan restore(ScenarioRun run, long keyEpoch, NetworkFiles target)
            throws IOException, InterruptedException {
        try {
            return runRestorer(run, true, null, keyEpoch, target);
        } catch (IOException e) {
            // The origin can die between a version's manifest and its deltas.
            Matcher advice = DISCARD_ADVICE.matcher(String.valueOf(e.getMessage()));
            if (survivor != Survivor.MIRRORS || !advice.find()) {
                throw e;
            }
            run.describeFault("refused restore", e.getMessage());
            return runRestorer(run, true, Long.parseLong(requireNonNull(advice.group(1))), keyEpoch, target);
        }
    }

    private static RestorePlan runRestorer(
            ScenarioRun run, boolean rollForward, @Nullable Long lastVersion, long keyEpoch, NetworkFiles target)
            throws IOException, InterruptedException {
        List<SigningKey> offlineKeys = KeyScenarios.readOfflineKeys(run);
        ArchiveReader archive = ArchiverFaults.openArchive(run);
        var options = new RestoreOptions(
                null,
                archive,
                RestoreFault.createSpec(run, RestoreFault.describeOrigins(run)),
                List.of(),
                rollForward,
                rollForward ? Long.valueOf(1) : null,
                lastVersion,
                keyEpoch,
                false,
                null);
        return new NetworkRestorer(options, current -> NextEpoch.generate(current, offlineKeys, false))
                .restoreNetwork(target.directory(), _ -> true, (_, _) -> {});
    }
}
