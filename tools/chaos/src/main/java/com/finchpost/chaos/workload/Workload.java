package com.finchpost.chaos.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.chaos.driver.ClientDriver;
import com.finchpost.chaos.driver.DriverProcess;
import com.finchpost.chaos.driver.JavaDriver;
import com.finchpost.chaos.response.ResponseFault;
import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.client.NetworkProfile;
import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.transport.EventLoops;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Readers, writers and probes on a running network. It touches only companies that it has named itself. */
public final class Workload implements Closeable {
    /** The prefix of the name of the client that knows every node and keeps its state. */
    public static final String BROWSER_NAME = "browser";

    public static final String ORIGIN_LOAD_NAME = "read requests to the origin, probes included";

    private static final int CONTINUOUSLY_PROBED_MIRROR_COUNT = 32;

    private final WorkloadContext context;
    private final Expectations expectations;

    private final List<Readers> readers = new ArrayList<>();
    private final Closer resources = Closer.create();
    private final NodeProber prober;
    private final SplittableRandom random;
    private final Writers writers;
    private final JournalReader journal;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> loadTasks = new ArrayList<>();
    private final List<Future<?>> probeTasks = new ArrayList<>();
    private final AtomicBoolean loading = new AtomicBoolean(true);
    private final AtomicBoolean probing = new AtomicBoolean(true);

    private interface Step {
        void run() throws Exception;
    }

    private interface Lifetime {
        void run(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException;
    }

    /**
     * Creates a workload without starting it.
     *
     * @param fullMirrors whether every mirror must hold all data; otherwise the probes record their shards
     * @param webDirectory the checkout's {@code web} directory, or null to run no TypeScript clients
     */
    public Workload(
            HistoryWriter history,
            ClientConfig config,
            AdminConfig admin,
            boolean fullMirrors,
            @Nullable Path webDirectory,
            long seed)
            throws IOException {
        checkArgument(
                !config.origins().isEmpty() && !config.mirrors().isEmpty(),
                "the configuration must list origins and mirrors");
        Set<String> completeNodeIds = Stream.concat(
                        config.origins().stream(), fullMirrors ? config.mirrors().stream() : Stream.empty())
                .map(NodeAddress::id)
                .collect(Collectors.toSet());
        context = new WorkloadContext(
                history,
                NetworkProfile.of(config),
                completeNodeIds,
                EventLoops.create(1),
                new Companies(),
                new ReentrantReadWriteLock(true),
                new AtomicLong());
        expectations = new Expectations(history);
        resources.register((Closeable) context.eventLoops()::close);
        Path stateDirectory = Files.createTempDirectory("finchpost-chaos-clients");
        resources.register((Closeable) () -> DurableFiles.deleteRecursively(stateDirectory));
        readers.add(new Readers(context, "java", JavaDriver::new, DriverProcess::startJava, stateDirectory));
        if (webDirectory != null) {
            readers.add(new Readers(
                    context,
                    "typescript",
                    resources.register(DriverProcess.startTypeScript(webDirectory)),
                    () -> DriverProcess.startTypeScript(webDirectory),
                    stateDirectory));
        }
        prober = resources.register(new NodeProber(context));
        journal = new JournalReader(context);
        random = new SplittableRandom(seed);
        writers = resources.register(new Writers(context, admin, random));
    }

    /** Names a company that a schedule's cluster imports. It has several records, which no writer changes. */
    public static String formatImportedCompany(int index) {
        return "imported-" + index + ".example";
    }

    /** Returns the readers of each language, Java first. */
    public List<Readers> getReaders() {
        return readers;
    }

    public Writers getWriters() {
        return writers;
    }

    public void startLoad() {
        context.history()
                .appendEvent(new Event.Origins(context.network().config().origins().stream()
                        .map(NodeAddress::id)
                        .toList()));
        startProbes();
        IntStream.range(0, writers.getWriterCount())
                .forEach(index -> loadTasks.add(repeatStep(loading, () -> writers.writeNextBatch(index))));
        startClients(1, (clientRandom, _) -> readers.getFirst().runDirectoryReader(clientRandom));
        for (Readers clients : readers) {
            startClients(3, clients::runBrowserTab);
            startClients(3, clients::runRoamingClient);
            startClients(2, clients::runWrongClockClient);
            startClients(3, clients::runConfinedClient);
            startClients(1, clients::runReplayTarget);
            startClients(1, clients::runForgeryTarget);
            startClients(3, clients::runSingleNodeClient);
        }
    }

