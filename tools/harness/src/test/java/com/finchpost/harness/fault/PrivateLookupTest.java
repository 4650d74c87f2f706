package com.finchpost.harness.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.ClientBuilder;
import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.NetworkProfile;
import com.finchpost.client.oblivious.PrivateFetcher;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.selection.SearchFailedException;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.InProcessNodes;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.oblivious.GatewaySecret;
import com.finchpost.protocol.oblivious.ObliviousExchange;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.server.Handler;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records every request and response at every node of a real network while a client looks up privately. */
@Tag("integration")
class PrivateLookupTest {
    private static final Dataset DATASET = new Dataset(1, 2000);
    private static final InetAddress CLIENT_ADDRESS = InetAddress.ofLiteral("127.0.0.77");
    private static final String RELAY_ROUTE = PrivateLookup.RELAY_PATH + "{gateway}";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** {@code response} is pending while the handler runs. */
    private record Exchange(String nodeId, String route, Request request, CompletableFuture<Response> response) {
        boolean isFromClient() {
            return request.clientAddress().equals(CLIENT_ADDRESS);
        }
    }

    private interface Fault {
        CompletableFuture<Response> handleRequest(Request request, Handler honest) throws Exception;
    }

    private static final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private static final Map<String, Behavior> behaviorsByNode = new ConcurrentHashMap<>();
    private static final Map<String, Fault> faultsByRoute = new ConcurrentHashMap<>();
    private static final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private static final InProcessNodes nodes = new InProcessNodes();

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    private final Queue<AttemptException> failures = new ConcurrentLinkedQueue<>();

    @BeforeAll
    static void startNodes() throws IOException {
        cluster = LocalCluster.create(
                directory,
                new ClusterSpec()
                        .origins(1)
                        .mirrors(4)
                        .regions(1)
                        .mirrorCoverage(0.25)
                        .dataset(DATASET)
                        .originSettings(new OriginSettings(200, 200, 0, null)));
        nodes.startAll(cluster, node -> runtime.withHandlerDecorator(createRecorder(node)));
    }

    @AfterAll
    static void stopNodes() throws IOException {
        nodes.close();
        cluster.close();
        runtime.close();
    }

    @BeforeEach
    void resetNodes() {
        behaviorsByNode.clear();
        faultsByRoute.clear();
        exchanges.clear();
    }

    /** In every test, whatever fails. */
    @AfterEach
    void checkThatNoQueryWasSentDirectly() {
        assertThat(exchanges.stream().filter(Exchange::isFromClient).map(Exchange::route))
                .isNotEmpty()
                .isSubsetOf(RELAY_ROUTE, ReadPaths.DIRECTORY, ReadPaths.TIME, ReadPaths.ROOT);
    }

    @Test
    void relayLearnsNoCompanyAndGatewayNoClient() throws Exception {
        List<String> companies = Stream.concat(
                        IntStream.range(0, 60).mapToObj(DATASET::getCompany),
                        IntStream.range(0, 20).mapToObj(index -> "absent-" + "x".repeat(index) + ".example"))
                .toList();
        int sectionCount = 0;
        List<Exchange> relayed = new ArrayList<>();
        try (FinchpostClient client = createBuilder().build()) {
            for (String company : companies) {
                exchanges.clear();
                CompanyPage page = client.lookupCompany(company, 0).join();

                assertThat(page.score() == null).isEqualTo(company.startsWith("absent-"));
                Hash partitionHash = CompanyId.parse(company).partitionHash();
                List<Exchange> relayExchanges = listExchanges(RELAY_ROUTE);
                // A hedge makes a second mirror a relay, which the first pair may ask for a section.
                if (relayExchanges.size() == 1) {
                    checkRelayIsBlind(relayExchanges.getFirst().nodeId(), partitionHash);
                    sectionCount += listExchanges("/v1/section").size();
                }
                for (Exchange exchange : listExchanges(PrivateLookup.GATEWAY_PATH)) {
                    checkGatewayIsBlind(exchange, companies);
                }
                relayed.addAll(relayExchanges);
            }
        }

        assertThat(sectionCount).as("lookups that the gateway forwarded").isGreaterThan(10);
        assertThat(relayed).hasSizeGreaterThanOrEqualTo(companies.size()).allSatisfy(exchange -> {
            assertThat(exchange.request().query()).isEmpty();
            assertThat(exchange.request().body()).hasSize(256 + ObliviousExchange.REQUEST_OVERHEAD_BYTES);
            assertThat(exchange.response().join().getBody()).hasSize(4096 + ObliviousExchange.RESPONSE_OVERHEAD_BYTES);
        });
    }

