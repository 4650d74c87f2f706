package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.CredentialFiles;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TemporaryDirectory;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.moderation.AuditEntry;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.origin.revert.RevertPlan;
import com.finchpost.origin.setup.NetworkFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revert",
        description = "Print the transactions that undo one credential's edits, from the archive, for 'write'.")
public final class RevertCommand extends PrintingCommand implements Callable<Integer> {
    @Option(names = "--archive", required = true, paramLabel = "DIR", description = "The archive's directory.")
    private Path archiveDirectory;

    @Mixin
    private ArchiveKeyOption keyOption;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "The admin.json in the network's directory, to find the archive's key and check that the archive is current.")
    private @Nullable Path configFile;

    @Option(
            names = "--credential",
            required = true,
            paramLabel = "NAME",
            description = "Whose edits to undo, as 'finchpost audit' names it.")
    private String credential;

    @Option(
            names = "--from-version",
            required = true,
            paramLabel = "VERSION",
            description = "The first version to undo.")
    private long firstVersion;

    @Option(
            names = "--to-version",
            paramLabel = "VERSION",
            description = "The last version to undo. Default, with --config: the archive's last.")
    private @Nullable Long lastVersion;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description =
                    "Where to replay the archive, which takes the size of an origin's store. Default: the system's.")
    private @Nullable Path temporaryParent;

    @Option(
            names = "--ignore-refused",
            paramLabel = "NAME",
            description = "Do not count this credential's refused deletes as takedowns, as if it repeated the mistake.")
    private Set<String> ignoredCredentials = Set.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        RevertPlan.Scope scope = new RevertPlan.Scope(credential, firstVersion, lastVersion, ignoredCredentials);
        checkArgument(
                lastVersion != null || configFile != null,
                "pass --to-version, or --config so that the origin can confirm that the archive has all of those edits");
        List<Path> offlineDirectories = configFile == null
                ? List.of()
                : List.of(new NetworkFiles(configFile.resolveSibling("")).getOfflineDirectory());
        ArchiveReader archive = ArchiveReader.open(archiveDirectory, keyOption.readKey(offlineDirectories));
        // The plan is printed only after the last read.
        return archive.readWithRetry(reader -> {
            try (TemporaryDirectory directory = new TemporaryDirectory(temporaryParent)) {
                RevertPlan.computePlan(
                        reader, scope, directory.getPath(), plan -> printPlan(plan, directory.getPath()));
            }
            return 0;
        });
    }

    private void printPlan(RevertPlan plan, Path directory) throws IOException, InterruptedException {
        if (lastVersion == null && configFile != null) {
            checkArchiveIsComplete(plan, configFile);
        }
        String reason = "revert of %s in versions %d to %d"
                .formatted(credential, firstVersion, lastVersion == null ? plan.getVersion() : lastVersion);
        new RevertOutput(plan, reason, directory, this::printNotice).printTransactions(getOutput());
        checkOutput();
    }

    /** The archiver may have stopped during the mistake. */
    private void checkArchiveIsComplete(RevertPlan plan, Path config) throws IOException, InterruptedException {
        try (RecordClient client = new RecordClient(CredentialFiles.readCredential(config))) {
            for (AuditTrail.Position next = new AuditTrail.Position(plan.getTimestampMillis() + 1, 0); next != null; ) {
                AuditTrail.Page page = client.fetchAuditPage(next, null);
                for (AuditEntry entry : page.entries()) {
                    checkArgument(
                            !entry.credential().equals(credential),
                            "the archive ends at version %s, but '%s' also edited version %s;"
                                    + " wait for the archiver, or pass --to-version",
                            plan.getVersion(),
                            credential,
                            entry.version());
                }
                next = page.next();
            }
        }
    }
}
