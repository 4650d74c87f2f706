package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.ProgressDisplay;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.admin.BackupDownload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "backup",
        description = "Download and verify a consistent copy of the origin's state while it runs.",
        subcommands = BackupVerifyCommand.class)
public final class BackupCommand extends PrintingCommand implements Callable<Integer> {
    private static final int BYTES_PER_MEGABYTE = 1_000_000;

    /** An optional group, because picocli requires a command's options for its subcommand too. */
    @ArgGroup(exclusive = false)
    private @Nullable Download download;

    @Spec
    private CommandSpec spec;

    static final class Download {
        @ArgGroup(exclusive = false, multiplicity = "1")
        private AdminOptions options;

        @Option(names = "--output", required = true, paramLabel = "DIR", description = "The directory to create.")
        private Path outputDirectory;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (download == null) {
            throw new ParameterException(
                    spec.commandLine(), "Missing required options: '--config=FILE', '--output=DIR'");
        }
        Path outputDirectory = download.outputDirectory;
        try (AdminClient client = download.options.openClient();
                ProgressDisplay progress = new ProgressDisplay()) {
            client.downloadBackup(outputDirectory, new BackupDownload.Listener() {
                @Override
                public void handleDownloadProgress(long completedBytes, long totalBytes) {
                    progress.showProgress(
                            "Downloading (MB)",
                            Math.ceilDiv(completedBytes, BYTES_PER_MEGABYTE),
                            Math.ceilDiv(totalBytes, BYTES_PER_MEGABYTE));
                }

                @Override
                public void handleVerificationProgress(int completedBucketCount, int totalBucketCount) {
                    progress.showProgress("Reading buckets", completedBucketCount, totalBucketCount);
                }

                @Override
                public void handleDamage(String message) {
                    printNotice(message + ". Repair that node. Trying another one");
                }
            });
        }
        getOutput().println("Wrote the backup to " + outputDirectory);
        return 0;
    }
}
