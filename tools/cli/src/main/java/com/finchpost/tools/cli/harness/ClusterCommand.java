package com.finchpost.tools.cli.harness;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.ShutdownHooks;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TextTable;
import com.finchpost.harness.cluster.ArchiverStatus;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.NodeStatus;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cluster", description = "Run a test cluster of separate processes.")
public final class ClusterCommand extends PrintingCommand {
    static final class DirectoryOption {
        @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        private Path path;

        LocalCluster openCluster() throws IOException {
            return LocalCluster.open(path);
        }
    }

    @Command(
            name = "up",
            description = "Create and start a cluster, or start the one that the directory already holds.")
    void startCluster(
            @Mixin DirectoryOption directory,
            @Mixin ClusterOptions options,
            @Option(names = "--detach", description = "Return when lookups work, and leave the cluster running.")
                    boolean detach)
            throws IOException, InterruptedException {
        boolean exists = LocalCluster.existsIn(directory.path);
        checkArgument(
                !exists || !options.hasImport(),
                "%s already holds a cluster; omit --import to start it again",
                directory.path);
        LocalCluster cluster = exists
                ? directory.openCluster()
                : options.createCluster(directory.path, List.of(), List.of(), List.of(), getOutput());
        options.checkArchive(cluster);
        Thread shutdownHook = ShutdownHooks.closeOnExit(cluster);
        cluster.startAll();
        getOutput()
                .printf(
                        "%d origin nodes%s and %d mirrors are ready. Client configuration: %s%n",
                        cluster.getOrigins().size(),
                        cluster.getShields().isEmpty()
                                ? ""
                                : ", " + cluster.getShields().size() + " shields",
                        cluster.getMirrors().size(),
                        cluster.getNetworkFiles().getClientConfigFile());
        if (!detach) {
            getOutput().println("Press Ctrl-C to stop them.");
            Thread.currentThread().join();
        }
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    @Command(
            name = "create",
            description =
                    "Create a cluster for several hosts. Copy its directory to each, and run 'start --host' there.")
    void createCluster(
            @Mixin DirectoryOption directory,
            @Mixin ClusterOptions options,
            @Option(names = "--origin-hosts", required = true, split = ",", paramLabel = "HOST")
                    List<String> originHosts,
            @Option(
                            names = "--mirror-hosts",
                            required = true,
                            split = ",",
                            paramLabel = "HOST",
                            description = "Split into the regions in order.")
                    List<String> mirrorHosts,
            @Option(
                            names = "--shield-hosts",
                            split = ",",
                            paramLabel = "HOST",
                            description = "Default: those of the mirrors.")
                    @Nullable
                    List<String> shieldHosts)
            throws IOException {
        checkArgument(!options.hasImport(), "omit --import, and run 'origin import' on the first origin host");
        options.createCluster(
                directory.path, originHosts, mirrorHosts, requireNonNullElse(shieldHosts, List.of()), getOutput());
    }

    @Command(name = "status", description = "Show each node's process, behaviour and version.")
    void printStatus(@Mixin DirectoryOption directory, @Option(names = "--json") boolean json) throws IOException {
        LocalCluster cluster = directory.openCluster();
        List<NodeStatus> nodes = cluster.fetchStatus();
        Optional<ArchiverStatus> archiver = cluster.findArchiverStatus();
        if (json) {
            Map<String, Object> status = new LinkedHashMap<>(Map.of("nodes", nodes));
            archiver.ifPresent(found -> status.put("archiver", found));
            getOutput().println(Json.encodeLine(status));
            return;
        }
        TextTable table = new TextTable("ID", "REGION", "URL", "PID", "BEHAVIOR", "VERSION");
        nodes.forEach(node -> table.addRow(
                node.id(),
                node.region(),
                node.url(),
                Objects.toString(node.pid(), "-"),
                node.behavior().toString(),
                Objects.toString(node.version(), "-") + (node.leader() ? " (leader)" : "")));
        archiver.ifPresent(found ->
                table.addRow(found.id(), "-", found.directory(), Objects.toString(found.pid(), "-"), "-", "-"));
        table.printTo(getOutput());
    }

    @Command(name = "kill", description = "Kill nodes with SIGKILL.")
    void killNodes(
            @Mixin DirectoryOption directory, @Parameters(arity = "1..*", paramLabel = "NODE_ID") List<String> ids)
            throws IOException {
        directory.openCluster().killNodes(ids);
    }

    @Command(name = "start", description = "Start stopped nodes.")
    void startNodes(
            @Mixin DirectoryOption directory,
            @Option(names = "--wipe", description = "Delete their data first.") boolean wipe,
            @Option(names = "--wait", description = "Return when they have caught up.") boolean wait,
            @Option(names = "--host", paramLabel = "HOST", description = "Start every node of this host.") @Nullable
                    String host,
            @Parameters(paramLabel = "NODE_ID") @Nullable List<String> namedIds)
            throws IOException {
        LocalCluster cluster = directory.openCluster();
        List<String> ids = ClusterNode.listIds(Stream.concat(
                        requireNonNullElse(namedIds, List.<String>of()).stream().map(cluster::getNode),
                        cluster.getNodes().stream()
                                .filter(node -> node.getHost().equals(host)))
                .toList());
        checkArgument(!ids.isEmpty(), "name a NODE_ID, or a --host that has nodes");
        if (wipe) {
            for (String id : ids) {
                cluster.wipeNode(id);
            }
        }
        cluster.startNodes(ids);
        if (wait) {
            cluster.awaitReady(ids);
        }
    }

    @Command(name = "behavior", description = "Change the behaviour of mirrors.")
    void setBehavior(
            @Mixin DirectoryOption directory,
            @Parameters(index = "0", paramLabel = "BEHAVIOR", description = "One of ${COMPLETION-CANDIDATES}.")
                    Behavior behavior,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE_ID") List<String> ids)
            throws IOException {
        directory.openCluster().setBehavior(ids, behavior);
    }

    @Command(name = "down", description = "Stop every node. The data stays in the directory.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException {
        directory.openCluster().close();
    }
}
