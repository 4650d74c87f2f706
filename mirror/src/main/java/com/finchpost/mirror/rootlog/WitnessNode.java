package com.finchpost.mirror.rootlog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.FairWorkQueue;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running witness of one network. It follows the network's key changes by itself. Thread-safe. */
public final class WitnessNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessNode.class);
    private static final String KEY_FILE = "witness.key";
    private static final String STATE_FILE = "witness.json";
    private static final Duration TRUST_REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final Closer resources;
    private final HttpServer server;
    private final HttpTransport transport;
    private final FairWorkQueue queue = FairWorkQueue.createWithThread("witness");
    private final WitnessState state;
    private final WitnessKey key;
    private final List<NodeAddress> trustSources;
    private final InstantSource clock;
    private final AtomicInteger trustRequestCount = new AtomicInteger();

    /** Anyone can send a checkpoint of an unknown key epoch. */
    private final Semaphore trustRequestPermit = new Semaphore(1);

    private volatile long nextTrustRequestNanos = System.nanoTime();
    private volatile double lastCosignatureSeconds;

    private WitnessNode(
            Path directory, ClientConfig network, ServerConfig serverConfig, NodeRuntime runtime, Closer resources)
            throws IOException {
        this.resources = resources;
        FileChannel lock = resources.register(
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        if (lock.tryLock() == null) {
            throw new IOException("another witness is running in " + directory);
        }
        SigningKey signingKey = readKey(directory);
        key = WitnessKey.of(signingKey);
        if (!Files.exists(directory.resolve(STATE_FILE))) {
            throw new IOException(directory.resolve(STATE_FILE)
                    + " is missing, so this key could cosign a second history; use a new directory");
        }
        state = new WitnessState(directory.resolve(STATE_FILE), signingKey);
        String networkId = network.decodeTrustRoot().policy().networkId();
        checkArgument(
                state.getNewestTrustRoot().policy().networkId().equals(networkId),
                "%s belongs to network %s, not %s",
                directory,
                state.getNewestTrustRoot().policy().networkId(),
                networkId);
        clock = runtime.getClock();
        trustSources = Stream.concat(network.origins().stream(), network.shields().stream())
                .toList();
        server = HttpServer.create(serverConfig, directory, runtime);
        resources.register(server::close);
        transport = server.createTransport(
                network.caCertificate(),
                AddressPolicy.of(
                        network.permitsPrivateAddresses(), Lists.transform(network.origins(), NodeAddress::url)));
        server.getRouter()
                .post(
                        WitnessRequest.PATH,
                        TrafficClass.WRITE,
                        WitnessRequest.MAX_BYTES,
                        request -> handleSubmission(request, runtime.getExecutor()))
                .get("/{log}/checkpoint", TrafficClass.CLIENT, queue.createHandler(this::serveCheckpoint));
        server.getMetrics()
                .registerGauge(
                        "finchpost_witness_last_cosignature_timestamp_seconds",
                        "When this witness last cosigned a checkpoint; 0 before the first.",
                        () -> lastCosignatureSeconds);
        server.start();
    }

    public static boolean hasKey(Path directory) {
        return Files.exists(directory.resolve(KEY_FILE));
    }

    /** Writes the files of a witness that has cosigned nothing. The key comes last, because it must never lack its state. */
    public static void createDirectory(Path directory, SigningKey key, TrustRoot trustRoot) throws IOException {
        DurableFiles.createDirectories(directory);
        WitnessState.createFile(directory.resolve(STATE_FILE), trustRoot);
        DurableFiles.writePrivateFile(directory.resolve(KEY_FILE), (key.encodePrivate() + "\n").getBytes(UTF_8));
    }

    /** Starts the witness whose key is in {@code directory}. */
    public static WitnessNode start(
            Path directory, ClientConfig network, ServerConfig serverConfig, NodeRuntime runtime) throws IOException {
        Closer resources = Closer.create();
        try {
            return new WitnessNode(directory, network, serverConfig, runtime, resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    public String getUrl() {
        return server.getLocalUrl();
    }

    public WitnessKey getKey() {
        return key;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private static SigningKey readKey(Path directory) throws IOException {
        return SigningKey.parsePrivate(Files.readString(directory.resolve(KEY_FILE)));
    }

    private CompletableFuture<Response> handleSubmission(Request request, Executor executor) {
        return queue.submitTask(request, () -> decodeSubmission(request))
                .thenCompose(decoded -> Handler.callAsync(executor, () -> {
                    if (decoded.checkpoint().keyEpoch()
                            > state.getNewestTrustRoot().getKeyEpoch()) {
                        fetchTrustChain();
                    }
                    return decoded;
                }))
                .thenCompose(decoded -> queue.submitTask(request, () -> addCheckpoint(decoded)));
    }

    private WitnessRequest decodeSubmission(Request request) {
        if (WitnessRequest.namesOtherLog(
                request.body(), state.getNewestTrustRoot().policy().networkId())) {
            throw new HttpException(404, "this witness serves only the logs of one Finchpost network");
        }
        try {
            return WitnessRequest.decode(request.body());
        } catch (VerificationException e) {
            throw new HttpException(400, e.getMessage());
        }
    }

    private Response addCheckpoint(WitnessRequest decoded) throws IOException {
        long nowSeconds = clock.instant().getEpochSecond();
        Response response = state.addCheckpoint(decoded, nowSeconds);
        if (response.getStatus() == 200) {
            lastCosignatureSeconds = nowSeconds;
        }
        return response;
    }

    /** Asks the next configured node, at most once a second. */
    private void fetchTrustChain() throws InterruptedException {
        if (trustSources.isEmpty()
                || System.nanoTime() - nextTrustRequestNanos < 0
                || !trustRequestPermit.tryAcquire()) {
            return;
        }
        NodeAddress source = trustSources.get(Math.floorMod(trustRequestCount.getAndIncrement(), trustSources.size()));
        try {
            String url = source.url() + ReadPaths.TRUST + "?after="
                    + state.getNewestTrustRoot().getKeyEpoch();
            state.extendChain(TrustChain.decode(transport
                    .fetchResponse(HttpRequest.get(url)
                            .withTimeout(TRUST_REQUEST_TIMEOUT)
                            .withMaxResponseBytes(TrustChain.MAX_ENCODED_BYTES))
                    .body()));
        } catch (IOException | VerificationException e) {
            LOG.warn("No trust chain from {}: {}", source.id(), e.getMessage());
        } finally {
            nextTrustRequestNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
            trustRequestPermit.release();
        }
    }

    private Response serveCheckpoint(Request request) {
        return state.listCheckpoints().stream()
                .filter(checkpoint -> WitnessRequest.formatCheckpointPath(checkpoint.networkId(), checkpoint.keyEpoch())
                        .equals(request.path()))
                .map(checkpoint -> Response.ofText(200, checkpoint.getEncoded().toUtf8()))
                .findFirst()
                .orElseThrow(() -> new HttpException(404, "this witness has cosigned no checkpoint of that log"));
    }
}
