package com.finchpost.chaos.workload;

import com.finchpost.chaos.driver.ClientDriver;
import com.finchpost.chaos.driver.DriverProcess;
import com.finchpost.chaos.driver.JavaDriver;
import com.finchpost.chaos.driver.SimulatedClock;
import com.finchpost.chaos.response.MisissuedRoot;
import com.finchpost.chaos.response.ResponseFault;
import com.finchpost.chaos.response.RootForgery;
import com.finchpost.chaos.response.TimeProofReplay;
import com.finchpost.checker.Event;
import com.finchpost.client.NetworkProfile;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.TreeId;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The kinds of reader, in one language. Each method starts a client, uses it and closes it, so calling it in a loop restarts the client.
 * A client that knows many mirrors soon settles on an honest one, so some are confined to a single, random mirror.
 */
public final class Readers {
    /** The first makes a root that expired during {@code client-sleep} look fresh. */
    private static final List<Duration> CLOCK_ERRORS =
            List.of(Duration.ofMinutes(-5), Duration.ofMinutes(10), Duration.ofDays(-400), Duration.ofDays(400));

    private static final String SINGLE_NODE_KIND = "single-node";
    private static final Duration CONFINED_TIMEOUT = Duration.ofSeconds(3);

    private final WorkloadContext context;
    private final String language;
    private final ClientDriver.Factory factory;
    private final ProcessFactory processFactory;
    private final Path stateDirectory;
    private final TimeProofReplay timeProofReplay;
    /** Keeps client names unique among the recorders of one network. */
    private final String nameSuffix;

    private final AtomicLong clientCount = new AtomicLong();

    interface ProcessFactory {
        DriverProcess startProcess() throws IOException;
    }

    Readers(
            WorkloadContext context,
            String language,
            ClientDriver.Factory factory,
            ProcessFactory processFactory,
            Path stateDirectory) {
        this.processFactory = processFactory;
        this.context = context;
        this.language = language;
        this.factory = factory;
        timeProofReplay = new TimeProofReplay(context.sleepMillis()::get);
        this.stateDirectory = stateDirectory;
        nameSuffix = "@" + language + "-" + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
    }

    public WorkloadContext getContext() {
        return context;
    }

    public String createClientName(String kind) {
        return kind + "-" + clientCount.incrementAndGet() + nameSuffix;
    }

    /** The caller closes the client. */
    public RecordingClient openClient(ClientSpec spec) throws IOException {
        return openClient(spec, factory);
    }

    /** Starts another process for clients of this language. The caller closes it. */
    public DriverProcess startProcess() throws IOException {
        return processFactory.startProcess();
    }

    /** Opens a client in {@code process} that knows every node, and has the state file of {@code name}. */
    public RecordingClient openClientInProcess(String name, DriverProcess process, ResponseFault fault)
            throws IOException {
        return openClient(createSpec(name, true, context.network(), fault), process);
    }

    /** Returns the version of an answer from {@code nodes} to a client with the state file of {@code name}. */
    public long lookupWithState(String name, List<NodeAddress> nodes) throws IOException, InterruptedException {
        return lookupOnce(
                openClient(createSpec(name, true, context.restrictNetwork(nodes, List.of()), ResponseFault.NONE)));
    }

    /** Returns the version of an answer from {@code node} alone. Like every method that returns a version, returns 0 on failure. */
    public long lookupFromNode(NodeAddress node) throws IOException, InterruptedException {
        return lookupOnce(
                openNewClient("confined", context.restrictNetwork(List.of(), List.of(node)), ResponseFault.NONE));
    }

    public long lookupAsNewClient() throws IOException, InterruptedException {
        return lookupOnce(openNewClient("new", context.network(), ResponseFault.NONE));
    }

    public long lookupAsBrowser() throws IOException, InterruptedException {
        return lookupOnce(openBrowserClient());
    }

    /** Returns whether a time proof has been recorded that can be replayed after the next sleep. */
    public boolean lookupAsReplayTarget() throws IOException, InterruptedException {
        lookupOnce(openNewClient("replay-target", selectMirror(ThreadLocalRandom.current(), false), timeProofReplay));
        return timeProofReplay.hasProof();
    }

