package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.IdOrderMarker;
import com.finchpost.origin.revert.Reversal;
import com.finchpost.origin.revert.RevertPlan;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a {@link RevertPlan} into transactions, normally one per company. Not thread-safe. */
final class RevertOutput {
    /** A company's transaction ends at either size. With one more group, it is still within the limits. */
    private static final int TRANSACTION_RECORD_COUNT = 4000;

    private static final int TRANSACTION_VALUE_BYTES = 1 << 19;

    /** The order of the output. An alias has no record and is no alias's target, so it must go first and return last. */
    private enum Phase {
        ALIAS_REMOVALS,
        RECORDS,
        ALIAS_ADDITIONS,
        COMPANY_TAKEDOWNS
    }

    private final RevertPlan plan;
    private final String reason;
    private final Path directory;
    private final Consumer<String> noticePrinter;

    /** The companies that a {@code delete_company} empties. Deleting each record would leave their takedown lifted. */
    private final Set<CompanyId> deletedCompanies = new HashSet<>();

    /** Those of {@link #deletedCompanies} that no transaction has yet. */
    private final Map<CompanyId, RevertPlan.LiftedTakedown> pendingTakedowns = new LinkedHashMap<>();

    /** The reversals of the next transaction. */
    private final List<Reversal> batch = new ArrayList<>();

    private @Nullable CompanyId company;

    /** Belongs in the last transaction of {@link #company}. */
    private @Nullable Reversal aliasAddition;

    private long batchBytes;
    private long putCount;
    private long deleteCount;
    private long skippedCount;

    /** @param directory holds each phase's transactions until all are known */
    RevertOutput(RevertPlan plan, String reason, Path directory, Consumer<String> noticePrinter) {
        this.plan = plan;
        this.reason = reason;
        this.directory = directory;
        this.noticePrinter = noticePrinter;
    }

    void printTransactions(Writer output) throws IOException {
        plan.listLiftedTakedowns().forEach(this::restoreTakedown);
        plan.visitReversals(this::addGroup);
        finishCompany();
        pendingTakedowns
                .values()
                .forEach(takedown -> writeTransaction(Phase.COMPANY_TAKEDOWNS, null, listOperations(takedown)));
        for (Phase phase : Phase.values()) {
            if (Files.exists(getPhaseFile(phase))) {
                try (Reader reader = Files.newBufferedReader(getPhaseFile(phase))) {
                    reader.transferTo(output);
                }
            }
        }
        noticePrinter.accept(
                "against version %d, undoing %d transactions restores %d records and deletes %d; skipped %d with later edits"
                        .formatted(plan.getVersion(), plan.getTransactionCount(), putCount, deleteCount, skippedCount));
    }

    private void restoreTakedown(RevertPlan.LiftedTakedown takedown) {
        String name = takedown.company().toString();
        if (!takedown.endsEmpty()) {
            noticePrinter.accept(name + " was taken down before these edits, but keeps the records of later ones;"
                    + " repeat 'finchpost review takedown-company' to remove those");
            return;
        }
        deletedCompanies.add(takedown.company());
        pendingTakedowns.put(takedown.company(), takedown);
    }

    private static List<Operation> listOperations(RevertPlan.LiftedTakedown takedown) {
        String name = takedown.company().toString();
        List<Operation> operations = new ArrayList<>(List.of(Operation.ofDeleteCompany(name)));
        if (takedown.finalRedirect() != null) {
            operations.add(Operation.ofPut(name, Redirect.KEY, takedown.finalRedirect()));
        }
        return operations;
    }

    private void addGroup(List<Reversal> group) {
        List<Reversal> allowed = group.stream().filter(this::countReversal).toList();
        if (allowed.stream().allMatch(reversal -> deletedCompanies.contains(reversal.company()))) {
            return;
        }
        Reversal first = allowed.getFirst();
        if (!first.company().equals(company)) {
            finishCompany();
            company = first.company();
        } else if (batch.size() >= TRANSACTION_RECORD_COUNT || batchBytes >= TRANSACTION_VALUE_BYTES) {
            writeBatch();
        }
        if (getPhase(first) == Phase.ALIAS_ADDITIONS) {
            aliasAddition = first;
            return;
        }
        for (Reversal reversal : allowed) {
            batch.add(reversal);
            batchBytes += Utf8.encodedLength(Strings.nullToEmpty(reversal.earlierValue()))
                    + Utf8.encodedLength(Strings.nullToEmpty(reversal.currentValue()));
        }
    }

