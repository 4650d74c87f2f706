package com.finchpost.chaos.workload;

import com.finchpost.chaos.driver.ClientDriver;
import com.finchpost.chaos.driver.JavaDriver;
import com.finchpost.chaos.driver.SimulatedClock;
import com.finchpost.chaos.response.InterceptingTransport;
import com.finchpost.chaos.response.ResponseFault;
import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One instance of the real client, whose every lookup is recorded. Thread-safe. */
public final class RecordingClient implements Closeable {
    /** Far above any normal lookup, so that it separates a search that fails from a slow machine. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final WorkloadContext context;
    private final String name;
    private final String language;
    private final SimulatedClock clock;
    private final ClientDriver client;
    private final Set<PendingLookup> pendingLookups = ConcurrentHashMap.newKeySet();
    private volatile List<String> sources;
    private volatile Duration timeout = TIMEOUT;
    private volatile boolean recordsTime;

    private record PendingLookup(String queryParameter, AtomicLong firstResponseTime) {}

    RecordingClient(
            WorkloadContext context,
            String language,
            ClientDriver.Factory factory,
            ClientSpec spec,
            @Nullable Path stateFile)
            throws IOException {
        this.context = context;
        this.language = language;
        name = spec.name();
        clock = spec.clock();
        ClientConfig config = spec.network().config();
        sources = Stream.concat(config.origins().stream(), config.listMirrorsAndShields().stream())
                .map(NodeAddress::id)
                .toList();
        var transport = new SuspendableTransport(
                spec.transport(),
                context.sleepLock(),
                request -> countEvent((request.url().contains(ReadPaths.TIME) ? "time" : "other")
                        + " requests deferred during a time jump"));
        client = factory.openClient(new ClientDriver.Setup(
                spec.network(),
                stateFile,
                new InterceptingTransport(transport, spec.fault(), new TrafficRecorder()),
                !spec.fault().equals(ResponseFault.NONE),
                clock,
                spec.session(),
                this::countEvent));
    }

    public static String extractNonce(String url) {
        return url.replaceFirst(".*[?&]nonce=([^&]*).*", "$1");
    }

    /** Makes later lookups violate availability if they fail while one of {@code nodeIds} serves. */
    public void requireAnswers(List<String> nodeIds) {
        sources = nodeIds;
        timeout = TIMEOUT;
    }

    /** Lets later lookups fail, and ends them after {@code newTimeout}. */
    public void permitFailures(Duration newTimeout) {
        sources = List.of();
        timeout = newTimeout;
    }

    /** Steps the clock of a running client that can reach all its nodes. */
    public void setClockError(Duration error) {
        recordConditions(new Event.Device(
                name,
                HistoryWriter.readTime(),
                error.toMillis(),
                true,
                false,
                sources,
                null,
                null,
                "clock error " + error));
        clock.setErrorMillis(error.toMillis());
    }

    /** Records {@code conditions}, and from then on the time requests and proofs that pass through the transport. */
    public void recordConditions(Event.Device conditions) {
        context.history().appendEvent(conditions);
        recordsTime = true;
    }

    /** Returns the version of the answer to a random query, or 0 if the lookup failed. */
    public long lookupVersion() throws InterruptedException {
        return lookupRanges(TreeId.DATA, context.companies().generateQuery(ThreadLocalRandom.current()), false)
                .map(ClientDriver.AcceptedAnswer::parseVersion)
                .orElse(0L);
    }

    /** Returns the accepted answer, or empty if the lookup failed. */
    public Optional<ClientDriver.AcceptedAnswer> lookupRanges(TreeId tree, List<Event.Range> ranges, boolean audit)
            throws InterruptedException {
        var pending = new PendingLookup(
                BinaryParameters.encode(JavaDriver.createQuery(ranges).encode()), new AtomicLong());
        context.sleepLock().readLock().lockInterruptibly();
        long start = HistoryWriter.readTime();
        try {
            pendingLookups.add(pending);
            ClientDriver.AcceptedAnswer answer =
                    client.lookupRanges(tree, ranges, timeout).get();
            var lookup = new Event.Lookup(
                    name,
                    start,
                    Math.max(start, pending.firstResponseTime().get()),
                    HistoryWriter.readTime(),
                    answer.nodeId(),
                    answer.root(),
                    answer.ranges(),
                    audit);
            context.history().appendEvent(tree == TreeId.DATA ? lookup : new Event.DirectoryLookup(lookup));
            countEvent("answers accepted");
            return Optional.of(answer);
        } catch (ExecutionException e) {
            context.history()
                    .appendEvent(new Event.FailedLookup(
                            name, start, HistoryWriter.readTime(), sources, String.valueOf(e.getCause())));
            return Optional.empty();
        } finally {
            context.sleepLock().readLock().unlock();
            pendingLookups.remove(pending);
        }
    }

    @Override
    public void close() throws IOException {
        client.close();
    }

    /** Shows in the report which of each client's checks the faults reached. */
    private void countEvent(String description) {
        context.history().countEvent(language + ": " + description);
    }

    private final class TrafficRecorder implements InterceptingTransport.Listener {
        private static final String NONCE_PREFIX = ReadPaths.TIME + "?nonce=";

        @Override
        public void onRequest(HttpRequest request) {
            if (recordsTime && request.url().contains(NONCE_PREFIX)) {
                context.history().appendEvent(new Event.TimeRequest(name, HistoryWriter.readTime()));
            }
        }

        @Override
        public void onResponse(HttpRequest request, HttpResponse response) {
            for (PendingLookup pending : pendingLookups) {
                if (request.url().contains(pending.queryParameter())) {
                    pending.firstResponseTime().compareAndSet(0, HistoryWriter.readTime());
                }
            }
            if (recordsTime && request.url().contains(NONCE_PREFIX) && response.status() == 200) {
                recordProof(extractNonce(request.url()), response.body());
            }
            String attachedProof = response.getHeader(TimeProof.HEADER_NAME);
            if (recordsTime && attachedProof != null && response.status() == 200) {
                recordProof(extractNonce(request.url()), BinaryParameters.decode(TimeProof.HEADER_NAME, attachedProof));
            }
        }

        /** The checker verifies the signature. */
        private void recordProof(String nonce, byte[] body) {
            try {
                TimeProof proof = TimeProof.decode(body);
                proof.verifyPath(Hash.read(BinaryParameters.decode("nonce", nonce), 0));
                context.history()
                        .appendEvent(new Event.TimeProof(
                                name,
                                HistoryWriter.readTime(),
                                proof.time().note().getEncoded().toUtf8()));
            } catch (VerificationException _) {
                // A faulty node has sent no proof.
            }
        }
    }
}
