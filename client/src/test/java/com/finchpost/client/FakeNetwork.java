package com.finchpost.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Nodes behind an in-memory transport. They serve real proofs, unless a test replaces their behaviour. */
final class FakeNetwork {
    static final String COMPANY = "shop.example";
    static final Behavior HONEST = (_, response) -> CompletableFuture.completedFuture(response);
    static final Behavior SILENT = (_, _) -> new CompletableFuture<>();
    static final Behavior REFUSING = (_, _) -> CompletableFuture.failedFuture(
            new TransportException(TransportException.Reason.CONNECT_FAILED, "connection refused"));
    static final Behavior BUSY =
            (_, _) -> CompletableFuture.completedFuture(new HttpResponse(503, Map.of("retry-after", "1"), new byte[0]));
    static final Behavior TAMPERING = (_, response) -> {
        byte[] body = response.body().clone();
        body[body.length - 1] ^= 1;
        return CompletableFuture.completedFuture(new HttpResponse(200, Map.of(), body));
    };

    /** Maps a request's path and the honest response to what the client receives. */
    interface Behavior {
        CompletableFuture<HttpResponse> respond(String path, HttpResponse honestResponse);
    }

    record Version(SignedRoot root, ReferenceTree data, ReferenceTree directory) {}

    record Request(Node node, String path, Map<String, String> parameters) {}

    static final class Node {
        final NodeAddress address;
        volatile Behavior behavior = HONEST;
        volatile Version pinnedVersion;
        volatile boolean ignoresMinVersion;

        /** If set, the node serves this network's keys, versions and time. */
        volatile FakeNetwork servedNetwork;

        /** If set, the node relays this network's time proofs. */
        volatile FakeNetwork timeNetwork;

        /** Added to the delegated time that the node returns, as by the thief of a shield's key. */
        volatile long delegatedErrorMillis;

        Node(NodeAddress address) {
            this.address = address;
        }

        void freezeAt(Version version) {
            pinnedVersion = version;
            ignoresMinVersion = true;
        }
    }

    final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    volatile Runnable onTransportClose = () -> {};

    /** Runs before the response is created. */
    volatile Consumer<Request> onRequest = _ -> {};

    final List<Node> mirrors = new ArrayList<>();
    final List<Node> shields = new ArrayList<>();
    private final Map<String, Node> nodesByHost = new ConcurrentHashMap<>();
    final Node origin = addNode("origin", "near");
    private final Map<RecordKey, Bytes> records = new HashMap<>();
    private final Map<RecordKey, Bytes> directory = new HashMap<>();
    private ReferenceTree directoryTree;
    private volatile TestNetwork keys;
    private final List<TrustRoot> trustRoots = new CopyOnWriteArrayList<>();
    volatile Version latest;
    volatile long timeOffsetMillis;

    volatile boolean attachesProofs;
    Map<String, Coordinates> regions = Map.of();

    /** If false, nodes refuse the time requests that accept no delegated proof. */
    volatile boolean relaysOriginProofs = true;

    private final DeviceClock clock;

    FakeNetwork() {
        this(DeviceClock.SYSTEM);
    }

    FakeNetwork(DeviceClock clock) {
        this(clock, TestNetwork.create());
    }

    FakeNetwork(DeviceClock clock, TestNetwork firstKeys) {
        this.clock = clock;
        startEpoch(firstKeys);
        publishScore(1);
    }

    List<Node> addMirrors(String region, int count) {
        return Stream.generate(() -> addNode("mirror-" + mirrors.size(), region))
                .limit(count)
                .peek(mirrors::add)
                .toList();
    }

    void putRecord(String company, String key, String value) {
        records.put(RecordKey.of(company, key), Bytes.ofUtf8(value));
    }

    void listInDirectory(Node mirror) {
        NodeAddress node = mirror.address;
        var entry = new DirectoryEntry(
                node.id(), node.region(), node.url(), 1, DirectoryEntry.Status.ONLINE, "", "", 1, List.of(0));
        ReferenceTree.applyMutation(directory, entry.toMutation(DirectoryEntry.MIRROR_PARTITION));
        directoryTree = null;
    }

    /** Signs {@code version}, in which the score of {@link #COMPANY} is {@code "score <version>"}. */
    Version publishScore(long version) {
        putRecord(COMPANY, "score", "score " + version);
        var data = new ReferenceTree(4, records);
        if (directoryTree == null) {
            directoryTree = new ReferenceTree(0, directory);
        }
        latest = new Version(keys.signRoot(version, readTime(), data, directoryTree.getRoot()), data, directoryTree);
        return latest;
    }

    void startEpoch(boolean recovery) {
        startEpoch(TestNetwork.createEpoch(trustRoots.size() + 1L, recovery));
    }

    void startEpoch(TestNetwork nextKeys) {
        keys = nextKeys;
        trustRoots.add(keys.trustRoot());
    }

    /** Returns a builder whose configuration has the current trust root and mirrors. */
    ClientBuilder configureClient() {
        return configureClient(List.of(origin));
    }

    ClientBuilder configureClient(List<Node> origins) {
        return FinchpostClient.builder(createConfig(origins))
                .region("near")
                .inMemoryState()
                .transport(new Transport());
    }

    /** Looks up {@link #COMPANY} with a new client, as a short-lived process does. */
    static CompanyPage lookupOnce(ClientBuilder builder) throws IOException {
        try (FinchpostClient client = builder.build()) {
            return client.lookupCompany(COMPANY, 0).join();
        }
    }

