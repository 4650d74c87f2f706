package com.finchpost.cli.rootlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.chaos.response.InterceptingTransport;
import com.finchpost.chaos.response.ResponseFault;
import com.finchpost.chaos.response.RootForgery;
import com.finchpost.cli.CommandResult;
import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.rootlog.RootLogStatus;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.mirror.rootlog.WitnessNode;
import com.finchpost.origin.OriginNode;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.origin.state.RootLogTable;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.TiledLog;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults of the log of roots on a running network: an origin node, two mirrors, a shield and three witnesses. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("integration")
class RootLogScenarioTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Dataset DATASET = new Dataset(1, 200);
    private static final String COMPANY = DATASET.getCompany(0);
    private static final String CONFIG = " --config @cluster/client.json";
    private static final String MONITOR = "monitor --once --evidence @fork.json" + CONFIG + " --directory @monitor";
    private static final String OFFLINE_KEYS =
            " --offline-key @cluster/offline/offline-1.key --offline-key @cluster/offline/offline-2.key";

    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private final HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
    private final Map<String, AutoCloseable> nodes = new LinkedHashMap<>();
    private final AtomicLong skippedMillis = new AtomicLong();
    private final Queue<String> clientUrls = new ConcurrentLinkedQueue<>();
    private volatile ResponseFault fault = ResponseFault.NONE;
    private LocalCluster cluster;

    @TempDir
    private Path directory;

    @BeforeEach
    void startNetwork() throws Exception {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                new ClusterSpec()
                        .origins(1)
                        .mirrors(2)
                        .shields(1)
                        .witnesses(3)
                        .originSettings(new OriginSettings(200, 200, 0, null))
                        .dataset(DATASET));
        startWitnesses();
        startOrigin(cluster.getNodeDirectory("origin-0").getOriginConfigFile());
        for (ClusterNode node : Iterables.concat(cluster.getMirrors(), cluster.getShields())) {
            MirrorNode mirror = MirrorNode.start(
                    MirrorConfig.readFile(cluster.getNodeDirectory(node.id()).getMirrorConfigFile()), runtime);
            nodes.put(node.id(), () -> mirror.close(Duration.ZERO));
            await().atMost(TIMEOUT).until(mirror::isSynced);
        }
    }

    @AfterEach
    void stopNetwork() throws Exception {
        for (AutoCloseable node : nodes.values()) {
            node.close();
        }
        cluster.close();
        transport.close();
        runtime.close();
    }

    @Test
    void clientDetectsOneForgedAnswerBetweenHonestOnesWithinTenMinutes() throws Exception {
        SigningKey stolenKey = readOnlineKey();
        AtomicLong forgedVersion = new AtomicLong();
        var fork = new CompletableFuture<ForkProof>();
        try (FinchpostClient client = openClient(fork::complete)) {
            assertThat(client.lookupCompany(COMPANY, 0).join().score()).isNotNull();
            fault = new ResponseFault() {
                @Override
                public byte[] rewriteBody(String path, byte[] body) throws VerificationException {
                    return path.equals(ReadPaths.LOOKUP)
                            ? forgeAbsence(Answer.decode(body).getRoot().header(), stolenKey)
                            : body;
                }
            };
            CompanyPage forged = client.lookupCompany(COMPANY, 0).join();
            forgedVersion.set(forged.version());
            fault = ResponseFault.NONE;
            assertThat(forged.score()).isNull();
            assertThat(client.lookupCompany(COMPANY, 0).join().score()).isNotNull();
            awaitLoggedEverywhere(1, client.getFloorVersion());
            assertThat(clientUrls).noneMatch(url -> url.contains(LogQuery.PATH));

            // The mirror of the lookups withholds its proof, so another node must supply it.
            skippedMillis.set(Duration.ofMinutes(4).toMillis());
            AtomicBoolean isFirstProof = new AtomicBoolean(true);
            fault = new ResponseFault() {
                @Override
                public byte[] rewriteBody(String path, byte[] body) {
                    return path.equals(LogQuery.PATH) && isFirstProof.getAndSet(false) ? new byte[0] : body;
                }
            };
            var _ = client.lookupCompany(COMPANY, 0).join();
            assertThat(fork).succeedsWithin(TIMEOUT);
        }

        assertThat(runCommand("verify @state.json.log-fork" + CONFIG))
                .contains("two roots for version " + forgedVersion);
        assertThat(executeCommand("lookup --state @state.json " + COMPANY + CONFIG)
                        .errors())
                .contains("conflicts with the network's public log");
    }

    @Test
    void thiefWhoGetsASecondLogCosignedIsExposedByTheOriginAndTheMonitor() throws Exception {
        assertThat(runCommand(MONITOR)).contains("Consistent");
        HttpRequest ofUnknownLog = HttpRequest.post(
                cluster.getWitnesses().getFirst().url() + WitnessRequest.PATH,
                Bytes.ofUtf8("old 0\n\nother.example\n5\n").array());
        assertThat(transport.fetchResponse(ofUnknownLog).status()).isEqualTo(404);
        stopNodes("origin-0");
        // All witnesses cosign one more entry than the origin has published.
        for (ClusterNode witness : cluster.getWitnesses()) {
            extendLogAtWitness(witness);
        }
        startOrigin(cluster.getNodeDirectory("origin-0").getOriginConfigFile());

        awaitOriginMetric("finchpost_origin_conflicting_witnesses", 3);
        awaitOriginMetric("finchpost_origin_missing_cosignatures", 2);
        CommandResult result = executeCommand(MONITOR);
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(runCommand("verify @fork.json" + CONFIG)).contains("two logs that differ");
        stopNodes(nodes.keySet().toArray(String[]::new));
        assertThat(executeCommand(MONITOR).exitCode()).isEqualTo(1);
        assertThat(executeCommand(MONITOR + " --from-key-epoch 0").exitCode()).isEqualTo(3);
    }

    @Test
    void receiptOfAnAliasProvesItsTarget() throws Exception {
        runCommand("alias add --config @cluster/admin.json alias.example " + COMPANY);
        await().atMost(TIMEOUT)
                .until(() -> runCommand("lookup --state @cli.json alias.example" + CONFIG)
                        .contains("is an alias"));

        String receipt = runCommand("lookup --state @cli.json --receipt @receipt.json alias.example" + CONFIG);

        assertThat(receipt).contains("alias.example is an alias of " + COMPANY, COMPANY + ": verified", "review/");
        assertThat(runCommand("verify @receipt.json" + CONFIG)).isEqualTo(receipt);
    }

    @Test
    void witnessOutageRotationAndRestoreThatLosesVersionsAreNoFork() throws Exception {
        String receipt = runCommand("lookup --state @cli.json --receipt @receipt.json --reviews 2 " + COMPANY + CONFIG);
        assertThat(receipt).contains("cosigned by witness-0, witness-1, witness-2", "review/");
        try (FinchpostClient client = openClient(_ -> {})) {
            stopNodes("witness-0", "witness-1");
            awaitOriginMetric("finchpost_origin_missing_cosignatures", 1);
            awaitLoggedEverywhere(1, client.lookupCompany(COMPANY, 0).join().version());
            assertThat(client.checkLog().join()).isEqualTo(new RootLogStatus(1, null));
            CommandResult duringOutage = executeCommand(MONITOR);
            assertThat(duringOutage.exitCode()).isZero();
            assertThat(duringOutage.errors()).contains("has 1 cosignatures, and the quorum is 2");

            startWitnesses();
            runCommand("keys rotate --config @cluster/admin.json" + OFFLINE_KEYS);
            await().atMost(TIMEOUT).until(() -> client.checkLog().join().equals(new RootLogStatus(0, null)));
            await().atMost(TIMEOUT).until(() -> fetchCheckpoint("origin-0", 2).isPresent());
            long backedUpSize = fetchCheckpoint("origin-0", 2).orElseThrow().size();
            runCommand("backup --output @backup --config @cluster/admin.json");
            await().atMost(TIMEOUT)
                    .until(() -> fetchCheckpoint("shield-0", 2)
                            .filter(checkpoint -> checkpoint.size() > backedUpSize + 10)
                            .isPresent());
            var _ = client.lookupCompany(COMPANY, 0).join();
            restoreOrigin();

            await().atMost(TIMEOUT)
                    .until(() -> fetchCheckpoint("shield-0", 3)
                            .filter(cluster.getClientConfig().witnesses()::hasQuorum)
                            .isPresent());
            assertThat(fetchCheckpoint("origin-0", 2).orElseThrow().size())
                    .isBetween(
                            backedUpSize,
                            fetchCheckpoint("shield-0", 2).orElseThrow().size());
            assertThat(fetchCheckpoint("origin-0", 1))
                    .isEqualTo(fetchCheckpoint("shield-0", 1))
                    .isPresent();
            awaitLoggedEverywhere(3, client.lookupCompany(COMPANY, 0).join().version());
            assertThat(client.checkLog().join().fork()).isNull();
            assertThat(runCommand(MONITOR + "-new")).contains("/log/3 has");
            awaitOriginMetric("finchpost_origin_conflicting_witnesses", 0);
        }
        assertThat(clientUrls)
                .filteredOn(url -> url.contains(LogQuery.PATH))
                .isNotEmpty()
                .noneMatch(url -> url.startsWith(cluster.getNode("origin-0").url()));

        stopNodes(nodes.keySet().toArray(String[]::new));
        assertThat(runCommand("verify @receipt.json" + CONFIG)).isEqualTo(receipt);
        assertThat(runCommand("verify @receipt.json --config @restored/client.json"))
                .isEqualTo(receipt);
        Files.writeString(
                directory.resolve("other.json"),
                Files.readString(directory.resolve("receipt.json")).replace(COMPANY, DATASET.getCompany(1)));
        assertThat(executeCommand("verify @other.json" + CONFIG).errors()).contains("is invalid");
        assertThat(executeCommand(MONITOR).exitCode()).isEqualTo(3);
    }

    /** Returns a valid proof of absence, for the version of {@code real}. */
    private static byte[] forgeAbsence(VersionHeader real, SigningKey key) {
        var header = new VersionHeader(
                real.networkId(),
                real.keyEpoch(),
                real.version(),
                real.timestampMillis(),
                0,
                TreeHashes.EMPTY_BUCKET,
                real.directoryRoot());
        return RootForgery.encodeAnswer(SignedRoot.sign(header, key), new byte[] {0, 1, 0});
    }

    /** Appends an entry to the log that {@code witness} has cosigned, with the tiles of the stopped origin. */
    private void extendLogAtWitness(ClusterNode witness) throws Exception {
        String networkId = cluster.getClientConfig().decodeTrustRoot().policy().networkId();
        long size = Checkpoint.decode(transport
                        .fetchResponse(
                                HttpRequest.get(witness.url() + WitnessRequest.formatCheckpointPath(networkId, 1)))
                        .body())
                .size();
        try (StateStore store = StateStore.open(getOriginFiles().getStoreDirectory());
                StoreSnapshot snapshot = store.records().openSnapshot()) {
            TiledLog log = new TiledLog(tile -> RootLogTable.readTile(snapshot, 1, tile));
            var _ = log.appendEntries(size, List.of(Bytes.ofUtf8("forged\n")));
            SigningKey key = OnlineSigner.of(
                            store.readControlState(),
                            ClusterSecret.readFile(getOriginFiles().getClusterSecretFile()))
                    .key();
            var request = new WitnessRequest(
                    size,
                    log.proveConsistency(size, size + 1),
                    Checkpoint.sign(networkId, 1, size + 1, log.computeRootHash(size + 1), key));
            assertThat(transport
                            .fetchResponse(HttpRequest.post(witness.url() + WitnessRequest.PATH, request.encode()))
                            .status())
                    .isEqualTo(200);
        }
    }

    private SigningKey readOnlineKey() throws IOException {
        runCommand("backup --output @stolen --config @cluster/admin.json");
        try (StateStore store = StateStore.open(directory.resolve("stolen"))) {
            return OnlineSigner.of(
                            store.readControlState(),
                            ClusterSecret.readFile(getOriginFiles().getClusterSecretFile()))
                    .key();
        }
    }

    private void restoreOrigin() throws Exception {
        stopNodes("origin-0");
        ClusterNode node = cluster.getNode("origin-0");
        OriginConfig config = OriginConfig.readFile(getOriginFiles().getConfigFile());
        var origin = new NodeSpec(
                node.id(),
                node.region(),
                node.url(),
                config.server(),
                config.cluster().listen(),
                null,
                null);
        JsonFiles.writeFile(
                directory.resolve("network.json"),
                Map.of(
                        "format",
                        1,
                        "network_id",
                        config.decodeTrustRoot().policy().networkId(),
                        "origins",
                        List.of(origin),
                        "allow_private_addresses",
                        true,
                        "peer_tls",
                        false,
                        "settings",
                        config.settings()));
        runCommand(
                "restore --backup @backup --spec @network.json --directory @restored --min-version 1" + OFFLINE_KEYS);
        startOrigin(new NetworkFiles(directory.resolve("restored"))
                .getNodeFiles(node.id())
                .getConfigFile());
    }

    private FinchpostClient openClient(Consumer<ForkProof> forkListener) throws IOException {
        var switchable = new ResponseFault() {
            @Override
            public String rewriteUrl(String url) {
                clientUrls.add(url);
                return url;
            }

            @Override
            public byte[] rewriteBody(String path, byte[] body) throws VerificationException {
                return fault.rewriteBody(path, body);
            }
        };
        return FinchpostClient.builder(cluster.getClientConfig())
                .stateFile(directory.resolve("state.json"))
                .transport(new InterceptingTransport(
                        runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE),
                        switchable,
                        InterceptingTransport.Listener.NONE))
                .skippedTime(skippedMillis::get)
                .forkListener(forkListener)
                .build();
    }

    private void awaitLoggedEverywhere(long keyEpoch, long version) {
        String target =
                new LogQuery(keyEpoch, List.of(new LogQuery.Item(version, TreeHashes.EMPTY_BUCKET))).formatTarget();
        for (ClusterNode node : cluster.getNodes()) {
            await().atMost(TIMEOUT)
                    .ignoreException(VerificationException.class)
                    .until(() -> LogProof.decode(transport
                                            .fetchResponse(HttpRequest.get(node.url() + target))
                                            .body())
                                    .listHeaders()
                                    .getFirst()
                                    .version()
                            >= version);
        }
    }

    private Optional<Checkpoint> fetchCheckpoint(String id, long keyEpoch) throws Exception {
        HttpResponse response = transport.fetchResponse(
                HttpRequest.get(cluster.getNode(id).url() + "/log/" + keyEpoch + "/checkpoint"));
        return response.status() == 200 ? Optional.of(Checkpoint.decode(response.body())) : Optional.empty();
    }

    private void awaitOriginMetric(String name, double expected) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.getProbe()
                                .fetchMetrics(cluster.getNode("origin-0"))
                                .join())
                        .containsEntry(name, expected));
    }

    private NodeFiles getOriginFiles() {
        return cluster.getNetworkFiles().getNodeFiles("origin-0");
    }

    private void startOrigin(Path configFile) throws IOException {
        nodes.put("origin-0", OriginNode.start(OriginConfig.readFile(configFile), runtime));
    }

    private void startWitnesses() throws IOException {
        for (ClusterNode witness : cluster.getWitnesses()) {
            if (!nodes.containsKey(witness.id())) {
                nodes.put(
                        witness.id(),
                        WitnessNode.start(
                                cluster.getNodeDirectory(witness.id()).getDataDirectory(),
                                cluster.getClientConfig(),
                                ServerConfig.ofLoopback(witness.getPort()),
                                runtime));
            }
        }
    }

    private void stopNodes(String... ids) throws Exception {
        for (String id : ids) {
            nodes.remove(id).close();
        }
    }

    @CanIgnoreReturnValue
    private String runCommand(String commandLine) {
        CommandResult result = executeCommand(commandLine);
        assertThat(result.exitCode()).as(result.toString()).isZero();
        return result.output();
    }

    private CommandResult executeCommand(String commandLine) {
        return CommandResult.runInDirectory(directory, commandLine);
    }
}
