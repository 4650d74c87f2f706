package com.finchpost.replica.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.replica.testing.OriginTestBase;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RepairAdmissionTest extends OriginTestBase {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    @Test
    void surplusRequestsAreRefusedWithoutReachingTheExecutor() throws Exception {
        TestServer server = closeAfterTest(new TestServer(directory.resolve("server"), runtime));
        new RepairEndpoints(origin.getReplica(), tasks::add, new Metrics())
                .registerRoutes(server.getHttpServer().getRouter());
        // The format, a salt and no ranges.
        byte[] body = HexFormat.of().parseHex("01" + "0000000000000000" + "00");
        List<Integer> statuses = new CopyOnWriteArrayList<>();
        for (int index = 0; index < 100; index++) {
            var _ = server.getTransport()
                    .send(HttpRequest.post(server.getUrl() + RepairMethod.MATCHES.getPath(), body)
                            .withTimeout(Duration.ofSeconds(30)))
                    .thenAccept(response -> statuses.add(response.status()));
        }

        await().atMost(Duration.ofSeconds(30)).until(() -> statuses.size() + tasks.size() == 100);
        assertThat(tasks).hasSizeBetween(1, 4);
        assertThat(statuses).containsOnly(503);
    }

    @Test
    void waitingClientsTakeTurnsAndAFailureReleasesItsPermit() {
        RepairScheduler scheduler = new RepairScheduler(tasks::add, 1, Duration.ofMinutes(1));
        List<Integer> servedSlots = new ArrayList<>();
        for (int slot : List.of(1, 1, 1, 1, 2, 2)) {
            var _ = scheduler.submitRequest(slot, () -> {
                servedSlots.add(slot);
                throw new IOException("the store is unreadable");
            });
        }

        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(servedSlots).containsExactly(1, 1, 2, 1, 2, 1);
    }
}
