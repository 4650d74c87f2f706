package com.finchpost.origin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.archive.ArchiveChangedException;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.ArchiveTracker;
import com.finchpost.origin.archive.ArchiveWriter;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.archive.ArchiverConfig;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.ForgedBatches;
import com.finchpost.origin.archive.LogBatch;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.Response;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real archiver and real origin nodes in this JVM. */
@Tag("integration")
class ArchiverTest {
    /** Roots have no delay of their own, and 24 versions outlast the archive's timeout. */
    private static final OriginSettings SETTINGS = new OriginSettings(200, 0, 0, null);

    private static final String REMOVED_TEXT = "text that is taken down";
    private static final int EXCERPT_LENGTH = 24;

    @TempDir
    Path directory;

    private final LongAdder backupCount = new LongAdder();
    private OriginCluster cluster;
    private @Nullable Archiver archiver;

    @AfterEach
    void stopAll() throws IOException {
        stopArchiver();
        cluster.close();
    }

    @Test
    void archiveContinuesFromAnotherNodeAndAcrossAKeyRotation() throws Exception {
        startNetwork(3, SETTINGS);
        cluster.admin.rotateKey(NextEpoch.generate(
                cluster.admin.fetchOverview().decodeTrustRoots().getLast(),
                List.of(
                        KeyFiles.readKey(cluster.files.getOfflineKeyFile(1)),
                        KeyFiles.readKey(cluster.files.getOfflineKeyFile(2))),
                false));
        for (String id : List.of("origin-0", "origin-1", "origin-2")) {
            cluster.stopNode(id);
            String text = "written without " + id;
            writeReview(cluster.findNode(true), text);
            awaitCondition(() -> readArchivedLog().contains(text));
            cluster.startNode(id);
            cluster.awaitReady();
        }
        assertThat(openReader().listTimelines()).hasSize(1);
    }

    @Test
    void restartedArchiverNeedsNoneOfItsInitialUrls() throws Exception {
        startNetwork(3, SETTINGS);
        awaitCondition(() -> JsonFiles.readFile(getConfigFile(), ArchiverConfig.class)
                        .origin()
                        .origins()
                        .size()
                == 3);
        stopArchiver();
        cluster.stopNode("origin-0");

        archiver = Archiver.start(getConfigFile(), cluster.runtime);
        writeReview("origin-1", "written without origin-0");

        awaitCondition(() -> readArchivedLog().contains("written without origin-0"));
    }

    @Test
    void rootsWaitForAStoppedArchiverUntilTheTimeout() throws Exception {
        startNetwork(1, SETTINGS);
        OriginNode node = cluster.nodes.get("origin-0");
        stopArchiver();
        await().atMost(OriginCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> node.getStatus().archiveWarning() != null);

        // The first unarchived root was not released before its timeout.
        assertThat(cluster.sendGet("origin-0", "/metrics").getBodyText())
                .containsPattern("\nfinchpost_origin_archive_lag_seconds ([2-9]|[1-9][0-9])");
        assertThat(cluster.readCompany("origin-0", writeReview("origin-0", "unarchived")))
                .containsEntry("review/7", "unarchived");
        assertThat(node.getStatus().archiveWarning()).contains("behind");
        assertThat(node.getStatus().ready()).isTrue();

        startArchiver();
        assertThat(readArchivedLog()).contains("unarchived");
    }

    @Test
    void revocationWaitsForAStoppedArchiverUntilTheTimeout() throws Exception {
        startNetwork(1, SETTINGS);
        var _ = cluster.admin.createCredential("leaked", Credential.Role.MODERATOR);
        stopArchiver();

        cluster.admin.executeCommand(new OperatorCommand.RevokeCredential("leaked"));

        assertThat(cluster.sendGet("origin-0", "/metrics").getBodyText())
                .containsPattern("\nfinchpost_origin_archive_lag_seconds ([2-9]|[1-9][0-9])");
    }

    @Test
    void nodeThatTheArchiverCannotReachLearnsThePositionFromItsPeers() throws Exception {
        startNetwork(3, SETTINGS);
        cluster.stopNode("origin-2");
        OriginConfig config = cluster.readConfig("origin-2");
        cluster.nodes.put(
                "origin-2",
                OriginNode.start(
                        config,
                        cluster.runtime.withHandlerDecorator((route, handler) -> route.path()
                                        .startsWith("/v1/archive/")
                                ? _ -> Response.ofText(503, "unreachable").toFuture()
                                : handler)));
        long version = writeReview("origin-0", "text");
        awaitCondition(() -> {
            OriginStatus status = cluster.nodes.get("origin-2").getStatus();
            return status.version() >= version && status.archiveWarning() == null;
        });
    }

