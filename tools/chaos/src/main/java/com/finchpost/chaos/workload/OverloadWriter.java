package com.finchpost.chaos.workload;

import com.finchpost.client.write.WriteClient;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.transport.EventLoops;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Keeps 8 MB of random values on offer at every origin node, which is more than a lossy link carries in several seconds.
 * The log refuses each transaction for its precondition, so the history needs no record of them.
 */
public final class OverloadWriter implements AutoCloseable {
    private static final int REQUESTS_PER_NODE = 8;
    private static final int TRANSACTIONS_PER_REQUEST = 250;
    private static final int RANDOM_BYTES_PER_VALUE = 3_000;
    private static final Duration REQUEST_PAUSE = Duration.ofMillis(500);

    private final EventLoops eventLoops = EventLoops.create(1);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<WriteClient> clients = new ArrayList<>();

    public OverloadWriter(AdminConfig admin) {
        for (String origin : admin.origins()) {
            var config = new AdminConfig(admin.format(), List.of(origin), admin.token(), admin.caCertificate());
            WriteClient client = WriteClient.create(config, eventLoops, Duration.ZERO);
            clients.add(client);
            for (int index = 0; index < REQUESTS_PER_NODE; index++) {
                var _ = executor.submit(() -> {
                    while (true) {
                        client.writeTransactions(Stream.generate(OverloadWriter::createTransaction)
                                .limit(TRANSACTIONS_PER_REQUEST)
                                .toList());
                        Thread.sleep(REQUEST_PAUSE);
                    }
                });
            }
        }
    }

    private static Transaction createTransaction() {
        byte[] content = new byte[RANDOM_BYTES_PER_VALUE];
        ThreadLocalRandom.current().nextBytes(content);
        return new Transaction(
                null,
                List.of(new Precondition("overload.example", "score", true, null)),
                List.of(Operation.ofPut(
                        "overload.example", "score", Base64.getEncoder().encodeToString(content))));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        clients.forEach(WriteClient::close);
        eventLoops.close();
    }
}
