package com.finchpost.benchmark.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.time.TimeSource;
import com.finchpost.harness.load.ClientLocations;
import com.finchpost.harness.load.LoadRecorder;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.harness.network.EmulatedHost;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Chromium processes with the extension, as the clients of a read load. A browser whose client leaves the population
 * is reset to having no state, and becomes a later new client. {@code web/extension/benchmark/pool-main.ts} drives the
 * browsers, and exchanges one JSON line per request and reply with this class.
 */
final class BrowserPool implements SimulatedClient.Factory, Closeable {
    /** Above the addresses of the modelled clients and the nodes. */
    private static final int FIRST_CLIENT_INDEX = 40_000;

    private static final int RESOLVER_INDEX = 16_000;
    private static final int SPARE_TIMEOUT_SECONDS = 60;

    /** Counts across pools, because an address can be used once. */
    private static final AtomicInteger NEXT_DEVICE_INDEX = new AtomicInteger();

    private record Device(List<String> commandPrefix, String timeZone) {}

    private record Setup(
            String clusterDirectory, List<Device> devices, List<String> resolverHosts, boolean usesNames) {}

    private record Request(
            int id, String type, int browserIndex, @Nullable String host, boolean isCold) {}

    private record Answer(
            long version, long signedAt, @Nullable String score, List<CompanyPage.Review> reviews, double durationMs) {}

    private record Reply(
            int id, @Nullable Answer answer, @Nullable String error) {}

    private final Process process;
    private final PrintWriter requestWriter;
    private final NodeAddress placeholderNode;
    private final Map<Integer, CompletableFuture<Reply>> pendingReplies = new ConcurrentHashMap<>();
    private final AtomicInteger nextRequestId = new AtomicInteger();
    private final BlockingQueue<Integer> spareIndexes = new LinkedBlockingQueue<>();
    private final DoubleAdder driverMillis = new DoubleAdder();
    private final LongAdder answerCount = new LongAdder();

    private BrowserPool(Fleet fleet, List<String> command) throws IOException {
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        requestWriter = new PrintWriter(process.outputWriter(UTF_8), true);
        placeholderNode = fleet.cluster.getOrigins().getFirst().toAddress();
        Thread.ofPlatform().daemon().name("browser-replies").start(this::readReplies);
    }