    @Test
    void archiverBehindACompactionReportsTheGapAndTakesANewBase() throws Exception {
        startNetwork(1, new OriginSettings(50, 0, 0, 20));
        stopArchiver();
        long lastIndex = openReader().requireLatestTimeline().getLastIndex();
        ReplicatedLog log = cluster.nodes.get("origin-0").getState().log();
        while (log.getPurgedIndex() <= lastIndex) {
            cluster.admin.fetchOverview();
        }
        assertThat(log.getStatus().appliedIndex() - lastIndex).isGreaterThan(4 * 20);

        startArchiver();

        List<Timeline> timelines = openReader().listTimelines();
        assertThat(timelines).hasSize(2).allMatch(timeline -> timeline.bases().size() == 1);
        assertThat(ArchiveReader.describeGap(timelines.getFirst(), timelines.getLast()))
                .startsWith("log entries " + (lastIndex + 1) + " to ");
    }

    @Test
    void purgeReplacesTheBaseAndTheLogBeforeIt() throws Exception {
        startNetwork(1, SETTINGS);
        writeReview("origin-0", REMOVED_TEXT);
        long version = cluster.writeOperation("origin-0", Operation.ofDelete(OriginCluster.COMPANY, "review/7"));
        awaitCondition(() -> readArchivedLog().contains(REMOVED_TEXT));

        Timeline before = openReader().requireLatestTimeline();

        cluster.admin.requestPurge();

        awaitCondition(
                () -> openReader().requireLatestTimeline().bases().getFirst().version() > version);
        assertThat(readArchivedLog()).doesNotContain(REMOVED_TEXT);
        awaitCondition(() -> Stream.of(
                        before.bases().getLast().getFileName(),
                        before.segments().getLast().getFileName())
                .noneMatch(name -> Files.exists(directory.resolve("archive").resolve(name))));
    }

