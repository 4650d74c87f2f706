package com.finchpost.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.setup.NetworkCreator;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.server.NodeRuntime;
import com.finchpost.store.Durability;
import com.finchpost.store.WriteTransaction;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.io.MoreFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Real origin nodes in this JVM, each with its own sockets and directory. */
public final class OriginCluster implements AutoCloseable {
    static final String NETWORK_ID = TestSpecs.NETWORK_ID;
    static final String COMPANY = "shop.example";
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final OriginSettings SETTINGS = new OriginSettings(50, 100, 400, null);
    static final String RECORDS = """
            {"company": "shop.example", "key": "score", "value": "4.5"}
            {"company": "shop.example", "key": "review/1", "value": "imported"}
            """;

    public final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    final HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
    public final NetworkFiles files;
    public final AdminConfig adminConfig;
    public final AdminClient admin;
    public final Map<String, OriginNode> nodes = new ConcurrentHashMap<>();

    /** Opens the network in {@code directory} without starting a node. */
    public OriginCluster(Path directory) throws IOException {
        files = new NetworkFiles(directory);
        adminConfig = JsonFiles.readFile(files.getAdminConfigFile(), AdminConfig.class);
        admin = new AdminClient(adminConfig);
    }

    static OriginCluster start(Path directory, int nodeCount) throws IOException {
        return start(directory, createSpec(nodeCount, SETTINGS, true));
    }

    public static OriginCluster start(Path directory, NetworkSpec spec) throws IOException {
        NetworkCreator.createNetwork(spec, directory, new ByteArrayInputStream(RECORDS.getBytes(UTF_8)), _ -> {});
        return new OriginCluster(directory).startNodes(spec);
    }

    static NetworkSpec createSpec(int nodeCount, OriginSettings settings, boolean allowPrivateAddresses) {
        List<NodeSpec> origins = IntStream.range(0, nodeCount)
                .mapToObj(index -> createNodeSpec("origin-" + index))
                .toList();
        return TestSpecs.createNetworkSpec(origins, List.of(), allowPrivateAddresses, settings);
    }

    static NodeSpec createNodeSpec(String id) {
        return TestSpecs.createNodeSpec(id, null);
    }

    public OriginCluster startNodes(NetworkSpec spec) throws IOException {
        for (NodeSpec node : spec.origins()) {
            startNode(node.id());
        }
        awaitReady();
        return this;
    }

    public void startNode(String id) throws IOException {
        startNode(id, Duration.ZERO);
    }

    void startNode(String id, Duration clockOffset) throws IOException {
        nodes.put(
                id, OriginNode.start(readConfig(id), runtime.withClock(Clock.offset(Clock.systemUTC(), clockOffset))));
    }

    public void stopNode(String id) throws IOException {
        nodes.remove(id).close();
    }

    OriginConfig readConfig(String id) throws IOException {
        return OriginConfig.readFile(files.getNodeFiles(id).getConfigFile());
    }

    void awaitReady() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(nodes.values())
                        .allSatisfy(
                                node -> assertThat(node.getStatus().problem()).isNull()));
    }

    public String findNode(boolean leader) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> nodes.keySet().stream()
                                .filter(id -> nodes.get(id).getStatus().leader() == leader)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** Leaves origin-2 of three nodes stopped, because the format rises once every node runs. */
    void restartMajorityInLogFormat(int logFormat) throws Exception {
        stopNodes();
        for (String id : List.of("origin-0", "origin-1", "origin-2")) {
            try (StateStore store = StateStore.open(files.getNodeFiles(id).getStoreDirectory());
                    WriteTransaction transaction = store.records().beginTransaction()) {
                LogFormat.write(transaction, logFormat);
                transaction.commit(Durability.SYNC);
            }
        }
        startNode("origin-0");
        startNode("origin-1");
        awaitReady();
    }

    HttpResponse sendGet(String id, String target) {
        return transport
                .send(HttpRequest.get(nodes.get(id).getUrl() + target).withTimeout(TIMEOUT))
                .join();
    }

    HttpResponse sendPost(String id, String path, String token, byte[] body) {
        return transport.send(createPost(id, path, token, body)).join();
    }

    /** Sends no guards, because tests put deleted keys again. */
    HttpResponse sendWrite(String id, String token, Transaction... transactions) {
        byte[] body = Json.encode(new WriteRequest(List.of(transactions)));
        return transport
                .send(createPost(id, WriteRequest.PATH, token, body).withHeader(Guard.HEADER, ""))
                .join();
    }

    private HttpRequest createPost(String id, String path, String token, byte[] body) {
        return HttpRequest.post(nodes.get(id).getUrl() + path, body)
                .withHeader("authorization", "Bearer " + token)
                .withTimeout(TIMEOUT);
    }

    /** Retries until every outcome is final, as the API requires of its callers. */
    List<WriteResult> writeTransactions(String id, Transaction... transactions) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> {
                            HttpResponse response = sendWrite(id, adminConfig.token(), transactions);
                            assertThat(response.status())
                                    .as(response.getBodyText())
                                    .isIn(200, 503);
                            return response.status() == 200
                                    ? Json.decode(response.body(), WriteResponse.class)
                                            .results()
                                    : List.<WriteResult>of();
                        },
                        results -> !results.isEmpty()
                                && results.stream()
                                        .noneMatch(result -> result.outcome() == WriteResult.Outcome.UNKNOWN));
    }

    long writeOperation(String id, Operation operation) {
        return writeTransactions(
                        id, Transaction.of(operation).withId(UUID.randomUUID().toString()))
                .getFirst()
                .version();
    }

    /** Returns the verified records of {@link #COMPANY} at {@code minVersion} or later. */
    Map<String, String> readCompany(String id, long minVersion) throws Exception {
        await().atMost(TIMEOUT).until(() -> nodes.get(id).getStatus().version() >= Math.max(1, minVersion));
        Query query = Query.of(KeyRange.ofPrefix(CompanyHost.hashCompany(COMPANY), "", Limits.MAX_QUERY_RECORDS));
        Answer answer = fetchAnswer(id, query);
        AcceptanceRules rules =
                new AcceptanceRules(new TrustState(readConfig(id).decodeTrustRoot(), null), Clock.systemUTC());
        rules.adoptChain(fetchTrustChain(id), answer.getRoot());
        VerifiedAnswer verified = rules.verifyAnswer(TreeId.DATA, query, answer);
        rules.acceptRoot(verified);
        return verified.results().getFirst().records().stream()
                .collect(Collectors.toMap(
                        leaf -> leaf.key().sortKey().toUtf8(),
                        leaf -> leaf.value().toUtf8()));
    }

    Answer fetchAnswer(String id, Query query) throws VerificationException {
        HttpResponse response = sendGet(id, "/v1/lookup?q=" + BinaryParameters.encode(query.encode()));
        assertThat(response.status()).isEqualTo(200);
        return Answer.decode(response.body());
    }

    TrustChain fetchTrustChain(String id) throws VerificationException {
        return TrustChain.decode(sendGet(id, "/v1/trust?after=1").body());
    }

    public void stopNodes() throws IOException {
        for (String id : List.copyOf(nodes.keySet())) {
            stopNode(id);
        }
    }

    @Override
    public void close() throws IOException {
        stopNodes();
        admin.close();
        runtime.close();
        for (Path child : MoreFiles.listFiles(files.directory())) {
            if (Files.exists(new NodeFiles(child).getConfigFile())) {
                DurableFiles.deleteRecursively(Path.of(
                        readConfig(child.getFileName().toString()).cluster().runtimeDirectory()));
            }
        }
    }
}
