package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.consensus.LogStatus;
import com.finchpost.consensus.Member;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.setup.NodeReplacement;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class NodeReplacementTest {
    private static final long MAX_SHARD_BYTES = 16L << 30;

    @TempDir
    private Path directory;

    @Test
    void planThatPredatesAnotherReplacementIsRefused() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            NodeReplacement first = startNewNode(cluster, "origin-1", "origin-3");
            NodeReplacement second = startNewNode(cluster, "origin-2", "origin-4");
            cluster.admin.changeMembers(first.previousMembers(), first.membership(), TIMEOUT);

            assertThatThrownBy(
                            () -> cluster.admin.changeMembers(second.previousMembers(), second.membership(), TIMEOUT))
                    .hasMessageContaining("the members have changed");

            assertThat(cluster.admin.fetchOverview().members())
                    .extracting(Member::id)
                    .containsExactlyInAnyOrder("origin-0", "origin-2", "origin-3");
        }
    }

    @Test
    void repeatWithACorrectedSpecRewritesTheNodeDirectory() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            writeNodeDirectory(cluster, "origin-0", OriginCluster.createNodeSpec("origin-1"));
            NodeSpec corrected = OriginCluster.createNodeSpec("origin-1");

            writeNodeDirectory(cluster, "origin-0", corrected);

            assertThat(cluster.readConfig("origin-1").cluster().listen()).isEqualTo(corrected.peerAddress());
            assertThat(cluster.readConfig("origin-1").settings().maxShardBytes())
                    .isEqualTo(MAX_SHARD_BYTES);
        }
    }

    private static NodeReplacement startNewNode(OriginCluster cluster, String oldId, String newId) throws Exception {
        NodeReplacement replacement = writeNodeDirectory(cluster, oldId, OriginCluster.createNodeSpec(newId));
        cluster.startNode(newId);
        await().atMost(TIMEOUT)
                .until(() -> cluster.nodes.get(newId).getStatus().log().gateState()
                        != LogStatus.GateState.AWAITING_CHECKPOINT);
        return replacement;
    }

    private static NodeReplacement writeNodeDirectory(OriginCluster cluster, String oldId, NodeSpec node)
            throws Exception {
        NodeReplacement replacement = NodeReplacement.planReplacement(cluster.admin.fetchOverview(), oldId, node);
        replacement.writeNodeDirectory(cluster.files, MAX_SHARD_BYTES);
        return replacement;
    }
}