    @Test
    void repeatedLookupsShareNoCiphertextBlock() throws IOException {
        try (FinchpostClient client = createBuilder().build()) {
            for (int count = 0; count < 10; count++) {
                var _ = client.lookupCompany(DATASET.getCompany(0), 0).join();
            }
        }

        // The first 7 bytes of a request name the key and the cipher suite.
        assertThat(listExchanges(RELAY_ROUTE).stream()
                        .flatMap(exchange -> Stream.of(
                                exchange.request().body(),
                                exchange.response().join().getBody()))
                        .flatMap(body -> IntStream.range(0, (body.length - 7) / 16)
                                .mapToObj(index -> new String(body, 7 + 16 * index, 16, ISO_8859_1))))
                .hasSizeGreaterThan(1000)
                .doesNotHaveDuplicates();
    }

    @Test
    void pagesBatchesAndFiltersArePrivateAndPadded() throws IOException {
        String company = DATASET.getCompany(0);
        try (FinchpostClient client = createBuilder().build()) {
            CompanyPage first = client.lookupCompany(company, 20).join();

            assertReviews(first, 0);
            assertReviews(client.lookupPage(company, 20, first.cursor()).join(), 20);
            assertThat(client.lookupCompanies(
                                    IntStream.range(0, 64)
                                            .mapToObj(DATASET::getCompany)
                                            .toList(),
                                    1)
                            .join())
                    .hasSize(64)
                    .allMatch(page -> page.score() != null);
            assertThat(client.lookupFiltered(company, new ReviewFilter(1, null), 5, null)
                            .join()
                            .page()
                            .reviews())
                    .hasSize(5)
                    .allMatch(review -> review.value().contains("\"rating\":1,"));
        }

        assertThat(listExchanges(RELAY_ROUTE)).allSatisfy(exchange -> {
            assertThat(Integer.bitCount(exchange.request().body().length - ObliviousExchange.REQUEST_OVERHEAD_BYTES))
                    .isOne();
            assertThat(Integer.bitCount(
                            exchange.response().join().getContentLength() - ObliviousExchange.RESPONSE_OVERHEAD_BYTES))
                    .isOne();
        });
    }

    /** Two honest mirrors are left, and each client starts at a random pair. */
    @ParameterizedTest
    @EnumSource(names = {"TAMPER", "OMIT", "FORGE_ABSENCE", "LIE_TO_CLIENTS", "ENDLESS"})
    void honestPairIsFoundAmongLiars(Behavior behavior) {
        behaviorsByNode.put("mirror-0", behavior);
        behaviorsByNode.put("mirror-1", behavior);

        await().atMost(TIMEOUT).pollInSameThread().until(() -> {
            try (FinchpostClient client = createBuilder().build()) {
                assertReviews(client.lookupCompany(DATASET.getCompany(0), 20).join(), 0);
            }
            return !failures.isEmpty();
        });
    }