    /** The origin node has not compacted its store, so the files that it supplies for each later base still hold the text. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedTextLeavesEveryStoredBaseAfterFourDaysOrAPurge(boolean isPurged) throws Exception {
        startNetwork(1, SETTINGS);
        String keptText = createIncompressibleText(1);
        String removedText = createIncompressibleText(2);
        cluster.writeOperation("origin-0", Operation.ofPut(OriginCluster.COMPANY, "review/8", keptText));
        writeReview("origin-0", removedText);
        restartOriginAfter(Duration.ofHours(25));
        cluster.writeOperation("origin-0", Operation.ofDelete(OriginCluster.COMPANY, "review/7"));
        restartOriginAfter(Duration.ofHours(50));
        assertThat(findInBases(removedText)).containsExactly(false, true, false);
        assertThat(readArchivedLog()).contains(removedText.substring(0, EXCERPT_LENGTH));

        if (isPurged) {
            cluster.admin.requestPurge();
        } else {
            restartOriginAfter(Duration.ofHours(25).plusDays(4));
        }

        // A reader fails if the archiver deletes a base meanwhile.
        await().atMost(OriginCluster.TIMEOUT)
                .ignoreException(ArchiveChangedException.class)
                .until(() -> !findInBases(removedText).contains(true));
        assertThat(findInBases(keptText)).hasSize(isPurged ? 1 : 2).containsOnly(true);
        assertThat(readArchivedLog()).doesNotContain(removedText.substring(0, EXCERPT_LENGTH));
        awaitCondition(() -> countBaseFiles() == (isPurged ? 1 : 2));
    }

    @Test
    void archivedEntryThatTheOriginLacksEndsTheTimeline() throws Exception {
        startNetwork(1, SETTINGS);
        stopArchiver();
        try (ArchiveWriter writer =
                ArchiveWriter.open(directory.resolve("archive"), ArchiveKey.readFile(directory.resolve("key")))) {
            Timeline timeline = writer.listTimelines().getLast();
            LogPosition position = new LogPosition(timeline.lastTerm(), timeline.getLastIndex() + 1);
            writer.appendBatch(new LogBatch(null, List.of(new CommittedEntry(position, "lost".getBytes(UTF_8)))));
        }

        startArchiver();

        awaitCondition(() -> openReader().listTimelines().stream()
                        .filter(timeline -> !timeline.bases().isEmpty())
                        .count()
                == 2);
    }

    @Test
    void lostSegmentIsReplacedByANewBase() throws Exception {
        startNetwork(1, SETTINGS);
        long baseIndex = openReader().requireLatestTimeline().bases().getLast().index();
        awaitCondition(() -> openReader().requireLatestTimeline().getLastIndex() > baseIndex);
        stopArchiver();
        Files.delete(directory
                .resolve("archive")
                .resolve(openReader()
                        .requireLatestTimeline()
                        .segments()
                        .getLast()
                        .getFileName()));

        startArchiver();

        Timeline timeline = openReader().requireLatestTimeline();
        assertThat(timeline.bases()).hasSize(2);
        openReader().readEntries(timeline, timeline.bases().getLast().index(), (_, _) -> {});
    }

    @Test
    void oneNodeCanNeitherForceAPurgeNorSupplyABaseThatTheOthersLack() throws Exception {
        startNetwork(3, SETTINGS);
        Base original = openReader().requireLatestTimeline().bases().getFirst();
        restartWithAlteredState("origin-0", state -> state.replace("\"purge_version\":0", "\"purge_version\":5"));
        restartWithAlteredState(
                "origin-1",
                state -> state.replaceFirst("\"history_id\":\"[^\"]*", "\"history_id\":\"" + new UUID(1, 2)));
        writeReview("origin-2", "first");
        awaitCondition(() -> readArchivedLog().contains("first"));
        assertThat(openReader().listTimelines())
                .singleElement()
                .satisfies(timeline -> assertThat(timeline.bases()).containsExactly(original));

        // No two nodes now report the same root, whichever supplies the base.
        for (String id : List.of("origin-0", "origin-1")) {
            restartWithAlteredState(id, state -> state.replace("\"root_digest\":\"", "\"root_digest\":\"" + id));
        }
        cluster.stopNode("origin-2");
        cluster.admin.requestPurge();
        awaitCondition(() -> backupCount.sum() >= 2);
        assertThat(openReader().requireLatestTimeline().bases()).containsExactly(original);
    }

    @Test
    void startOnAnEmptyMountPointOrAnotherArchiveIsRefused() throws Exception {
        startNetwork(1, SETTINGS);
        stopArchiver();
        Path archive = directory.resolve("archive");
        Path volume = Files.move(archive, directory.resolve("volume"));
        Files.createDirectory(archive);

        assertThatThrownBy(this::startArchiver).hasMessageContaining("found none; is its volume mounted?");
        assertThat(archive).isEmptyDirectory();

        ArchiveWriter.open(archive, ArchiveKey.readFile(directory.resolve("key")))
                .close();
        assertThatThrownBy(this::startArchiver).hasMessageContaining("expected archive");

        Files.move(archive, directory.resolve("other"));
        Files.move(volume, archive);
        startArchiver();
    }

    @Test
    void configurationWithoutAnArchiveIdAdoptsTheExistingArchive() throws Exception {
        startNetwork(1, SETTINGS);
        stopArchiver();
        String config = Files.readString(getConfigFile());
        assertThat(config).contains("archive_id");
        Files.writeString(getConfigFile(), config.replaceFirst(",\\s*\"archive_id\" *: *\"[^\"]*\"", ""));
        assertThat(getConfigFile()).content().doesNotContain("archive_id");

        startArchiver();

        assertThat(getConfigFile()).hasContent(config);
    }

    @Test
    void archiveOfAnotherNetworkIsNotChanged() throws Exception {
        startNetwork(1, SETTINGS);
        stopArchiver();
        List<Timeline> timelines = openReader().listTimelines();
        cluster.close();
        cluster = OriginCluster.start(directory.resolve("second"), OriginCluster.createSpec(1, SETTINGS, true));
        LongAdder reportCount = new LongAdder();
        restartWithAlteredState("origin-0", state -> {
            reportCount.increment();
            return state;
        });
        Files.delete(getConfigFile());
        ArchiverConfig.createFile(
                getConfigFile(),
                cluster.adminConfig,
                "archiver",
                directory.resolve("archive"),
                directory.resolve("key"));

        archiver = Archiver.start(getConfigFile(), cluster.runtime);

        awaitCondition(() -> reportCount.sum() >= 6);
        assertThat(openReader().listTimelines()).isEqualTo(timelines);
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 30})
    void clockOfTheArchiverExpiresNothing(int offsetDays) throws Exception {
        startNetwork(1, SETTINGS);
        stopArchiver();
        List<Base> bases = openReader().requireLatestTimeline().bases();
        restartWithAlteredState("origin-0", state -> state);

        archiver = Archiver.start(
                getConfigFile(),
                cluster.runtime.withClock(Clock.offset(Clock.systemUTC(), Duration.ofDays(offsetDays))));
        for (int round = 0; round < 5; round++) {
            waitUntilArchived("round " + round);
        }

        assertThat(backupCount.sum()).isZero();
        assertThat(openReader().requireLatestTimeline().bases()).isEqualTo(bases);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://bucket/archive", "user@backup.example:/archive", "~/archive"})
    void remoteOrUnexpandedPathIsRefused(String path) throws Exception {
        cluster = OriginCluster.start(directory.resolve("network"), OriginCluster.createSpec(1, SETTINGS, true));
        assertThatThrownBy(() -> ArchiverConfig.createFile(
                        getConfigFile(), cluster.adminConfig, "archiver", Path.of(path), directory.resolve("key")))
                .hasMessageContaining("must be a local or mounted directory");
        ArchiverConfig edited =
                new ArchiverConfig(ArchiverConfig.FORMAT, cluster.adminConfig, path, "0".repeat(64), null, null);
        assertThatThrownBy(() -> edited.requireArchiveDirectory(getConfigFile()))
                .hasMessageContaining("must be a local or mounted directory");
    }

    @Test
    void reportCannotCoverLaterVersions() throws Exception {
        startNetwork(1, SETTINGS);
        stopArchiver();

        sendFalseReport(
                JsonFiles.readFile(getConfigFile(), ArchiverConfig.class)
                        .origin()
                        .token(),
                1_000_000_000);

        awaitCondition(() -> cluster.nodes.get("origin-0").getStatus().archiveWarning() != null);
    }

    @Test
    void progressEndsWithItsCredential() throws Exception {
        startNetwork(1, SETTINGS);
        awaitCondition(this::isBaseReported);
        stopArchiver();
        cluster.admin.executeCommand(new OperatorCommand.RevokeCredential("archiver"));
        var _ = cluster.admin.createCredential("archiver", Credential.Role.ARCHIVER);

        // An operator's token may call the archiver's routes, but has no progress.
        sendFalseReport(cluster.adminConfig.token(), 1_000_000_000);

        assertThat(isBaseReported()).isFalse();
    }

    @Test
    void stoppedArchiverIsNoticedBesideASecondOneWithItsCredential() throws Exception {
        startNetwork(1, SETTINGS);
        ArchiverConfig config = JsonFiles.readFile(getConfigFile(), ArchiverConfig.class);
        Path secondFile = Files.createDirectory(directory.resolve("second")).resolve("archiver.json");
        JsonFiles.writePrivateFile(
                secondFile,
                new ArchiverConfig(
                        config.format(),
                        config.origin(),
                        directory.resolve("second-archive").toString(),
                        config.archiveKey(),
                        null,
                        null));
        try (Archiver second = Archiver.start(secondFile, cluster.runtime)) {
            awaitCondition(() -> second.getRestorablePosition().index() > 0);
            stopArchiver();

            long version = writeReview("origin-0", "unarchived");
            assertThat(cluster.readCompany("origin-0", version)).containsEntry("review/7", "unarchived");

            assertThat(readArchivedLog()).doesNotContain("unarchived");
            await().during(ArchiveTracker.TIMEOUT)
                    .atMost(OriginCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    cluster.nodes.get("origin-0").getStatus().archiveWarning())
                            .contains("several archives"));
        }
    }

    @Test
    void entriesThatOnlyOneNodeReportsAreNotStored() throws Exception {
        startNetwork(3, SETTINGS);
        cluster.stopNode("origin-0");
        LongAdder forgedCount = new LongAdder();
        HandlerDecorator forger =
                (route, handler) -> request -> handler.handle(request).thenApply(response -> {
                    if (!route.path().equals("/v1/archive/log") || response.getStatus() != 200) {
                        return response;
                    }
                    if (request.getParameter("digest") != null) {
                        return response.withBody("forged".getBytes(UTF_8));
                    }
                    forgedCount.increment();
                    return response.withBody(
                            ForgedBatches.replaceContents(response.getBody(), "forged".getBytes(UTF_8)));
                });
        cluster.nodes.put(
                "origin-0",
                OriginNode.start(cluster.readConfig("origin-0"), cluster.runtime.withHandlerDecorator(forger)));
        cluster.awaitReady();

        awaitCondition(() -> forgedCount.sum() > 0);
        waitUntilArchived("genuine");

        assertThat(readArchivedLog()).doesNotContain("forged");
        assertThat(openReader().listTimelines()).hasSize(1);
    }

    @Test
    void lastSurvivorSuppliesItsEntriesAlone() throws Exception {
        startNetwork(3, SETTINGS);
        stopArchiver();
        writeReview("origin-0", "only on the survivor");
        cluster.stopNode("origin-1");
        cluster.stopNode("origin-2");

        archiver = Archiver.start(getConfigFile(), cluster.runtime);

        awaitCondition(() -> readArchivedLog().contains("only on the survivor"));
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void archiverFollowsANetworkOfWhichItKnowsOnlyAMinorityOfTheUrls() throws Exception {
        startNetwork(3, SETTINGS);
        awaitCondition(() -> JsonFiles.readFile(getConfigFile(), ArchiverConfig.class)
                        .origin()
                        .origins()
                        .size()
                == 3);
        stopArchiver();
        List<String> urls = cluster.adminConfig.origins();
        String config = Files.readString(getConfigFile());
        for (String url : urls.subList(1, 3)) {
            config = config.replace('"' + url + '"', '"' + url + "/moved\"");
        }
        Files.writeString(getConfigFile(), config);
        archiver = Archiver.start(getConfigFile(), cluster.runtime);
        writeReview("origin-0", "from the known node");
        awaitCondition(() -> readArchivedLog().contains("from the known node"));
        writeReview("origin-0", "a version later");
        awaitCondition(() -> readArchivedLog().contains("a version later"));

        List<String> knownUrls = JsonFiles.readFile(getConfigFile(), ArchiverConfig.class)
                .origin()
                .origins();
        assertThrows(AssertionError.class, () -> assertThat(knownUrls).containsExactlyInAnyOrderElementsOf(urls));
    }

    @Test
    void archiverCanOnlyRead() throws Exception {
        startNetwork(1, SETTINGS);
        AdminConfig credential =
                JsonFiles.readFile(getConfigFile(), ArchiverConfig.class).origin();
        assertThat(cluster.sendWrite(
                                "origin-0",
                                credential.token(),
                                Transaction.of(Operation.ofDelete(OriginCluster.COMPANY, "score"))
                                        .withId("id"))
                        .status())
                .isEqualTo(403);
        try (AdminClient client = new AdminClient(credential)) {
            assertThatThrownBy(client::requestPurge).hasMessageContaining("status 403");
            assertThatThrownBy(client::fetchOverview).hasMessageContaining("status 403");
        }
        String moderatorToken = cluster.admin
                .createCredential("moderator", Credential.Role.MODERATOR)
                .token();
        assertThat(cluster.sendPost("origin-0", "/v1/archive/progress", moderatorToken, new byte[0])
                        .status())
                .isEqualTo(403);
    }

    private void startNetwork(int nodeCount, OriginSettings settings) throws Exception {
        cluster =
                OriginCluster.start(directory.resolve("network"), OriginCluster.createSpec(nodeCount, settings, true));
        assertThat(cluster.nodes.get("origin-0").getStatus().archiveWarning()).contains("no archive");
        // The archiver learns the other members.
        AdminConfig firstNode = new AdminConfig(
                AdminConfig.FORMAT, cluster.adminConfig.origins().subList(0, 1), cluster.adminConfig.token(), null);
        ArchiverConfig.createFile(
                getConfigFile(), firstNode, "archiver", directory.resolve("archive"), directory.resolve("key"));
        startArchiver();
    }

    /** Returns when every node knows that the archive is current. */
    private void startArchiver() throws IOException {
        long index = cluster.nodes.get("origin-0").getStatus().log().appliedIndex();
        Archiver started = Archiver.start(getConfigFile(), cluster.runtime);
        archiver = started;
        awaitCondition(() -> started.getRestorablePosition().index() > index
                && cluster.nodes.values().stream()
                        .allMatch(node -> node.getStatus().archiveWarning() == null));
    }

