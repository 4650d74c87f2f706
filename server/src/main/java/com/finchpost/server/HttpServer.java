package com.finchpost.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.Release;
import com.finchpost.server.admission.AdmissionController;
import com.finchpost.server.admission.MemoryBudget;
import com.finchpost.server.admission.MonthlyTraffic;
import com.finchpost.server.admission.ServiceClass;
import com.finchpost.server.admission.TrafficMeter;
import com.finchpost.server.connection.Dispatcher;
import com.finchpost.server.connection.Listener;
import com.finchpost.server.tls.AcmeClient;
import com.finchpost.server.tls.ServerTls;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.MapMaker;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTP endpoint and the accounting of all its HTTP traffic: create it, add routes, then {@link #start} it. It
 * serves {@code /healthz}, {@code /readyz} and {@code /metrics} itself, and owns no platform thread. Thread-safe.
 */
public final class HttpServer implements AutoCloseable {
    /** Names the node in each response of status 400. A reverse proxy may hide the status route, but not the lookups. */
    public static final String NODE_ID_HEADER = "finchpost-node";

    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

    /** Leaves half of the usual 10 s between SIGTERM and SIGKILL for closing storage. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(2);

    private final ServerConfig config;
    private final NodeRuntime runtime;
    private final Router router;
    private final Metrics metrics = new Metrics();
    private final TrafficMeter trafficMeter;
    private final MonthlyTraffic monthlyTraffic;
    private final @Nullable ServerTls tls;
    private final @Nullable AcmeClient acme;
    private final AdmissionController admission;
    private final Dispatcher dispatcher;
    private final Listener listener;

    /** Weak, so that a transport which its user has closed and dropped does not accumulate. */
    private final Set<HttpTransport> transports =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    private final List<Future<?>> backgroundTasks = new CopyOnWriteArrayList<>();
    private volatile Supplier<Optional<String>> readinessCheck = Optional::empty;

    private HttpServer(ServerConfig config, Path stateDirectory, NodeRuntime runtime, InstantSource dateClock)
            throws IOException {
        this.config = config;
        this.runtime = runtime;
        router = new Router(runtime.getHandlerDecorator());
        trafficMeter = new TrafficMeter(config.uplinkMbps(), metrics, runtime.getScheduler());
        monthlyTraffic = MonthlyTraffic.open(
                stateDirectory.resolve("monthly-traffic"),
                config.monthlyTrafficGb(),
                trafficMeter::getTotalBytes,
                runtime.getClock());
        monthlyTraffic.registerMetrics(metrics);
        metrics.registerGauge(
                "finchpost_build_info", "Always 1; names the release.", () -> 1, "version", Release.VERSION);
        ServerConfig.Acme acmeConfig = config.acme();
        acme = acmeConfig == null
                ? null
                : new AcmeClient(
                        acmeConfig,
                        stateDirectory.resolve("acme"),
                        runtime.getClock(),
                        (path, content) -> serveChallenge(acmeConfig.challengeListen(), path, content));
        metrics.registerGauge(
                "finchpost_certificate_order_failed",
                "1 if the last ACME order failed.",
                () -> hasCertificateOrderFailed() ? 1 : 0);
        tls = createTls(config.tls(), acme, stateDirectory, metrics);
        admission =
                new AdmissionController(DescriptorLimit.restrictConnections(config.limits()), monthlyTraffic, metrics);
        dispatcher = new Dispatcher(router, admission, trafficMeter, config, dateClock, metrics);
        listener = new Listener(runtime.getEventLoops(), runtime.getServerCustomizer(), tls, dispatcher);
        router.get("/healthz", TrafficClass.OPERATIONS, Handler.ofImmediate(request -> Response.ofText(200, "ok\n")));
        router.get(
                "/readyz",
                TrafficClass.OPERATIONS,
                FairWorkQueue.createWithThread("readiness").createHandler(request -> checkReadiness()));
        router.get(
                "/metrics",
                TrafficClass.OPERATIONS,
                FairWorkQueue.createWithThread("metrics")
                        .createHandler(request -> Response.of(
                                200,
                                "text/plain; version=0.0.4; charset=utf-8",
                                metrics.renderText().getBytes(UTF_8))));
    }

    /**
     * Creates a server that does not listen yet.
     *
     * @param stateDirectory the node's data directory; the server keeps {@code monthly-traffic} and {@code acme/} there
     * @throws IllegalArgumentException if {@code config} asks for plain HTTP on an address other than loopback
     */
    public static HttpServer create(ServerConfig config, Path stateDirectory, NodeRuntime runtime) throws IOException {
        return create(config, stateDirectory, runtime, runtime.getClock());
    }

    /** Takes the {@code Date} header from {@code dateClock}, which must not block. */
    public static HttpServer create(
            ServerConfig config, Path stateDirectory, NodeRuntime runtime, InstantSource dateClock) throws IOException {
        checkArgument(
                config.usesTls() || resolveAddress(config.listen()).getAddress().isLoopbackAddress(),
                "listen address %s is not on loopback, so it needs tls or acme",
                config.listen());
        checkArgument(config.usesTls() || !config.usesHttp3(), "http3 is true, so it needs tls or acme");
        Files.createDirectories(stateDirectory);
        return new HttpServer(config, stateDirectory, runtime, dateClock);
    }

    /** Loads the certificate, first ordering one if {@code acme} has none yet, and starts listening. */
    public void start() throws IOException {
        if (acme != null) {
            acme.obtainIfUnusable();
        }
        if (tls != null) {
            tls.loadCertificate();
        }
        listener.bind(resolveAddress(config.listen()));
        if (acme != null) {
            startPeriodicTask(acme::computeCheckDelay, acme::renewIfDue);
        }
        startPeriodicTask(() -> MAINTENANCE_INTERVAL, () -> {
            monthlyTraffic.update();
            if (monthlyTraffic.isExceeded()) {
                transports.forEach(HttpTransport::closeConnections);
            }
            if (tls != null) {
                tls.reloadIfChanged();
            }
        });
    }

    public ServerConfig getConfig() {
        return config;
    }

    public Router getRouter() {
        return router;
    }

    public Metrics getMetrics() {
        return metrics;
    }

    /** Returns the byte counts since start. Traffic that does not use HTTP can be added to it. */
    public TrafficMeter getTrafficMeter() {
        return trafficMeter;
    }

    /** Call it on a node whose clients have no alternative; see {@link ServiceClass#LAST_RESORT_HANDSHAKE}. */
    public void useLastResortHandshakeShare() {
        admission.useLastResortHandshakeShare();
    }

    /** Returns whether the node has refused many requests within the last minute. */
    public boolean isOverloaded() {
        return admission.isOverloaded();
    }

    public MemoryBudget getMemoryBudget() {
        return admission.getMemoryBudget();
    }

    public MonthlyTraffic getMonthlyTraffic() {
        return monthlyTraffic;
    }

    /** Returns when the served certificate expires; empty for plain HTTP. */
    public Optional<Instant> getCertificateExpiry() {
        return tls == null ? Optional.empty() : tls.getExpiry();
    }

    /** Returns whether the last ACME order failed. Reads the file system. */
    public boolean hasCertificateOrderFailed() {
        return acme != null && acme.findFailure().isPresent();
    }

    /** Sets the value of {@link #NODE_ID_HEADER}. */
    public void setNodeId(String nodeId) {
        dispatcher.setNodeId(nodeId);
    }

    /** Sets the check behind {@code /readyz}. It returns why the node is not ready, or empty, and may block. */
    public void setReadinessCheck(Supplier<Optional<String>> readinessCheck) {
        this.readinessCheck = readinessCheck;
    }

    /** Creates a transport whose bytes count against this node's caps. It closes with the server. */
    public HttpTransport createTransport(@Nullable String caCertificatePem, AddressPolicy addressPolicy) {
        ChannelCustomizer customizer = trafficMeter.andThen((_, peer) -> {
            // Through a forward proxy, the name is not resolved.
            if (!peer.isUnresolved()) {
                admission.addKnownClient(admission.computeClientKey(peer.getAddress()));
            }
        });
        HttpTransport transport = new CappedTransport(
                runtime.createTransport(caCertificatePem, addressPolicy, ClientTls.Role.NODE, customizer),
                monthlyTraffic);
        transports.add(transport);
        return transport;
    }

    /** Returns the bound port. Valid after {@link #start}. */
    public int getPort() {
        return listener.getAddress().getPort();
    }

    /** Returns the base URL of the listen address, with loopback in place of a wildcard. Valid after {@link #start}. */
    public String getLocalUrl() {
        InetAddress address = listener.getAddress().getAddress();
        return (config.usesTls() ? "https://" : "http://")
                + InetAddresses.toUriString(address.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address)
                + ":" + getPort();
    }

    /** Drains for at most 5 s; see {@link #close(Duration)}. */
    @Override
    public void close() {
        close(DRAIN_TIMEOUT);
    }

    /**
     * Stops listening, ends long polls with status 503, waits up to {@code drainTimeout} for other requests, and closes
     * all connections. With a zero timeout, peers see what a crash would show them. Must not run on an event loop.
     */
    public void close(Duration drainTimeout) {
        listener.close(drainTimeout);
        transports.forEach(HttpTransport::close);
        monthlyTraffic.close();
        backgroundTasks.forEach(task -> task.cancel(true));
    }

    private static @Nullable ServerTls createTls(
            ServerConfig.@Nullable Tls files, @Nullable AcmeClient acme, Path stateDirectory, Metrics metrics) {
        if (files != null) {
            return new ServerTls(
                    stateDirectory.resolve(files.certificateFile()), stateDirectory.resolve(files.keyFile()), metrics);
        }
        return acme == null ? null : new ServerTls(acme.getCertificateFile(), acme.getCertificateFile(), metrics);
    }

    /** Opens a second listener, the only plain HTTP off loopback, whose one route is the ACME challenge. */
    private Closeable serveChallenge(String listen, String path, String content) throws IOException {
        Router challengeRouter = new Router()
                .get(
                        path,
                        TrafficClass.OPERATIONS,
                        request -> Response.ofText(200, content).toFuture());
        Listener challengeListener = new Listener(
                runtime.getEventLoops(),
                ChannelCustomizer.NONE,
                null,
                new Dispatcher(
                        challengeRouter,
                        admission,
                        trafficMeter,
                        config.withHttp3(false),
                        runtime.getClock(),
                        metrics));
        challengeListener.bind(resolveAddress(listen));
        return () -> challengeListener.close(Duration.ZERO);
    }

    private Response checkReadiness() {
        Optional<String> problem =
                monthlyTraffic.isExhausted() ? Optional.of(MonthlyTraffic.EXHAUSTED_MESSAGE) : readinessCheck.get();
        return problem.map(message -> Response.ofRetryAfter(503, 1, message)).orElse(Response.ofText(200, "ready\n"));
    }

    private void startPeriodicTask(Supplier<Duration> interval, Runnable task) {
        backgroundTasks.add(runtime.getExecutor().submit(() -> {
            while (true) {
                try {
                    task.run();
                } catch (RuntimeException e) {
                    LOG.error("A periodic server task failed and will run again", e);
                }
                Thread.sleep(interval.get());
            }
        }));
    }

    @SuppressWarnings("AddressSelection")
    private static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
        HostAndPort parts = HostAndPort.fromString(address);
        return new InetSocketAddress(InetAddress.getByName(parts.getHost()), parts.getPort());
    }
}