    /** The client knows one relay. Without the untried gateways, its second failure would end the search. */
    @ParameterizedTest
    @ValueSource(ints = {424, 429})
    void lastGatewayOfARelayIsReached(int status) throws IOException {
        Set<String> gatewayIds = ConcurrentHashMap.newKeySet();
        faultsByRoute.put(RELAY_ROUTE, (request, honest) -> {
            gatewayIds.add(request.getPathParameter("gateway"));
            return gatewayIds.size() < 3 ? Response.ofText(status, "refused").toFuture() : honest.handle(request);
        });
        ClientConfig config = cluster.getClientConfig();
        try (FinchpostClient client = createBuilder(
                        config.withNodes(List.of(), config.mirrors().subList(0, 1)))
                .parameters(PolicyParameters.DEFAULT.withValues(Map.of("unreachable_search_millis", 0)))
                .build()) {
            assertReviews(client.lookupCompany(DATASET.getCompany(0), 20).join(), 0);
        }
    }

    @Test
    void raceOfAllMirrorsMakesNoneBothRelayAndGateway() throws IOException {
        try (FinchpostClient client = createBuilder()
                .parameters(PolicyParameters.DEFAULT.withValues(
                        Map.of("race_width", 4, "cold_width", 4, "attempt_timeout_millis", 60_000)))
                .build()) {
            faultsByRoute.put(RELAY_ROUTE, (_, _) -> new CompletableFuture<>());
            var _ = client.lookupCompany(DATASET.getCompany(0), 0);
            await().atMost(TIMEOUT).until(() -> listExchanges(RELAY_ROUTE).size() >= 2);

            await().atMost(TIMEOUT).during(Duration.ofSeconds(1)).untilAsserted(() -> {
                List<Exchange> relayed = listExchanges(RELAY_ROUTE);
                assertThat(relayed)
                        .map(Exchange::nodeId)
                        .doesNotContainAnyElementsOf(Lists.transform(
                                relayed, exchange -> exchange.request().getPathParameter("gateway")));
            });
        }
    }

    @Test
    void filteredPageIsShortenedToFitAResponse() throws IOException {
        try (FinchpostClient client = createBuilder().build()) {
            CompanyPage page = client.lookupFiltered(DATASET.getCompany(0), new ReviewFilter(5, null), 50, null)
                    .join()
                    .page();

            assertThat(page.reviews()).hasSize(PrivateFetcher.MAX_FILTERED_REVIEW_COUNT);
            assertThat(page.cursor()).isNotNull();
        }
    }

    /** Passes only while its last assertion fails. See journal/bugs/private-filtered-page-too-large.md. */
    @Test
    void batchWhoseAnswerExceedsOneResponseIsAnswered() throws Exception {
        List<String> companies = IntStream.range(0, 50)
                .mapToObj(index -> "large-" + index + ".example")
                .toList();
        var random = new Random(1);
        var _ = cluster.writeTransactions(companies.stream()
                .map(company -> {
                    byte[] bytes = new byte[90_000];
                    random.nextBytes(bytes);
                    return Transaction.of(Operation.ofPut(
                            company, "score", Base64.getEncoder().encodeToString(bytes)));
                })
                .toList());
        try (FinchpostClient client = createBuilder().build()) {
            await().atMost(TIMEOUT)
                    .until(() ->
                            client.lookupCompany(companies.getLast(), 0).join().score() != null);

            CompletableFuture<List<CompanyPage>> batch = client.lookupCompanies(companies, 0);
            await().atMost(TIMEOUT)
                    .until(() -> failures.stream()
                            .anyMatch(failure -> failure.getMessage().startsWith("HTTP 413")));

            assertThatThrownBy(() -> assertThat(batch.join()).hasSameSizeAs(companies))
                    .hasCauseInstanceOf(SearchFailedException.class);
        }
    }

    @Test
    void forgeryOfEveryGatewayFailsTheLookup() throws IOException {
        cluster.getMirrors().forEach(mirror -> behaviorsByNode.put(mirror.id(), Behavior.LIE_TO_CLIENTS));

        assertLookupFails();
        assertThat(failures).anyMatch(failure -> failure.getRejection().orElse(null) == RejectionReason.BAD_PROOF);
    }