    public void lookupWithSlowClock() throws IOException, InterruptedException {
        RecordingClient client = openNewClient("wrong-clock", context.network(), ResponseFault.RELAY);
        client.setClockError(CLOCK_ERRORS.getFirst());
        lookupOnce(client);
    }

    /** This client knows only the mirrors, keeps its state, and is offline between calls. */
    public long lookupAsReturningClient() throws IOException, InterruptedException {
        NetworkProfile mirrors =
                context.restrictNetwork(List.of(), context.network().config().mirrors());
        return lookupOnce(openPersistentClient("returning", mirrors, ResponseFault.NONE));
    }

    /**
     * Offers a root with {@code defect} to a client that has accepted {@code minVersion}.
     *
     * @return false if no client reached {@code minVersion}
     */
    public boolean offerMisissuedRoot(MisissuedRoot.Defect defect, SigningKey onlineKey, long minVersion)
            throws IOException, InterruptedException {
        String name = "misissuance-target-" + clientCount.incrementAndGet();
        NetworkProfile mirror = selectMirror(ThreadLocalRandom.current(), false);
        if (lookupOnce(openPersistentClient(name, mirror, ResponseFault.NONE)) < minVersion) {
            return false;
        }
        List<Event.Range> ranges = List.of(Companies.createAuditRange(Workload.formatImportedCompany(0), ""));
        try (RecordingClient client = openPersistentClient(
                name, mirror, new MisissuedRoot(defect, onlineKey, JavaDriver.createQuery(ranges)))) {
            client.lookupRanges(TreeId.DATA, ranges, false);
        }
        return true;
    }

    /**
     * Asks {@code frozenMirror} before and after another client of the same state file has accepted a newer version.
     *
     * @return false if no client accepted a newer version than that of {@code frozenMirror}
     */
    public boolean lookupAsOvertakenTab(NodeAddress frozenMirror) throws IOException, InterruptedException {
        String name = "overtaken-tab-" + clientCount.incrementAndGet();
        NetworkProfile origins =
                context.restrictNetwork(context.network().config().origins(), List.of());
        try (RecordingClient tab = openPersistentClient(
                name, context.restrictNetwork(List.of(), List.of(frozenMirror)), ResponseFault.NONE)) {
            long frozenVersion = tab.lookupVersion();
            if (frozenVersion == 0
                    || lookupOnce(openPersistentClient(name, origins, ResponseFault.NONE)) <= frozenVersion) {
                return false;
            }
            tab.lookupVersion();
            return true;
        }
    }

    /** Returns a client without state that knows {@code origin} and every mirror. The caller closes it. */
    public RecordingClient openSingleOriginClient(NodeAddress origin, ResponseFault fault) throws IOException {
        return openNewClient(
                "single-origin",
                context.restrictNetwork(
                        List.of(origin), context.network().config().mirrors()),
                fault);
    }

