package com.finchpost.chaos.scenario;

import com.finchpost.chaos.fault.ExtraOrigin;
import com.finchpost.chaos.fault.OriginDisk;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.consensus.LogStatus;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.setup.NodeReplacement;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Changes of the Raft group's members. */
final class MembershipScenarios {
    private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(3);

    private MembershipScenarios() {}

    /**
     * Replaces a node, which may be the leader and may be dead, with one at a new address. A minority of the others then
     * dies, so that writes depend on the new node. Finally the first node, with an empty disk, replaces the new one.
     */
    static void replaceNode(ScenarioRun run) throws IOException, InterruptedException {
        List<String> replacedIds = run.declareFaulty(run.selectOrigins(1, run.random.nextBoolean()));
        OriginDisk disk = run.injector.getDisk(replacedIds.getFirst());
        NodeSpec original = describeNode(run.cluster.getNode(replacedIds.getFirst()), disk.readConfig());
        NodeSpec substitute = createNodeSpec("substitute-" + HistoryWriter.readTime(), original.region());
        if (run.random.nextBoolean()) {
            run.killNodes(replacedIds);
        }
        NodeReplacement replacement = planReplacement(run, original, substitute);
        var files = new NodeFiles(replacement.writeNodeDirectory(
                run.cluster.getNetworkFiles(), disk.readConfig().settings().maxShardBytes()));
        try (ExtraOrigin node = run.injector.startExtraOrigin(OriginConfig.readFile(files.getConfigFile()))) {
            changeMembers(run, replacement, original, () -> Optional.of(node.getStatus()));
            run.killNodes(replacedIds);
            List<String> minority = run.selectSome(run.listOtherOrigins(replacedIds), run.getMinoritySize());
            run.killNodes(minority);
            OriginScenarios.holdMinorityFault(run);
            NodeReplacement reversal = planReplacement(run, substitute, original);
            run.cluster.wipeNode(original.id());
            disk.deleteRuntimeDirectory();
            run.injector.startNodes(run.injector.listOrigins());
            changeMembers(run, reversal, substitute, () -> run.injector.fetchStatus(original.id()));
        }
    }

    /** Returns a node on free loopback ports. */
    static NodeSpec createNodeSpec(String id, String region) throws IOException {
        String address = "127.0.0.1:" + LoopbackPorts.findFreePort();
        return new NodeSpec(
                id,
                region,
                "http://" + address,
                ServerConfig.of(address),
                "127.0.0.1:" + LoopbackPorts.findFreePort(),
                null,
                null);
    }

    static NodeSpec describeNode(ClusterNode node, OriginConfig config) {
        return new NodeSpec(
                node.id(),
                node.region(),
                node.url(),
                config.server(),
                config.cluster().listen(),
                null,
                null);
    }

    private static NodeReplacement planReplacement(ScenarioRun run, NodeSpec oldNode, NodeSpec newNode)
            throws IOException, InterruptedException {
        try (AdminClient admin = run.openAdminClient()) {
            return NodeReplacement.planReplacement(admin.fetchOverview(), oldNode.id(), newNode);
        }
    }

    private static void changeMembers(
            ScenarioRun run,
            NodeReplacement replacement,
            NodeSpec oldNode,
            Supplier<Optional<OriginStatus>> newNodeStatus)
            throws IOException, InterruptedException {
        run.waiter.awaitCondition(
                "a new origin node copies the data",
                () -> newNodeStatus
                                .get()
                                .filter(status -> status.log().gateState() != LogStatus.GateState.AWAITING_CHECKPOINT)
                                .isPresent()
                        ? null
                        : "it has no checkpoint");
        long startTime = HistoryWriter.readTime();
        try (AdminClient admin = run.openAdminClient()) {
            admin.changeMembers(replacement.previousMembers(), replacement.membership(), CHANGE_TIMEOUT);
        }
        run.recordDirectoryChange("origin", oldNode.toAddress(), false, startTime);
        run.recordDirectoryChange("origin", replacement.newNode().toAddress(), true, startTime);
    }
}