    /** The origin and every mirror would answer a direct lookup. */
    @Test
    void failureOfEveryRelayCausesNoDirectLookup() throws IOException {
        faultsByRoute.put(RELAY_ROUTE, (request, honest) -> switch (request.body()[20] & 3) {
            case 0 -> Response.ofText(404, "no route has this path").toFuture();
            case 1 ->
                Response.ofText(307, "")
                        .withHeader("location", ReadPaths.LOOKUP)
                        .toFuture();
            case 2 -> Response.ofRetryAfter(503, 1, "busy").toFuture();
            default -> honest.handle(request).thenApply(FaultyResponses::flipRandomBit);
        });

        assertLookupFails();
    }

    @Test
    void answerBelowTheFloorIsRefusedWithoutAPenalty() throws Exception {
        String company = "rollback.example";
        try (FinchpostClient client = createBuilder().build()) {
            var _ = client.lookupCompany(company, 0).join();
            Response old = listExchanges(ReadPaths.LOOKUP).getFirst().response().join();
            var _ = cluster.writeTransactions(List.of(Transaction.of(Operation.ofPut(company, "score", "new"))));
            await().atMost(TIMEOUT)
                    .until(() -> client.lookupCompany(company, 0).join().score() != null);
            failures.clear();
            faultsByRoute.put(
                    ReadPaths.LOOKUP,
                    (request, honest) -> failures.size() < 2 ? old.toFuture() : honest.handle(request));

            assertThat(client.lookupCompany(company, 0).join().score()).isEqualTo("new");
        }

        assertThat(failures)
                .filteredOn(failure -> failure.getMessage().contains("below the floor"))
                .isNotEmpty()
                .allMatch(failure -> failure.getFailure().isTemporary()
                        && failure.getRejection().isEmpty());
    }

    @Test
    void clientThatKnowsOnlyTheOriginFindsAPair() throws IOException {
        ClientConfig config = cluster.getClientConfig();
        try (FinchpostClient client =
                createBuilder(config.withNodes(config.origins(), List.of())).build()) {
            assertReviews(client.lookupCompany(DATASET.getCompany(0), 20).join(), 0);
        }
    }

    @Test
    void clientWhoseMirrorsAreGoneFindsAPair() throws IOException {
        ClientConfig config = cluster.getClientConfig();
        NodeAddress known = config.mirrors().getFirst();
        // A bound socket that does not listen refuses every connection.
        try (Socket socket = new Socket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String url = URI.create(known.url()).getScheme() + "://127.0.0.1:" + socket.getLocalPort();
            List<NodeAddress> gone = List.of(new NodeAddress("gone", url, known.region(), 1));
            try (FinchpostClient client =
                    createBuilder(config.withNodes(config.origins(), gone)).build()) {
                assertReviews(client.lookupCompany(DATASET.getCompany(0), 20).join(), 0);
            }
        }
    }

    @Test
    void outdatedKeysOfTheConfigurationGiveWayToTheSignedDirectory() throws IOException {
        String otherKey =
                GatewaySecret.derive(SigningKey.generate("other")).getKey().toString();
        ClientConfig config = cluster.getClientConfig();
        List<DirectoryEntry> outdated = config.mirrors().stream()
                .map(mirror -> new DirectoryEntry(
                                mirror.id(),
                                mirror.region(),
                                mirror.url(),
                                1,
                                DirectoryEntry.Status.ONLINE,
                                "",
                                mirror.id(),
                                1,
                                List.of())
                        .withGatewayKey(otherKey))
                .toList();
        try (FinchpostClient client =
                createBuilder(config.withGatewaysOf(outdated)).build()) {
            assertReviews(client.lookupCompany(DATASET.getCompany(0), 20).join(), 0);
        }

        assertThat(config.gateways()).hasSize(4);
        assertThat(failures).anyMatch(failure -> failure.getMessage().startsWith("HTTP 424"));
    }

