package com.finchpost.harness.cluster;

import com.finchpost.files.JsonFiles;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.mirror.rootlog.WitnessNode;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Creates and runs a cluster's witnesses. Each has its own process, and a key that is named after its id. */
final class HostedWitness {
    static final String ID_PREFIX = "witness-";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private HostedWitness() {}

    /** Returns the policy that requires a majority of {@code keys}. */
    static WitnessPolicy createPolicy(List<SigningKey> keys) {
        return new WitnessPolicy(
                keys.size() / 2 + 1,
                keys.stream()
                        .map(key -> new WitnessPolicy.Member(
                                WitnessKey.of(key).toString(), "http://127.0.0.1:" + LoopbackPorts.findFreePort()))
                        .toList());
    }

    static void writeFiles(Path clusterDirectory, SigningKey key, TrustRoot trustRoot) throws IOException {
        NodeDirectory files =
                new NodeDirectory(clusterDirectory, key.getVerifierKey().name());
        WitnessNode.createDirectory(files.getDataDirectory(), key, trustRoot);
        files.writeControl(new NodeControl(false, Behavior.HONEST, 0, 0));
    }

    /** Returns the witnesses of {@code config} that the cluster runs. */
    static List<ClusterNode> listNodes(ClientConfig config) {
        return Stream.ofNullable(config.witnesses())
                .flatMap(policy -> policy.members().stream())
                .filter(member -> member.key().startsWith(ID_PREFIX))
                .map(member -> {
                    String id = member.decodeKey().name();
                    return new ClusterNode(
                            id,
                            ClusterNode.Role.WITNESS,
                            config.origins().getFirst().region(),
                            member.url(),
                            Behavior.HONEST,
                            id);
                })
                .toList();
    }

    /** Never returns. */
    static void runWitness(NodeDirectory files, NodeRuntime runtime) throws IOException, InterruptedException {
        ClientConfig config = JsonFiles.readFile(
                new NetworkFiles(files.clusterDirectory()).getClientConfigFile(), ClientConfig.class);
        ClusterNode node = listNodes(config).stream()
                .filter(witness -> witness.id().equals(files.nodeId()))
                .findFirst()
                .orElseThrow();
        try (var _ =
                WitnessNode.start(files.getDataDirectory(), config, ServerConfig.ofLoopback(node.getPort()), runtime)) {
            while (true) {
                // Fails once the cluster's directory is deleted.
                if (files.readAcknowledgement().isEmpty()) {
                    files.writeAcknowledgement(
                            new NodeControl.Acknowledgement(files.readControl().revision(), true));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
