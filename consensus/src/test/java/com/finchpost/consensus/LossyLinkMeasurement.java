package com.finchpost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.checkpoint.CheckpointDownload;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.server.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Prints the figures of docs/performance/consensus.md for kernel TCP on lossy links. It runs inside {@code finchpost
 * emulate-network}, and its name keeps it out of the default test run.
 */
@Isolated
class LossyLinkMeasurement {
    private static final int CHECKPOINT_BYTES = Integer.getInteger("measurement.checkpointBytes", 100_000_000);
    private static final int ENTRY_BYTES = Integer.getInteger("measurement.entryBytes", 20_000);
    private static final int ENTRY_COUNT = Integer.getInteger("measurement.entryCount", 300);
    private static final int ENTRY_INTERVAL_MILLIS = 100;

    @TempDir
    Path root;

    /** Starts each node in a region of its own. */
    private void startGroup(TestGroup group) throws IOException {
        assertThat(System.getenv()).as("inside finchpost emulate-network").containsKey("FINCHPOST_LINK_CONDITIONS");
        CertificateAuthority authority = CertificateAuthority.create("members");
        authority.save(root.resolve("ca.pem"), root.resolve("ca.key"));
        group.usesProxies = false;
        for (Node node : group.nodes) {
            node.host = "10.%d.0.1".formatted(group.nodes.indexOf(node) + 1);
            node.tls =
                    new PeerTls(root.resolve("ca.pem"), root.resolve(node.id + ".pem"), root.resolve(node.id + ".key"));
            authority.issueCertificate(List.of(node.host), node.tls.certificate(), node.tls.privateKey());
        }
        group.formatAndStart();
    }

    /** The time includes the handshakes and the fsync. */
    @Test
    void measureCheckpointTransfer() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            startGroup(group);
            Node source = group.awaitLeader();
            source.state.checkpointPaddingBytes = CHECKPOINT_BYTES;
            try (PeerClient peers = new PeerClient(source.createConfig(), Thread::startVirtualThread)) {
                long startNanos = System.nanoTime();
                new CheckpointDownload(peers, "receiver", source.id).copyFiles(root.resolve("copy"), _ -> {});
                System.out.printf(
                        "RESULT checkpoint of %d bytes: %.1f Mbit/s%n",
                        CHECKPOINT_BYTES, CHECKPOINT_BYTES * 8e3 / (System.nanoTime() - startNanos));
            }
        }
    }

    /** Appends incompressible entries at a fixed rate, first at the leader and then at a follower. */
    @Test
    void measureAppendLatency() throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            startGroup(group);
            measureAppends("leader", group.awaitLeader());
            measureAppends("follower", group.getPeers(group.awaitLeader()).getFirst());
        }
    }

    private static void measureAppends(String role, Node node) throws InterruptedException {
        Random random = new Random(1);
        List<CompletableFuture<Long>> appends = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < ENTRY_COUNT; index++) {
            byte[] entry = new byte[ENTRY_BYTES];
            random.nextBytes(entry);
            long dueNanos = startNanos + TimeUnit.MILLISECONDS.toNanos((long) index * ENTRY_INTERVAL_MILLIS);
            TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
            appends.add(node.log
                    .append(entry)
                    .handle((_, failure) ->
                            failure == null ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos) : -1));
        }
        List<Long> latencies = appends.stream()
                .map(CompletableFuture::join)
                .filter(millis -> millis >= 0)
                .sorted()
                .toList();
        System.out.printf(
                "RESULT %d entries of %d bytes at the %s: %d acknowledged; p50, p90 and p99 in ms: %s%n",
                ENTRY_COUNT,
                ENTRY_BYTES,
                role,
                latencies.size(),
                List.of(50, 90, 99).stream()
                        .filter(_ -> !latencies.isEmpty())
                        .map(percentile -> latencies.get(latencies.size() * percentile / 100))
                        .toList());
    }
}
