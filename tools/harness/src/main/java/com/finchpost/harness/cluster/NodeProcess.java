package com.finchpost.harness.cluster;

import static java.util.Objects.requireNonNull;

import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.ChannelCustomizer;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The main class of a test cluster's processes. Its arguments are the cluster's directory and the process name. */
public final class NodeProcess {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int NODES_PER_POLL_INTERVAL = 50;

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private NodeProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        ClusterTopology topology = ClusterTopology.readDirectory(directory);
        NodeRuntime runtime = NodeRuntime.create();
        if (arguments[1].equals(ClusterTopology.ARCHIVER_ID)) {
            runUntilFailure(() -> HostedArchiver.runArchiver(
                    new NodeDirectory(directory, arguments[1]),
                    Path.of(requireNonNull(topology.archiveDirectory())),
                    runtime));
        }
        if (arguments[1].startsWith(HostedWitness.ID_PREFIX)) {
            runUntilFailure(() -> HostedWitness.runWitness(new NodeDirectory(directory, arguments[1]), runtime));
        }
        Map<String, ChannelCustomizer> linkDelayByRegion = new HashMap<>();
        List<ClusterNode> nodes = topology.nodes().stream()
                .filter(node -> node.process().equals(arguments[1]))
                .toList();
        Duration pollInterval = POLL_INTERVAL.multipliedBy(Math.ceilDiv(nodes.size(), NODES_PER_POLL_INTERVAL));
        for (ClusterNode node : nodes) {
            ChannelCustomizer clientCustomizer = EmulatedNetwork.isActive()
                    ? EmulatedAddresses.bindSource(node.getHost())
                    : linkDelayByRegion.computeIfAbsent(node.region(), topology::createLinkDelay);
            HostedNode hosted =
                    new HostedNode(new NodeDirectory(directory, node.id()), node.role(), runtime, clientCustomizer);
            // Starting a node loads classes and opens a store, which would pin a carrier of virtual threads.
            Thread.ofPlatform().name(node.id()).start(() -> runUntilFailure(() -> pollControl(hosted, pollInterval)));
        }
        Thread.currentThread().join();
    }

    private static void pollControl(HostedNode node, Duration interval) throws IOException, InterruptedException {
        while (true) {
            node.applyControl();
            Thread.sleep(interval);
        }
    }

    /** Ends the process on any failure, which includes the deletion of the cluster's directory. */
    private static void runUntilFailure(Task task) {
        try {
            task.run();
        } catch (Throwable e) {
            System.err.print(Thread.currentThread().getName() + " failed: " + Throwables.getStackTraceAsString(e));
            Runtime.getRuntime().halt(1);
        }
    }
}