    /**
     * Returns when every browser is ready.
     *
     * @param usesNames whether a browser resolves a name for each node, at a DNS server in its region
     */
    static BrowserPool start(Fleet fleet, List<String> command, int browserCount, boolean usesNames)
            throws IOException, InterruptedException {
        Path directory = fleet.cluster.getNetworkFiles().directory();
        int regionCount = fleet.regions.size();
        List<String> resolverHosts = new ArrayList<>();
        for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
            resolverHosts.add(EmulatedAddresses.getNodeHost(regionIndex, RESOLVER_INDEX));
            Files.writeString(getResolverFile(directory, regionIndex), "nameserver " + resolverHosts.getLast() + "\n");
        }
        List<Device> devices = new ArrayList<>();
        for (int browserIndex = 0; browserIndex < browserCount; browserIndex++) {
            int regionIndex = browserIndex % regionCount;
            String host = EmulatedAddresses.getClientHost(
                    regionIndex, FIRST_CLIENT_INDEX + NEXT_DEVICE_INDEX.getAndIncrement());
            // Each browser has another index within its region, so that every tenth time zone is wrong in a small pool.
            ZoneId timeZone = ClientLocations.getTimeZone(browserIndex * regionCount + regionIndex, regionCount);
            devices.add(new Device(
                    EmulatedHost.buildCommandPrefix(host, getResolverFile(directory, regionIndex)), timeZone.getId()));
        }
        var pool = new BrowserPool(fleet, command);
        try {
            pool.requestWriter.println(
                    Json.encodeLine(new Setup(directory.toString(), devices, resolverHosts, usesNames)));
            List<CompletableFuture<Reply>> resets = new ArrayList<>();
            while (resets.size() < browserCount) {
                resets.add(pool.sendRequest("reset", resets.size(), null, false));
            }
            for (int browserIndex = 0; browserIndex < browserCount; browserIndex++) {
                awaitReset(resets.get(browserIndex));
                pool.spareIndexes.add(browserIndex);
            }
        } catch (IOException e) {
            pool.close();
            throw e;
        }
        return pool;
    }

    /** Waits if no spare browser is ready. That time counts as the wait of the delayed lookups. */
    @Override
    public SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException {
        int browserIndex = takeSpareIndex();
        var isCold = new AtomicBoolean();
        return new SimulatedClient(
                company -> lookupCompany(browserIndex, company, isCold.getAndSet(false)),
                () -> isCold.set(true),
                () -> {
                    awaitReset(sendRequest("reset", browserIndex, null, false));
                    spareIndexes.add(browserIndex);
                });
    }

    /** Returns the mean time that an answer since the last call spent outside its browser, which waits include. */
    double drainDriverMillis() {
        return driverMillis.sumThenReset() / answerCount.sumThenReset();
    }

    /** The driver closes its browsers at the end of its input. */
    @Override
    public void close() {
        requestWriter.close();
        process.onExit().join();
    }

    private static Path getResolverFile(Path directory, int regionIndex) {
        return directory.resolve("resolv-" + regionIndex + ".conf");
    }

    private int takeSpareIndex() throws IOException {
        try {
            Integer browserIndex = spareIndexes.poll(SPARE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (browserIndex == null) {
                throw new IOException("no browser was reset within " + SPARE_TIMEOUT_SECONDS + " s");
            }
            return browserIndex;
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while waiting for a spare browser");
        }
    }

    /** The extension's answer names neither its node nor its time source, and the checks use neither. */
    private CompletableFuture<CompanyPage> lookupCompany(int browserIndex, String company, boolean isCold) {
        long startNanos = System.nanoTime();
        return sendRequest("lookup", browserIndex, company, isCold).thenApply(reply -> {
            Answer answer = requireNonNull(reply.answer());
            driverMillis.add((System.nanoTime() - startNanos) / 1e6 - answer.durationMs());
            answerCount.increment();
            return new CompanyPage(
                    company,
                    answer.version(),
                    Instant.ofEpochMilli(answer.signedAt()),
                    answer.score(),
                    answer.reviews(),
                    null,
                    placeholderNode,
                    TimeSource.DEVICE_CLOCK);
        });
    }

    private static void awaitReset(CompletableFuture<Reply> reply) throws IOException {
        try {
            reply.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IOException("cannot reset a browser: " + e.getMessage(), e);
        }
    }

    private CompletableFuture<Reply> sendRequest(String type, int browserIndex, @Nullable String host, boolean isCold) {
        var request = new Request(nextRequestId.getAndIncrement(), type, browserIndex, host, isCold);
        var reply = new CompletableFuture<Reply>();
        pendingReplies.put(request.id(), reply);
        requestWriter.println(Json.encodeLine(request));
        if (requestWriter.checkError()) {
            reply.completeExceptionally(new IOException("the browser driver has exited"));
        }
        return reply;
    }

    private void readReplies() {
        try {
            process.inputReader(UTF_8).lines().forEach(line -> {
                Reply reply = Json.decode(line.getBytes(UTF_8), Reply.class);
                CompletableFuture<Reply> pending = requireNonNull(pendingReplies.remove(reply.id()));
                if (reply.error() == null) {
                    pending.complete(reply);
                } else {
                    pending.completeExceptionally(new IOException(reply.error()));
                }
            });
        } finally {
            requestWriter.close();
            var failure = new IOException("the browser driver has exited");
            pendingReplies.values().forEach(pending -> pending.completeExceptionally(failure));
        }
    }
}
