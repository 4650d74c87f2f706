package com.finchpost.benchmark.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.proof.Query;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosedLoopLoadTest {
    private static final Dataset DATASET = new Dataset(1, 20_000);

    @TempDir
    Path directory;

    @Test
    void shedResponsesAreNotCountedAsAnswers() throws IOException {
        ClosedLoopLoad.Totals totals = runLoad(index ->
                index % 4 == 0 ? Response.ofRetryAfter(503, 1, "overloaded") : Response.ofText(200, "correct"));
        assertThat(totals.answerCount()).isEqualTo(750);
        assertThat(totals.shedCount()).isEqualTo(250);
    }

    @Test
    void oneWrongAnswerFailsTheRun() {
        assertThatThrownBy(() -> runLoad(index -> Response.ofText(200, index == 500 ? "tampered" : "correct")))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("tampered");
    }

    @Test
    void workloadsWithPeersUseOnlySavedQueriesAndUncachedOnesNeverRepeat() {
        Set<Query> known = IntStream.range(0, Workload.countReferenceQueries(DATASET))
                .mapToObj(index -> Workload.getReferenceQuery(DATASET, index))
                .collect(Collectors.toCollection(HashSet::new));
        SplittableRandom random = new SplittableRandom(1);
        for (int sample = 0; sample < 1000; sample++) {
            assertThat(Workload.values())
                    .filteredOn(workload -> workload.hasPeers)
                    .allMatch(workload -> known.contains(workload.sampleQuery(DATASET, random)));
            assertThat(known.add(Workload.UNCACHED.sampleQuery(DATASET, random)))
                    .isTrue();
        }
    }

    private ClosedLoopLoad.Totals runLoad(IntFunction<Response> responses) throws IOException {
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
                HttpServer server = HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime)) {
            AtomicInteger nextIndex = new AtomicInteger();
            server.getRouter()
                    .get(
                            "/",
                            TrafficClass.OPERATIONS,
                            _ -> responses.apply(nextIndex.getAndIncrement()).toFuture());
            server.start();
            return new ClosedLoopLoad(runtime.getEventLoops(), ClientTls.create(null))
                    .runLoad(
                            new MeasuredServer("test", ProcessHandle.current(), server.getLocalUrl() + "/?q="),
                            index -> Workload.getReferenceQuery(DATASET, index),
                            (_, body) -> assertThat(body).asString(UTF_8).isEqualTo("correct"),
                            new ClosedLoopLoad.Concurrency(1, 4, Integer.MAX_VALUE),
                            1000,
                            Duration.ofMinutes(1));
        }
    }
}
