package com.finchpost.cli.mirror;

import static com.finchpost.cli.CommandResult.runCommand;
import static com.finchpost.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.cli.CommandResult;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.JvmCommand;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.mirror.status.MirrorStatus;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.codec.Json;
import com.finchpost.server.NodeRuntime;
import com.finchpost.tools.cli.ToolCommands;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A volunteer's commands against a running network. */
@Tag("faults")
class VolunteerTest {
    @TempDir
    static Path clusterDirectory;

    private static LocalCluster cluster;
    private static NodeRuntime runtime;
    private static String token;

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private ClusterNode volunteer;
    private Path configFile;

    @BeforeAll
    static void startCluster() throws IOException {
        runtime = NodeRuntime.create();
        cluster = LocalCluster.create(
                clusterDirectory,
                new ClusterSpec()
                        .origins(1)
                        .mirrors(1)
                        .dataset(new Dataset(1, 2_000))
                        .originSettings(new OriginSettings(250, 500, 2_000, null)));
        cluster.startAll();
        token = runSuccessfully(
                        "admin",
                        "invite",
                        "--config",
                        cluster.getNetworkFiles().getAdminConfigFile(),
                        "--operator",
                        "volunteer",
                        "--mirrors",
                        20)
                .strip();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        runtime.close();
    }

