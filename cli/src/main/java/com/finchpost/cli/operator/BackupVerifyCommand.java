package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.ProgressDisplay;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.integrity.StoreVerifier;
import com.finchpost.origin.setup.BackupVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Check a backup and rehearse its restore. It signs nothing, so the origin may keep running.")
final class BackupVerifyCommand extends PrintingCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "BACKUP",
            description = "The result of 'finchpost backup', or a stopped node's data/store.")
    private Path backupDirectory;

    @Option(
            names = "--spec",
            paramLabel = "FILE",
            description = "The network.json. With it, also roll forward from the mirrors.")
    private @Nullable Path specFile;

    @Option(
            names = "--mirror",
            paramLabel = "URL",
            description = "A mirror to ask besides those that the backup lists.")
    private List<String> mirrorUrls = new ArrayList<>();

    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "Where to keep a temporary copy of the backup. Default: beside it.")
    private @Nullable Path workDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(specFile != null || mirrorUrls.isEmpty(), "--mirror needs --spec");
        NetworkSpec network = specFile == null ? null : JsonFiles.readFile(specFile, NetworkSpec.class);
        try (BackupVerifier verifier =
                new BackupVerifier(backupDirectory, requireNonNullElse(workDirectory, backupDirectory.resolve("..")))) {
            StoreVerifier.Contents contents;
            try (ProgressDisplay progress = new ProgressDisplay()) {
                contents = verifier.verifyContents(
                        (completed, total) -> progress.showProgress("Reading buckets", completed, total));
            }
            getOutput()
                    .printf(
                            "The backup is intact: %d records at version %d of %s. %s%n",
                            contents.recordCount(),
                            contents.head().version(),
                            Instant.ofEpochMilli(contents.head().timestampMillis()),
                            contents.signed() ? "They match its signed root." : "It stores no signed root to compare.");
            if (network != null) {
                getOutput().println("A restore would now recover version " + verifier.rollForward(network, mirrorUrls));
            }
        }
        return 0;
    }
}
