package com.finchpost.chaos.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.finchpost.checker.Event;
import com.finchpost.checker.Value;
import com.finchpost.client.ClientBuilder;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.selection.AttemptListener.Purpose;
import com.finchpost.client.selection.BootTime;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The Java client. */
public final class JavaDriver implements ClientDriver {
    private final FinchpostClient client;

    public JavaDriver(Setup setup) throws IOException {
        this(setup, () -> {});
    }

    /** @param clockListener runs before each read of the wall clock */
    JavaDriver(Setup setup, Runnable clockListener) throws IOException {
        ClientBuilder builder = FinchpostClient.builder(setup.network())
                .transport(setup.transport())
                .listener(new AttemptListener() {
                    @Override
                    public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
                        String subject = purpose == Purpose.TIME ? "time proofs" : "answers";
                        failure.getRejection()
                                .ifPresent(reason -> setup.rejectionListener()
                                        .accept(subject + " rejected as " + reason.getWireName()));
                    }
                })
                .clock(new DeviceClock() {
                    @Override
                    public long readWallMillis() {
                        clockListener.run();
                        return System.currentTimeMillis() + setup.clock().getWallOffsetMillis();
                    }

                    @Override
                    public long readMonotonicMillis() {
                        return SYSTEM.readMonotonicMillis() + setup.clock().getMonotonicOffsetMillis();
                    }

                    @Override
                    public Optional<BootTime> readBootTime() {
                        long uptimeMillis =
                                SYSTEM.readMonotonicMillis() + setup.clock().getBootOffsetMillis();
                        return setup.clock().hasBootClock()
                                ? Optional.of(new BootTime("simulated", uptimeMillis))
                                : Optional.empty();
                    }
                });
        client = (setup.stateFile() == null ? builder.inMemoryState() : builder.stateFile(setup.stateFile())).build();
    }

    public static Query createQuery(List<Event.Range> ranges) {
        return new Query(ranges.stream().map(JavaDriver::convertRange).toList());
    }

    @Override
    public CompletableFuture<AcceptedAnswer> lookupRanges(TreeId tree, List<Event.Range> ranges, Duration timeout) {
        return client.executeQuery(tree, createQuery(ranges))
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(result -> new AcceptedAnswer(
                        result.servedBy().id(),
                        result.root().getEncoded().toUtf8(),
                        IntStream.range(0, ranges.size())
                                .mapToObj(index -> convertResult(
                                        ranges.get(index), result.results().get(index)))
                                .toList()));
    }

    @Override
    public void close() throws IOException {
        client.close();
    }

    private static KeyRange convertRange(Event.Range range) {
        return new KeyRange(
                RecordKey.hashPartition(range.company()),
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

    private static String formatKey(Bytes key) {
        return new String(key.array(), ISO_8859_1);
    }
}
