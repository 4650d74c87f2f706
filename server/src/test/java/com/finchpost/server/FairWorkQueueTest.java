package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.MemoryAccount;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairWorkQueueTest extends ServerFixture {
    private final Queue<Runnable> workers = new ArrayDeque<>();
    private final FairWorkQueue queue = new FairWorkQueue(workers::add);
    private final List<Integer> servedAddresses = new ArrayList<>();

    @Test
    void newClientDisplacesTheNewestTaskOfAFloodAndGetsTheNextTurn() {
        List<CompletableFuture<Boolean>> flood = IntStream.range(0, 3 * FairWorkQueue.CAPACITY)
                .mapToObj(_ -> submitFrom(1))
                .toList();
        CompletableFuture<Boolean> other = submitFrom(2);

        assertThat(workers).hasSize(1);
        workers.remove().run();

        assertThat(other).isCompletedWithValue(true);
        assertThat(servedAddresses).hasSize(FairWorkQueue.CAPACITY).startsWith(1, 2, 1);
        assertThat(flood.subList(FairWorkQueue.CAPACITY - 1, flood.size()))
                .allSatisfy(refused -> assertThat(refused.exceptionNow())
                        .isInstanceOfSatisfying(
                                HttpException.class,
                                e -> assertThat(e.getStatus()).isEqualTo(429)));
    }

    @Test
    void moreClientsThanTheCapacityAreServedInOrderOfArrival() {
        List<CompletableFuture<Boolean>> results =
                IntStream.range(0, 3_000).mapToObj(this::submitFrom).toList();

        workers.remove().run();

        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(servedAddresses).hasSize(FairWorkQueue.CAPACITY).isSorted().startsWith(0);
    }

    @Test
    void failedTaskDoesNotStopTheQueue() {
        CompletableFuture<Object> failed = queue.submitTask(createRequest(1), () -> {
            throw new IllegalStateException("expected");
        });
        CompletableFuture<Boolean> next = submitFrom(1);

        workers.remove().run();

        assertThat(failed.exceptionNow()).hasMessage("expected");
        assertThat(next).isCompletedWithValue(true);
    }

    @Test
    void scrapesBeyondTheCapacityAreRefusedWhileOneIsInProgress() throws IOException {
        HttpServer server = startServer(createTlsConfig());
        var gaugeValue = new CompletableFuture<Integer>();
        server.getMetrics().registerGauge("blocking_gauge", "Blocks a scrape.", gaugeValue::join);
        List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
        try {
            for (int connectionIndex = 0; connectionIndex < 11; connectionIndex++) {
                HttpTransport transport = createTransport();
                for (int index = 0; index < 100; index++) {
                    responses.add(sendGet(transport, server, "/metrics"));
                }
            }

            await().atMost(TIMEOUT).until(() -> responses.stream().anyMatch(CompletableFuture::isDone));
            assertThat(responses)
                    .filteredOn(CompletableFuture::isDone)
                    .allSatisfy(response ->
                            assertThat(response.join().getBodyText()).contains("too many requests are queued"));
        } finally {
            gaugeValue.complete(1);
        }
    }

    private CompletableFuture<Boolean> submitFrom(int address) {
        return queue.submitTask(createRequest(address), () -> servedAddresses.add(address));
    }

    private static Request createRequest(int address) {
        return new Request(
                "GET",
                "/",
                "",
                _ -> null,
                new byte[0],
                InetAddresses.fromInteger(address),
                Map.of(),
                MemoryAccount.UNLIMITED);
    }
}
