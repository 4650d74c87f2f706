package com.finchpost.chaos.workload;

import com.finchpost.client.write.WriteClient;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.EventLoops;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends bursts of transactions that fill versions up to their size limit. They are refused or delete what they put, so
 * the history needs no record of them.
 */
public final class BurstWriter implements AutoCloseable {
    private static final int MAX_PAUSE_MILLIS = 9_000;

    private static final Transaction REFUSED_TRANSACTION = new Transaction(
            null,
            List.of(new Precondition("burst.example", "score", true, null)),
            Collections.nCopies(50, Operation.ofPut("burst.example", "score", "x".repeat(Limits.MAX_VALUE_BYTES))));

    /** Reaches the mirrors, as large deltas of many shards. */
    private static final Transaction SELF_DELETING_TRANSACTION = new Transaction(
            null,
            List.of(),
            IntStream.range(0, 16)
                    .mapToObj(index -> "burst-" + index + ".example")
                    .flatMap(company -> Stream.of(
                            Operation.ofPut(company, "score", "x".repeat(50_000)), Operation.ofDeleteCompany(company)))
                    .toList());

    private static final int REQUEST_COUNT = 3;

    private final EventLoops eventLoops = EventLoops.create(1);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final WriteClient client;

    /** Pauses with all of {@code writers}. */
    public BurstWriter(AdminConfig admin, Writers writers, RandomGenerator random) {
        // The takedown guard would refuse every put after the first deletion of its company.
        client = WriteClient.create(admin, eventLoops, Duration.ZERO, Set.of());
        Callable<List<WriteResult>> request = () -> client.writeTransactions(List.of(REFUSED_TRANSACTION));
        var _ = executor.submit(() -> {
            while (true) {
                writers.getBatchLock().lockInterruptibly();
                try {
                    executor.invokeAll(Collections.nCopies(REQUEST_COUNT, request));
                    client.writeTransactions(List.of(SELF_DELETING_TRANSACTION));
                } finally {
                    writers.getBatchLock().unlock();
                }
                Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
            }
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        client.close();
        eventLoops.close();
    }
}