    /** Knows every node. Concurrent calls share the state file, as the tabs of a browser do. */
    void runBrowserTab(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client = openBrowserClient()) {
            runLookups(client, random.nextInt(5, 200), random, running);
        }
    }

    /** Takes its version floor from mirror to mirror. Concurrent calls share the floor and overtake each other. */
    void runRoamingClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client =
                openPersistentClient("roaming", selectMirror(random, false), ResponseFault.REORDER)) {
            runLookups(client, 3, random, running);
        }
    }

    /** Starts without state and with a wrong clock, which then steps. */
    void runWrongClockClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        NetworkProfile network = random.nextBoolean() ? context.network() : selectMirror(random, true);
        try (RecordingClient client = openNewClient("wrong-clock", network, ResponseFault.RELAY)) {
            for (int step = 0; step < 2; step++) {
                client.setClockError(CLOCK_ERRORS.get(random.nextInt(CLOCK_ERRORS.size())));
                runLookups(client, 2, random, running);
            }
        }
    }

    /** Has no version floor that would protect it from an old answer. */
    void runConfinedClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client = openNewClient("confined", selectMirror(random, false), ResponseFault.NONE)) {
            runLookups(client, random.nextInt(1, 10), random, running);
        }
    }

    /** Knows one mirror or one origin node. Unlike a confined client, it must succeed if that node is a witness. */
    void runSingleNodeClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        List<NodeAddress> origins = context.network().config().origins();
        NetworkProfile network = random.nextInt(4) == 0
                ? context.restrictNetwork(List.of(origins.get(random.nextInt(origins.size()))), List.of())
                : selectMirror(random, false);
        try (RecordingClient client = openNewClient(SINGLE_NODE_KIND, network, ResponseFault.NONE)) {
            runLookups(client, random.nextInt(1, 10), random, running);
        }
    }

    /** Shares the floor of the roaming clients, so that an older directory is a rollback. */
    void runDirectoryReader(RandomGenerator random) throws IOException, InterruptedException {
        Thread.sleep(random.nextInt(400));
        try (RecordingClient client =
                openPersistentClient("roaming", selectMirror(random, false), ResponseFault.NONE)) {
            int mirrorCount = context.network().config().mirrors().size();
            client.lookupRanges(TreeId.DIRECTORY, Companies.createDirectoryQuery(mirrorCount), false);
        }
    }

    void runReplayTarget(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client = openNewClient("replay-target", selectMirror(random, false), timeProofReplay)) {
            runLookups(client, 3, random, running);
        }
    }

    void runForgeryTarget(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        var forgery = new RootForgery(context.network().trustRoot().policy().networkId(), random.nextBoolean());
        try (RecordingClient client = openNewClient("forgery-target", selectMirror(random, false), forgery)) {
            runLookups(client, 1, random, running);
        }
    }

    private RecordingClient openBrowserClient() throws IOException {
        return openPersistentClient(Workload.BROWSER_NAME, context.network(), ResponseFault.NONE);
    }

    RecordingClient openNewClient(String kind, NetworkProfile network, ResponseFault fault) throws IOException {
        RecordingClient client = openClient(createSpec(createClientName(kind), false, network, fault));
        return kind.equals(SINGLE_NODE_KIND) ? client : confineToSingleNode(client, network);
    }

    private RecordingClient openPersistentClient(String name, NetworkProfile network, ResponseFault fault)
            throws IOException {
        return confineToSingleNode(openClient(createSpec(name + nameSuffix, true, network, fault)), network);
    }

    private ClientSpec createSpec(String name, boolean persistent, NetworkProfile network, ResponseFault fault) {
        return new ClientSpec(
                name,
                persistent,
                network,
                context.createTransport(),
                fault,
                new SimulatedClock(context.sleepMillis()::get),
                0);
    }

    private RecordingClient openClient(ClientSpec spec, ClientDriver.Factory clientFactory) throws IOException {
        return new RecordingClient(
                context,
                language,
                clientFactory,
                spec,
                spec.persistent() ? stateDirectory.resolve(spec.name() + ".json") : null);
    }

    /** A client whose only node may be faulty has a short timeout, so that it tries many of them. */
    private static RecordingClient confineToSingleNode(RecordingClient client, NetworkProfile network) {
        if (network.config().origins().size() + network.config().mirrors().size() == 1) {
            client.permitFailures(CONFINED_TIMEOUT);
        }
        return client;
    }

    private static long lookupOnce(RecordingClient client) throws IOException, InterruptedException {
        try (client) {
            return client.lookupVersion();
        }
    }

    /** Ends early at a failed lookup. */
    private void runLookups(RecordingClient client, int lookupCount, RandomGenerator random, BooleanSupplier running)
            throws InterruptedException {
        for (int index = 0; index < lookupCount && running.getAsBoolean(); index++) {
            Thread.sleep(random.nextInt(400));
            if (client.lookupRanges(TreeId.DATA, context.companies().generateQuery(random), false)
                    .isEmpty()) {
                return;
            }
        }
    }

    private NetworkProfile selectMirror(RandomGenerator random, boolean includesOrigins) {
        ClientConfig config = context.network().config();
        NodeAddress mirror =
                config.mirrors().get(random.nextInt(config.mirrors().size()));
        return context.restrictNetwork(includesOrigins ? config.origins() : List.of(), List.of(mirror));
    }
}