    /** Advances the signed time to {@code offset} after the real time, and waits for the base that is then due. */
    private void restartOriginAfter(Duration offset) throws IOException {
        Base newest = openReader().requireLatestTimeline().bases().getLast();
        cluster.stopNode("origin-0");
        cluster.startNode("origin-0", offset);
        cluster.awaitReady();
        awaitCondition(
                () -> !openReader().requireLatestTimeline().bases().getLast().equals(newest));
    }

    private boolean isBaseReported() throws IOException {
        return !cluster.sendGet("origin-0", "/metrics")
                .getBodyText()
                .contains("\nfinchpost_origin_archive_base_age_seconds NaN");
    }

    private void waitUntilArchived(String text) {
        writeReview("origin-0", text);
        awaitCondition(() -> readArchivedLog().contains(text));
    }

    /** Reports {@code number} in every component of the progress. */
    private void sendFalseReport(String token, long number) throws IOException {
        String report = """
                {"history_id": "%s", "known_version": 0, "trust_digest": "", "progress": {"copied_index": %d,
                 "restorable": {"term": %<d, "index": %<d}, "base_millis": %<d, "purged_version": %<d}}
                """.formatted(openReader().requireLatestTimeline().historyId(), number);
        assertThat(cluster.sendPost("origin-0", "/v1/archive/progress", token, report.getBytes(UTF_8))
                        .status())
                .isEqualTo(200);
    }