    @BeforeEach
    void selectAddress() throws IOException {

        volunteer = new ClusterNode(
                "volunteer",
                ClusterNode.Role.MIRROR,
                "region-0",
                "http://127.0.0.1:" + LoopbackPorts.findFreePort(),
                Behavior.HONEST,
                "");
        configFile = directory.resolve("mirror.json");
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void joinedMirrorServesAndReturnsFromSigkillWithoutOldAnswers() throws Exception {
        writeScore("old");
        Process joined = startProcess(listJoinArguments());
        await().until(() ->
                runCommand("mirror", "status", "--config", configFile).exitCode() == 0);
        assertThat(runSuccessfully("mirror", "status", "--config", configFile))
                .contains("is serving", "online at " + volunteer.url(), "16 ready of 16 held");
        assertThat(Files.getPosixFilePermissions(directory.resolve("data/mirror.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(lookUpScore()).isEqualTo("old");
        assertThat(runCommand("mirror", "run", "--config", configFile).errors()).contains("another mirror is running");

        joined.destroyForcibly().waitFor();
        long newVersion = writeScore("new");
        await().until(() -> cluster.getProbe()
                        .fetchVersion(cluster.getMirrors().getFirst())
                        .join()
                        .orElse(0L)
                >= newVersion);
        Process restarted = startProcess(List.of("mirror", "run", "--config", configFile.toString()));

        assertThat(await().until(
                                () -> cluster.getProbe().fetchVersion(volunteer).join(), Optional::isPresent)
                        .orElseThrow())
                .isGreaterThanOrEqualTo(newVersion);
        assertThat(lookUpScore()).isEqualTo("new");
        restarted.destroy();
        await().until(() -> !restarted.isAlive());
        assertThat(runCommand("mirror", "status", "--config", configFile).errors())
                .contains("is not running");
    }

    @Test
    void editedConfigurationUpdatesTheDirectoryAndAnUnreachableUrlIsExplained() throws IOException {
        MirrorConfig enrolled = enrolMirror();
        // The mirror has no routes under this path.
        String wrongUrl = volunteer.url() + "/wrong";

        try (MirrorNode node =
                MirrorNode.start(enrolled.toBuilder().url(wrongUrl).build(), runtime)) {
            await().until(() -> node.getStatus().problems().stream()
                    .anyMatch(problem ->
                            problem.code().equals("offline") && problem.cause().contains(wrongUrl)));
            assertThat(new String(
                            cluster.getProbe().fetchPath(volunteer, "/").join().orElseThrow(), UTF_8))
                    .contains(wrongUrl, "firewall");
        }
    }

    @Test
    void otherFilesCountAgainstTheDiskQuota() throws IOException {
        try (MirrorNode node = MirrorNode.start(enrolMirror("--disk-quota", "1GB"), runtime);
                var sparseLog = new RandomAccessFile(
                        directory.resolve("data/mirror.log").toFile(), "rw")) {
            await().until(node::isSynced);
            assertThat(node.getStatus().storage().heldShards()).hasSize(16);

            sparseLog.setLength(990_000_000);

            awaitProblem(node, "disk_quota");
            assertThat(node.getStatus().storage().heldShards()).hasSizeLessThan(16);
            await().until(() -> node.getStatus().directoryEntry().shards().size() < 16);
        }
    }

    @Test
    void wrongClockIsExplained() throws IOException {
        try (MirrorNode node = MirrorNode.start(
                enrolMirror(), runtime.withClock(Clock.offset(Clock.systemUTC(), Duration.ofMinutes(2))))) {
            awaitProblem(node, "clock");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--disk-quota=8, is not a size with a unit",
        "--disk-quota=1MB, expected at least 500MB",
        "--id=My_Mirror, id 'My_Mirror' must match",
        "--certificate=chain.pem, must be given together",
        "--listen=8443, listen must have the form host:port",
        "--uplink-mbps=0, uplink_mbps must be positive"
    })
    void badOptionIsNamedAndChangesNothing(String option, String expectedMessage) {
        CommandResult result =
                runCommand(listJoinArguments("--enrol-only", option).toArray());

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.errors()).contains(expectedMessage).doesNotContain(token);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void invalidCertificateFailsBeforeTheEnrolment(@TempDir Path otherDirectory) throws IOException {
        Path file = Files.createFile(otherDirectory.resolve("empty.pem"));

        CommandResult result = runCommand(
                "mirror",
                "join",
                token,
                "--url=" + volunteer.url().replace("http", "https"),
                "--region=region-0",
                "--directory=" + directory,
                "--certificate=" + file,
                "--certificate-key=" + file,
                "--enrol-only");

        assertThat(result.errors()).contains(file + " has no PEM certificate");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void tokenWithInvisibleCharactersEnrolsAndAMistypedRegionIsNamed() {
        String output = runSuccessfully(
                "mirror",
                "join",
                "\uFEFF" + token + "\u00A0\r\n",
                "--url=" + volunteer.url(),
                "--region=regoin-0",
                "--directory=" + directory,
                "--enrol-only");

        assertThat(output).contains("lists the regions [region-0]", "--region regoin-0");
    }

    @Test
    void operatorAndVolunteerSeeTheCurrentCauseOfFailedAudits() throws IOException {
        volunteer = new ClusterNode(
                "volunteer", ClusterNode.Role.MIRROR, "region-0", volunteer.url() + "/wrong", Behavior.HONEST, "");
        MirrorConfig config = enrolMirror("--id=misrouted");
        await().untilAsserted(
                        () -> assertThat(runAdmin("mirrors").output()).containsPattern("misrouted .* unreachable"));

        try (MirrorNode node = MirrorNode.start(config, runtime)) {
            await().untilAsserted(
                            () -> assertThat(runAdmin("mirrors").output()).containsPattern("misrouted .* status 404"));
            await().untilAsserted(() -> assertThat(node.getStatus().problems())
                    .anyMatch(problem -> problem.cause().contains("lookup ended with status 404")));
        }
    }

    private static CommandResult runAdmin(String... arguments) {
        return runCommand(Stream.of(
                        List.of("admin"),
                        List.of(arguments),
                        List.of("--config=" + cluster.getNetworkFiles().getAdminConfigFile()))
                .flatMap(List::stream)
                .toArray());
    }

    private static ConditionFactory await() {
        return Awaitility.await().atMost(Duration.ofMinutes(2));
    }

    private static void awaitProblem(MirrorNode node, String code) {
        await().untilAsserted(() -> assertThat(node.getStatus().problems())
                .extracting(MirrorStatus.Problem::code)
                .contains(code));
    }

    private MirrorConfig enrolMirror(String... options) throws IOException {
        runSuccessfully(Stream.concat(listJoinArguments(options).stream(), Stream.of("--enrol-only"))
                .toArray());
        return MirrorConfig.readFile(configFile);
    }

    private List<String> listJoinArguments(String... options) {
        return Stream.concat(
                        Stream.of(
                                "mirror",
                                "join",
                                token,
                                "--url",
                                volunteer.url(),
                                "--region",
                                volunteer.region(),
                                "--directory",
                                directory.toString()),
                        Stream.of(options))
                .toList();
    }

    private Process startProcess(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(JvmCommand.buildCommand(
                List.of("-Xmx256m", "-Djava.io.tmpdir=" + directory), List.of(ToolCommands.class.getName())));
        command.addAll(arguments);
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output.txt").toFile())
                .start());
        return processes.getLast();
    }

    private long writeScore(String score) throws IOException {
        Path edits = Files.writeString(directory.resolve("edits.jsonl"), """
                {"operations": [{"op": "put", "company": "shop.example", "key": "score", "value": "%s"}]}
                """.formatted(score));
        return Json.MAPPER
                .readTree(runSuccessfully(
                        "write", "--config", cluster.getNetworkFiles().getAdminConfigFile(), edits))
                .get("version")
                .asLong();
    }

    /** Uses a client whose only configured node is the volunteer's mirror. */
    private String lookUpScore() throws IOException {
        Path clientFile = directory.resolve("client.json");
        JsonFiles.writeFile(clientFile, cluster.getClientConfig().withNodes(List.of(), List.of(volunteer.toAddress())));
        return Json.MAPPER
                .readTree(runSuccessfully("lookup", "--config", clientFile, "--json", "shop.example"))
                .get("score")
                .asString();
    }
}
