package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.files.DurableFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prints the figures of docs/performance/consensus.md. Its name keeps it out of the default test run. */
@Isolated
class LogMeasurement {
    private static final byte[] ENTRY = "x".repeat(1300).getBytes(StandardCharsets.UTF_8);

    @TempDir
    Path root;

    private static long measureMillis(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 150", "5, 150"})
    void measureFailover(int nodeCount, int roundTripMillis) throws Exception {
        try (TestGroup group = new TestGroup(root, nodeCount)) {
            group.oneWayDelay = Duration.ofMillis(roundTripMillis / 2);
            group.formatAndStart();
            List<Long> latencies = new ArrayList<>();
            List<Long> pauses = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                latencies.add(measureMillis(() -> group.append("before")));
                group.isolateNode(group.awaitLeader());
                Node follower = group.getPeers(group.awaitLeader()).getFirst();
                pauses.add(measureMillis(() -> awaitCondition()
                        .ignoreExceptions()
                        .until(() -> follower.log.append(ENTRY).get() != null)));
                group.unblockLinks();
                group.awaitIdenticalEntries();
            }
            System.out.printf(
                    "RESULT %d nodes, round trip %d ms: pauses %s, appends %s%n",
                    nodeCount,
                    roundTripMillis,
                    pauses.stream().sorted().toList(),
                    latencies.stream().sorted().toList());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64})
    void measureThroughput(int writerCount) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            ReplicatedLog log = group.awaitLeader().log;
            for (int run = 0; run < 3; run++) {
                AtomicInteger appendCount = new AtomicInteger();
                long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
                try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
                    for (int i = 0; i < writerCount; i++) {
                        writers.execute(() -> {
                            while (System.nanoTime() < deadline) {
                                log.append(ENTRY).join();
                                appendCount.incrementAndGet();
                            }
                        });
                    }
                }
                System.out.printf("RESULT %d writers: %d entries/s%n", writerCount, appendCount.get() / 3);
            }
        }
    }

    @Test
    void measureRefill() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.formatAndStart();
            group.nodes.forEach(node -> node.state.checkpointPaddingBytes = 2L << 30);
            Node follower = group.getPeers(group.awaitLeader()).getFirst();
            follower.stop();
            DurableFiles.deleteRecursively(follower.disk);
            follower.start();
            System.out.printf("RESULT refill with 2 GiB: %d ms%n", measureMillis(group::awaitCaughtUp));
        }
    }
}