    /** Returns false, after a notice, if a later edit forbids {@code reversal}. */
    private boolean countReversal(Reversal reversal) {
        Reversal.Edit laterEdit = reversal.laterEdit();
        if (laterEdit == null) {
            putCount += reversal.earlierValue() == null ? 0 : 1;
            deleteCount += reversal.earlierValue() == null ? 1 : 0;
            return true;
        }
        String action = reversal.currentValue() == null ? "removed it" : "edited it";
        noticePrinter.accept("skipped '%s' of %s: %s %s in version %d"
                .formatted(
                        reversal.key(),
                        reversal.company(),
                        laterEdit.credential(),
                        reversal.isCopyEdited() ? "edited or removed its moved copy" : action,
                        laterEdit.version()));
        skippedCount++;
        return false;
    }

    private void finishCompany() {
        if (aliasAddition != null) {
            batch.add(aliasAddition);
            aliasAddition = null;
        }
        writeBatch();
    }

    private void writeBatch() {
        if (batch.isEmpty()) {
            return;
        }
        Phase phase = Phase.RECORDS;
        List<Precondition> preconditions = new ArrayList<>();
        List<Operation> operations = new ArrayList<>();
        for (Reversal reversal : batch) {
            String name = reversal.company().toString();
            String currentValue = reversal.currentValue();
            preconditions.add(
                    new Precondition(name, reversal.key(), currentValue == null ? false : null, currentValue));
            if (reversal.earlierValue() != null) {
                operations.add(Operation.ofPut(name, reversal.key(), reversal.earlierValue()));
            } else if (!deletedCompanies.contains(reversal.company())) {
                operations.add(Operation.ofDelete(name, reversal.key()));
            }
            phase = phase == Phase.RECORDS ? getPhase(reversal) : phase;
        }
        // If this line moves back all that a deleted company gives back, neither may apply without the other.
        for (var entry : ImmutableMultiset.copyOf(Lists.transform(batch, Reversal::company))
                .entrySet()) {
            RevertPlan.LiftedTakedown takedown = pendingTakedowns.get(entry.getElement());
            if (takedown != null && takedown.movedCount() == entry.getCount()) {
                pendingTakedowns.remove(takedown.company());
                operations.addAll(listOperations(takedown));
            }
        }
        // The ids were stored before, so their order is not this line's mistake.
        preconditions.add(
                IdOrderMarker.createPrecondition(batch.getFirst().company().toString()));
        writeTransaction(phase, preconditions, operations);
        batch.clear();
        batchBytes = 0;
    }

    private void writeTransaction(Phase phase, @Nullable List<Precondition> preconditions, List<Operation> operations) {
        Transaction transaction = new Transaction(null, preconditions, operations, reason, plan.getVersion());
        String line = Json.encodeLine(transaction.withId("revert-" + Hash.digest(Json.encode(transaction))));
        try {
            Files.writeString(getPhaseFile(phase), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getPhaseFile(Phase phase) {
        return directory.resolve("phase-" + phase.name() + ".jsonl");
    }

    private static Phase getPhase(Reversal reversal) {
        if (!reversal.key().equals(Redirect.KEY)) {
            return Phase.RECORDS;
        }
        boolean wasAlias = Redirect.decode(reversal.earlierValue()) instanceof Redirect.Alias;
        boolean isAlias = Redirect.decode(reversal.currentValue()) instanceof Redirect.Alias;
        if (wasAlias == isAlias) {
            return Phase.RECORDS;
        }
        return isAlias ? Phase.ALIAS_REMOVALS : Phase.ALIAS_ADDITIONS;
    }
}
