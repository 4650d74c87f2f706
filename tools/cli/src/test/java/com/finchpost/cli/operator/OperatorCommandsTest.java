package com.finchpost.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.cli.CommandResult;
import com.finchpost.consensus.Member;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.origin.OriginCluster;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.TestSpecs;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.collect.Sets;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/guides/operator.md and docs/guides/moderator.md on three origin nodes and a mirror. */
@Tag("integration")
class OperatorCommandsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final String ADMIN = " --config @network/admin.json";
    private static final String OFFLINE_KEYS =
            " --offline-key @network/offline/offline-1.key --offline-key @network/offline/offline-2.key";

    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private NetworkSpec spec;
    private OriginCluster origins;

    private MirrorNode mirror;

    @TempDir
    private Path directory;

    @BeforeEach
    void createNetwork() throws Exception {
        SigningKey mirrorKey = SigningKey.generate("mirror");
        int mirrorPort = LoopbackPorts.findFreePort();
        DirectoryEntry entry = new DirectoryEntry(
                "mirror",
                "europe",
                "http://127.0.0.1:" + mirrorPort,
                40,
                DirectoryEntry.Status.ONLINE,
                mirrorKey.getVerifierKey().toString(),
                "volunteer",
                16,
                IntStream.range(0, 16).boxed().toList());
        List<NodeSpec> nodes =
                Stream.of("a", "b", "c").map(this::createNodeSpec).toList();
        spec = TestSpecs.createNetworkSpec(nodes, List.of(entry), true, new OriginSettings(100, 1_000, 1_000, null));
        JsonFiles.writeFile(directory.resolve("network.json"), spec);
        Files.writeString(directory.resolve("records.jsonl"), """
                {"company": "shop.example", "key": "score", "value": "4.5"}
                {"company": "shop.example", "key": "review/10", "value": "defamatory"}
                """);
        runCommand("network create --spec @network.json --directory @network --import @records.jsonl");
        origins = new OriginCluster(directory.resolve("network")).startNodes(spec);

        ClientConfig client = JsonFiles.readFile(directory.resolve("network/client.json"), ClientConfig.class);
        JsonFiles.writeFile(directory.resolve("mirror-only.json"), client.withNodes(List.of(), client.mirrors()));
        KeyFiles.writeKey(directory.resolve("mirror").resolve(MirrorConfig.KEY_FILE_NAME), mirrorKey);
        mirror = MirrorNode.start(
                MirrorConfig.builder("mirror", "europe", directory.resolve("mirror"), client.decodeTrustRoot())
                        .origins(client.origins())
                        .server(ServerConfig.ofLoopback(mirrorPort))
                        .allowPrivateAddresses(true)
                        .build(),
                runtime);
        await().atMost(TIMEOUT)
                .until(() -> mirror.isSynced()
                        && executeCommand("origin status" + ADMIN).exitCode() == 0);
    }

    @AfterEach
    void stopNetwork() throws IOException {
        mirror.close(Duration.ZERO);
        origins.stopNodes();
        runtime.close();
    }

    @Test
    void clientConfigOmitsAnAliasOfAnOriginNode() throws Exception {
        String alias = spec.origins().getFirst().url().replace("127.0.0.1", "localhost");
        String invitation = origins.admin
                .createInvitation("other", 1, Instant.now().plusSeconds(600))
                .encodeToken();
        // A follower knows the invitation only once it has applied that entry.
        await().atMost(TIMEOUT)
                .untilAsserted(() -> runCommand("mirror join " + invitation
                        + " --enrol-only --id alias --region europe --directory @alias --url " + alias));

        await().atMost(TIMEOUT)
                .until(() -> !runCommand("admin client-config" + ADMIN).contains(alias));
        assertThat(runCommand("admin mirrors" + ADMIN)).contains("alias");
    }

    @Test
    void knownIssueClientConfigOmitsAnAliasThatIsUnreachableAtExport() throws Exception {
        String followerId = origins.findNode(false);
        String alias = origins.nodes.get(followerId).getUrl().replace("127.0.0.1", "localhost");
        String invitation = origins.admin
                .createInvitation("other", 1, Instant.now().plusSeconds(600))
                .encodeToken();
        origins.stopNode(followerId);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> runCommand("mirror join " + invitation
                        + " --enrol-only --id alias --region europe --directory @alias --url " + alias));
        await().atMost(TIMEOUT)
                .until(() -> runCommand("admin mirrors" + ADMIN)
                        .lines()
                        .anyMatch(line -> line.contains("alias") && line.contains("unreachable")));

        String clientConfig = runCommand("admin client-config" + ADMIN);

        origins.startNode(followerId);
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(runCommand("admin mirrors" + ADMIN)).contains("served by node"));
        assertThrows(AssertionError.class, () -> assertThat(clientConfig).doesNotContain(alias));
    }

    @Test
    void locatedRegionIsReplicatedAndExportedOnlyInFormat2() throws Exception {
        String region = spec.mirrors().getFirst().region();
        String locate = "admin locate-region " + region + ADMIN;
        assertThat(runCommand(locate + " --time-zone asia/calcutta")).contains("22.5,88.4");
        runCommand(locate + " --coordinates -33.9,151.2");
        Map.of(
                        locate + " --time-zone UTC", "--time-zone is 'UTC'",
                        locate + " --coordinates 1", "--coordinates is '1'",
                        locate + " --coordinates 151.2,-33.9", "latitude is 151.2",
                        "admin locate-region mistyped --coordinates 0,0" + ADMIN, "no node is in region 'mistyped'")
                .forEach((command, message) ->
                        assertThat(executeCommand(command).errors()).contains(message));
        origins.stopNodes();
        origins.startNodes(spec);

        assertThat(exportClientConfig(ADMIN).regions()).isEqualTo(Map.of(region, new Coordinates(-33.9, 151.2)));
        assertThat(exportClientConfig(ADMIN + " --format 1").format()).isOne();
        runCommand(locate + " --remove");
        assertThat(exportClientConfig(ADMIN).regions()).isEmpty();
    }

    private ClientConfig exportClientConfig(String options) {
        return Json.decode(runCommand("admin client-config" + options).getBytes(UTF_8), ClientConfig.class);
    }

    @Test
    void clientConfigOmitsDelistedMirrors() {
        String url = spec.mirrors().getFirst().url() + '"';
        assertThat(runCommand("admin client-config" + ADMIN)).contains(url);

        runCommand("admin delist-mirror mirror" + ADMIN);

        assertThat(runCommand("admin client-config" + ADMIN)).doesNotContain(url);
    }

    @Test
    void moderatorEditsReachTheMirrorAcrossKeyRotations() {
        assertThat(executeCommand("admin add-credential --output @network.json/unwritable moderator" + ADMIN)
                        .exitCode())
                .isOne();
        runCommand("admin add-credential --output @moderator.json moderator" + ADMIN);
        String moderator = " --config @moderator.json";
        String addedKey = runCommand("review add https://WWW.shop.example/ --value misspeled --score 4.6" + moderator)
                .split(" ", -1)[1];
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        awaitSpread(runCommand("review correct shop.example " + addedKey + " --value corrected" + moderator));
        assertThat(lookupOnMirror()).containsSubsequence("4.6", "corrected", "defamatory");

        runCommand("keys rotate --recovery" + ADMIN + OFFLINE_KEYS);
        awaitSpread(runCommand("review takedown shop.example Review/10" + moderator));
        assertThat(lookupOnMirror()).contains("corrected").doesNotContain("defamatory");
        assertThat(executeCommand("review takedown shop.example 10" + moderator).errors())
                .contains("has no 'review/10'");
        CommandResult mistyped = executeCommand("review takedown-company shpo.example" + moderator);
        assertThat(mistyped.exitCode()).isOne();
        assertThat(mistyped.errors()).contains("shpo.example had no score or review");
        assertThat(executeCommand("review add shop.example --value {\"rating\":5" + moderator)
                        .errors())
                .contains("invalid JSON", "nothing was changed");

        awaitSpread(runCommand("review takedown-company shop.example" + moderator));
        assertThat(lookupOnMirror()).contains("\"score\":null", "\"reviews\":[]");
        runCommand("admin revoke-credential moderator" + ADMIN);
        await().atMost(TIMEOUT)
                .until(() -> executeCommand("review takedown-company shop.example" + moderator)
                        .errors()
                        .contains("revoked"));
    }

    /** The text is random, so compression leaves it verbatim and a byte search can find it. */
    @Test
    void forcedPurgeErasesATakedownFromEveryDisk() throws Exception {
        byte[] randomBytes = new byte[600];
        new Random(1).nextBytes(randomBytes);
        String text = Base64.getEncoder().encodeToString(randomBytes);
        awaitSpread(runCommand("review add shop.example --id 01 --value " + text + ADMIN));
        assertThat(lookupOnMirror()).contains(text);
        // The page file holds only a short page uncompressed.
        String excerpt = text.substring(100, 124);
        awaitSpread(runCommand("review add short.example --id 01 --value " + excerpt + ADMIN));
        assertThat(runCommand("lookup --config @mirror-only.json --state @client-state --json short.example"))
                .contains(excerpt);
        runCommand("review takedown short.example 01" + ADMIN);
        long takedownVersion = parseVersion(runCommand("review takedown shop.example 01" + ADMIN));
        assertThat(listFilesContaining(text))
                .map(File::toString)
                .anyMatch(file -> file.contains("/ratis/"))
                .anyMatch(file -> file.matches(".*/mirror/.*store/.*"))
                .anyMatch(file -> file.matches(".*/mirror/.*pages/.*"));
        assertThat(executeCommand("review spread --purged " + takedownVersion + ADMIN)
                        .exitCode())
                .isOne();

        long purgeVersion = parseVersion(runCommand("admin purge" + ADMIN));

        assertThat(purgeVersion).isGreaterThanOrEqualTo(takedownVersion);
        assertThat(runCommand("review spread --purged --wait 90 " + purgeVersion + ADMIN))
                .contains("purged by 4 nodes");
        assertThat(listFilesContaining(text)).isEmpty();
        origins.stopNodes();
        origins = new OriginCluster(directory.resolve("network")).startNodes(spec);
        awaitSpread(runCommand("review takedown shop.example 10" + ADMIN));
        assertThat(runCommand("review spread --purged --wait 90 " + purgeVersion + ADMIN))
                .contains("purged by 4 nodes");
    }

    @Test
    void rollingRestartAndKeyRotationsUnderLoadFailNoWriteOrLookup() throws Exception {
        AtomicBoolean finished = new AtomicBoolean();
        Future<Integer> writer = runtime.getExecutor().submit(() -> {
            int editCount = 0;
            while (!finished.get()) {
                editCount++;
                runCommand("review correct shop.example 10 --value edit-" + editCount + " --score edit-" + editCount
                        + " --allow-any-value" + ADMIN);
            }
            return editCount;
        });
        await().atMost(TIMEOUT).until(() -> lookupOnMirror().contains("edit-"));
        Future<?> reader = runtime.getExecutor().submit(() -> {
            while (!finished.get()) {
                assertThat(lookupOnMirror())
                        .as("the score and the review of one transaction")
                        .containsPattern("(\"edit-\\d+\").*\\1");
            }
        });
        try {
            for (String id : List.of("a", "b", "c")) {
                OriginStatus before = origins.nodes.get(id).getStatus();
                origins.stopNode(id);
                if (before.leader()) {
                    assertThat(origins.nodes.values())
                            .as("an election began before the leader stopped")
                            .anyMatch(node ->
                                    node.getStatus().log().term() > before.log().term());
                }
                runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
                origins.startNode(id);
                await().atMost(TIMEOUT)
                        .until(() -> executeCommand("origin status" + ADMIN).exitCode() == 0);
            }
        } finally {
            finished.set(true);
        }
        reader.get();
        String lastValue = "\"edit-" + writer.get() + "\"";
        await().atMost(TIMEOUT).until(() -> lookupOnMirror().contains(lastValue));
    }

    @Test
    void restoreRollsForwardSoThatARemovedReviewStaysRemoved() throws Exception {
        runCommand("admin locate-region --coordinates 1,2 "
                + spec.mirrors().getFirst().region() + ADMIN);
        runCommand("backup --output @backup" + ADMIN);
        runCommand("keys rotate" + ADMIN + OFFLINE_KEYS);
        awaitSpread(runCommand("review add shop.example --id 01 --value after-backup" + ADMIN));
        Files.writeString(directory.resolve("current.json"), runCommand("admin client-config" + ADMIN));
        assertThat(lookupOnMirror()).contains("defamatory");
        long takedownVersion = parseVersion(runCommand("review takedown shop.example 10" + ADMIN));
        await().atMost(TIMEOUT).until(() -> mirror.getReplica().getLatestVersion() >= takedownVersion);
        origins.stopNodes();

        String onlineVerifier =
                runCommand("keys generate --name online-3 --output @online.key").strip();
        runCommand(
                "keys propose --client-config @current.json --offline-key @network/offline/offline-1.key --output @next.trust --online-verifier "
                        + onlineVerifier);
        String restore =
                "restore --backup @backup --spec @network.json --directory @restored --trust-root @next.trust --online-key @online.key";
        assertThat(executeCommand(restore).errors()).contains("1 trusted signatures, expected 2");
        runCommand("keys sign --offline-key @network/offline/offline-3.key @next.trust");
        runCommand(restore + " --min-version " + takedownVersion);
        long lastOldVersion = mirror.getReplica().getLatestVersion();
        origins.close();
        origins = new OriginCluster(directory.resolve("restored")).startNodes(spec);
        await().atMost(TIMEOUT)
                .until(() -> executeCommand("origin status --config @restored/admin.json")
                                .exitCode()
                        == 0);

        long version = parseVersion(
                runCommand("review add shop.example --id 02 --value after-restore --config @restored/admin.json"));
        assertThat(version).isGreaterThan(lastOldVersion);
        assertThat(exportClientConfig(" --config @restored/admin.json").regions())
                .containsValue(new Coordinates(1, 2));
        await().atMost(TIMEOUT).until(() -> mirror.getServedVersion() >= version);
        assertThat(lookupOnMirror()).contains("after-backup", "after-restore").doesNotContain("defamatory");
        assertThat(executeCommand("admin mirrors" + ADMIN).errors()).contains("unknown or revoked");
    }

    @Test
    void restoreWithoutAReachableMirrorNeedsConsentToDataLoss() throws Exception {
        runCommand("backup --output @backup" + ADMIN);
        origins.stopNodes();
        mirror.close(Duration.ZERO);
        String restore = "restore --backup @backup --spec @network.json --directory @restored" + OFFLINE_KEYS;

        assertThat(executeCommand(restore).errors()).contains("no mirror supplied");
        assertThat(runCommand(restore + " --accept-data-loss --min-key-epoch 1"))
                .contains("Recovered version");
    }

    @Test
    void replacementForTheLeaderFormsAMajorityWithOneOldNode() throws Exception {
        String leader = origins.findNode(true);
        JsonFiles.writeFile(directory.resolve("d.json"), createNodeSpec("d"));
        Future<String> replacement = runtime.getExecutor()
                .submit(() -> runCommand("origin replace --directory @network --node @d.json " + leader + ADMIN));
        await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("network/d/origin.json")));
        origins.startNode("d");
        assertThat(replacement.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).contains("Replaced " + leader + " with d");
        origins.stopNode(leader);
        await().atMost(TIMEOUT)
                .until(() -> executeCommand("origin status" + ADMIN).exitCode() == 0);

        String stoppedId = leader.equals("a") ? "b" : "a";
        OriginConfig stopped = OriginConfig.readFile(directory.resolve("network", stoppedId, "origin.json"));
        await().atMost(TIMEOUT)
                .until(() -> stopped.toLogConfig().members().stream()
                        .noneMatch(member -> member.id().equals(leader)));
        origins.stopNode(stoppedId);
        awaitSpread(runCommand("review takedown shop.example 10" + ADMIN));
        assertThat(lookupOnMirror()).contains("4.5").doesNotContain("defamatory");

        DurableFiles.deleteRecursively(stopped.getFiles().getDataDirectory());
        assertThat(stopped.toLogConfig().members())
                .extracting(Member::id)
                .containsExactlyInAnyOrderElementsOf(Sets.union(origins.nodes.keySet(), Set.of(stoppedId)));
        origins.startNode(stoppedId);
        await().atMost(TIMEOUT)
                .until(() -> executeCommand("origin status" + ADMIN).exitCode() == 0);
    }

    private void awaitSpread(String editOutput) {
        assertThat(runCommand("review spread --json --wait 90 " + parseVersion(editOutput) + ADMIN))
                .containsPattern("\"current\":\\[[^]]*\"[a-d]\"");
        await().atMost(TIMEOUT).until(() -> mirror.getServedVersion() >= parseVersion(editOutput));
    }

    private List<File> listFilesContaining(String text) throws IOException {
        List<File> matches = new ArrayList<>();
        for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
            try {
                // Closing a lock file would release the lock of this process, and lock files are empty or tiny.
                if (file.isFile()
                        && file.length() > 100
                        && Files.readString(file.toPath(), ISO_8859_1).contains(text.substring(100, 124))) {
                    matches.add(file);
                }
            } catch (NoSuchFileException _) {
                // Deleted since the listing.
            }
        }
        return matches;
    }

    private static long parseVersion(String editOutput) {
        return Long.parseLong(editOutput.substring(editOutput.lastIndexOf(' ')).strip());
    }

    private String lookupOnMirror() {
        return runCommand("lookup --config @mirror-only.json --state @client-state --json shop.example");
    }

    private String runCommand(String commandLine) {
        CommandResult execution = executeCommand(commandLine);
        assertThat(execution.exitCode()).as(execution.toString()).isZero();
        return execution.output();
    }

    private CommandResult executeCommand(String commandLine) {
        return CommandResult.runInDirectory(directory, commandLine);
    }

    private NodeSpec createNodeSpec(String id) {
        return TestSpecs.createNodeSpec(id, directory.resolve("run-" + id));
    }
}
