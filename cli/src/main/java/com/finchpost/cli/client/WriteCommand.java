package com.finchpost.cli.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.cli.ShutdownHooks;
import com.finchpost.cli.terminal.CredentialFiles;
import com.finchpost.cli.terminal.InputOptions;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.client.write.WriteClient;
import com.finchpost.files.InputFiles;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.protocol.write.WriteResult.Outcome;
import com.finchpost.store.bulk.InputRules;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "write",
        description = "Apply a JSON Lines file of transactions in order. Nothing is sent unless every line is valid.")
public final class WriteCommand extends PrintingCommand implements Callable<Integer> {
    /** A file of this size runs long enough to be killed, so its id prefix is printed before anything is sent. */
    private static final int MIN_ANNOUNCED_TRANSACTION_COUNT = 1000;

    private static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(3);

    private final String randomPrefix = UUID.randomUUID().toString();
    private final Multiset<Outcome> outcomes = ConcurrentHashMultiset.create();
    private @Nullable String previousReason;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The network's admin.json.")
    private Path configFile;

    @Option(
            names = "--id-prefix",
            paramLabel = "TEXT",
            description = "Derive missing ids from TEXT, so that running the same file again applies nothing twice.")
    private @Nullable String idPrefix;

    @Option(
            names = "--retry-seconds",
            paramLabel = "SECONDS",
            description = "How long to retry a batch without progress.")
    private long retrySeconds = WriteClient.DEFAULT_RETRY_DURATION.toSeconds();

    @Option(names = "--allow-missing", description = "Accept deletes that match nothing.")
    private boolean allowMissing;

    @Option(names = "--allow-reused-id", description = "Accept puts of reviews and companies that were taken down.")
    private boolean allowReusedId;

    @Mixin
    private InputOptions inputOptions;

    @Mixin
    private TakedownOptions takedownOptions;

    @Mixin
    private ReasonOption reasonOption;

    @Parameters(paramLabel = "EDITS", description = "One transaction per line, or - for standard input.")
    private Path editsFile;

