package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.IdOrderMarker;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TemporaryDirectory;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.revert.Reversal;
import com.finchpost.origin.revert.RevertPlan;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revert",
        description = "Print the transactions that undo one credential's edits, from the archive, for 'write'.")
public final class RevertCommand extends PrintingCommand implements Callable<Integer> {
    /** A company's transaction ends at either size. With all forms of one more id, it is still within the limits. */
    private static final int TRANSACTION_RECORD_COUNT = 4000;

    private static final int TRANSACTION_VALUE_BYTES = 1 << 19;

    @Option(names = "--archive", required = true, paramLabel = "DIR", description = "The archive's directory.")
    private Path archiveDirectory;

    @Mixin
    private ArchiveKeyOption keyOption;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The admin.json in the network's directory, to find the archive's key.")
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
            description = "The last version to undo. Default: the archive's last.")
    private @Nullable Long lastVersion;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description =
                    "Where to replay the archive, which takes the size of an origin's store. Default: the system's.")
    private @Nullable Path temporaryParent;

    /** The reversals of the next transaction. */
    private final List<Reversal> batch = new ArrayList<>();

    private long batchBytes;
    private long putCount;
    private long deleteCount;
    private long skippedCount;

    @Override
    public Integer call() throws IOException {
        RevertPlan.Scope scope = new RevertPlan.Scope(credential, firstVersion, lastVersion);
        List<Path> offlineDirectories = configFile == null
                ? List.of()
                : List.of(new NetworkFiles(configFile.resolveSibling("")).getOfflineDirectory());
        ArchiveReader archive = ArchiveReader.open(archiveDirectory, keyOption.readKey(offlineDirectories));
        try (TemporaryDirectory directory = new TemporaryDirectory(temporaryParent)) {
            RevertPlan.computePlan(archive, scope, directory.getPath(), this::printPlan);
        }
        return 0;
    }

    private void printPlan(RevertPlan plan) {
        plan.visitReversals(reversal -> addReversal(reversal, plan.getVersion()));
        printBatch(plan.getVersion());
        printNotice(
                "against version %d, undoing %d transactions restores %d records and deletes %d; skipped %d with later edits"
                        .formatted(plan.getVersion(), plan.getTransactionCount(), putCount, deleteCount, skippedCount));
    }

    private void addReversal(Reversal reversal, long version) {
        Reversal.Edit laterEdit = reversal.laterEdit();
        if (laterEdit != null) {
            printNotice("skipped '%s' of %s: %s %s it in version %d"
                    .formatted(
                            reversal.key(),
                            reversal.company(),
                            laterEdit.credential(),
                            reversal.currentValue() == null ? "removed" : "edited",
                            laterEdit.version()));
            skippedCount++;
            return;
        }
        if (!batch.isEmpty() && startsTransaction(reversal, batch.getLast())) {
            printBatch(version);
        }
        batch.add(reversal);
        batchBytes += Utf8.encodedLength(Strings.nullToEmpty(reversal.earlierValue()))
                + Utf8.encodedLength(Strings.nullToEmpty(reversal.currentValue()));
    }

    /** The forms of one id stay together, because the delete of one would be a takedown of the other. */
    private boolean startsTransaction(Reversal reversal, Reversal previous) {
        return !reversal.company().equals(previous.company())
                || ((batch.size() >= TRANSACTION_RECORD_COUNT || batchBytes >= TRANSACTION_VALUE_BYTES)
                        && !AscendingIds.canonicalizeKey(reversal.key())
                                .equals(AscendingIds.canonicalizeKey(previous.key())));
    }

    private void printBatch(long version) {
        if (batch.isEmpty()) {
            return;
        }
        String company = batch.getFirst().company().toString();
        List<Precondition> preconditions = new ArrayList<>();
        List<Operation> operations = new ArrayList<>();
        for (Reversal reversal : batch) {
            String currentValue = reversal.currentValue();
            preconditions.add(
                    new Precondition(company, reversal.key(), currentValue == null ? false : null, currentValue));
            if (reversal.earlierValue() == null) {
                operations.add(Operation.ofDelete(company, reversal.key()));
                deleteCount++;
            } else {
                operations.add(Operation.ofPut(company, reversal.key(), reversal.earlierValue()));
                putCount++;
            }
        }
        // The ids were stored before, so their order is not this line's mistake.
        preconditions.add(IdOrderMarker.createPrecondition(company));
        String reason = "revert of %s in versions %d to %d"
                .formatted(credential, firstVersion, lastVersion == null ? version : lastVersion);
        Transaction transaction = new Transaction(null, preconditions, operations, reason, version);
        getOutput().println(Json.encodeLine(transaction.withId("revert-" + Hash.digest(Json.encode(transaction)))));
        checkOutput();
        batch.clear();
        batchBytes = 0;
    }
}
