package com.finchpost.chaos.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.checker.Value;
import com.finchpost.client.ClientBuilder;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.NetworkProfile;
import com.finchpost.client.QueryResult;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.HttpRequest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One instance of the real client, whose every lookup is recorded. Thread-safe. */
final class RecordingClient implements Closeable {
    /** Longer than the client's two passes over a local cluster's nodes. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final Duration CONFINED_TIMEOUT = Duration.ofSeconds(3);

    private final WorkloadContext context;
    private final String name;
    private final List<String> sources;
    private final FinchpostClient client;
    private final Set<PendingLookup> pendingLookups = ConcurrentHashMap.newKeySet();
    private volatile long clockErrorMillis;

    private record PendingLookup(String queryParameter, AtomicLong firstResponseTime) {}

    /**
     * @param name identifies the version floor: the same for all clients of one {@code stateFile}, and otherwise unique
     * @param network the nodes that the client knows. Without origin nodes it is <i>confined</i>, and may fail
     */
    RecordingClient(
            WorkloadContext context, String name, NetworkProfile network, @Nullable Path stateFile, ResponseFault fault)
            throws IOException {
        this.context = context;
        this.name = name;
        ClientConfig config = network.config();
        sources = Stream.concat(config.origins().stream(), config.mirrors().stream())
                .map(NodeAddress::id)
                .filter(id ->
                        !config.origins().isEmpty() && context.completeNodeIds().contains(id))
                .toList();
        ClientBuilder builder = FinchpostClient.builder(network)
                .transport(new InterceptingTransport(context.createTransport(), fault, this::recordDelivery))
                .listener(new RejectionRecorder())
                .clock(new DeviceClock() {
                    @Override
                    public long readWallMillis() {
                        return System.currentTimeMillis()
                                + context.sleepMillis().get()
                                + clockErrorMillis;
                    }
                });
        client = (stateFile == null ? builder.inMemoryState() : builder.stateFile(stateFile)).build();
    }

    void setClockError(Duration error) {
        context.history().appendEvent(new Event.WrongClock(name));
        clockErrorMillis = error.toMillis();
    }

    /** Returns the accepted answer, or empty if the lookup failed. */
    Optional<QueryResult> lookupRanges(List<Event.Range> ranges, boolean audit) throws InterruptedException {
        Query query =
                new Query(ranges.stream().map(RecordingClient::convertRange).toList());
        var pending = new PendingLookup(BinaryParameters.encode(query.encode()), new AtomicLong());
        context.sleepLock().readLock().lockInterruptibly();
        long start = HistoryWriter.readTime();
        try {
            pendingLookups.add(pending);
            QueryResult result = client.executeQuery(TreeId.DATA, query)
                    .orTimeout((sources.isEmpty() ? CONFINED_TIMEOUT : TIMEOUT).toMillis(), TimeUnit.MILLISECONDS)
                    .get();
            long end = HistoryWriter.readTime();
            context.history()
                    .appendEvent(new Event.Lookup(
                            name,
                            start,
                            Math.max(start, pending.firstResponseTime().get()),
                            end,
                            result.servedBy().id(),
                            result.root().getEncoded().toUtf8(),
                            IntStream.range(0, ranges.size())
                                    .mapToObj(index -> convertResult(
                                            ranges.get(index), result.results().get(index)))
                                    .toList(),
                            audit));
            return Optional.of(result);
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

    static String formatKey(Bytes key) {
        return new String(key.array(), ISO_8859_1);
    }

    private void recordDelivery(HttpRequest request) {
        for (PendingLookup pending : pendingLookups) {
            if (request.url().contains(pending.queryParameter())) {
                pending.firstResponseTime().compareAndSet(0, HistoryWriter.readTime());
            }
        }
    }

    private static KeyRange convertRange(Event.Range range) {
        return new KeyRange(
                CompanyHost.hashCompany(range.company()),
                Bytes.wrap(range.low().getBytes(ISO_8859_1)),
                Bytes.wrap(range.high().getBytes(ISO_8859_1)),
                range.limit());
    }

    private static Event.Range convertResult(Event.Range range, RangeResult result) {
        List<Event.Row> rows = result.records().stream()
                .map(leaf -> new Event.Row(
                        formatKey(leaf.key().sortKey()), Value.of(leaf.value().array())))
                .toList();
        String cursor = result.cursor() == null ? null : formatKey(result.cursor());
        return new Event.Range(range.company(), range.low(), range.high(), range.limit(), rows, cursor);
    }

    /** Shows in the report which of the client's checks the faults reached. */
    private final class RejectionRecorder implements AttemptListener {
        @Override
        public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
            String subject = purpose == Purpose.TIME ? "time proofs" : "answers";
            failure.getRejection()
                    .ifPresent(reason -> context.history()
                            .appendEvent(new Event.Measurement(
                                    subject + " rejected as " + reason.getWireName(), HistoryWriter.readTime(), 1)));
        }
    }
}