    /** The output for one transaction. */
    record ResultLine(
            Outcome outcome,
            @JsonInclude @Nullable Long version,
            String id,
            @Nullable String reason) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminConfig config = CredentialFiles.readCredential(configFile);
        try (EditFile edits = new EditFile(inputOptions.toRules(), allowMissing, allowReusedId)) {
            try (InputStream input = InputFiles.openInput(editsFile)) {
                edits.readInput(input, idPrefix, reasonOption, config);
            }
            edits.confirmRemovals(takedownOptions, config);
            long transactionCount = edits.getTransactionCount();
            if (transactionCount == 0) {
                printNotice(editsFile + " holds no transactions");
            } else if (idPrefix == null && transactionCount >= MIN_ANNOUNCED_TRANSACTION_COUNT) {
                printNotice("sending " + transactionCount + " transactions with --id-prefix " + randomPrefix);
            }
            sendUntilSignal(config, edits);
            return outcomes.count(Outcome.ACKNOWLEDGED) == transactionCount ? 0 : 1;
        }
    }

    /** However the run ends, the outcomes that have arrived are printed, and then how to resolve the others. */
    private void sendUntilSignal(AdminConfig config, EditFile edits) throws IOException {
        Thread sender = Thread.currentThread();
        CountDownLatch stopped = new CountDownLatch(1);
        Thread hook = ShutdownHooks.closeOnExit(() -> {
            sender.interrupt();
            var _ = Uninterruptibles.awaitUninterruptibly(stopped, INTERRUPT_TIMEOUT);
            printUnknownCount(edits);
        });
        try {
            sendTransactions(config, edits);
        } catch (InterruptedException _) {
            // A thrown exception would be printed concurrently with the hook's line, which must be the last.
            printNotice("interrupted");
        } finally {
            stopped.countDown();
            if (ShutdownHooks.removeHook(hook)) {
                printUnknownCount(edits);
            }
        }
    }

    private void sendTransactions(AdminConfig config, EditFile edits) throws IOException, InterruptedException {
        Queue<EditFile.Edit> pendingEdits = new ConcurrentLinkedQueue<>();
        Iterator<Transaction> transactions = Iterators.transform(edits.iterateEdits(), edit -> {
            pendingEdits.add(edit);
            return edit.transaction();
        });
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client =
                        WriteClient.create(config, eventLoops, Duration.ofSeconds(retrySeconds), selectGuards())) {
            client.streamTransactions(transactions, randomPrefix, result -> {
                EditFile.Edit edit = pendingEdits.remove();
                printResult(edit, findEarlierOutcome(client, edit, result));
            });
        }
    }

    private Set<Guard> selectGuards() {
        Set<Guard> guards = EnumSet.allOf(Guard.class);
        if (allowReusedId) {
            guards.remove(Guard.TAKEDOWNS);
        }
        if (allowMissing) {
            guards.remove(Guard.EMPTY_COMPANIES);
        }
        return guards;
    }

    /** An earlier run may have applied the same line with other preconditions, which must not look like a refusal. */
    private static WriteResult findEarlierOutcome(WriteClient client, EditFile.Edit edit, WriteResult result) {
        Transaction form = edit.otherForm();
        if (form == null || !result.equals(WriteResult.ofReusedId(result.id()))) {
            return result;
        }
        WriteResult earlier;
        try {
            earlier =
                    client.writeTransactions(List.of(form.withId(result.id()))).getFirst();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return WriteResult.ofUnknown(result.id(), "interrupted");
        }
        // A refusal is reported only if its index names the same precondition in this run.
        Optional<Precondition> failed = form.findFailedPrecondition(earlier);
        return earlier.outcome() != Outcome.REFUSED
                        || (failed.isPresent()
                                && failed.equals(edit.transaction().findFailedPrecondition(earlier)))
                ? earlier
                : result;
    }

    private void printResult(EditFile.Edit edit, WriteResult result) {
        String reason = edit.transaction()
                .findFailedPrecondition(result)
                .map(failed -> result.reason() + ": " + failed.describeFailure() + describeMissedDelete(edit, failed))
                .or(() -> Guard.TAKEDOWNS
                        .findRefusedOperation(edit.transaction(), result)
                        .map(put -> CompanyId.parse(put.company()) + " has no '" + put.key()
                                + "' since a takedown, so the line changed nothing, and none of its deletes applied"
                                + (edit.transaction().ifUnchangedSince() == null
                                        ? " (--allow-reused-id puts it back, under a new transaction id)"
                                        : " (run 'finchpost diff' or 'finchpost revert' again for its other records)")))
                .or(() -> Guard.EMPTY_COMPANIES
                        .findRefusedOperation(edit.transaction(), result)
                        .map(delete -> CompanyId.parse(delete.company())
                                + " had no records, so the line changed nothing (--allow-missing accepts that)"))
                .orElse(result.reason());
        getOutput().println(Json.encodeLine(new ResultLine(result.outcome(), result.version(), result.id(), reason)));
        checkOutput();
        outcomes.add(result.outcome());
        if (reason != null && !reason.equals(previousReason)) {
            previousReason = reason;
            printNotice("line " + edit.lineNumber() + ": " + reason);
        }
    }

    private static String describeMissedDelete(EditFile.Edit edit, Precondition failed) {
        if (!Boolean.TRUE.equals(failed.exists())
                || !edit.transaction().operations().contains(Operation.ofDelete(failed.company(), failed.key()))) {
            return "";
        }
        return InputRules.isStandardKey(failed.key())
                ? " to delete, so the line changed nothing (--allow-missing accepts that)"
                : " to delete, so the line changed nothing (a review's key is 'review/ID', with no space around ID)";
    }

    private void printUnknownCount(EditFile edits) {
        long unknownCount =
                edits.getTransactionCount() - outcomes.count(Outcome.ACKNOWLEDGED) - outcomes.count(Outcome.REFUSED);
        if (unknownCount > 0) {
            printNotice("%d of %d outcomes are unknown; to resolve them, run the same file with --id-prefix %s"
                    .formatted(unknownCount, edits.getTransactionCount(), requireNonNullElse(idPrefix, randomPrefix)));
        }
    }
}
