package com.finchpost.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fault schedule on a {@link ReorderingNetwork}. Each seed has its own group, and all run at once. */
@Tag("faults")
class ReorderedCallsTest {
    private static final int FIRST_SEED = Integer.getInteger("reordering.firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger("reordering.seedCount", 12);
    private static final int ROUND_COUNT = 20;
    private static final int WRITES_PER_ROUND = 150;
    private static final int WRITE_INTERVAL_MILLIS = 25;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(200);
    private static final List<String> IDS = List.of("a", "b", "c");

    @TempDir
    Path root;

    @Test
    void everyNodeAppliesTheSameEntriesWithAllAcknowledgedOnes() throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Callable<Integer>> schedules = IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .<Callable<Integer>>mapToObj(seed -> () -> runSchedule(seed))
                    .toList();
            List<Future<Integer>> results = executor.invokeAll(schedules);
            assertThat(IntStream.range(0, SEED_COUNT)
                            .filter(index -> results.get(index).state() == Future.State.FAILED)
                            .mapToObj(index -> "seed " + (FIRST_SEED + index) + ": "
                                    + results.get(index).exceptionNow()))
                    .isEmpty();
            assertThat(results.stream().mapToInt(Future::resultNow).sum())
                    .as("late calls")
                    .isGreaterThan(SEED_COUNT * ROUND_COUNT);
        }
    }

    /** Returns after at most {@link #TRANSFER_TIMEOUT}, so that the next fault overlaps the successor's election. */
    private static void attemptTransfer(RatisServer leader) throws InterruptedException {
        Thread transfer = Thread.ofPlatform().daemon().start(() -> {
            try {
                leader.transferLeadership(TRANSFER_TIMEOUT);
            } catch (IOException | InterruptedException _) {
                // The network holds one of its calls.
            }
        });
        var _ = transfer.join(TRANSFER_TIMEOUT);
    }

    /** Returns the number of calls that arrived late. */
    private int runSchedule(int seed) throws Exception {
        ReorderingNetwork network = new ReorderingNetwork(new Random(seed));
        Set<String> acknowledged = ConcurrentHashMap.newKeySet();
        try (UnguardedGroup group = new UnguardedGroup(root.resolve("seed-" + seed), IDS.toArray(String[]::new))) {
            List<RatisServer> servers = new ArrayList<>();
            for (String id : IDS) {
                servers.add(group.startServer(id, network));
                network.addServer(id, servers.getLast());
            }
            for (String id : IDS) {
                group.appendAndRead("first for " + id, id);
            }
            for (int round = 0; round < ROUND_COUNT; round++) {
                network.holdRandomCalls();
                attemptTransfer(group.awaitLeader());
                network.isolateNode(group.awaitLeader().getLeaderId());
                for (int write = 0; write < WRITES_PER_ROUND; write++) {
                    for (RatisServer server : servers.stream()
                            .filter(UnguardedGroup::hasLeaderRole)
                            .toList()) {
                        String entry = round + "/" + write + "/" + servers.indexOf(server);
                        var _ = server.submitEntry(UnguardedGroup.encodeEntry(entry))
                                .thenRun(() -> acknowledged.add(entry));
                    }
                    Thread.sleep(WRITE_INTERVAL_MILLIS);
                }
                network.endFaults();
                group.appendAndRead("after round " + round, IDS.get(round % IDS.size()));
            }
            List<String> expected = group.appendAndRead("last", "a");
            assertThat(expected.containsAll(acknowledged))
                    .as("a has all acknowledged entries")
                    .isTrue();
            for (String id : IDS) {
                List<String> entries = group.appendAndRead("last for " + id, id);
                assertThat(entries.subList(0, Math.min(entries.size(), expected.size()))
                                .equals(expected))
                        .as("%s has the entries of a", id)
                        .isTrue();
            }
            assertThat(group.fatalError).isNotDone();
        }
        assertThat(network.getReorderedAppendCount()).as("reordered appends").isGreaterThan(ROUND_COUNT);
        return network.getLateCallCount();
    }
}
