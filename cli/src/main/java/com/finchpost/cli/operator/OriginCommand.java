package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.NodeProcessGuards;
import com.finchpost.cli.terminal.InputOptions;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TextTable;
import com.finchpost.consensus.LogStatus;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.OriginNode;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.setup.Genesis;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.setup.NodeReplacement;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.server.NodeRuntime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "origin", description = "Run and manage origin nodes.")
public final class OriginCommand extends PrintingCommand {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(30);

    @Spec
    private CommandSpec runSpec;

    @Command(name = "run", description = "Run an origin node until it is terminated.")
    void runNode(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's origin.json.")
                    Path configFile)
            throws Exception {
        OriginConfig config = OriginConfig.readFile(configFile);
        NodeProcessGuards guards = NodeProcessGuards.installGuards();
        OriginNode node = OriginNode.start(config, NodeRuntime.create());
        Thread shutdownHook = guards.closeOnExit(node);
        guards.createOutputWriter().println("Origin node " + config.id() + " listens on " + node.getUrl());
        try {
            node.getTermination().get();
        } catch (ExecutionException e) {
            // An orderly shutdown could hang on the failed disk.
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            // The command's own writer would block if the log's reader has stalled.
            runSpec.commandLine().setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8));
            throw e;
        }
    }

    @Command(
            name = "status",
            description = "Show every origin node. Exits 0 only if all are ready and none has seen a fork.")
    int printStatus(
            @Mixin AdminOptions options,
            @Option(names = "--json", description = "Print one JSON object per node.") boolean json)
            throws Exception {
        TextTable table = new TextTable("URL", "ID", "ROLE", "VERSION", "KEY EPOCH", "CLOCK OFFSET", "STATE");
        List<Object> reports = new ArrayList<>();
        Set<String> warnings = new LinkedHashSet<>();
        boolean allReady = true;
        try (AdminClient client = options.openClient()) {
            for (String url : options.readConfig().origins()) {
                try {
                    OriginStatus status = client.fetchStatus(url);
                    allReady &= status.ready() && status.fork() == null;
                    reports.add(status);
                    Optional.ofNullable(status.archiveWarning()).ifPresent(warnings::add);
                    table.addRow(
                            url,
                            status.id(),
                            status.leader() ? "leader" : "follower",
                            status.version(),
                            status.keyEpoch(),
                            status.clockOffsetMillis() == null ? "-" : status.clockOffsetMillis() + " ms",
                            requireNonNullElse(status.problem(), "ready")
                                    + (status.fork() == null ? "" : "; " + status.fork()));
                } catch (IOException e) {
                    String problem = "unreachable: " + e.getMessage();
                    allReady = false;
                    reports.add(Map.of("url", url, "ready", false, "problem", problem));
                    table.addRow(url, "-", "-", "-", "-", "-", problem);
                }
            }
        }
        if (json) {
            reports.forEach(report -> getOutput().println(Json.encodeLine(report)));
        } else {
            table.printTo(getOutput());
            warnings.forEach(warning -> getOutput().println("Warning: " + warning));
        }
        return allReady ? 0 : 1;
    }

    @Command(
            name = "import",
            description = "Import the initial records on the first node, after 'network create --defer-import'.")
    void importRecords(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's origin.json.")
                    Path configFile,
            @Parameters(paramLabel = "RECORDS", description = "JSON Lines, or - for standard input.") Path recordsFile,
            @Mixin InputOptions input)
            throws IOException {
        OriginConfig config = OriginConfig.readFile(configFile);
        RecordImport.runImport(
                recordsFile,
                input.toRules(),
                getOutput(),
                (records, rules, listener) -> Genesis.importOnNode(config, records, rules, listener));
    }

    @Command(name = "replace", description = "Replace a node with one on another host. If interrupted, run it again.")
    void replaceNode(
            @Mixin AdminOptions options,
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIR",
                            description = "The network directory, with offline/node-template.")
                    Path directory,
            @Option(
                            names = "--node",
                            required = true,
                            paramLabel = "FILE",
                            description = "The new node, like one element of 'origins' in network.json.")
                    Path nodeFile,
            @Parameters(paramLabel = "OLD_ID", description = "The node to remove.") String oldId)
            throws IOException, InterruptedException {
        NodeSpec node = JsonFiles.readFile(nodeFile, NodeSpec.class);
        AdminConfig config = options.readConfig();
        try (AdminClient client = options.openClient()) {
            NodeReplacement replacement = NodeReplacement.planReplacement(client.fetchOverview(), oldId, node);
            getOutput()
                    .printf(
                            "Move %s to its host and start it. Waiting until it has copied the data.%n",
                            replacement.writeNodeDirectory(
                                    new NetworkFiles(directory),
                                    client.fetchShardStatus().maxShardBytes()));
            while (!hasCopiedData(client, node)) {
                Thread.sleep(POLL_INTERVAL);
            }
            // Another replacement can have completed during the wait.
            replacement = NodeReplacement.planReplacement(client.fetchOverview(), oldId, node);
            client.changeMembers(replacement.previousMembers(), replacement.membership(), MEMBERSHIP_TIMEOUT);
            List<String> urls = replacement.membership().origins().stream()
                    .map(NodeAddress::url)
                    .toList();
            JsonFiles.writePrivateFile(
                    options.file, new AdminConfig(AdminConfig.FORMAT, urls, config.token(), config.caCertificate()));
        }
        getOutput()
                .printf(
                        "Replaced %s with %s, and updated %s. Stop %1$s and erase its directory.%n",
                        oldId, node.id(), options.file);
    }

    @Command(
            name = "override-gate",
            description =
                    "Let a restarted node vote without waiting for absent peers. If its disk is old, acknowledged writes can be lost.")
    void overrideGate(
            @Mixin AdminOptions options,
            @Option(
                            names = "--cluster-secret",
                            paramLabel = "FILE",
                            description =
                                    "Any origin node's cluster.secret. Default: that in offline/node-template beside admin.json.")
                    @Nullable
                    Path secretFile,
            @Parameters(paramLabel = "URL", description = "The waiting node, as in admin.json.") String url)
            throws IOException, InterruptedException {
        List<String> origins = options.readConfig().origins();
        checkArgument(origins.contains(url), "%s is not one of %s", url, origins);
        try (AdminClient client = options.openClient()) {
            client.overrideGate(
                    url, secretFile == null ? readDefaultSecret(options) : ClusterSecret.readFile(secretFile));
        }
        getOutput().println(url + " no longer waits for absent peers.");
    }

    private static boolean hasCopiedData(AdminClient client, NodeSpec node) throws InterruptedException {
        try {
            OriginStatus status = client.fetchStatus(node.url());
            return status.id().equals(node.id()) && status.log().gateState() != LogStatus.GateState.AWAITING_CHECKPOINT;
        } catch (IOException _) {
            return false;
        }
    }

    private static ClusterSecret readDefaultSecret(AdminOptions options) throws IOException {
        try {
            return new NetworkFiles(options.file.resolveSibling(".")).readClusterSecret();
        } catch (NoSuchFileException e) {
            throw new IOException(
                    e.getFile() + " does not exist; pass an origin node's cluster.secret as --cluster-secret", e);
        }
    }
}