    /** Stops the load, resolves the unknown outcomes, and reads every written company at a version that includes them. */
    public void finishLoad() throws IOException, InterruptedException {
        stopTasks(loading, loadTasks);
        long resolutionStart = HistoryWriter.readTime();
        boolean resolved = expectations.awaitCondition("every unknown write is resolved", () -> {
            if (!writers.resolveUnknownOutcomes()) {
                return "a write is still unknown";
            }
            long lastWriteStart = HistoryWriter.readTime();
            writers.writeNextBatch(0);
            return writers.resolveUnknownOutcomes()
                            && writers.findVersionWrittenAfter(lastWriteStart).isPresent()
                    ? null
                    : "the last write is not acknowledged";
        });
        if (resolved) {
            long version = writers.findVersionWrittenAfter(resolutionStart).orElseThrow();
            auditCompanies(version);
            expectations.awaitCondition(
                    "the outcome journal is readable",
                    () -> journal.recordJournal() >= version ? null : "no answer at version " + version);
        }
        stopTasks(probing, probeTasks);
    }

    /** Suspends all lookups until the result is closed, and advances the clients' wall clocks by {@code duration}. */
    public Closeable suspendClients(Duration duration) {
        Lock lock = context.sleepLock().writeLock();
        lock.lock();
        context.sleepMillis().addAndGet(duration.toMillis());
        return lock::unlock;
    }

    @Override
    public void close() throws IOException {
        loading.set(false);
        probing.set(false);
        executor.shutdownNow();
        executor.close();
        resources.close();
    }

    private void auditCompanies(long minVersion) throws IOException, InterruptedException {
        Deque<Event.Range> pending = new ArrayDeque<>();
        context.companies().listCompanies().forEach(company -> pending.add(Companies.createAuditRange(company, "")));
        try (RecordingClient client =
                readers.getFirst().openNewClient("audit", context.network(), ResponseFault.NONE)) {
            expectations.awaitCondition("the final audit reads every company", () -> {
                while (!pending.isEmpty()) {
                    Optional<ClientDriver.AcceptedAnswer> result =
                            client.lookupRanges(TreeId.DATA, List.of(pending.getFirst()), true);
                    if (result.isEmpty() || result.get().parseVersion() < minVersion) {
                        return "no answer at version " + minVersion + " for " + pending.size() + " companies";
                    }
                    String company = pending.removeFirst().company();
                    String cursor = result.get().ranges().getFirst().cursor();
                    if (cursor != null) {
                        pending.addFirst(Companies.createAuditRange(company, cursor));
                    }
                }
                return null;
            });
        }
    }

    private void startProbes() {
        startProbe(Duration.ofSeconds(10), journal::recordJournal);
        ClientConfig config = context.network().config();
        for (NodeAddress origin : config.origins()) {
            startProbe(Duration.ofMillis(500), () -> prober.recordRoot(origin));
            startProbe(Duration.ofSeconds(1), () -> {
                prober.recordTrustChain(origin);
                prober.recordLoad(origin);
            });
        }
        for (NodeAddress shield : config.shields()) {
            startProbe(Duration.ofSeconds(1), () -> prober.recordRoot(shield));
        }
        for (NodeAddress mirror : Iterables.limit(config.mirrors(), CONTINUOUSLY_PROBED_MIRROR_COUNT)) {
            startProbe(Duration.ofSeconds(1), () -> prober.recordRoot(mirror));
        }
        for (List<NodeAddress> group :
                Iterables.partition(Iterables.skip(config.mirrors(), CONTINUOUSLY_PROBED_MIRROR_COUNT), 30)) {
            Iterator<NodeAddress> mirrors = Iterators.cycle(group);
            startProbe(Duration.ofSeconds(1), () -> prober.recordRoot(mirrors.next()));
        }
    }

    private void startProbe(Duration interval, Step probe) {
        probeTasks.add(repeatStep(probing, () -> {
            Thread.sleep(interval);
            probe.run();
        }));
    }

    private void startClients(int clientCount, Lifetime lifetime) {
        for (int index = 0; index < clientCount; index++) {
            SplittableRandom clientRandom = random.split();
            loadTasks.add(repeatStep(loading, () -> lifetime.run(clientRandom, loading::get)));
        }
    }

    private Future<?> repeatStep(AtomicBoolean running, Step step) {
        return executor.submit(() -> {
            while (running.get()) {
                step.run();
            }
            return null;
        });
    }

    private void stopTasks(AtomicBoolean running, List<Future<?>> tasks) throws InterruptedException {
        running.set(false);
        for (Future<?> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException e) {
                expectations.recordFailure("no client throws an exception", Throwables.getStackTraceAsString(e));
            }
        }
    }
}
