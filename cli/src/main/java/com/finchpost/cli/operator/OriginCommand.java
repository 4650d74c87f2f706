package com.finchpost.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.OriginNode;
import com.finchpost.origin.OriginStatus;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.protocol.codec.Json;
import com.finchpost.server.NodeRuntime;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code finchpost origin}. */
@Command(name = "origin", description = "Run and manage origin nodes.")
public final class OriginCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "run", description = "Run an origin node until it is terminated.")
    void runNode(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's origin.json.")
                    Path configFile)
            throws Exception {
        OriginConfig config = OriginConfig.readFile(configFile);
        OriginNode node = OriginNode.start(config, NodeRuntime.create());
        Thread shutdownHook = new Thread(() -> {
            try {
                node.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        getOutput().println("Origin node " + config.id() + " listens on " + node.getUrl());
        try {
            node.getTermination().get();
        } catch (ExecutionException e) {
            // An orderly shutdown could hang on the failed disk.
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            throw e;
        }
    }

    @Command(name = "status", description = "Show every origin node. Exits 0 only if all are ready.")
    int printStatus(
            @Mixin AdminOptions options,
            @Option(names = "--json", description = "Print one JSON object per node.") boolean json)
            throws Exception {
        TextTable table = new TextTable("URL", "ID", "ROLE", "VERSION", "KEY EPOCH", "CLOCK OFFSET", "STATE");
        List<Object> reports = new ArrayList<>();
        boolean allReady = true;
        try (AdminClient client = options.openClient()) {
            for (String url : options.readConfig().origins()) {
                try {
                    OriginStatus status = client.fetchStatus(url);
                    allReady &= status.ready();
                    reports.add(status);
                    table.addRow(
                            url,
                            status.id(),
                            status.leader() ? "leader" : "follower",
                            status.version(),
                            status.keyEpoch(),
                            status.clockOffsetMillis() == null ? "-" : status.clockOffsetMillis() + " ms",
                            requireNonNullElse(status.problem(), "ready"));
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
        }
        return allReady ? 0 : 1;
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
