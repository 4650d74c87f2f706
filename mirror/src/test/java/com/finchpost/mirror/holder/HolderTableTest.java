package com.finchpost.mirror.holder;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HolderTableTest {
    private static final int SHARD_COUNT = 16;
    private static final List<String> PATHS = IntStream.range(0, 8 * SHARD_COUNT)
            .mapToObj(index -> "/mirror-" + index)
            .toList();

    @AutoClose
    private static final NodeRuntime RUNTIME = NodeRuntime.create(EventLoops.create(1));

    @AutoClose
    private TestServer server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        server = new TestServer(directory, RUNTIME);
    }

    @Test
    void overloadedHoldersGetOnlyTheMinimumOfProbesPerSecond() {
        long startNanos = System.nanoTime();
        try (var _ = startTable(Response.ofRetryAfter(503, 1, "busy"))) {
            await().atMost(Duration.ofMinutes(1)).until(() -> countProbedHolders() > 2 * ProbeBudget.MIN_PROBE_COUNT);

            assertThat(countProbedHolders())
                    .isLessThanOrEqualTo(
                            ProbeBudget.MIN_PROBE_COUNT * (1 + NANOSECONDS.toSeconds(System.nanoTime() - startNanos)));
        }
    }

    @Test
    void readyHoldersOfEveryShardAreProbedWithoutAnyLookup() {
        ReadyShards ready = ReadyShards.of(1, 1, Set.of(0));
        try (var _ = startTable(Response.ofBinary(Json.encode(ready)))) {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(countProbedHolders())
                            .isGreaterThanOrEqualTo(SHARD_COUNT * HolderTable.WARM_HOLDER_COUNT));
        }
    }

    private HolderTable startTable(Response probeResponse) {
        PATHS.forEach(path -> server.getHttpServer()
                .getRouter()
                .get(path + ReadyShards.PATH, TrafficClass.SYNC, _ -> probeResponse.toFuture()));
        List<DirectoryEntry> mirrors = IntStream.range(0, PATHS.size())
                .mapToObj(index -> new DirectoryEntry(
                        "mirror-" + index,
                        "europe",
                        server.getUrl() + PATHS.get(index),
                        40,
                        DirectoryEntry.Status.ONLINE,
                        "",
                        "",
                        SHARD_COUNT,
                        List.of(index % SHARD_COUNT)))
                .toList();
        return new HolderTable(
                new PeerTable("own", "europe", mirrors, List.of()),
                new Replica(List.of(TestOrigin.NETWORK.trustRoot()), RUNTIME.getClock()),
                server.getTransport(),
                RUNTIME);
    }

    private long countProbedHolders() {
        return PATHS.stream()
                .filter(path -> server.countRequests(path + ReadyShards.PATH) > 0)
                .count();
    }
}
