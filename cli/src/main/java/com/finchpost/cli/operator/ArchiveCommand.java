package com.finchpost.cli.operator;

import com.finchpost.cli.NodeProcessGuards;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.Archiver;
import com.finchpost.origin.archive.ArchiverConfig;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "archive",
        description = "Keep base backups and the log, so that a restore loses nothing.",
        subcommands = ArchiveVerifyCommand.class)
public final class ArchiveCommand extends PrintingCommand {
    @Command(name = "init", description = "Add an archiver to a running network, and write its configuration.")
    void createArchiver(
            @Mixin AdminOptions options,
            @Option(
                            names = "--archive",
                            required = true,
                            paramLabel = "DIR",
                            description = "The archive's directory, on the archiver's host.")
                    Path archiveDirectory,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "FILE",
                            description = "The archiver.json to write.")
                    Path configFile,
            @Option(names = "--name", defaultValue = "archiver", description = "The name of its credential.")
                    String name,
            @Mixin ArchiveKeyOption keyOption)
            throws IOException, InterruptedException {
        Path offlineDirectory = new NetworkFiles(options.file.resolveSibling("")).getOfflineDirectory();
        Path keyFile = keyOption
                .findKeyFile(List.of())
                .or(() -> Optional.of(offlineDirectory)
                        .filter(Files::isDirectory)
                        .map(path -> path.resolve(ArchiveKey.FILE_NAME)))
                .orElseThrow(() -> new IllegalArgumentException(offlineDirectory
                        + " does not exist; pass --archive-key FILE, which is created unless it exists"));
        ArchiverConfig.createFile(configFile, options.readConfig(), name, archiveDirectory, keyFile);
        getOutput()
                .printf(
                        "The archive's directory is %s, on the archiver's host.%n",
                        archiveDirectory.toAbsolutePath().normalize());
        getOutput().printf("Keep %s with the offline keys: a restore needs it.%n", keyFile);
        getOutput()
                .printf("Move %s to the archiver's host, and run: finchpost archive run --config %1$s%n", configFile);
    }

    @Command(name = "run", description = "Run the archiver until it is terminated.")
    void runArchiver(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The archiver.json.")
                    Path configFile)
            throws IOException, InterruptedException {
        NodeProcessGuards guards = NodeProcessGuards.installGuards();
        Archiver archiver = Archiver.start(configFile, NodeRuntime.create(EventLoops.create(2)));
        guards.closeOnExit(archiver);
        guards.createOutputWriter()
                .println("The archiver has started. 'finchpost origin status' shows when it is current.");
        archiver.superviseLock();
    }
}