    /** Mixes characters of one, two and three bytes, so that the store leaves the text's block uncompressed. */
    private static String createIncompressibleText(long seed) {
        Random random = new Random(seed);
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < 1000; index++) {
            random.ints(6, ' ', 0x7F).forEach(text::appendCodePoint);
            random.ints(2, 0xA0, 0x800).forEach(text::appendCodePoint);
            text.appendCodePoint(random.nextInt(0x800, 0xD000));
        }
        return text.toString();
    }

    /** Returns, for each base, whether any of its decrypted files has the start of {@code text}. */
    private List<Boolean> findInBases(String text) throws IOException {
        ArchiveReader reader = openReader();
        Timeline timeline = reader.requireLatestTimeline();
        String excerpt = new String(text.getBytes(UTF_8), 0, EXCERPT_LENGTH, ISO_8859_1);
        List<Boolean> results = new ArrayList<>();
        for (Base base : timeline.bases()) {
            Path extracted = Files.createTempDirectory(directory, "base");
            reader.extractBase(timeline, base, extracted);
            boolean isFound = false;
            try (DirectoryStream<Path> files = Files.newDirectoryStream(extracted)) {
                for (Path file : files) {
                    isFound |= Files.readString(file, ISO_8859_1).contains(excerpt);
                }
            }
            results.add(isFound);
        }
        return results;
    }

    private long countBaseFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("archive"))) {
            return files.filter(file -> file.toString().endsWith(".base")).count();
        }
    }

    private void stopArchiver() throws IOException {
        if (archiver != null) {
            archiver.close();
            archiver = null;
        }
    }

    /** Makes a node alter its replies to the archiver's reports, and count its backups. */
    private void restartWithAlteredState(String id, UnaryOperator<String> alteration) throws IOException {
        cluster.stopNode(id);
        HandlerDecorator decorator =
                (route, handler) -> request -> handler.handle(request).thenApply(response -> {
                    if (route.path().equals("/v1/admin/backups") && response.getStatus() == 200) {
                        backupCount.increment();
                    }
                    return route.path().equals("/v1/archive/progress")
                            ? response.withBody(alteration
                                    .apply(new String(response.getBody(), UTF_8))
                                    .getBytes(UTF_8))
                            : response;
                });
        cluster.nodes.put(
                id, OriginNode.start(cluster.readConfig(id), cluster.runtime.withHandlerDecorator(decorator)));
        cluster.awaitReady();
    }

    private long writeReview(String id, String text) {
        return cluster.writeOperation(id, Operation.ofPut(OriginCluster.COMPANY, "review/7", text));
    }

    private Path getConfigFile() {
        return directory.resolve("archiver/archiver.json");
    }

    private ArchiveReader openReader() throws IOException {
        return ArchiveReader.open(directory.resolve("archive"), ArchiveKey.readFile(directory.resolve("key")));
    }

    private String readArchivedLog() throws IOException {
        StringBuilder text = new StringBuilder();
        ArchiveReader reader = openReader();
        for (Timeline timeline : reader.listTimelines()) {
            reader.readEntries(
                    timeline,
                    timeline.getFirstIndex() - 1,
                    (_, entry) -> text.append(entry == null ? "" : new String(entry, UTF_8)));
        }
        return text.toString();
    }

    private static void awaitCondition(Callable<Boolean> condition) {
        await().atMost(OriginCluster.TIMEOUT).until(condition);
    }
}
