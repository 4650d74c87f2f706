package com.finchpost.chaos.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.client.NetworkProfile;
import com.finchpost.client.QueryResult;
import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.EventLoops;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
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
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Readers, writers and probes on a running network. It touches only companies that it has named itself. */
public final class Workload implements Closeable {
    /** The prefix of the name of the client that knows every node and keeps its state. */
    public static final String BROWSER_NAME = "browser";

    public static final String ORIGIN_LOAD_NAME = "read requests to the origin, probes included";

    private static final int CONTINUOUSLY_PROBED_MIRROR_COUNT = 32;

    private final WorkloadContext context;
    private final Expectations expectations;
    private final Path stateDirectory;
    private final ClientLifetimes clients;
    private final NodeProber prober;
    private final SplittableRandom random;
    private final List<RecordingWriter> writers = new ArrayList<>();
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

    /** @param fullMirrors whether every mirror holds all data, and so must be able to serve a client alone */
    public Workload(HistoryWriter history, ClientConfig config, AdminConfig admin, boolean fullMirrors, long seed)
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
        stateDirectory = Files.createTempDirectory("finchpost-chaos-clients");
        clients = new ClientLifetimes(context, stateDirectory);
        prober = new NodeProber(context);
        random = new SplittableRandom(seed);
        while (writers.size() < Companies.ORDERED_WRITER_COUNT + admin.origins().size()) {
            writers.add(new RecordingWriter(context, admin, writers.size(), random.split()));
        }
    }

    public void startLoad() {
        startProbes();
        writers.forEach(writer -> loadTasks.add(repeatStep(loading, writer::writeNextBatch)));
        startClients(3, clients::runBrowserTab);
        startClients(3, clients::runRoamingClient);
        startClients(2, clients::runWrongClockClient);
        startClients(3, clients::runConfinedClient);
        startClients(1, clients::runReplayTarget);
        startClients(1, clients::runForgeryTarget);
    }

    /** Stops the load, resolves the unknown outcomes, and reads every written company at a version that includes them. */
    public void finishLoad() throws IOException, InterruptedException {
        stopTasks(loading, loadTasks);
        long resolutionStart = HistoryWriter.readTime();
        boolean resolved = expectations.awaitCondition("every unknown write is resolved", () -> {
            for (RecordingWriter writer : writers) {
                if (!writer.resolveUnknownOutcomes()) {
                    return "a write is still unknown";
                }
            }
            long lastWriteStart = HistoryWriter.readTime();
            writers.getFirst().writeNextBatch();
            return writers.getFirst().resolveUnknownOutcomes()
                            && findVersionWrittenAfter(lastWriteStart).isPresent()
                    ? null
                    : "the last write is not acknowledged";
        });
        if (resolved) {
            auditCompanies(findVersionWrittenAfter(resolutionStart).orElseThrow());
        }
        stopTasks(probing, probeTasks);
    }

    /** Returns the highest acknowledged version among the writes that were first sent after {@code time}. */
    public OptionalLong findVersionWrittenAfter(long time) {
        return writers.stream()
                .flatMap(writer -> writer.findLatestAcknowledgement().stream())
                .filter(reply -> reply.start() > time)
                .mapToLong(Event.Reply::version)
                .max();
    }

    /** Returns the version of a verified answer from {@code node} alone, or 0. */
    public long lookupVersion(NodeAddress node) throws IOException, InterruptedException {
        return lookupOnce(clients.openNewClient(
                "confined", context.restrictNetwork(List.of(), List.of(node)), ResponseFault.NONE));
    }

    public boolean isNewClientServed() throws IOException, InterruptedException {
        return lookupOnce(clients.openNewClient("new", context.network(), ResponseFault.NONE)) > 0;
    }

    /** Returns whether a client with the browser's version floor gets an answer. */
    public boolean isBrowserServed() throws IOException, InterruptedException {
        return lookupOnce(clients.openBrowserClient()) > 0;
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
        writers.forEach(RecordingWriter::close);
        prober.close();
        context.eventLoops().close();
        DurableFiles.deleteRecursively(stateDirectory);
    }

    private long lookupOnce(RecordingClient client) throws IOException, InterruptedException {
        try (client) {
            return client.lookupRanges(context.companies().generateQuery(ThreadLocalRandom.current()), false)
                    .map(result -> result.root().getVersion())
                    .orElse(0L);
        }
    }

    private void auditCompanies(long minVersion) throws IOException, InterruptedException {
        Deque<Event.Range> pending = new ArrayDeque<>();
        context.companies().listCompanies().forEach(company -> pending.add(Companies.createAuditRange(company, "")));
        try (RecordingClient client = clients.openNewClient("audit", context.network(), ResponseFault.NONE)) {
            expectations.awaitCondition("the final audit reads every company", () -> {
                while (!pending.isEmpty()) {
                    Optional<QueryResult> result = client.lookupRanges(List.of(pending.getFirst()), true);
                    if (result.isEmpty() || result.get().root().getVersion() < minVersion) {
                        return "no answer at version " + minVersion + " for " + pending.size() + " companies";
                    }
                    String company = pending.removeFirst().company();
                    Bytes cursor = result.get().results().getFirst().cursor();
                    if (cursor != null) {
                        pending.addFirst(Companies.createAuditRange(company, RecordingClient.formatKey(cursor)));
                    }
                }
                return null;
            });
        }
    }

    private void startProbes() {
        ClientConfig config = context.network().config();
        for (NodeAddress origin : config.origins()) {
            startProbe(Duration.ofMillis(500), () -> prober.recordRoot(origin));
            startProbe(Duration.ofSeconds(1), () -> {
                prober.recordTrustChain(origin);
                prober.recordLoad(origin);
            });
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
