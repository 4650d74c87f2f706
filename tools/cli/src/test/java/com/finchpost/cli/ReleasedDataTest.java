package com.finchpost.cli;

import static com.finchpost.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.origin.OriginNode;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.journal.JournalPartitions;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.Replica;
import com.finchpost.server.NodeRuntime;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Opens the files that src/test/releases/create-fixture made with each release, and compares with its output. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.0-format-5"})
@Tag("integration")
class ReleasedDataTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final int BUCKET_BITS = 6;
    private static final int COMPANY_COUNT = 13;

    private final Closer resources = Closer.create();
    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));

    @TempDir
    private Path directory;

    @TempDir(factory = TmpfsFactory.class)
    private Path runtimeDirectory;

    @Parameter
    private String release = "";

    static final class TmpfsFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "finchpost-release");
        }
    }

    @BeforeEach
    void extractFixture() throws IOException {
        resources.register(runtime::close);
        ReleaseFixtures.extractFixture(release, directory, runtimeDirectory);
    }

    @AfterEach
    void stopNodes() throws IOException {
        resources.close();
    }

    @Test
    void networkContinuesWithItsRecordsOutcomesCredentialsAndKeys() throws Exception {
        startOrigins("network");
        List<NodeAddress> origins = readClientConfig().origins();
        Path adminFile = resolvePath("network/admin.json");
        try (AdminClient admin = new AdminClient(JsonFiles.readFile(adminFile, AdminConfig.class))) {
            // The replicated directory still has the fixture's ports.
            var members = admin.fetchOverview().members();
            admin.changeMembers(members, new AdminApi.Membership(members, origins), TIMEOUT);
            MirrorNode mirror = startMirror("mirror", runtime);
            await().atMost(TIMEOUT)
                    .until(() -> mirror.isSynced()
                            && runSuccessfully("admin", "mirrors", "--config", adminFile)
                                    .contains(mirror.getUrl()));
        }

        for (NodeAddress origin : origins) {
            assertThat(lookUpPages(origin)).as(origin.id()).isEqualTo(readPages("pages.jsonl"));
        }
        assertThat(runSuccessfully("write", "--config", resolvePath("moderator.json"), resolvePath("edits.jsonl")))
                .as("the original versions of repeated transaction ids")
                .isEqualTo(Files.readString(resolvePath("outcomes.jsonl")));
        // The log format rises by itself, after which edits are audited and name their companies.
        await().atMost(TIMEOUT).until(() -> {
            runSuccessfully("review", "add", "--config", adminFile, "shop-0.example", "--value=New.");
            return !runSuccessfully("audit", "--config", adminFile).isEmpty();
        });
        String export = runSuccessfully("export", "--config", adminFile);
        assertThat(export).contains("\"company\":\"shop-0.example\",\"key\":\"review/101\",\"value\":\"corrected\"");
        assertThat(export.contains("company_hash"))
                .as("companies without a name")
                .isEqualTo(!hasJournalsAndNames());
        assertThat(runSuccessfully("admin", "invitations", "--config", adminFile))
                .contains("volunteer");
        assertThat(runSuccessfully("keys", "rotate", "--config", adminFile, formatKeyOption(1), formatKeyOption(3)))
                .contains("Key epoch 3");
    }

    /** Reads the store without a node, which would repair what is missing. */
    @Test
    void mirrorStoreHoldsEveryValue() throws IOException {
        List<String> expected = new ArrayList<>();
        for (JsonNode page : readPages("pages.jsonl")) {
            expected.addAll(page.findValuesAsString("value"));
            if (page.hasNonNull("score")) {
                expected.add(page.get("score").asString());
            }
        }

        try (MerkleStore store =
                        MerkleStore.open(resolvePath("mirror/data/store"), StoreOptions.forMirror(BUCKET_BITS));
                StoreSnapshot snapshot = store.openSnapshot()) {
            Map<Boolean, List<String>> valuesByIsJournal = IntStream.range(0, 1 << BUCKET_BITS)
                    .boxed()
                    .flatMap(bucket -> snapshot.readRecords(TreeId.DATA, bucket).entrySet().stream())
                    .filter(record ->
                            JournalPartitions.isJournalPartition(record.getKey().partitionHash())
                                    || !IndexKeys.isDerived(record.getKey().sortKey()))
                    .collect(Collectors.partitioningBy(
                            record -> JournalPartitions.isJournalPartition(
                                    record.getKey().partitionHash()),
                            Collectors.mapping(record -> record.getValue().toUtf8(), Collectors.toList())));
            assertThat(valuesByIsJournal.get(false)).hasSize(192).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(valuesByIsJournal.get(true)).hasSize(hasJournalsAndNames() ? 5 : 0);
        }
    }

    @Test
    void backupRestores() throws IOException {
        runSuccessfully(
                "restore",
                "--accept-data-loss",
                "--min-key-epoch=1",
                "--backup=" + resolvePath("backup"),
                "--spec=" + resolvePath("network.json"),
                "--directory=" + resolvePath("restored"),
                formatKeyOption(1),
                formatKeyOption(2));
        startOrigins("restored");

        assertThat(lookUpPages(readClientConfig().origins().getLast())).isEqualTo(readPages("backup-pages.jsonl"));
    }

    @Test
    void isolatedNodesServeTheLastEditFromTheirMarkersAndTopTree() throws IOException {
        assumeThat(release).as("0.1.0 saved neither").isNotEqualTo("0.1.0");
        NodeRuntime pastRuntime = createPastRuntime();
        long version = readLastLine("outcomes.jsonl").get("version").asLong();

        try (MirrorNode mirror = startMirror("mirror", pastRuntime)) {
            await().atMost(TIMEOUT).until(() -> mirror.getServedVersion() >= version);
        }
        OriginNode origin = startOrigin(resolvePath("network/origin-1"), pastRuntime);
        await().atMost(TIMEOUT).until(() -> origin.getStatus().version() >= version);
    }

    @Test
    void isolatedPartialMirrorAnswersFromItsPageFile() throws Exception {
        assumeThat(release).as("the first fixture with a partial mirror").isGreaterThanOrEqualTo("0.6.0");
        MirrorNode mirror = startMirror("partial", createPastRuntime());
        Query query =
                CompanyKeys.createPageQuery(RecordKey.hashPartition("shop-1.example"), CompanyKeys.DEFAULT_PAGE_SIZE);
        URI url = URI.create(mirror.getUrl() + "/v1/lookup?q="
                + Base64.getUrlEncoder().withoutPadding().encodeToString(query.encode()));

        byte[] answer = await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> Resources.toByteArray(url.toURL()), body -> body.length > 0);

        assertThat(Answer.decode(answer).verifyProof(TreeId.DATA, query))
                .flatExtracting(RangeResult::records)
                .hasSize(2);
    }

    @Test
    void incompleteMirrorHasItsLastCompleteVersionInItsUndoLog() throws IOException {
        assumeThat(release).as("the first release with an undo log").isGreaterThanOrEqualTo("0.6.0");
        Replica replica = startMirror("incomplete", createPastRuntime()).getReplica();
        RecordKey removedKey = CompanyKeys.parseKey("shop-0.example", "review/102");
        int bucketIndex = removedKey.partitionHash().getBucketIndex(BUCKET_BITS);
        List<@Nullable Bytes> values = new ArrayList<>();

        await().atMost(TIMEOUT)
                .until(() -> Streams.stream(replica.getRepairVersions())
                        .anyMatch(version -> replica.readUndoBucket(
                                bucketIndex,
                                version.getBucketHash(TreeId.DATA, bucketIndex),
                                reader -> values.add(reader.getValue(TreeId.DATA, removedKey)))));

        assertThat(values).containsExactly(Bytes.ofUtf8("é 0 2 ".repeat(41)));
    }

    /** The clock of the returned runtime stands 10 s after the fixture's last lookup. */
    private NodeRuntime createPastRuntime() throws IOException {
        Instant signedAt =
                Instant.parse(readLastLine("pages.jsonl").get("signed_at").asString());
        return runtime.withClock(Clock.fixed(signedAt.plusSeconds(10), ZoneOffset.UTC));
    }

    private boolean hasJournalsAndNames() {
        return release.compareTo("0.5.0") >= 0;
    }

    private MirrorNode startMirror(String name, NodeRuntime nodeRuntime) throws IOException {
        MirrorNode mirror = MirrorNode.start(MirrorConfig.readFile(resolvePath(name + "/mirror.json")), nodeRuntime);
        resources.register(() -> mirror.close(Duration.ZERO));
        return mirror;
    }

    private OriginNode startOrigin(Path nodeDirectory, NodeRuntime nodeRuntime) throws IOException {
        OriginNode node = OriginNode.start(OriginConfig.readFile(nodeDirectory.resolve("origin.json")), nodeRuntime);
        resources.register(node::close);
        return node;
    }

    private void startOrigins(String networkDirectory) throws IOException {
        List<OriginNode> nodes = new ArrayList<>();
        for (NodeAddress origin : readClientConfig().origins()) {
            nodes.add(startOrigin(directory.resolve(networkDirectory, origin.id()), runtime));
        }
        await().atMost(TIMEOUT)
                .until(() -> nodes.stream().allMatch(node -> node.getStatus().ready()));
    }

    /** Uses a copy of the released client state without its saved directory, so that only {@code origin} is known. */
    private List<JsonNode> lookUpPages(NodeAddress origin) throws IOException {
        Path configFile = resolvePath("one-origin.json");
        JsonFiles.writeFile(configFile, readClientConfig().withNodes(List.of(origin), List.of()));
        Path stateDirectory = Files.createDirectory(resolvePath("state-" + origin.id()));
        try (var files = Files.newDirectoryStream(directory, "state.json*")) {
            for (Path file : files) {
                if (!file.endsWith("state.json.directory")) {
                    Files.copy(file, stateDirectory.resolve(file.getFileName()));
                }
            }
        }
        Path stateFile = stateDirectory.resolve("state.json");
        List<String> arguments = new ArrayList<>(
                List.of("lookup", "--config=" + configFile, "--state=" + stateFile, "--reviews=127", "--json"));
        IntStream.range(0, COMPANY_COUNT).forEach(index -> arguments.add("shop-" + index + ".example"));
        return parsePages(runSuccessfully(arguments.toArray()));
    }

    private JsonNode readLastLine(String fileName) throws IOException {
        return Json.MAPPER.readTree(Files.readAllLines(resolvePath(fileName)).getLast());
    }

    private List<JsonNode> readPages(String fileName) throws IOException {
        return parsePages(Files.readString(resolvePath(fileName)));
    }

    private static List<JsonNode> parsePages(String lines) {
        return lines.lines()
                .<JsonNode>map(
                        line -> Json.MAPPER.readValue(line, ObjectNode.class).retain("company", "score", "reviews"))
                .toList();
    }

    private ClientConfig readClientConfig() throws IOException {
        return JsonFiles.readFile(resolvePath("network/client.json"), ClientConfig.class);
    }

    private String formatKeyOption(int keyNumber) {
        return "--offline-key=" + resolvePath("network/offline/offline-" + keyNumber + ".key");
    }

    private Path resolvePath(String name) {
        return directory.resolve(name);
    }
}