    /** Nothing that the relay has received, from the client or from the gateway, names the company. */
    private static void checkRelayIsBlind(String relayId, Hash partitionHash) {
        String name = new String(partitionHash.toByteArray(), ISO_8859_1);
        assertThat(exchanges)
                .filteredOn(exchange -> exchange.nodeId().equals(relayId))
                .isNotEmpty()
                .allSatisfy(exchange -> {
                    String query = exchange.request().getParameter("q");
                    byte[] decodedQuery = query == null ? new byte[0] : BinaryParameters.decode("q", query);
                    assertThat(new String(decodedQuery, ISO_8859_1))
                            .as(exchange.route())
                            .doesNotContain(name);
                    assertThat(new String(exchange.request().body(), ISO_8859_1))
                            .doesNotContain(name);
                });
    }

    /** Each byte of the plaintext follows from the company and the relay, so there is no room for an identifier. */
    private static void checkGatewayIsBlind(Exchange exchange, List<String> companies)
            throws IOException, VerificationException {
        Request request = exchange.request();
        GatewaySecret secret = GatewaySecret.derive(MirrorConfig.readFile(
                        cluster.getNodeDirectory(exchange.nodeId()).getMirrorConfigFile())
                .readKey());
        byte[] plaintext = ObliviousExchange.openRequest(secret, request.body()).getRequest();
        String relayOperator = PrivateLookup.decode(plaintext).relayOperator();

        assertThat(exchange.isFromClient()).isFalse();
        assertThat(request.query()).isEmpty();
        assertThat(Stream.of("forwarded", "x-forwarded-for", "x-real-ip", "via", "cookie", "accept-language", "origin"))
                .allMatch(name -> request.getHeader(name) == null);
        assertThat(relayOperator).startsWith("mirror-").isNotEqualTo(exchange.nodeId());
        assertThat(companies)
                .map(company ->
                        CompanyKeys.createPageQuery(CompanyId.parse(company).partitionHash(), 0))
                .map(query -> Bytes.wrap(new PrivateLookup(query, relayOperator).encode()))
                .contains(Bytes.wrap(plaintext));
    }

    private void assertLookupFails() throws IOException {
        try (FinchpostClient client =
                createBuilder().retryDuration(Duration.ZERO).build()) {
            assertThatThrownBy(() ->
                            client.lookupCompany(DATASET.getCompany(0), 20).join())
                    .hasCauseInstanceOf(SearchFailedException.class);
        }
    }

    private static void assertReviews(CompanyPage page, int firstIndex) {
        assertThat(page.reviews())
                .map(CompanyPage.Review::value)
                .isEqualTo(IntStream.range(firstIndex, firstIndex + 20)
                        .mapToObj(index -> DATASET.getReview(0, index))
                        .toList());
    }

    private static List<Exchange> listExchanges(String route) {
        return exchanges.stream()
                .filter(exchange -> exchange.route().equals(route))
                .toList();
    }

    private ClientBuilder createBuilder() {
        return createBuilder(cluster.getClientConfig());
    }

    private ClientBuilder createBuilder(ClientConfig config) {
        NetworkProfile network = NetworkProfile.of(config);
        return FinchpostClient.builder(network)
                .inMemoryState()
                .privateLookups(true)
                .transport(network.createTransport(
                        runtime.getEventLoops(), EmulatedAddresses.bindSource(CLIENT_ADDRESS.getHostAddress())))
                .listener(new AttemptListener() {
                    @Override
                    public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
                        if (purpose == Purpose.LOOKUP) {
                            failures.add(failure);
                        }
                    }
                });
    }

    private static HandlerDecorator createRecorder(ClusterNode node) {
        var behaviors = new FaultDecorator(
                () -> behaviorsByNode.getOrDefault(node.id(), Behavior.HONEST), () -> null, () -> null);
        return (route, handler) -> {
            Handler inner = behaviors.decorate(route, handler);
            return request -> {
                var response = new CompletableFuture<Response>();
                exchanges.add(new Exchange(node.id(), route.path(), request, response));
                Fault fault = faultsByRoute.get(route.path());
                return (fault == null ? inner.handle(request) : fault.handleRequest(request, inner))
                        .whenComplete((result, _) -> response.complete(result));
            };
        };
    }
}
