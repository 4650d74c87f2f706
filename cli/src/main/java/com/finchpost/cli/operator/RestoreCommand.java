package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.ProgressDisplay;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.origin.setup.NetworkRestorer;
import com.finchpost.origin.setup.RestoreOptions;
import com.finchpost.origin.setup.RestorePlan;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.SignedRoot;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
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
                "Create new origin nodes from an archive or a backup, rolled forward from the mirrors. Stop the old nodes first.")
public final class RestoreCommand extends PrintingCommand implements Callable<Integer> {
    @Option(names = "--archive", paramLabel = "DIR", description = "The directory of 'finchpost archive run'.")
    private @Nullable Path archiveDirectory;

    @Mixin
    private ArchiveKeyOption archiveKeyOption;

    @Option(
            names = "--backup",
            paramLabel = "DIR",
            description = "The result of 'finchpost backup', or a stopped node's data/store. Optional with --archive.")
    private @Nullable Path backupDirectory;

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
            description = "A mirror to ask besides those that the archive or backup lists.")
    private List<String> mirrorUrls = new ArrayList<>();

    @Option(
            names = "--accept-data-loss",
            description =
                    "Take nothing from mirrors. Writes after the archive or backup are lost, and records removed since then return.")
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
            description =
                    "Recover this version, and lose the later writes that the archive, mirrors or a survivor's log have.")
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
        RestoreOptions options = new RestoreOptions(
                backupDirectory,
                archiveDirectory == null
                        ? null
                        : ArchiveReader.open(
                                archiveDirectory, archiveKeyOption.readKey(epochOptions.listKeyDirectories())),
                network,
                mirrorUrls,
                !acceptDataLoss,
                minVersion,
                discardAfterVersion,
                minKeyEpoch,
                supersedeRunningOrigin,
                originRootFile == null ? null : readSignedRoot(originRootFile));
        NetworkRestorer restorer = new NetworkRestorer(options, epochOptions.loadFactory());
        RestorePlan appliedPlan;
        try (ProgressDisplay progress = new ProgressDisplay()) {
            appliedPlan = restorer.restoreNetwork(
                    directory,
                    plan -> {
                        progress.close();
                        return confirmPlan(plan);
                    },
                    (appliedCount, totalCount) -> progress.showProgress("Replaying the log", appliedCount, totalCount));
        }
        printResult(appliedPlan);
        NetworkCommand.printStartInstructions(network, new NetworkFiles(directory), getOutput());
        return 0;
    }

    private void printResult(RestorePlan plan) {
        PrintWriter output = getOutput();
        output.printf(
                "Recovered version %d, signed at %s. The next version is %d.%n",
                plan.version(), plan.signingTime(), plan.nextVersion());
        if (plan.localVersion() < plan.version()) {
            output.printf(
                    "Mirrors supplied the versions after %d, without their audit trail and company names.%n",
                    plan.localVersion());
        }
        if (!plan.revokedMirrorIds().isEmpty()) {
            output.printf(
                    "These mirrors were revoked or delisted after that version, and start delisted: %s.%n",
                    String.join(", ", plan.revokedMirrorIds()));
        }
        if (!plan.credentials().isEmpty()) {
            output.println("Earlier invitations and these credentials stay valid: "
                    + String.join(", ", plan.credentials().keySet()) + ".");
        } else {
            output.println("Earlier credentials and invitations are void; use the new admin.json."
                    + (archiveDirectory == null ? "" : " To resume archiving, run 'finchpost archive init' with it."));
        }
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
    private static boolean confirmPlan(RestorePlan plan) {
        Console console = System.console();
        String answer = console == null
                ? null
                : console.readLine(
                        "finchpost: recovered version %d, signed at %s. Any later write is lost. Continue? [y/N] ",
                        plan.version(), plan.signingTime());
        return answer != null && answer.strip().matches("(?i)y|yes");
    }
}
