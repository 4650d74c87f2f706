package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.InputOptions;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.setup.NetworkCreator;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.server.ServerConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "network", description = "Create a network.")
public final class NetworkCommand extends PrintingCommand {
    @Command(
            name = "create",
            description = "Create the keys, client.json, admin.json and a directory for each origin node.")
    void createNetwork(
            @Option(
                            names = "--spec",
                            required = true,
                            paramLabel = "FILE",
                            description = "The network.json that lists the origin nodes; see docs/guides/operator.md.")
                    Path specFile,
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIR",
                            description = "Where to write the files.")
                    Path directory,
            @Option(
                            names = "--import",
                            paramLabel = "FILE",
                            description = "The initial records as JSON Lines, or - for standard input.")
                    @Nullable
                    Path recordsFile,
            @Option(
                            names = "--defer-import",
                            description = "Import later, with 'finchpost origin import' on the first node's host.")
                    boolean deferImport,
            @Mixin InputOptions input)
            throws IOException {
        checkArgument(!deferImport || recordsFile == null, "--import and --defer-import cannot both be given");
        NetworkSpec network = JsonFiles.readFile(specFile, NetworkSpec.class);
        NetworkFiles files = new NetworkFiles(directory);
        if (deferImport) {
            NetworkCreator.createWithoutImport(network, directory);
        } else {
            RecordImport.runImport(
                    recordsFile,
                    input.toRules(),
                    getOutput(),
                    (records, rules, listener) ->
                            NetworkCreator.createNetwork(network, directory, records, rules, listener));
        }
        getOutput()
                .printf(
                        "Created network %s. Move %s to offline storage.%n",
                        network.networkId(), files.getOfflineDirectory());
        printStartInstructions(network, files, getOutput());
    }

    static void printStartInstructions(NetworkSpec network, NetworkFiles files, PrintWriter output) {
        for (NodeSpec node : network.origins()) {
            ServerConfig server = node.server();
            if (node.url().startsWith("https:") && !server.usesTls() && server.forwardedHeader() == null) {
                output.printf(
                        "Warning: %s has an https url, but its server has no tls, acme or forwarded_header.%n",
                        node.id());
            }
        }
        output.println("Move each node's directory to its host, and start it:");
        network.origins()
                .forEach(node -> output.println("  finchpost origin run --config "
                        + files.getNodeFiles(node.id()).getConfigFile()));
    }
}
