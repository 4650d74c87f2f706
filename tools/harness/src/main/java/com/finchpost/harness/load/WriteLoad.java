package com.finchpost.harness.load;

import com.finchpost.client.write.WriteClient;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.check.WrittenEdit;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.EventLoops;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Open-loop writes of a dataset's edit stream: ten requests a second, with one edit per transaction. */
public final class WriteLoad {
    private static final int REQUESTS_PER_SECOND = 10;

    /** Long enough to outlast an injected fault, because an unknown outcome leaves answers unchecked. */
    private static final Duration RETRY_DURATION = Duration.ofMinutes(2);

    private WriteLoad() {}

    /** Returns the number of edits that {@link #run} writes. */
    public static long countEdits(LoadSchedule schedule, int editsPerSecond) {
        return (long) schedule.getTotalSeconds() * editsPerSecond;
    }

    /** Writes the edits from {@code firstEditIndex} through the warm-up and the measured interval. */
    public static LoadResult run(
            Dataset dataset, AdminConfig config, LoadSchedule schedule, int editsPerSecond, long firstEditIndex)
            throws InterruptedException {
        List<Future<List<WrittenEdit>>> requests = new ArrayList<>();
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client = WriteClient.create(config, eventLoops, RETRY_DURATION, Dataset.EDIT_GUARDS);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long index = 0; index < (long) schedule.getTotalSeconds() * REQUESTS_PER_SECOND; index++) {
                long scheduledNanos = schedule.startNanos() + TimeUnit.SECONDS.toNanos(index) / REQUESTS_PER_SECOND;
                long from = firstEditIndex + index * editsPerSecond / REQUESTS_PER_SECOND;
                long to = firstEditIndex + (index + 1) * editsPerSecond / REQUESTS_PER_SECOND;
                LoadSchedule.waitUntil(scheduledNanos);
                requests.add(threads.submit(() -> writeEdits(client, dataset, from, to, schedule, scheduledNanos)));
            }
        }
        return LoadResult.ofWrites(
                dataset,
                requests.stream()
                        .flatMap(request -> request.resultNow().stream())
                        .toList());
    }

    private static List<WrittenEdit> writeEdits(
            WriteClient client, Dataset dataset, long from, long to, LoadSchedule schedule, long scheduledNanos)
            throws InterruptedException {
        List<WriteResult> results = client.writeTransactions(LongStream.range(from, to)
                .mapToObj(editIndex -> Transaction.of(dataset.getEdit(editIndex)))
                .toList());
        long waitMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - scheduledNanos);
        long finishedAt = schedule.readMillis();
        return IntStream.range(0, results.size())
                .mapToObj(index -> new WrittenEdit(
                        from + index,
                        from,
                        results.get(index).outcome(),
                        Objects.requireNonNullElse(results.get(index).version(), 0L),
                        finishedAt,
                        waitMillis))
                .toList();
    }
}