    ClientConfig createConfig(List<Node> origins) {
        return ClientConfig.of(keys.trustRoot(), listAddresses(origins), listAddresses(mirrors), null, false)
                .withRegions(regions)
                .withShields(listAddresses(shields));
    }

    static List<NodeAddress> listAddresses(List<Node> nodes) {
        return nodes.stream().map(node -> node.address).toList();
    }

    Request parseRequest(HttpRequest httpRequest) {
        URI uri = URI.create(httpRequest.url());
        String text = uri.getQuery() == null ? new String(httpRequest.body(), UTF_8) : uri.getQuery();
        return new Request(
                nodesByHost.get(uri.getHost()),
                uri.getPath(),
                Splitter.on('&').omitEmptyStrings().withKeyValueSeparator('=').split(text));
    }

    List<Node> listAskedNodes(String path) {
        return requests.stream()
                .filter(request -> request.path().equals(path))
                .map(Request::node)
                .toList();
    }

    Node addNode(String id, String region) {
        Node node = new Node(new NodeAddress(id, "https://" + id + ".test", region, 1));
        nodesByHost.put(id + ".test", node);
        return node;
    }

    private long readTime() {
        return clock.readWallMillis() + timeOffsetMillis;
    }

    HttpResponse serveHonestly(Request request) {
        onRequest.accept(request);
        Node node = request.node();
        FakeNetwork served =
                node.timeNetwork != null && request.path().equals("/v1/time") ? node.timeNetwork : node.servedNetwork;
        return (served == null ? this : served).createResponse(request);
    }

    private HttpResponse createResponse(Request request) {
        Version version = request.node().pinnedVersion == null ? latest : request.node().pinnedVersion;
        Map<String, String> parameters = request.parameters();
        long minVersion = Long.parseLong(parameters.getOrDefault("min_version", "0"));
        if (minVersion > version.root().getVersion() && !request.node().ignoresMinVersion) {
            return new HttpResponse(409, Map.of(), version.root().getEncoded().array());
        }
        if (!relaysOriginProofs && request.path().equals("/v1/time") && !parameters.containsKey("delegated")) {
            return new HttpResponse(429, Map.of(), new byte[0]);
        }
        byte[] body = switch (request.path()) {
            case "/v1/lookup" -> version.data().encodeAnswer(version.root(), TreeId.DATA, parseQuery(request));
            case "/v1/directory" ->
                version.directory().encodeAnswer(version.root(), TreeId.DIRECTORY, parseQuery(request));
            case "/v1/root", "/v1/confirmed-root" -> version.root().getEncoded().array();
            case "/v1/trust" ->
                new TrustChain(trustRoots)
                        .skipThrough(Long.parseLong(parameters.get("after")))
                        .encode();
            case "/v1/time" -> proveNonce(request);
            default -> throw new AssertionError(request.path());
        };
        Map<String, String> headers = new HashMap<>(Map.of("date", formatDate(readTime())));
        if (attachesProofs && request.path().equals("/v1/lookup") && parameters.containsKey("nonce")) {
            headers.put(TimeProof.HEADER_NAME, Base64.getUrlEncoder().encodeToString(proveNonce(request)));
        }
        return new HttpResponse(200, headers, body);
    }

    static String formatDate(long timeMillis) {
        return DateTimeFormatter.RFC_1123_DATE_TIME.format(
                Instant.ofEpochMilli(timeMillis).atOffset(ZoneOffset.UTC));
    }

    private byte[] proveNonce(Request request) {
        String encodedNonce = request.parameters().get("nonce");
        if (request.node().equals(origin) || !request.parameters().containsKey("delegated")) {
            return signTime(encodedNonce);
        }
        SigningKey key = TestNetwork.deriveKey("shield");
        return Delegation.sign(
                        TestNetwork.NETWORK_ID,
                        keys.trustRoot().getKeyEpoch(),
                        0,
                        Long.MAX_VALUE,
                        key.getVerifierKey(),
                        keys.onlineKey())
                .signTime(
                        readTime() + request.node().delegatedErrorMillis,
                        Hash.read(Base64.getUrlDecoder().decode(encodedNonce), 0),
                        key)
                .encode();
    }

    byte[] signTime(String encodedNonce) {
        Hash nonce = Hash.read(Base64.getUrlDecoder().decode(encodedNonce), 0);
        SignedTime time = SignedTime.sign(
                TestNetwork.NETWORK_ID, keys.trustRoot().getKeyEpoch(), readTime(), nonce, keys.onlineKey());
        return new TimeProof(time, List.of()).encode();
    }

    private static Query parseQuery(Request request) {
        try {
            return Query.decode(
                    Base64.getUrlDecoder().decode(request.parameters().get("q")));
        } catch (VerificationException e) {
            throw new AssertionError(e);
        }
    }

    private final class Transport implements HttpTransport {
        private final Set<String> connectedUrls = ConcurrentHashMap.newKeySet();

        @Override
        public CompletableFuture<HttpResponse> send(HttpRequest httpRequest) {
            Request request = parseRequest(httpRequest);
            Node node = request.node();
            try {
                CompletableFuture<HttpResponse> response =
                        node.behavior.respond(request.path(), serveHonestly(request));
                var _ = response.thenRun(() -> connectedUrls.add(node.address.url()));
                return response;
            } finally {
                requests.add(request);
            }
        }

        @Override
        public boolean isConnected(String url) {
            return connectedUrls.contains(url);
        }

        @Override
        public void closeConnections() {
            connectedUrls.clear();
        }

        @Override
        public void close() {
            onTransportClose.run();
            closeConnections();
        }
    }
}
