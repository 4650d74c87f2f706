package com.finchpost.consensus;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.files.DurableFiles;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects faults, one at a time and mostly on the leader, while every node appends. */
@Tag("integration")
class RandomFaultTest {
    private static final int ROUND_COUNT = Integer.getInteger("finchpost.faultRounds", 1);

    private enum Fault {
        RESTART,
        OLD_DISK,
        OLD_DISK_AND_REBOOT,
        EMPTY_DISK,
        STOP_DURING_REFILL,
        ISOLATION,
        REBOOT_ALL
    }

    @TempDir
    Path root;

    private final Map<String, Long> acknowledged = new ConcurrentHashMap<>();
    private final Set<String> refused = ConcurrentHashMap.newKeySet();
    private final AtomicLong entryCount = new AtomicLong();
    private volatile boolean writing = true;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void acknowledgedEntriesKeepTheirIndexAndRefusedOnesNeverAppear(int nodeCount) throws Exception {
        Random random = new Random(nodeCount);
        try (TestGroup group = new TestGroup(root, nodeCount)) {
            group.retainedEntryCount = 100;
            group.formatAndStart();
            try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
                group.nodes.forEach(node -> writers.execute(() -> writeEntries(node)));
                try {
                    injectFaults(group, random);
                } finally {
                    writing = false;
                }
            }

            List<String> entries = group.awaitIdenticalEntries();
            assertThat(Set.copyOf(entries)).hasSameSizeAs(entries).noneMatch(refused::contains);
            assertThat(refused).isNotEmpty();
            assertThat(acknowledged)
                    .isNotEmpty()
                    .allSatisfy((entry, index) ->
                            assertThat(entries.get(index.intValue())).isEqualTo(entry));
            System.out.printf(
                    "%d nodes: %d acknowledged, %d refused, %d sent%n",
                    nodeCount, acknowledged.size(), refused.size(), entryCount.get());
        }
    }

    private static void injectFaults(TestGroup group, Random random) throws Exception {
        Map<Node, Path> oldCopies = new HashMap<>();
        for (Node node : group.nodes) {
            oldCopies.put(node, node.copyDisk());
        }
        for (int i = 0; i < ROUND_COUNT * Fault.values().length; i++) {
            group.awaitCaughtUp();
            Node node =
                    random.nextInt(3) > 0 ? group.awaitLeader() : group.nodes.get(random.nextInt(group.nodes.size()));
            switch (Fault.values()[i % Fault.values().length]) {
                case RESTART -> oldCopies.put(node, node.copyDisk());
                case OLD_DISK -> {
                    node.stop();
                    node.restoreDisk(oldCopies.get(node));
                }
                case OLD_DISK_AND_REBOOT -> {
                    node.stopAndDeleteMarker();
                    node.restoreDisk(oldCopies.get(node));
                }
                case EMPTY_DISK -> {
                    node.stop();
                    DurableFiles.deleteRecursively(node.disk);
                }
                case STOP_DURING_REFILL -> {
                    node.stopAndDeleteMarker();
                    DurableFiles.deleteRecursively(node.disk);
                    node.start();
                    Thread.sleep(random.nextInt(100));
                    node.stop();
                }
                case ISOLATION -> {
                    group.isolateNode(node);
                    awaitCondition().until(() -> group.getPeers(node).stream().anyMatch(peer -> peer.log.isLeader()));
                    group.unblockLinks();
                }
                case REBOOT_ALL -> {
                    for (Node rebooted : group.nodes) {
                        rebooted.stopAndDeleteMarker();
                    }
                }
            }
            group.startStoppedNodes();
        }
    }

    private void writeEntries(Node node) {
        while (writing) {
            ReplicatedLog log = node.log;
            if (log != null) {
                String entry = "entry " + entryCount.incrementAndGet();
                try {
                    acknowledged.put(
                            entry,
                            Longs.fromByteArray(log.append(entry.getBytes(StandardCharsets.UTF_8))
                                    .join()));
                } catch (CompletionException e) {
                    if (e.getCause() instanceof AppendException.Refused) {
                        refused.add(entry);
                    }
                }
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
        }
    }
}
