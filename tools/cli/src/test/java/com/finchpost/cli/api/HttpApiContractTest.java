package com.finchpost.cli.api;

import static com.finchpost.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.cli.api.OpenApiDocument.Endpoint;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.InProcessNodes;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.replica.lookup.SectionBatch;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks docs/openapi.yaml and the alert rules against running nodes. */
@Tag("integration")
class HttpApiContractTest {
    private static final Path HOME = Path.of(System.getProperty("finchpost.home"));
    private static final OpenApiDocument DOCUMENT = new OpenApiDocument(HOME.resolve("docs/openapi.yaml"));
    private static final Dataset DATASET = new Dataset(1, 2000);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final Map<ClusterNode, Set<Endpoint>> routesByNode = new ConcurrentHashMap<>();
    private static final Queue<Exchange> successfulExchanges = new ConcurrentLinkedQueue<>();
    private static final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private static final InProcessNodes nodes = new InProcessNodes();

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static HttpTransport transport;

    private record Exchange(ClusterNode node, Endpoint endpoint, Request request, Response response) {}

    @BeforeAll
    static void startNodes() throws IOException {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                new ClusterSpec()
                        .mirrors(2)
                        .shields(1)
                        .mirrorCoverage(0.5)
                        .tls(true)
                        .dataset(DATASET));
        Path cappedFile = cluster.getNodeDirectory("mirror-0").getMirrorConfigFile();
        MirrorConfig capped = MirrorConfig.readFile(cappedFile);
        JsonFiles.writeFile(
                cappedFile,
                capped.toBuilder()
                        .server(capped.server().withMonthlyTrafficGb(100.0))
                        .build());
        nodes.startAll(cluster, node -> runtime.withHandlerDecorator(createRecorder(node)));
        transport = runtime.createTransport(cluster.getClientConfig().caCertificate(), AddressPolicy.ALLOW_PRIVATE);
    }

    @AfterAll
    static void stopNodes() throws IOException {
        nodes.close();
        cluster.close();
        runtime.close();
    }

    @Test
    void eachNodeRegistersExactlyTheDescribedRoutes() {
        assertThat(cluster.getNodes())
                .allSatisfy(node ->
                        assertThat(routesByNode.get(node)).containsExactlyInAnyOrderElementsOf(listEndpoints(node)));
    }

    @Test
    void requestsWithoutInputGetDescribedResponses() {
        for (ClusterNode node : cluster.getNodes()) {
            for (Endpoint endpoint : listEndpoints(node)) {
                String url = node.url() + endpoint.path().replaceAll("[{}]", "");
                HttpResponse response = sendRequest(
                        endpoint.method().equals("GET") ? HttpRequest.get(url) : HttpRequest.post(url, new byte[0]));

                DOCUMENT.checkResponse(
                        endpoint, response.status(), response.getHeader("content-type"), response.body());
                assertThat(response.status()).as(url).isNotEqualTo(500);
                assertThat(response.status() == 401).as(url).isEqualTo(DOCUMENT.requiresToken(endpoint));
            }
        }
    }

    @Test
    void everyOperationSucceedsWithTheDescribedRequestAndResponse() throws Exception {
        sendClientRequests();
        sendOperatorRequests();

        assertThat(successfulExchanges.stream().map(Exchange::endpoint).collect(toSet()))
                .containsAll(DOCUMENT.listEndpoints());
        for (Exchange exchange : successfulExchanges.toArray(Exchange[]::new)) {
            Response response = exchange.response();
            DOCUMENT.checkRequest(exchange.endpoint(), exchange.request());
            DOCUMENT.checkResponse(
                    exchange.endpoint(),
                    response.getStatus(),
                    response.getHeaders().get("content-type"),
                    response.getBody());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"format": 1, "latest_version": 1, "shard_count": 1}                           | required property
            {"format": 1, "latest_version": "1", "shard_count": 1, "shards": []}           | integer expected
            {"format": 1, "latest_version": 1, "shard_count": 1, "shards": [], "extra": 1} | additional properties
            """)
    void responseThatDiffersFromItsSchemaFailsTheCheck(String body, String expectedMessage) {
        assertThatThrownBy(() -> DOCUMENT.checkResponse(
                        new Endpoint("GET", "/v1/shards"), 200, "application/json", body.getBytes(UTF_8)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void everyMetricInTheAlertRulesIsExported() throws IOException {
        Set<String> selectors = Pattern.compile("finchpost_\\w+(\\{[^}]*})?")
                .matcher(Files.readString(HOME.resolve("packaging/prometheus/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .collect(toSet());

        await().atMost(TIMEOUT).untilAsserted(() -> {
            String metrics = fetchText("origin-0", "/metrics") + fetchText("mirror-0", "/metrics");
            assertThat(selectors)
                    .isNotEmpty()
                    .allMatch(selector ->
                            metrics.contains("\n" + selector + " ") || metrics.contains("\n" + selector + "{"));
        });
    }

    private static List<Endpoint> listEndpoints(ClusterNode node) {
        return DOCUMENT.listEndpoints(node.runsMirrorProgram() ? "MIRROR" : "ORIGIN");
    }

    private static void sendClientRequests() {
        runSuccessfully(
                "lookup",
                "--config=" + cluster.getNetworkFiles().getClientConfigFile(),
                "--state=" + directory.resolve("state.json"),
                DATASET.getCompany(1));
        runSuccessfully(
                "lookup",
                "--private",
                "--config=" + cluster.getNetworkFiles().getClientConfigFile(),
                "--state=" + directory.resolve("state.json"),
                DATASET.getCompany(1));
        String query = findExchange("GET", "/v1/lookup").request().query();
        // One of the two mirrors lacks the shard, and requests a section.
        fetchText("mirror-0", "/v1/lookup?" + query);
        fetchText("mirror-1", "/v1/lookup?" + query);
        fetchText("mirror-0", "/v1/directory?" + query);
        fetchText("mirror-0", "/v1/time?nonce=" + "A".repeat(43));
        fetchText("shield-0", "/v1/confirmed-root");
        for (String target : List.of(
                "/log/checkpoint",
                "/log/1/checkpoint",
                "/log/1/tile/0/000.p/1",
                new LogQuery(1, List.of()).formatTarget(),
                "/v1/log-entries?epoch=1&size=0")) {
            sendUntilSuccess(HttpRequest.get(cluster.getNode("mirror-0").url() + target));
        }
        assertThat(sendRequest(HttpRequest.get(cluster.getNode("mirror-0").url() + ForkProof.PATH))
                        .status())
                .isEqualTo(204);
        for (String target : Set.of(
                "/",
                "/healthz",
                "/readyz",
                "/metrics",
                "/v1/root",
                "/v1/manifest",
                "/v1/manifest-chain",
                "/v1/trust?after=0")) {
            fetchText("mirror-0", target);
        }
        for (ClusterNode node : cluster.getNodes()) {
            fetchText(node.id(), "/v1/status");
            fetchText(node.id(), "/v1/shards");
            assertThat(sendRequest(HttpRequest.get(node.url() + "/v1/fork-evidence"))
                            .status())
                    .isEqualTo(204);
        }
        for (String path : Set.of("/v1/lookup", "/v1/directory", "/v1/section")) {
            Exchange exchange = findExchange("GET", path);
            sendUntilSuccess(HttpRequest.post(
                    exchange.node().url() + path, exchange.request().query().getBytes(UTF_8)));
        }
        sendUntilSuccess(HttpRequest.post(
                cluster.getNode("mirror-0").url() + SectionBatch.PATH, new SectionBatch(1, List.of()).encode()));
        // An empty mirror has no ranges to match, but these requests have the same format.
        Exchange repair = findExchange("POST", "/v1/repair/records");
        for (String path : List.of("/v1/repair/matches", "/v1/repair/split-keys")) {
            sendUntilSuccess(HttpRequest.post(
                    repair.node().url() + path, repair.request().body()));
        }
        byte[] firstBucket = new ByteWriter()
                .writeU8(1)
                .writeLong(1)
                .writeVarint(0)
                .writeVarint(1)
                .toByteArray();
        sendUntilSuccess(HttpRequest.post(repair.node().url() + "/v1/repair/missing", firstBucket));
    }

    private static void sendOperatorRequests() throws Exception {
        NetworkFiles files = cluster.getNetworkFiles();
        String config = "--config=" + files.getAdminConfigFile();
        runSuccessfully("write", config, "--allow-missing", Files.writeString(directory.resolve("edits.jsonl"), """
                {"preconditions": [{"company": "a.example", "key": "score", "exists": false}], "operations": [\
                {"op": "put", "company": "a.example", "key": "score", "value": "5"},\
                {"op": "delete", "company": "a.example", "key": "review/1"},\
                {"op": "delete_company", "company": "b.example"}]}
                """));
        runSuccessfully(
                "write", config, "--reason=test", Files.writeString(directory.resolve("hashed.jsonl"), """
                {"operations": [{"op": "put", "company_hash": "%s", "key": "review/2", "value": "5"}]}
                """.formatted(
                                CompanyId.parse("c.example").formatHash())));
        runSuccessfully("diff", config, Files.writeString(directory.resolve("dump.jsonl"), """
                {"company": "c.example", "key": "review/1", "value": "text"}
                """));
        runSuccessfully("audit", config, "a.example");
        runSuccessfully("admin", "shards", "split", config, "16");
        runSuccessfully("admin", "shards", "cancel-split", config);
        assertThat(runSuccessfully("admin", "shards", "status", config)).startsWith("Shards: 16 (at most 512)");
        runSuccessfully("alias", "add", "contract-alias.example", "contract-target.example", config);
        assertThat(runSuccessfully("alias", "list", "contract-target.example", config))
                .isEqualTo("contract-alias.example contract-target.example\n");
        runSuccessfully("admin", "purge", config);
        fetchText("origin-0", "/v1/purge");
        sendRequest(HttpRequest.get(cluster.getNode("origin-0").url() + "/v1/admin/log-format")
                .withHeader(
                        "authorization", "Bearer " + cluster.getAdminConfig().token()));
        runSuccessfully(
                "mirror",
                "join",
                runSuccessfully("admin", "invite", config, "--operator=volunteer")
                        .strip(),
                "--id=joined",
                "--url=http://127.0.0.1:" + cluster.getNode("mirror-0").getPort(),
                "--region=europe",
                "--directory=" + directory.resolve("joined"),
                "--enrol-only");
        try (AdminClient client = new AdminClient(cluster.getAdminConfig())) {
            client.createCredential("temporary", Credential.Role.MODERATOR);
            client.createInvitation("unused", 1, Instant.now().plusSeconds(3600));
            AdminApi.Overview overview = client.fetchOverview();
            client.executeCommand(new OperatorCommand.RevokeCredential("temporary"));
            client.executeCommand(new OperatorCommand.RevokeInvitation(
                    overview.invitations().getFirst().getId()));
            client.executeCommand(new OperatorCommand.SetDelisted("joined", true, 0));
            client.executeCommand(new OperatorCommand.RevokeMirror("joined"));
            client.changeMembers(
                    overview.members(), new AdminApi.Membership(overview.members(), overview.origins()), TIMEOUT);
            client.overrideGate(
                    cluster.getNode("origin-0").url(), cluster.getNetworkFiles().readClusterSecret());
            client.downloadBackup(directory.resolve("backup"), (_, _) -> {});
        }
        Path archiverFile = directory.resolve("archiver.json");
        runSuccessfully(
                "archive", "init", config, "--archive=" + directory.resolve("archive"), "--output=" + archiverFile);
        try (Archiver archiver = Archiver.start(archiverFile, runtime)) {
            await().atMost(TIMEOUT).until(() -> archiver.getRestorablePosition().term() > 0);
        }
        runSuccessfully(
                "keys",
                "rotate",
                config,
                "--offline-key=" + files.getOfflineKeyFile(1),
                "--offline-key=" + files.getOfflineKeyFile(2));
    }

    private static Exchange findExchange(String method, String path) {
        return successfulExchanges.stream()
                .filter(exchange -> exchange.endpoint().equals(new Endpoint(method, path)))
                .reduce((_, later) -> later)
                .orElseThrow();
    }

    private static HandlerDecorator createRecorder(ClusterNode node) {
        return (route, handler) -> {
            Endpoint endpoint = new Endpoint(route.method(), route.path());
            routesByNode
                    .computeIfAbsent(node, _ -> ConcurrentHashMap.newKeySet())
                    .add(endpoint);
            return request -> handler.handle(request).thenApply(response -> {
                if (response.getStatus() < 300) {
                    successfulExchanges.add(new Exchange(node, endpoint, request, response));
                }
                return response;
            });
        };
    }

    private static String fetchText(String nodeId, String target) {
        return sendUntilSuccess(HttpRequest.get(cluster.getNode(nodeId).url() + target))
                .getBodyText();
    }

    private static HttpResponse sendUntilSuccess(HttpRequest request) {
        return await().atMost(TIMEOUT).until(() -> sendRequest(request), response -> response.status() == 200);
    }

    private static HttpResponse sendRequest(HttpRequest request) {
        return transport.send(request.withTimeout(TIMEOUT)).join();
    }
}
