package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.COMPANY;
import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.consensus.AppendException;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.write.Operation;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

@Tag("integration")
class DivergenceTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheNodeThatDiffersFromTheMajorityStops(boolean leader) throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String diverged = cluster.findNode(leader);
            applyUnloggedSeal(cluster.nodes.get(diverged));

            awaitDivergence(cluster.nodes.get(diverged));
            cluster.stopNode(diverged);
            assertNodesWork(cluster);
        }
    }

    @Test
    void twoNodesThatDifferReleaseNothingUntilTheThirdDecides() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String absent = cluster.findNode(false);
            cluster.stopNode(absent);
            String diverged = cluster.findNode(true);
            applyUnloggedSeal(cluster.nodes.get(diverged));

            for (OriginNode node : cluster.nodes.values()) {
                await().atMost(TIMEOUT)
                        .untilAsserted(
                                () -> assertThat(node.getStatus().problem()).contains("delete no data"));
            }
            for (OriginNode node : cluster.nodes.values()) {
                long version = node.getStatus().signedVersion();
                byte[] seal = LogEntry.Seal.withoutManifest(System.currentTimeMillis())
                        .encode();
                await().atMost(TIMEOUT).until(() -> {
                    assertThatThrownBy(getState(node).log().append(seal)::get)
                            .hasCauseInstanceOf(AppendException.class);
                    return node.getStatus().signedVersion() > version;
                });
                assertThatThrownBy(getState(node)::requireControl).hasMessageContaining("disputed");
                await().during(Duration.ofSeconds(1))
                        .atMost(TIMEOUT)
                        .until(() -> node.getStatus().version() <= version);
                assertThat(node.getTermination()).isNotDone();
            }

            long term = cluster.nodes.get(diverged).getStatus().log().term();
            await().atMost(TIMEOUT)
                    .until(() -> cluster.nodes.get(diverged).getStatus().log().term() > term);

            cluster.startNode(absent);
            awaitDivergence(cluster.nodes.get(diverged));
            cluster.stopNode(diverged);
            assertNodesWork(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void singleNodeStopsAtASealWhoseManifestDiffersOrIsAhead(long versionOffset) throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            OriginNode node = cluster.nodes.get(cluster.findNode(true));
            var seal = new LogEntry.Seal(
                    System.currentTimeMillis(),
                    node.getStatus().signedVersion() + versionOffset,
                    Hash.digest(new byte[0]));
            var _ = getState(node).log().append(seal.encode());

            awaitDivergence(node);
        }
    }

    private static void assertNodesWork(OriginCluster cluster) throws Exception {
        long version = cluster.writeOperation(cluster.findNode(true), Operation.ofPut(COMPANY, "score", "after"));
        for (String id : cluster.nodes.keySet()) {
            assertThat(cluster.readCompany(id, version)).containsEntry("score", "after");
            assertThat(cluster.nodes.get(id).getTermination()).isNotDone();
        }
    }

    private static void awaitDivergence(OriginNode node) {
        assertThat(node.getTermination())
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("has diverged");
    }

    /** Leaves the other nodes a version behind this one. */
    private static void applyUnloggedSeal(OriginNode node) throws Exception {
        OriginStateMachine machine = getState(node).machine();
        synchronized (machine) {
            machine.apply(
                    machine.getLastApplied().orElseThrow(),
                    LogEntry.Seal.withoutManifest(0).encode());
        }
    }

    private static ReplicatedState getState(OriginNode node) throws Exception {
        return (ReplicatedState) ReflectionSupport.tryToReadFieldValue(OriginNode.class.getDeclaredField("state"), node)
                .get();
    }
}
