package com.finchpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.cli.CommandResult;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.ratis.StateMachineAdapter;
import com.finchpost.consensus.setup.LogReader;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.origin.OriginCluster;
import com.finchpost.origin.OriginNode;
import com.finchpost.origin.TestSpecs;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.RecordingListener;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.Replica;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.MetricSamples;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.Durability;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The loss of an origin, and its aftermath, with one origin node and real mirrors. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("integration")
class RestoreTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final String ADMIN = " --config @network/admin.json";
    private static final String RESTORED_ADMIN = " --config @restored/admin.json";
    private static final String OFFLINE_KEYS =
            " --offline-key @network/offline/offline-1.key --offline-key @network/offline/offline-2.key";
    private static final String RESTORE =
            "restore --backup @backup --spec @network.json --directory @restored" + OFFLINE_KEYS;
    private static final String CONFIRMED_RESTORE = RESTORE + " --min-version 1";
    private static final String SURVIVOR_RESTORE = RESTORE.replace("@backup", "@network/origin/data/store");
    private static final String PUT =
            "{\"op\": \"put\", \"company\": \"shop.example\", \"key\": \"review/10\", \"value\": \"defamatory\"}";
    private static final String DELETE = "{\"op\": \"delete\", \"company\": \"shop.example\", \"key\": \"review/10\"}";
    private static final String BULK_VALUE = "x".repeat(50_000);
    private static final int BULK_RECORD_COUNT = 100;
    private static final int BULK_TRANSACTION_COUNT = 9;

    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private final HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
    private final Closer resources = Closer.create();
    private final Map<String, MirrorNode> mirrors = new HashMap<>();
    private NetworkSpec spec;
    private OriginCluster origin;
    private volatile Function<String, @Nullable Response> interceptor = _ -> null;

    @TempDir
    private Path directory;

    @BeforeEach
    void createNetwork() throws Exception {
        spec = writeSpec("run");
        Files.writeString(directory.resolve("records.jsonl"), """
                {"company": "shop.example", "key": "score", "value": "4.5"}
                {"company": "shop.example", "key": "review/10", "value": "defamatory"}
                """);
        runCommand("network create --spec @network.json --directory @network --import @records.jsonl");
        origin = startOrigin("network");
        joinMirror("first", ADMIN);
        awaitAuditResult("first", DirectoryEntry.Status.ONLINE, origin);
        awaitMirror("first", origin.nodes.get("origin").getStatus().signedVersion() + 2);
    }

    @AfterEach
    void stopNetwork() throws IOException {
        mirrors.values().forEach(mirror -> mirror.close(Duration.ZERO));
        resources.close();
        transport.close();
        runtime.close();
    }

    @Test
    void higherVersionOfARotatedOutKeyIsNotRestored() throws Exception {
        SigningKey oldKey = rotateToKnownKey();
        runCommand("backup --output @backup" + ADMIN);
        String oldSigner = startSigner(oldKey);
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        awaitMirror("first", writeEdit("takedown", DELETE, ADMIN));
        origin.stopNodes();

        runCommand(CONFIRMED_RESTORE + " --mirror " + oldSigner);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void indexFromAMirrorFollowsTakedownsBeforeAndAfterTheRestore() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        Files.writeString(
                directory.resolve("reviews.jsonl"),
                FilterTest.formatPuts("indexed.test") + RedirectTest.formatAlias("second.test", "indexed.test"));
        runCommand("write @reviews.jsonl" + ADMIN);
        awaitMirror("first", parseVersion(runCommand("review takedown indexed.test 105" + ADMIN)));
        origin.stopNodes();

        runCommand(CONFIRMED_RESTORE);
        startRestoredOriginAndLookUp();

        FilterTest.checkRestoredIndex(directory, "lookup.json");
        RedirectTest.checkRestoredAlias(directory);
    }

    @Test
    void marketplaceBecomesAnAliasOnlyOnceTheCompaniesFromAMirrorHaveNames() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        runCommand("marketplace set market.test /{seller}" + ADMIN);
        runCommand("review add later.test --value=Fine." + ADMIN);
        awaitMirror("first", parseVersion(runCommand("review add market.test~acme --value=Fine." + ADMIN)));
        origin.stopNodes();
        runCommand(CONFIRMED_RESTORE);
        startRestoredOriginAndLookUp();
        runCommand("marketplace remove market.test" + RESTORED_ADMIN);
        String aliasCommand = "alias add market.test merger.test" + RESTORED_ADMIN;

        OriginFixture.assertFails(executeCommand(aliasCommand), "seller of an alias");
        runCommand("review takedown-company market.test~acme" + RESTORED_ADMIN);
        OriginFixture.assertFails(executeCommand(aliasCommand), "without a name");
        runCommand("review add later.test --value=Named." + RESTORED_ADMIN);

        runCommand(aliasCommand);
    }

    @Test
    void putThatWasPlannedBeforeATakedownIsRefusedAfterARestoreFromAMirror() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        long plannedVersion = origin.nodes.get("origin").getStatus().signedVersion();
        awaitMirror("first", writeEdit("takedown", DELETE, ADMIN));
        origin.stopNodes();
        String output = runCommand(CONFIRMED_RESTORE);
        long recoveredVersion = Long.parseLong(output.replaceFirst("(?s).*Recovered version (\\d+).*", "$1"));
        startRestoredOriginAndLookUp();

        assertThat(putIfUnchangedSince(plannedVersion).toString()).contains("precedes a restore from mirrors");
        assertThat(putIfUnchangedSince(recoveredVersion).toString()).contains("precedes a restore from mirrors");

        assertThat(lookUpOnRestoredOrigin()).doesNotContain("defamatory");
        assertThat(putIfUnchangedSince(origin.nodes.get("origin").getStatus().signedVersion())
                        .exitCode())
                .isZero();
    }

    private CommandResult putIfUnchangedSince(long version) throws IOException {
        Files.writeString(
                directory.resolve("edit.jsonl"),
                "{\"if_unchanged_since\": %d, \"operations\": [%s]}".formatted(version, PUT));
        return executeCommand("write @edit.jsonl" + RESTORED_ADMIN);
    }

    @Test
    void mirrorThatEnrolledAfterTheBackupAndRestartsLateSuppliesAnUnreleasedTakedown() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        joinMirror("current", ADMIN);
        awaitMirror("first", writeEdit("other", PUT, ADMIN));
        awaitMirror("current", mirrors.get("first").getServedVersion() + 10);
        mirrors.get("first").close(Duration.ZERO);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> mirrors.get("current").getReplica().getLatestVersion() >= takedownVersion);
        origin.stopNodes();
        mirrors.get("current").close(Duration.ZERO);
        startMirror("first", Duration.ZERO);
        startMirror("current", Duration.ofSeconds(400));
        awaitMirror("first", 1);

        runCommand(CONFIRMED_RESTORE);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void restoreSettlesOnNoOlderVersionOrEpochWhileACurrentMirrorIsDown() throws Exception {
        joinMirror("current", ADMIN);
        runCommand("backup --output @backup" + ADMIN);
        mirrors.get("first").close(Duration.ZERO);
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        awaitMirror("current", writeEdit("takedown", DELETE, ADMIN));
        origin.stopNodes();
        mirrors.get("current").close(Duration.ZERO);
        startMirror("first", Duration.ZERO);
        awaitMirror("first", 1);

        for (String options : List.of("", " --min-version 1", " --accept-data-loss")) {
            assertThat(executeCommand(RESTORE + options).errors())
                    .contains("found key epoch 1", "1 mirror(s) offer no version", "--min-key-epoch");
        }
        assertThat(executeCommand(RESTORE + " --min-version 1 --min-key-epoch 2")
                        .errors())
                .contains("is 1, but --min-key-epoch is 2");
        startMirror("current", Duration.ZERO);
        runCommand(CONFIRMED_RESTORE);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void recoveredVersionNeedsConfirmationBecauseEveryMirrorCanLackATakedown() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        mirrors.get("first").close(Duration.ZERO);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        origin.stopNodes();
        startMirror("first", Duration.ZERO);

        OriginFixture.assertFails(executeCommand(RESTORE), "signed at", "confirm with --min-version");
        OriginFixture.assertFails(
                executeCommand(RESTORE + " --min-version " + takedownVersion), "but --min-version is");
        assertThat(directory.resolve("restored")).isEmptyDirectory();
    }

    @Test
    void mirrorsSupplyWhatTheArchiveLacksButNoCredentials() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        runCommand("review add shop.example --id 11 --value fair --reason archived-reason" + ADMIN);
        origin.stopNodes();
        var archivedEntries = LogArchives.readLog(directory.resolve("network/origin"));
        LogArchives.createArchive(directory, List.of(archivedEntries), directory.resolve("backup"))
                .close();
        origin.startNodes(spec);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        awaitMirror("first", takedownVersion);
        // The origin's restart can leave a gap in the feed. The mirror then serves the version before it has stored it.
        Replica replica = mirrors.get("first").getReplica();
        await().atMost(TIMEOUT)
                .until(() ->
                        replica.findCompleteManifest(getServedHeader("first").dataRoot()) != null);
        origin.stopNodes();

        assertThat(runCommand(CONFIRMED_RESTORE.replace("--backup @backup", "--archive @archive")))
                .contains("Mirrors supplied the versions after", "are void", "archive init");

        assertThat(startRestoredOriginAndLookUp()).contains("fair").doesNotContain("defamatory");
        assertThat(writeEdit("takedown", DELETE, RESTORED_ADMIN)).isEqualTo(takedownVersion);
        assertThat(runCommand("audit" + RESTORED_ADMIN)).contains("archived-reason");
        OriginFixture.assertFails(executeCommand("audit" + ADMIN), "credential");
    }

    @Test
    void failedRepairRequestsAreRetried() throws Exception {
        startMirrorProxy();
        loseOriginAfterTakedown();
        AtomicInteger requestCount = new AtomicInteger();
        interceptor = path ->
                path.startsWith("/v1/repair/") && requestCount.incrementAndGet() <= 5 ? Response.ofText(502, "") : null;

        runCommand(CONFIRMED_RESTORE);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void versionThatOnlyOneResponseOffersIsRecovered() throws Exception {
        startMirrorProxy();
        Map<String, Response> olderResponses = loseOriginAfterTakedown();
        olderResponses.put(ReadPaths.MANIFEST, Response.ofText(502, ""));
        AtomicBoolean offered = new AtomicBoolean();
        interceptor =
                path -> path.equals(ReadPaths.MANIFEST) && !offered.getAndSet(true) ? null : olderResponses.get(path);

        runCommand(CONFIRMED_RESTORE);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void versionThatIsFirstOfferedDuringTheRollForwardIsRecovered() throws Exception {
        startMirrorProxy();
        Map<String, Response> olderResponses = loseOriginAfterTakedown();
        interceptor = path -> {
            if (path.startsWith("/v1/repair/")) {
                interceptor = _ -> null;
            }
            return olderResponses.get(path);
        };

        runCommand(CONFIRMED_RESTORE);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void onlyHolderOfTheBucketsMayHaveEnrolledAfterTheBackup() throws Exception {
        startMirrorProxy();
        runCommand("backup --output @backup" + ADMIN);
        joinMirror("later", ADMIN);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        awaitMirror("first", takedownVersion);
        awaitMirror("later", takedownVersion);
        origin.stopNodes();
        interceptor = path -> path.matches("/v1/repair/(missing|matches|records)") ? Response.ofText(404, "") : null;

        runCommand(CONFIRMED_RESTORE);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void survivorWhoseLogIsAheadIsRestoredOnlyIfMirrorsSupplyThoseWrites() throws Exception {
        // A new term starts a second log segment.
        origin.stopNodes();
        origin.startNodes(spec);
        loseOriginAfterTakedown();
        replaceStoreWithBackup("network");

        OriginFixture.assertFails(
                executeCommand(SURVIVOR_RESTORE + " --accept-data-loss"), "has writes after version", "override-gate");
        runCommand(SURVIVOR_RESTORE + " --min-version 1");

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void restartFromTheOnlyRemainingDiskKeepsABulkWriteThatRestoreWouldLose() throws Exception {
        // A restore turns the network into one of three nodes.
        loseOriginAfterTakedown();
        Path runtimeDirectory = directory.resolve("group-run");
        spec = writeSpec(Stream.of("origin", "second", "third")
                .map(id -> TestSpecs.createNodeSpec(id, runtimeDirectory.resolve(id)))
                .toList());
        runCommand(CONFIRMED_RESTORE);
        origin = startOrigin("restored");
        DurableFiles.deleteRecursively(directory.resolve("backup"));
        writeEdit("review", PUT.replace("10", "11"), RESTORED_ADMIN);
        runCommand("backup --output @backup" + RESTORED_ADMIN);
        writeBulkEdits();
        writeEdit("second-takedown", DELETE.replace("10", "11"), RESTORED_ADMIN);
        origin.stopNodes();
        replaceStoreWithBackup("restored");
        for (Path lost : List.of(
                runtimeDirectory,
                directory.resolve("restored/second/data"),
                directory.resolve("restored/third/data"))) {
            DurableFiles.deleteRecursively(lost);
        }

        String restore = RESTORE.replace("@restored", "@unused").replace("@backup", "@restored/origin/data/store");
        for (String options : List.of("", " --min-version 1", " --accept-data-loss")) {
            OriginFixture.assertFails(executeCommand(restore + options), "override-gate");
        }
        for (NodeSpec node : spec.origins()) {
            origin.startNode(node.id());
        }
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(origin.nodes.values())
                        .allSatisfy(
                                node -> assertThat(node.getStatus().problem()).contains("empty disks")));
        spec.origins().forEach(node -> runCommand("origin override-gate " + node.url() + RESTORED_ADMIN));

        await().atMost(TIMEOUT)
                .until(() -> executeCommand("origin status" + RESTORED_ADMIN).exitCode() == 0);
        List<String> records = runCommand("export" + RESTORED_ADMIN)
                .replace(BULK_VALUE, "bulk-value")
                .lines()
                .toList();
        assertThat(records).noneMatch(line -> line.contains("review/11"));
        assertThat(records)
                .filteredOn(line -> line.contains("bulk-value"))
                .hasSize(BULK_TRANSACTION_COUNT * BULK_RECORD_COUNT);
    }

    @Test
    void restartFromASurvivorIsAdvisedOnlyIfItsLogReachesTheStatedVersion() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        mirrors.get("first").close(Duration.ZERO);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        writeEdit("later", PUT.replace("shop", "other"), ADMIN);
        origin.stopNodes();
        long lastVersion = readLastSealedVersion();
        replaceStoreWithBackup("network");
        String restore = SURVIVOR_RESTORE + " --min-key-epoch 1 --min-version ";
        startMirror("first", Duration.ZERO);

        // Nothing in a log shows whether its last seal was committed.
        for (long version : List.of(lastVersion, takedownVersion + 1_000)) {
            CommandResult lagging = executeCommand(restore + version);
            OriginFixture.assertFails(lagging, "has writes after version");
            assertThat(lagging.errors()).doesNotContain("override-gate");
        }
        OriginFixture.assertFails(
                executeCommand(restore + takedownVersion),
                "has writes after version",
                "override-gate",
                "pass --recovery");

        origin.startNodes(spec);
        awaitMirror("first", takedownVersion);
        assertThat(runCommand("lookup --config @network/client.json --state @client-state shop.example"))
                .contains("4.5")
                .doesNotContain("defamatory");
    }

    @Test
    void secondRestoreFromOneBackupRemembersTheVersionsThatTheFirstLost() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        long lostVersion = writeEdit("takedown", DELETE, ADMIN);
        origin.stopNodes();
        runCommand(RESTORE + " --accept-data-loss");
        origin = startOrigin("restored");
        long keptVersion = writeEdit("other", PUT.replace("shop", "other"), RESTORED_ADMIN);
        awaitMirror("first", keptVersion);
        await().atMost(TIMEOUT).until(mirrors.get("first")::isSynced);
        origin.stopNodes();
        runCommand(CONFIRMED_RESTORE.replace("@restored", "@second"));
        origin = startOrigin("second");

        OriginFixture.assertFails(
                executeCommand("review spread --wait 90 " + lostVersion + " --config @second/admin.json"),
                "was lost in a restore");
        runCommand("review spread --wait 90 " + keptVersion + " --config @second/admin.json");
    }

    @Test
    void keyRecoveryKeepsATakedownSinceTheBackup() throws Exception {
        SigningKey stolenKey = rotateToKnownKey();
        runCommand("backup --output @backup" + ADMIN);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        HttpRequest request = HttpRequest.get(origin.nodes.get("origin").getUrl() + ReadPaths.ROOT);
        SignedRoot root = await().atMost(TIMEOUT)
                .until(
                        () -> SignedRoot.decode(transport.fetchResponse(request).body()),
                        served -> served.getVersion() >= takedownVersion);
        awaitMirror("first", root.getVersion());
        origin.stopNodes();
        Path rootFile = directory.resolve("root.txt");
        String recovery = CONFIRMED_RESTORE + " --recovery";
        OriginFixture.assertFails(executeCommand(recovery), "either the origin or the stolen key", "--origin-root");
        recovery += " --origin-root @root.txt";
        Files.writeString(rootFile, "404 Not Found");
        OriginFixture.assertFails(executeCommand(recovery), "is not a response to GET /v1/root");
        Files.writeString(rootFile, root.getEncoded().toUtf8().replace(" " + root.getVersion() + " ", " 1000000 "));
        OriginFixture.assertFails(executeCommand(recovery), "is not a valid root of this network");
        Files.writeString(rootFile, "\uFEFF" + root.getEncoded().toUtf8().replace("\n", "\r\n") + "\r\n");
        recovery += " --mirror " + startServerThatReplaysBackup(stolenKey);
        String option = " --discard-after-version " + root.getVersion();
        OriginFixture.assertFails(executeCommand(recovery), "offers version 1000000", option);

        runCommand(recovery + option);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
        assertThat(writeEdit("takedown", DELETE, RESTORED_ADMIN)).isEqualTo(takedownVersion);
    }

    @Test
    void keyRecoveryReplaysASurvivorsLogThatNoMirrorReceived() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        mirrors.get("first").close(Duration.ZERO);
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        var _ = origin.admin.requestPurge();
        writeEdit("last", PUT.replace("10", "11").replace("defamatory", "fair"), ADMIN);
        origin.stopNodes();
        long lastVersion = readLastSealedVersion();
        replaceStoreWithBackup("network");
        startMirror("first", Duration.ZERO);
        String recovery = SURVIVOR_RESTORE + " --recovery --min-version ";
        // The last seal may be uncommitted.
        OriginFixture.assertFails(executeCommand(recovery + lastVersion), "but --min-version is");

        runCommand(recovery + takedownVersion);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5", "fair").doesNotContain("defamatory");
        assertThat(origin.admin.fetchOverview().trustRoots()).hasSize(3);
        assertThat(writeEdit("takedown", DELETE, RESTORED_ADMIN)).isEqualTo(takedownVersion);
    }

    @Test
    void keyRecoveryFromASurvivorNeitherAdoptsNorSilentlyDropsALaterOffer() throws Exception {
        SigningKey stolenKey = rotateToKnownKey();
        loseOriginAfterTakedown();
        String recovery = SURVIVOR_RESTORE + " --recovery --mirror " + startServerThatReplaysBackup(stolenKey);
        replaceStoreWithBackup("network");

        CommandResult refusal = executeCommand(recovery + " --min-version 1");
        OriginFixture.assertFails(refusal, "offers version 1000000", "--discard-after-version");
        OriginFixture.assertFails(
                executeCommand(recovery + " --discard-after-version 1000000"), "the nearest available version is");
        runCommand(recovery + " --discard-after-version " + parseVersion(refusal.errors()));

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void keyRecoveryWithoutEvidenceDropsATakedownOnlyExplicitly() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        awaitMirror("first", takedownVersion);
        origin.stopNodes();
        String recovery = RESTORE + " --recovery";
        String option;
        try (StateStore store = StateStore.open(directory.resolve("backup"))) {
            option = " --discard-after-version " + store.readHead().version();
        }

        for (String options : List.of("", " --min-version 1", " --min-version 1 --supersede-running-origin")) {
            OriginFixture.assertFails(
                    executeCommand(recovery + options), "either the origin or the stolen key", option);
        }
        OriginFixture.assertFails(
                executeCommand(recovery + " --discard-after-version " + takedownVersion),
                "the nearest available version is");
        assertThat(directory.resolve("restored")).isEmptyDirectory();
        runCommand(recovery + option);

        String page = startRestoredOriginAndLookUp();
        assertThat(page).contains("4.5");
        OriginFixture.assertFails(
                executeCommand("review spread --wait 90 " + takedownVersion + RESTORED_ADMIN), "was lost in a restore");
        // Expected failure, for a known issue: the mirror's version is indistinguishable from a forged one.
        assertThrows(AssertionError.class, () -> assertThat(page).doesNotContain("defamatory"));
    }

    @Test
    void keyRecoveryDropsAMirrorRevocationOnlyExplicitly() throws Exception {
        joinMirror("revoked", ADMIN);
        runCommand("backup --output @backup" + ADMIN);
        runCommand("admin revoke-mirror revoked" + ADMIN);
        awaitMirror("first", origin.nodes.get("origin").getStatus().signedVersion() + 2);
        origin.stopNodes();

        CommandResult refusal = executeCommand(CONFIRMED_RESTORE + " --recovery");

        OriginFixture.assertFails(refusal, "a mirror offers version", "--discard-after-version");
        runCommand(RESTORE + " --recovery --discard-after-version " + parseVersion(refusal.errors()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"archive", "log", "mirror"})
    void discardDoesNotReviveAMirrorWhoseRevocationASourceShows(String source) throws Exception {
        enrolMirror("revoked", ADMIN);
        runCommand("backup --output @backup" + ADMIN);
        long backupVersion;
        try (StateStore store = StateStore.open(directory.resolve("backup"))) {
            backupVersion = store.readHead().version();
        }
        runCommand("admin revoke-mirror revoked" + ADMIN);
        awaitMirror("first", writeEdit("takedown", DELETE, ADMIN));
        origin.stopNodes();
        String restore = RESTORE;
        if (source.equals("archive")) {
            var entries = LogArchives.readLog(directory.resolve("network/origin"));
            LogArchives.createArchive(directory, List.of(entries), directory.resolve("backup"))
                    .close();
            restore = RESTORE.replace("--backup @backup", "--archive @archive") + " --recovery";
        } else if (source.equals("log")) {
            replaceStoreWithBackup("network");
            restore = SURVIVOR_RESTORE + " --recovery";
        }

        assertThat(runCommand(
                        restore + " --accept-data-loss --min-key-epoch 1 --discard-after-version " + backupVersion))
                .contains("start delisted: revoked.");

        origin = startOrigin("restored");
        assertThat(origin.admin.fetchOverview().mirrors())
                .filteredOn(mirror -> mirror.entry().status() == DirectoryEntry.Status.DELISTED)
                .extracting(mirror -> mirror.entry().id())
                .containsExactly("revoked");
        assertThat(directory.resolve("restored/client.json")).content().doesNotContain("revoked");
    }

    @Test
    void laterWritesOfAnEarlierKeyEpochAreDroppedOnlyExplicitly() throws Exception {
        var _ = proposeKnownKey("");
        loseOriginAfterTakedown();
        long backupIndex;
        try (StateStore store = StateStore.open(directory.resolve("backup"))) {
            backupIndex = store.readHead().position().index();
        }
        var entries = LogArchives.readLog(directory.resolve("network/origin")).stream()
                .filter(entry -> entry.position().index() <= backupIndex)
                .toList();
        LogArchives.createArchive(directory, List.of(entries), directory.resolve("backup"))
                .close();
        JsonFiles.writeFile(
                MirrorConfig.readFile(directory.resolve("first/mirror.json")).resolvePath("trust.json"),
                Map.of("format", 1, "trust_roots", List.of(Files.readString(directory.resolve("next.trust")))));
        restartFirstMirror();
        String restore = CONFIRMED_RESTORE.replace("--backup @backup", "--archive @archive");

        CommandResult refusal = executeCommand(restore);

        OriginFixture.assertFails(refusal, "a mirror offers version", "a key before key epoch 2");
        runCommand(restore + " --discard-after-version " + parseVersion(refusal.errors()));
    }

    @Test
    void enrolmentThatOnlyASurvivorsLogHasIsDroppedOnlyExplicitly() throws Exception {
        String token = runCommand("admin invite --operator volunteer" + ADMIN).strip();
        runCommand("backup --output @backup" + ADMIN);
        enrolMirrorWithToken("late", token);
        origin.stopNodes();
        replaceStoreWithBackup("network");

        OriginFixture.assertFails(executeCommand(SURVIVOR_RESTORE + " --accept-data-loss"), "has writes after version");
    }

    @Test
    void mirrorsSupplyTheLogsOfRootsSinceTheBackup() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        String originUrl = origin.nodes.get("origin").getUrl();
        await().atMost(TIMEOUT)
                .until(() -> fetchFromMirror("first", "/log/2/checkpoint").contains("/log/2")
                        && fetchFromMirror("first", "/log/1/checkpoint")
                                .equals(fetchText(originUrl + "/log/1/checkpoint")));
        origin.stopNodes();
        List<String> checkpoints = new ArrayList<>();
        for (String path : List.of("/log/1/checkpoint", "/log/2/checkpoint")) {
            checkpoints.add(fetchFromMirror("first", path));
        }

        runCommand(CONFIRMED_RESTORE);

        origin = startOrigin("restored");
        assertThat(fetchText(originUrl + "/log/1/checkpoint")).isEqualTo(checkpoints.getFirst());
        assertThat(Checkpoint.decode(fetchText(originUrl + "/log/2/checkpoint").getBytes(UTF_8))
                        .size())
                .isGreaterThanOrEqualTo(
                        Checkpoint.decode(checkpoints.getLast().getBytes(UTF_8)).size());
        runCommand("monitor --config @restored/client.json --directory @monitor --from-key-epoch 1 --once");
    }

    @Test
    void keyRecoveryNeverAdvisesARestartWithTheStolenSecrets() throws Exception {
        Files.writeString(directory.resolve("root.txt"), fetchFromMirror("first", ReadPaths.ROOT));
        mirrors.get("first").close(Duration.ZERO);
        runCommand("backup --output @backup" + ADMIN);
        writeEdit("takedown", DELETE, ADMIN);
        origin.stopNodes();
        replaceStoreWithBackup("network");
        startMirror("first", Duration.ZERO);
        String recovery = SURVIVOR_RESTORE + " --recovery";

        for (String options : List.of(" --origin-root @root.txt --min-version 1", " --accept-data-loss")) {
            CommandResult refusal = executeCommand(recovery + options);
            assertThat(refusal.errors()).doesNotContain("override-gate");
            OriginFixture.assertFails(refusal, "pass --recovery without --origin-root and --accept-data-loss");
        }
        OriginFixture.assertFails(
                executeCommand(recovery.replace(OFFLINE_KEYS, " --trust-root @next.txt --online-key @next.key")),
                "keys propose --recovery");
        runCommand(recovery + " --min-version 1");

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --recovery"})
    void uncommittedRotationInASurvivorsLogHidesNoLaterOffer(String rotationOptions) throws Exception {
        SigningKey key = proposeKnownKey(rotationOptions);
        origin.stopNodes();
        KeyEpoch epoch = KeyEpoch.of(KeyFiles.readTrustRoot(directory.resolve("next.trust")), key, readClusterSecret());
        createSurvivor(
                "deposed", tokenHash -> List.of(new LogEntry.Control(tokenHash, new ControlCommand.RotateKey(epoch))));
        origin.startNodes(spec);
        awaitMirror("first", writeEdit("takedown", DELETE, ADMIN));
        origin.stopNodes();

        for (String options : List.of("", " --supersede-running-origin --min-key-epoch 1")) {
            OriginFixture.assertFails(
                    executeCommand(
                            CONFIRMED_RESTORE.replace("@backup", "@deposed/data/store") + " --recovery" + options),
                    "a mirror offers version",
                    "most current surviving node");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartIsAdvisedOnlyIfTheLogReplaysToTheVersionThatWasSealedBySize(boolean hasSameWrites) throws Exception {
        origin.stopNodes();
        createSurvivor("leader", tokenHash -> createFullVersionBatches(tokenHash, "bulk.example"));
        createSurvivor(
                "survivor",
                tokenHash -> createFullVersionBatches(tokenHash, hasSameWrites ? "bulk.example" : "other.example"));
        List<SealedVersion> versions = new ArrayList<>();
        try (OriginStateMachine machine = new OriginStateMachine(
                directory.resolve("leader/data/store"), readClusterSecret(), new RecordingListener(versions))) {
            LogReader.readEntries(
                    directory.resolve("leader/data/log"),
                    machine.getLastApplied().orElseThrow().index(),
                    (index, entry) -> {
                        if (entry != null) {
                            var _ = machine.apply(new LogPosition(1, index), entry);
                        }
                    });
        }

        CommandResult refusal = executeCommand(CONFIRMED_RESTORE.replace("@backup", "@survivor/data/store")
                + " --mirror " + startRootServer(versions.getLast()::root));

        OriginFixture.assertFails(refusal, hasSameWrites ? "override-gate" : "pass --recovery");
        assertThat(refusal.errors().contains("override-gate")).isEqualTo(hasSameWrites);
    }

    @Test
    void nextVersionExceedsThoseOfAnEarlierRestoreOnAFastClock() throws Exception {
        loseOriginAfterTakedown();
        runCommand(CONFIRMED_RESTORE);
        // A fast clock affects only the first version's number.
        try (StateStore store = StateStore.open(directory.resolve("restored/origin/data/store"))) {
            StateHead head = store.readHead();
            store.writeInitialState(
                    store.readControlState(),
                    head.version() + Duration.ofHours(25).toMillis(),
                    head.timestampMillis());
        }
        origin = startOrigin("restored");
        long highVersion = writeEdit("high", PUT.replace("shop", "high"), RESTORED_ADMIN);
        awaitMirror("first", highVersion);
        String lookup = "lookup --config @network/client.json --state @client-state --json shop.example";
        await().atMost(TIMEOUT)
                .until(() ->
                        Json.MAPPER.readTree(runCommand(lookup)).get("version").longValue() >= highVersion);
        origin.stopNodes();
        long lastVersion = mirrors.get("first").getReplica().getLatestVersion();

        runCommand(RESTORE.replace("@restored", "@second") + " --accept-data-loss");

        origin = startOrigin("second");
        long version = writeEdit("takedown", DELETE, " --config @second/admin.json");
        assertThat(version).isGreaterThan(lastVersion);
        awaitMirror("first", version);
        mirrors.get("first").close(Duration.ZERO);
        assertThat(runCommand(lookup)).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void purgeRequestAndMirrorQuotaSinceTheBackupAreKept() throws Exception {
        joinMirror("full", ADMIN);
        Random random = new Random(1);
        StringBuilder edits = new StringBuilder();
        for (int index = 0; index < 800; index++) {
            byte[] value = new byte[40_000];
            random.nextBytes(value);
            edits.append(OriginFixture.formatEdit(Operation.ofPut(
                    index + ".example", "score", Base64.getEncoder().encodeToString(value))));
        }
        Files.writeString(directory.resolve("large.jsonl"), edits);
        runCommand("write @large.jsonl" + ADMIN);
        runCommand("backup --output @backup" + ADMIN);
        mirrors.get("first").close(Duration.ZERO);
        Path configFile = directory.resolve("first/mirror.json");
        long quotaBytes = 36L << 20;
        JsonFiles.writeFile(
                configFile, JsonFiles.readFile(configFile, ObjectNode.class).put("disk_quota_bytes", quotaBytes));
        startMirror("first", Duration.ZERO);
        Callable<Boolean> hasQuota = () -> origin.admin.fetchOverview().mirrors().stream()
                .anyMatch(mirror -> mirror.enrolment() != null
                        && mirror.enrolment().diskQuotaBytes() == quotaBytes
                        && mirror.entry().shards().size() < mirror.entry().shardCount());
        await().atMost(TIMEOUT).until(hasQuota);
        long purgeVersion = origin.admin.requestPurge();
        awaitMirror("first", purgeVersion + 1);
        awaitMirror("full", purgeVersion + 1);
        origin.stopNodes();

        runCommand(CONFIRMED_RESTORE);

        try (StateStore store = StateStore.open(directory.resolve("restored/origin/data/store"));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            assertThat(PurgeRequest.readVersion(snapshot)).isEqualTo(purgeVersion);
        }
        origin = startOrigin("restored");
        await().atMost(TIMEOUT).until(hasQuota);
        mirrors.get("first").close(Duration.ZERO);
        startMirror("first", Duration.ZERO);
        // Several audit intervals, each of which can assign shards.
        await().atMost(TIMEOUT).during(Duration.ofSeconds(5)).until(hasQuota);
        runCommand("review spread --purged --wait 90 " + purgeVersion + RESTORED_ADMIN);
    }

    @Test
    void idsThatWereRemovedAfterTheBackupAreNotReused() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        String putAfterBackup = PUT.replace("10", "11");
        String putOfRemovedCompany = PUT.replace("shop", "other");
        writeEdit("puts", putAfterBackup + "," + putOfRemovedCompany, ADMIN);
        writeEdit("takedowns", DELETE + "," + DELETE.replace("10", "11"), ADMIN);
        runCommand("review takedown-company other.example" + ADMIN);
        awaitMirror(
                "first", parseVersion(runCommand("review add --allow-reused-id other.example --value fair" + ADMIN)));
        origin.stopNodes();
        runCommand(CONFIRMED_RESTORE);
        origin = startOrigin("restored");

        for (String put : List.of(PUT, putAfterBackup, putOfRemovedCompany)) {
            Files.writeString(directory.resolve("reuse.jsonl"), "{\"operations\": [" + put + "]}");
            assertThat(executeCommand("write @reuse.jsonl" + RESTORED_ADMIN).errors())
                    .as(put)
                    .contains("--allow-reused-id");
        }
    }

    @Test
    void reinstatementOfACompanyIsRecoveredUnlessATakedownFollowed() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        for (String company : List.of("reinstated.example", "removed.example")) {
            runCommand("review add " + company + " --id a --value old" + ADMIN);
            runCommand("review takedown-company " + company + ADMIN);
            runCommand("review add " + company + " --id b --value fair --allow-reused-id" + ADMIN);
            runCommand("review takedown " + company + " b" + ADMIN);
        }
        runCommand("review add removed.example --id c --value fair" + ADMIN);
        awaitMirror("first", parseVersion(runCommand("review takedown-company removed.example" + ADMIN)));
        origin.stopNodes();
        runCommand(CONFIRMED_RESTORE);
        origin = startOrigin("restored");

        runCommand("review add reinstated.example --id d --value new" + RESTORED_ADMIN);
        assertThat(executeCommand("review add removed.example --id d --value new" + RESTORED_ADMIN)
                        .errors())
                .contains("was taken down");
    }

    @Test
    void idFromBetweenTheBackupAndTheLossKeepsItsOutcome() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        long putVersion = writeEdit("put", PUT, ADMIN);
        writeEdit("takedown", DELETE, ADMIN);
        Files.writeString(directory.resolve("conditional.jsonl"), """
                {"preconditions": [{"company": "shop.example", "key": "review/11", "exists": true}], "operations": [%s]}
                """.formatted(PUT));
        String conditionalWrite = "write --id-prefix conditional @conditional.jsonl";
        assertThat(executeCommand(conditionalWrite + ADMIN).output()).contains("refused");
        awaitMirror("first", writeEdit("enabling", PUT.replace("10", "11").replace("defamatory", "fair"), ADMIN));
        origin.stopNodes();
        runCommand(CONFIRMED_RESTORE);
        origin = startOrigin("restored");

        assertThat(writeEdit("put", PUT, RESTORED_ADMIN)).isEqualTo(putVersion);
        assertThat(executeCommand(conditionalWrite + RESTORED_ADMIN).output()).contains("preconditions[0] is not met");
        Files.writeString(directory.resolve("other.jsonl"), "{\"operations\": [" + PUT + "]}");
        assertThat(executeCommand("write --id-prefix takedown @other.jsonl" + RESTORED_ADMIN)
                        .output())
                .contains("already used for a different transaction");

        awaitMirror("first", writeEdit("new", PUT.replace("10", "12").replace("defamatory", "later"), RESTORED_ADMIN));
        assertThat(lookUpOnRestoredOrigin()).contains("fair", "later").doesNotContain("defamatory");
    }

    @Test
    void restoreIsRefusedWhileTheOldOriginRunsOrSigns() throws Exception {
        SigningKey currentKey = rotateToKnownKey();
        runCommand("backup --output @backup" + ADMIN);
        writeSpec("other-run");

        for (String options : List.of("", " --accept-data-loss")) {
            assertThat(executeCommand(RESTORE + options).errors())
                    .contains("the old origin still runs", "backup verify");
        }
        origin.stopNodes();
        assertThat(executeCommand(RESTORE + " --mirror " + startSigner(currentKey))
                        .errors())
                .contains("the old origin still signs");
        assertThat(directory.resolve("restored")).isEmptyDirectory();
    }

    @Test
    void versionThatNoMirrorCompletesIsGivenUpOnlyExplicitly() throws Exception {
        SigningKey key = rotateToKnownKey();
        runCommand("backup --output @backup" + ADMIN);
        VersionHeader beforeEdit = getServedHeader("first");
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        awaitMirror("first", takedownVersion);
        origin.stopNodes();
        // No node has records that hash to the directory's root.
        SignedRoot incomplete = SignedRoot.sign(
                new VersionHeader(
                        beforeEdit.networkId(),
                        beforeEdit.keyEpoch(),
                        1_000_000,
                        System.currentTimeMillis(),
                        beforeEdit.bucketBits(),
                        beforeEdit.directoryRoot(),
                        beforeEdit.directoryRoot()),
                key);
        String restore = RESTORE + " --mirror " + startRootServer(() -> incomplete);

        for (String options : List.of("", " --min-version " + takedownVersion)) {
            assertThat(executeCommand(restore + options).errors())
                    .contains("version 1000000", "pass --discard-after-version");
        }
        runCommand(restore + " --discard-after-version " + mirrors.get("first").getServedVersion());

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastCompleteVersionIsAdvisedAndRecoveredAfterItsFallbackHasExpired(boolean restartsMirror) throws Exception {
        SigningKey key = rotateToKnownKey();
        loseOriginAfterTakedown();
        // After a restart, no version of the origin is still being applied.
        restartFirstMirror();
        Replica replica = mirrors.get("first").getReplica();
        long completeVersion = replica.getLatestVersion();
        publishVersionWithoutDeltas(replica, key);
        replica.activate(SignedRoot.sign(publishVersionWithoutDeltas(replica, key), key));
        publishVersionWithoutDeltas(replica, key);
        assertThat(getServedHeader("first").version()).isEqualTo(completeVersion + 2);
        if (restartsMirror) {
            restartFirstMirror();
        }

        String option = " --discard-after-version " + completeVersion;
        assertThat(executeCommand(CONFIRMED_RESTORE).errors().strip()).endsWith(option);
        runCommand(RESTORE + option);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void lastCompleteVersionBeforeARotationIsAdvisedAndRecovered() throws Exception {
        String option = " --discard-after-version " + loseOriginAfterIncompleteRotation(true);

        assertThat(executeCommand(CONFIRMED_RESTORE).errors().strip()).endsWith(option);
        runCommand(RESTORE + option);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void lowerVersionOfARotatedOutKeyIsRefusedUnlessItIsAnAncestor() throws Exception {
        String option = " --discard-after-version " + loseOriginAfterIncompleteRotation(false);

        OriginFixture.assertFails(executeCommand(RESTORE + option), "the nearest available version is");
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void lastCompleteVersionIsAdvisedAndRecoveredAfterItHasLeftTheWindow(boolean holdsAllShards, boolean restartsMirror)
            throws Exception {
        SigningKey key = rotateToKnownKey();
        loseOriginAfterTakedown();
        restartFirstMirror();
        Replica replica = mirrors.get("first").getReplica();
        String option = " --discard-after-version " + replica.getLatestVersion();
        publishVersionWithoutDeltas(replica, key);
        fillWindowWithEmptyVersions(holdsAllShards);
        if (restartsMirror) {
            restartFirstMirror();
        }

        assertThat(executeCommand(CONFIRMED_RESTORE).errors().strip()).endsWith(option);
        runCommand(RESTORE + option);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    @Test
    void lastCompleteVersionBeforeARotationIsAdvisedAfterItHasLeftTheWindow() throws Exception {
        String option = " --discard-after-version " + loseOriginAfterIncompleteRotation(true);
        fillWindowWithEmptyVersions(true);

        assertThat(executeCommand(CONFIRMED_RESTORE).errors().strip()).endsWith(option);
        runCommand(RESTORE + option);

        assertThat(startRestoredOriginAndLookUp()).contains("4.5").doesNotContain("defamatory");
    }

    /** Expected failure, for a known issue: no mirror has the manifests that link the version to key epoch 2. */
    @Test
    void lastCompleteVersionBeforeARotationIsAdvisedAfterEveryMirrorHasRestarted() throws Exception {
        String option = " --discard-after-version " + loseOriginAfterIncompleteRotation(true);
        fillWindowWithEmptyVersions(true);
        restartFirstMirror();

        String errors = executeCommand(CONFIRMED_RESTORE).errors().strip();

        assertThat(errors).contains("--discard-after-version");
        assertThrows(AssertionError.class, () -> assertThat(errors).endsWith(option));
    }

    @Test
    void afterARestoreNewMirrorsAndAuditsRejectTheOldSigner() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        spec = writeSpec("other-run");
        runCommand(RESTORE + " --accept-data-loss --recovery --supersede-running-origin");
        OriginCluster restored = startOrigin("restored");

        // The first mirror knows only the old origin, which still signs.
        awaitAuditResult("first", DirectoryEntry.Status.OFFLINE, restored);

        enrolMirror("new", RESTORED_ADMIN);
        restored.stopNodes();
        startMirror("new", Duration.ZERO);
        assertThat(mirrors.get("new").getReplica().getTrustChain().roots())
                .extracting(root -> root.getKeyEpoch())
                .containsExactly(1L, 2L);
    }

    @Test
    void auditsAndPollsAreNotCountedAsClientRequests() throws Exception {
        await().atMost(TIMEOUT)
                .until(() -> MetricSamples.parse(fetchFromMirror("first", "/metrics"))
                                .sumSeries("finchpost_lookups_total")
                        >= 2);
        fetchFromMirror("first", ReadPaths.ROOT);
        fetchFromMirror(
                "first",
                ReadPaths.LOOKUP + "?q="
                        + BinaryParameters.encode(
                                CompanyKeys.createPageQuery(RecordKey.hashPartition("shop.example"), 1)
                                        .encode()));

        await().atMost(TIMEOUT)
                .until(() -> fetchFromMirror("first", "/v1/status").matches("(?s).*\"client_request_count\" ?: ?1,.*"));
    }

    @Test
    void auditFailsAMirrorThatFollowsARotatedOutKey() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        spec = writeSpec("other-run");
        runCommand(RESTORE + " --accept-data-loss --supersede-running-origin");
        OriginCluster restored = startOrigin("restored");

        awaitAuditResult("first", DirectoryEntry.Status.OFFLINE, restored);

        assertThat(runCommand("admin mirrors" + RESTORED_ADMIN)).contains("key epoch 1");
    }

    @Test
    void mirrorRaisesAnAlertWhenTheOriginSignsASecondHistory() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        awaitMirror("first", writeEdit("takedown", DELETE, ADMIN));
        assertThat(fetchFromMirror("first", "/metrics")).doesNotContain("\nfinchpost_fork_detected 1");
        origin.stopNodes();

        // A single node has no peer that could reveal that its disk is old.
        Path data = directory.resolve("network/origin/data");
        DurableFiles.deleteRecursively(directory.resolve("run"));
        DurableFiles.deleteRecursively(data.resolve("store"));
        DurableFiles.deleteRecursively(data.resolve("log/ratis"));
        Files.move(directory.resolve("backup"), data.resolve("store"));
        origin.startNodes(spec);

        await().atMost(TIMEOUT)
                .until(() -> fetchFromMirror("first", "/metrics").contains("\nfinchpost_fork_detected 1"));
        assertThat(fetchFromMirror("first", "/v1/status")).contains("two different roots were signed");
    }

    @Test
    void originRaisesAnAlertWhenAClientSuppliesAConflictingRoot() throws Exception {
        SigningKey key = rotateToKnownKey();
        VersionHeader served = getServedHeader("first");
        OriginNode node = origin.nodes.get("origin");

        await().atMost(TIMEOUT).until(() -> {
            long version = node.getStatus().signedVersion();
            SignedRoot conflicting = SignedRoot.sign(
                    new VersionHeader(
                            served.networkId(),
                            served.keyEpoch(),
                            version,
                            served.timestampMillis(),
                            served.bucketBits(),
                            served.dataRoot(),
                            served.directoryRoot()),
                    key);
            transport.fetchResponse(HttpRequest.get("%s%s?q=x&min_version=%d&root=%s"
                    .formatted(
                            node.getUrl(),
                            ReadPaths.LOOKUP,
                            version,
                            BinaryParameters.encode(conflicting.getEncoded().array()))));
            return node.getStatus().fork() != null;
        });

        CommandResult status = executeCommand("origin status" + ADMIN);
        assertThat(status.output()).contains("ready; two different roots were signed");
        assertThat(status.exitCode()).isOne();
        runCommand("keys rotate --recovery" + ADMIN + OFFLINE_KEYS);
        await().atMost(TIMEOUT).until(() -> node.getStatus().fork() == null);
    }

    @Test
    void verificationRehearsesBesideTheRunningOriginAndFindsDamage() throws Exception {
        runCommand("backup --output @backups/daily" + ADMIN);
        long takedownVersion = writeEdit("takedown", DELETE, ADMIN);
        awaitMirror("first", takedownVersion);

        String output = runCommand("backup verify @backups/daily --spec @network.json");

        assertThat(output).contains("intact: 2 records", "match its signed root");
        assertThat(parseVersion(output.lines().toList().getLast())).isGreaterThanOrEqualTo(takedownVersion);
        assertThat(origin.admin.fetchOverview().trustRoots()).hasSize(1);

        try (StateStore store = StateStore.open(directory.resolve("backups/daily"));
                WriteTransaction transaction = store.records().beginTransaction()) {
            transaction.apply(TreeId.DATA, new Mutation.Delete(RecordKey.of("shop.example", "score")));
            transaction.commit(Durability.SYNC);
        }
        assertThat(executeCommand("backup verify @backups/daily").errors())
                .contains("damaged", "differs from its signed root");
        assertThat(MoreFiles.listFiles(directory.resolve("backups")))
                .containsExactly(directory.resolve("backups/daily"));
    }

    private ClusterSecret readClusterSecret() throws IOException {
        return ClusterSecret.readFile(directory.resolve("network/origin/cluster.secret"));
    }

    /** Copies the stopped node to {@code name}, and appends the entries that {@code entryFactory} returns for the admin's token hash. */
    private void createSurvivor(String name, Function<String, List<LogEntry>> entryFactory) throws IOException {
        Path source = directory.resolve("network/origin");
        Path target = directory.resolve(name);
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
        List<Long> indexes = new ArrayList<>();
        LogReader.readEntries(target.resolve("data/log"), 0, (index, _) -> indexes.add(index));
        long nextIndex = indexes.getLast() + 1;
        Path segmentFile = target.resolve("data/log/log_inprogress_" + nextIndex);
        try (StateStore store = StateStore.open(target.resolve("data/store"));
                SegmentedRaftLogOutputStream segment = new SegmentedRaftLogOutputStream(
                        segmentFile.toFile(), false, 32 << 20, 1 << 10, ByteBuffer.allocateDirect(8 << 20))) {
            String tokenHash = Iterables.getOnlyElement(
                            store.readControlState().credentials().values())
                    .tokenHash();
            for (LogEntry entry : entryFactory.apply(tokenHash)) {
                ByteString data = StateMachineAdapter.DATA_PREFIX.concat(ByteString.copyFrom(entry.encode()));
                segment.write(LogEntryProto.newBuilder()
                        .setIndex(nextIndex++)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(data))
                        .build());
            }
        }
    }

    /** Returns four entries of 5 MB, the last of which seals a version by size. */
    private static List<LogEntry> createFullVersionBatches(String tokenHash, String company) {
        Transaction put = Transaction.of(Operation.ofPut(company, "score", BULK_VALUE));
        return IntStream.range(0, 4)
                .<LogEntry>mapToObj(batchIndex -> new LogEntry.Transactions(
                        tokenHash,
                        IntStream.range(0, BULK_RECORD_COUNT)
                                .mapToObj(index -> EncodedTransaction.of(batchIndex + "-" + index, put))
                                .toList()))
                .toList();
    }

    private long readLastSealedVersion() throws Exception {
        List<byte[]> entries = new ArrayList<>();
        LogReader.readEntries(directory.resolve("network/origin/data/log"), 0, (_, entry) -> entries.add(entry));
        long lastVersion = 0;
        for (byte[] entry : entries) {
            if (entry != null && LogEntry.decode(entry) instanceof LogEntry.Seal seal) {
                lastVersion = Math.max(lastVersion, seal.proposerVersion() + 1);
            }
        }
        return lastVersion;
    }

    /** Returns the URL of a node that offers the backup's records as version 1,000,000. */
    private String startServerThatReplaysBackup(SigningKey stolenKey) throws IOException {
        VersionHeader served = getServedHeader("first");
        try (StateStore store = StateStore.open(directory.resolve("backup"));
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            SignedRoot forged = SignedRoot.sign(
                    new VersionHeader(
                            served.networkId(),
                            served.keyEpoch(),
                            1_000_000,
                            served.timestampMillis(),
                            served.bucketBits(),
                            snapshot.getTopTree(TreeId.DATA).getRootHash(),
                            served.directoryRoot()),
                    stolenKey);
            return startRootServer(() -> forged);
        }
    }

    /** After a power loss or a burst, a store is several versions behind its log. */
    private void replaceStoreWithBackup(String networkDirectory) throws IOException {
        Path store = directory.resolve(networkDirectory, "origin/data/store");
        DurableFiles.deleteRecursively(store);
        Files.move(directory.resolve("backup"), store);
    }

    /** Writes enough to the restored origin for seals by size. */
    private void writeBulkEdits() throws IOException {
        Files.writeString(
                directory.resolve("bulk.jsonl"),
                IntStream.range(0, BULK_TRANSACTION_COUNT)
                        .mapToObj(index -> OriginFixture.formatEdit(IntStream.range(0, BULK_RECORD_COUNT)
                                .mapToObj(id ->
                                        Operation.ofPut("bulk-" + index + ".example", "review/r" + id, BULK_VALUE))
                                .toArray(Operation[]::new)))
                        .collect(Collectors.joining()));
        runCommand("write @bulk.jsonl" + RESTORED_ADMIN);
    }

    private NetworkSpec writeSpec(String runtimeDirectoryName) throws IOException {
        return writeSpec(List.of(TestSpecs.createNodeSpec("origin", directory.resolve(runtimeDirectoryName))));
    }

    private NetworkSpec writeSpec(List<NodeSpec> origins) throws IOException {
        NetworkSpec created =
                TestSpecs.createNetworkSpec(origins, List.of(), true, new OriginSettings(100, 1_000, 1_000, null));
        JsonFiles.writeFile(directory.resolve("network.json"), created);
        return created;
    }

    private OriginCluster startOrigin(String networkDirectory) throws IOException {
        OriginCluster started = new OriginCluster(directory.resolve(networkDirectory));
        resources.register(started::close);
        return started.startNodes(spec);
    }

    private String startRestoredOriginAndLookUp() throws IOException {
        origin = startOrigin("restored");
        return lookUpOnRestoredOrigin();
    }

    private void joinMirror(String id, String adminOption) throws IOException {
        enrolMirror(id, adminOption);
        startMirror(id, Duration.ZERO);
        await().atMost(TIMEOUT).until(mirrors.get(id)::isSynced);
    }

    private void enrolMirror(String id, String adminOption) {
        enrolMirrorWithToken(
                id,
                runCommand("admin invite --operator volunteer" + adminOption).strip());
    }

    private void enrolMirrorWithToken(String id, String token) {
        int port = LoopbackPorts.findFreePort();
        runCommand(
                "mirror join %s --id %s --url http://127.0.0.1:%d --listen 127.0.0.1:%d --region europe --directory @%s --enrol-only"
                        .formatted(token, id, port, port, id));
    }

    private void startMirror(String id, Duration clockOffset) throws IOException {
        MirrorConfig config = MirrorConfig.readFile(directory.resolve(id).resolve("mirror.json"));
        mirrors.put(id, MirrorNode.start(config, runtime.withClock(Clock.offset(Clock.systemUTC(), clockOffset))));
    }

    private void restartFirstMirror() throws IOException {
        mirrors.get("first").close(Duration.ZERO);
        startMirror("first", Duration.ZERO);
        awaitMirror("first", 1);
    }

    /**
     * Returns the last version of key epoch 1, which two incomplete versions of epoch 2 follow.
     *
     * @param isAncestor whether the first manifest of epoch 2 has the hash of that version's manifest
     */
    private long loseOriginAfterIncompleteRotation(boolean isAncestor) throws Exception {
        SigningKey key = proposeKnownKey("");
        loseOriginAfterTakedown();
        JsonFiles.writeFile(
                MirrorConfig.readFile(directory.resolve("first/mirror.json")).resolvePath("trust.json"),
                Map.of("format", 1, "trust_roots", List.of(Files.readString(directory.resolve("next.trust")))));
        restartFirstMirror();
        Replica replica = mirrors.get("first").getReplica();
        VersionManifest complete = replica.getNewestManifest();
        publishVersionWithoutDeltas(replica, key, isAncestor ? complete.computeHash() : VersionManifest.NO_PREVIOUS);
        publishVersionWithoutDeltas(replica, key);
        return complete.getVersion();
    }

    /** Publishes the next version, which changes one bucket, and whose timestamp is over one fallback duration later. */
    private static VersionHeader publishVersionWithoutDeltas(Replica replica, SigningKey key) {
        return publishVersionWithoutDeltas(
                replica, key, replica.getNewestManifest().computeHash());
    }

    private static VersionHeader publishVersionWithoutDeltas(Replica replica, SigningKey key, Hash previousHash) {
        TopTree topTree = replica.getLatest().topTree();
        return publishNextVersion(
                replica, key, previousHash, topTree.withBucketHashes(Map.of(0, topTree.getRootHash())));
    }

    private void fillWindowWithEmptyVersions(boolean holdsAllShards) throws Exception {
        Replica replica = mirrors.get("first").getReplica();
        SigningKey key = KeyFiles.readKey(directory.resolve("online.key"));
        // A restarted mirror sets this when it applies its first version, and these versions bypass that code.
        replica.setHoldsAllShards(holdsAllShards);
        for (int index = 0; index < Replica.WINDOW_SIZE; index++) {
            Hash previousHash = replica.getNewestManifest().computeHash();
            replica.activate(SignedRoot.sign(
                    publishNextVersion(
                            replica, key, previousHash, replica.getLatest().topTree()),
                    key));
        }
    }

    private static VersionHeader publishNextVersion(
            Replica replica, SigningKey key, Hash previousHash, TopTree topTree) {
        VersionHeader previous = replica.getLatest().header();
        VersionHeader header = new VersionHeader(
                previous.networkId(),
                replica.getTrustRoot().getKeyEpoch(),
                previous.version() + 1,
                previous.timestampMillis() + Replica.MAX_FALLBACK_DURATION.toMillis() + 1,
                previous.bucketBits(),
                topTree.getRootHash(),
                previous.directoryRoot());
        replica.publish(header, topTree, replica.acquireLatestSnapshot());
        replica.offerManifest(VersionManifest.sign(
                header, previousHash, VersionSummary.EMPTY_DIGEST, List.of(ShardDelta.EMPTY_DIGEST), key));
        return header;
    }

    private void awaitMirror(String id, long version) {
        await().atMost(TIMEOUT).until(() -> mirrors.get(id).getServedVersion() >= version);
    }

    private static void awaitAuditResult(String id, DirectoryEntry.Status status, OriginCluster cluster) {
        // Shorter than the 60 s after which an audit fails for the age of a root.
        await().atMost(Duration.ofSeconds(45))
                .until(() -> cluster.admin.fetchOverview().mirrors().stream()
                        .anyMatch(mirror ->
                                mirror.entry().id().equals(id) && mirror.entry().status() == status));
    }

    private VersionHeader getServedHeader(String id) {
        return mirrors.get(id).getReplica().getServedRoot().header();
    }

    private SigningKey rotateToKnownKey() throws IOException {
        SigningKey key = proposeKnownKey("");
        runCommand("keys rotate --trust-root @next.trust --online-key @online.key" + ADMIN);
        await().atMost(TIMEOUT).until(() -> getServedHeader("first").keyEpoch() == 2);
        return key;
    }

    /** Writes the signed trust root of key epoch 2 to {@code next.trust}, and returns its online key. */
    private SigningKey proposeKnownKey(String options) throws IOException {
        String verifier =
                runCommand("keys generate --name online-2 --output @online.key").strip();
        runCommand("keys propose --client-config @network/client.json --offline-key @network/offline/offline-1.key"
                + " --output @next.trust --online-verifier " + verifier + options);
        runCommand("keys sign --offline-key @network/offline/offline-2.key @next.trust");
        return KeyFiles.readKey(directory.resolve("online.key"));
    }

    /** Returns the URL of a node that keeps signing the first mirror's present records under ever higher versions. */
    private String startSigner(SigningKey key) throws IOException {
        VersionHeader header = getServedHeader("first");
        return startRootServer(() -> SignedRoot.sign(
                new VersionHeader(
                        header.networkId(),
                        header.keyEpoch(),
                        System.currentTimeMillis(),
                        System.currentTimeMillis(),
                        header.bucketBits(),
                        header.dataRoot(),
                        header.directoryRoot()),
                key));
    }

    private String startRootServer(Callable<SignedRoot> rootSource) throws IOException {
        HttpServer server = HttpServer.create(ServerConfig.ofLoopback(0), directory.resolve("signer"), runtime);
        resources.register(server::close);
        server.getRouter()
                .get(
                        ReadPaths.ROOT,
                        TrafficClass.CLIENT,
                        Handler.ofBlocking(
                                runtime.getExecutor(),
                                _ -> Response.ofText(
                                        200, rootSource.call().getEncoded().toUtf8())));
        server.getRouter()
                .get(
                        ReadPaths.MANIFEST,
                        TrafficClass.CLIENT,
                        Handler.ofBlocking(
                                runtime.getExecutor(),
                                _ -> Response.ofText(200, fetchFromMirror("first", ReadPaths.MANIFEST))));
        server.start();
        return server.getLocalUrl();
    }

    /** Returns the responses for the root and the manifest between the backup and the takedown, by path. */
    private Map<String, Response> loseOriginAfterTakedown() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        awaitMirror("first", writeEdit("other", PUT.replace("shop", "other"), ADMIN));
        Map<String, Response> responses = new HashMap<>();
        for (String path : List.of(ReadPaths.ROOT, ReadPaths.MANIFEST)) {
            responses.put(path, Response.ofText(200, fetchFromMirror("first", path)));
        }
        awaitMirror("first", writeEdit("takedown", DELETE, ADMIN));
        origin.stopNodes();
        return responses;
    }

    /** Puts a proxy at the first mirror's URL, which forwards each request for which {@link #interceptor} returns null. */
    private void startMirrorProxy() throws IOException {
        int port = URI.create(mirrors.get("first").getUrl()).getPort();
        mirrors.get("first").close(Duration.ZERO);
        Path configFile = directory.resolve("first/mirror.json");
        String address = "127.0.0.1:" + LoopbackPorts.findFreePort();
        Files.writeString(configFile, Files.readString(configFile).replace("\"127.0.0.1:" + port, "\"" + address));
        HttpServer server = HttpServer.create(ServerConfig.ofLoopback(port), directory.resolve("proxy"), runtime);
        resources.register(server::close);
        Handler handler = Handler.ofBlocking(runtime.getExecutor(), request -> {
            Response intercepted = interceptor.apply(request.path());
            if (intercepted != null) {
                return intercepted;
            }
            String url = "http://" + address + request.path() + "?" + request.query();
            HttpResponse response = transport.fetchResponse(
                    request.method().equals("GET") ? HttpRequest.get(url) : HttpRequest.post(url, request.body()));
            return Response.ofBinary(response.body()).withStatus(response.status());
        });
        server.getRouter()
                .get(ReadPaths.ROOT, TrafficClass.CLIENT, handler)
                .get(ReadPaths.MANIFEST, TrafficClass.CLIENT, handler);
        server.getRouter().post("/v1/repair/{method}", TrafficClass.REPAIR, 1 << 20, handler);
        server.start();
        startMirror("first", Duration.ZERO);
    }

    /** Returns the version of the acknowledgement. */
    private long writeEdit(String idPrefix, String operation, String adminOption) throws IOException {
        Files.writeString(directory.resolve("edit.jsonl"), "{\"operations\": [" + operation + "]}");
        return parseVersion(runCommand("write --id-prefix " + idPrefix + " @edit.jsonl" + adminOption));
    }

    private static long parseVersion(String output) {
        return Long.parseLong(output.replaceFirst("(?s).*version\\D+(\\d+).*", "$1"));
    }

    private String fetchFromMirror(String id, String path) throws Exception {
        return fetchText(mirrors.get(id).getUrl() + path);
    }

    private String fetchText(String url) throws Exception {
        return transport.fetchResponse(HttpRequest.get(url)).getBodyText();
    }

    private String lookUpOnRestoredOrigin() throws IOException {
        ClientConfig config = JsonFiles.readFile(directory.resolve("restored/client.json"), ClientConfig.class);
        JsonFiles.writeFile(directory.resolve("lookup.json"), config.withNodes(config.origins(), List.of()));
        return runCommand("lookup --config @lookup.json --state @client-state --json shop.example");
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
