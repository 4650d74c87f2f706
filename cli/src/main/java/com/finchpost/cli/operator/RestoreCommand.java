package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.setup.NetworkRestorer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.SignedRoot;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description =
                "Create new origin nodes from a backup, rolled forward from the mirrors. Stop the old nodes first.")
public final class RestoreCommand extends PrintingCommand implements Callable<Integer> {
    @Option(
            names = "--backup",
            required = true,
            paramLabel = "DIR",
            description = "The result of 'finchpost backup', or a stopped node's data/store.")
    private Path backupDirectory;

    @Option(
            names = "--spec",
            required = true,
            paramLabel = "FILE",
            description = "The network.json. Keep at least one origin URL that mirrors know.")
    private Path specFile;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Where to write the new files.")
    private Path directory;

    @Option(
            names = "--mirror",
            paramLabel = "URL",
            description = "A mirror to ask besides those that the backup lists.")
    private List<String> mirrorUrls = new ArrayList<>();

    @Option(
            names = "--accept-data-loss",
            description =
                    "Do not roll forward. Writes since the backup are lost, and records removed since then return.")
    private boolean acceptDataLoss;

    @Option(
            names = "--min-version",
            paramLabel = "VERSION",
            description =
                    "The last version that you know the origin signed. Default: confirm the recovered version on the terminal.")
    private @Nullable Long minVersion;

    @Option(
            names = "--discard-after-version",
            paramLabel = "VERSION",
            description = "Recover this version, and lose the later writes that mirrors or the survivor's log have.")
    private @Nullable Long discardAfterVersion;

    @Option(
            names = "--min-key-epoch",
            paramLabel = "EPOCH",
            description = "The origin's last key epoch. Required if a mirror is down, since it may know a later one.")
    private @Nullable Long minKeyEpoch;

    @Option(
            names = "--supersede-running-origin",
            description = "Restore although the old origin runs or signs, because you cannot stop it.")
    private boolean supersedeRunningOrigin;

    @Option(
            names = "--origin-root",
            paramLabel = "FILE",
            description =
                    "For a recovery: roll forward to this response to GET /v1/root of your own origin node, never of a mirror.")
    private @Nullable Path originRootFile;

    @Mixin
    private NextEpochOptions epochOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NetworkSpec network = JsonFiles.readFile(specFile, NetworkSpec.class);
        NetworkRestorer.Result result = new NetworkRestorer(
                        backupDirectory,
                        network,
                        mirrorUrls,
                        !acceptDataLoss,
                        minVersion,
                        discardAfterVersion,
                        minKeyEpoch,
                        supersedeRunningOrigin,
                        originRootFile == null ? null : readSignedRoot(originRootFile))
                .restoreNetwork(directory, epochOptions.loadFactory(), RestoreCommand::confirmVersion);
        getOutput()
                .printf(
                        "The backup has version %d. Recovered version %d, signed at %s. The next version is %d.%n",
                        result.backupVersion(),
                        result.recoveredVersion(),
                        result.recoveredTime(),
                        result.nextVersion());
        getOutput().println("Earlier credentials and invitations are void; use the new admin.json.");
        NetworkCommand.printStartInstructions(network, new NetworkFiles(directory), getOutput());
        return 0;
    }

    private static SignedRoot readSignedRoot(Path file) throws IOException {
        try {
            return SignedRoot.decode(KeyFiles.readNote(file));
        } catch (VerificationException e) {
            throw new IOException(
                    "--origin-root " + file + " is not a response to GET /v1/root in UTF-8: " + e.getMessage(), e);
        }
    }

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 the console is again null without a terminal.
    private static boolean confirmVersion(long version, Instant signingTime) {
        Console console = System.console();
        String answer = console == null
                ? null
                : console.readLine(
                        "finchpost: recovered version %d, signed at %s. Any later write is lost. Continue? [y/N] ",
                        version, signingTime);
        return answer != null && answer.strip().matches("(?i)y|yes");
    }
}
