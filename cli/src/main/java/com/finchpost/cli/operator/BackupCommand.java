package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.ProgressDisplay;
import com.finchpost.origin.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Download a consistent copy of the origin's state while it runs.")
public final class BackupCommand extends PrintingCommand implements Callable<Integer> {
    private static final int BYTES_PER_MEGABYTE = 1_000_000;

    @Mixin
    private AdminOptions options;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "The directory to create.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient client = options.openClient();
                ProgressDisplay progress = new ProgressDisplay()) {
            client.downloadBackup(
                    outputDirectory,
                    (completedBytes, totalBytes) -> progress.showProgress(
                            "Downloading (MB)",
                            Math.ceilDiv(completedBytes, BYTES_PER_MEGABYTE),
                            Math.ceilDiv(totalBytes, BYTES_PER_MEGABYTE)));
        }
        getOutput().println("Wrote the backup to " + outputDirectory);
        return 0;
    }
}
