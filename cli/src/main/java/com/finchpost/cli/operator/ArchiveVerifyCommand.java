package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.ArchiverConfig;
import com.finchpost.origin.archive.Base;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.setup.ArchiveVerifier;
import com.finchpost.origin.setup.NetworkFiles;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Read all of an archive and rehearse its restore. The archiver may keep running.")
final class ArchiveVerifyCommand extends PrintingCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The archiver.json, which has the directory and the key.")
    private @Nullable Path configFile;

    @Option(names = "--archive", paramLabel = "DIR", description = "The archive's directory, or a copy of it.")
    private @Nullable Path archiveDirectory;

    @Mixin
    private ArchiveKeyOption keyOption = new ArchiveKeyOption();

    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "Where to keep a temporary, unencrypted copy of the store.")
    private Path workDirectory = Path.of(".");

    @Override
    public Integer call() throws IOException {
        ArchiveReader archive = openArchive();
        Timeline previous = null;
        for (Timeline timeline : archive.listTimelines()) {
            if (previous != null) {
                getOutput().println("Gap: " + ArchiveReader.describeGap(previous, timeline) + ".");
            }
            getOutput()
                    .printf(
                            "History %s: log entries %d to %d, and bases of the versions %s.%n",
                            timeline.historyId(),
                            timeline.getFirstIndex(),
                            timeline.getLastIndex(),
                            Lists.transform(timeline.bases(), Base::version));
            previous = timeline;
        }
        ArchiveVerifier.Result result = ArchiveVerifier.verifyArchive(archive, workDirectory);
        getOutput()
                .printf(
                        "The archive is intact. From the %d records of version %d, a restore would recover version %d, signed at %s, and key epoch %d.%n",
                        result.recordCount(),
                        result.baseVersion(),
                        result.version(),
                        result.signingTime(),
                        result.keyEpoch());
        return 0;
    }

    private ArchiveReader openArchive() throws IOException {
        if (configFile == null) {
            checkArgument(archiveDirectory != null, "pass --config, or --archive and --archive-key");
            return ArchiveReader.open(
                    requireNonNull(archiveDirectory),
                    keyOption.readKey(List.of(new NetworkFiles(Path.of("")).getOfflineDirectory())));
        }
        ArchiverConfig config = JsonFiles.readFile(configFile, ArchiverConfig.class);
        return ArchiveReader.open(
                archiveDirectory == null ? config.requireArchiveDirectory(configFile) : archiveDirectory,
                keyOption.findKeyFile(List.of()).isPresent() ? keyOption.readKey(List.of()) : config.getKey());
    }
}
