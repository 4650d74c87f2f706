package com.finchpost.origin.revert;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.moderation.EditVersions;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.setup.ArchiveReplay;
import com.finchpost.origin.setup.LogReplay;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Reversal}s of one credential's edits, as of the archive's last version. Not thread-safe. */
public final class RevertPlan {
    private final Scope scope;
    private final LogReplay replay;
    private final UndoTable table;

    /** The transactions since the last seal that applied or failed a precondition, in order, by id. A repeated id applies only once. */
    private final Map<Bytes, ExecutedTransaction> unsealedTransactions = new LinkedHashMap<>();

    private final Set<String> credentialsInRange = new TreeSet<>();
    private StoreSnapshot sealedRecords;
    private long transactionCount;

    /** The edits to undo. Both versions are inclusive; a null {@code lastVersion} is the archive's last. */
    public record Scope(
            String credential, long firstVersion, @Nullable Long lastVersion) {
        public Scope {
            checkArgument(
                    lastVersion == null || firstVersion <= lastVersion,
                    "the first version, %s, is after the last, %s",
                    firstVersion,
                    lastVersion);
        }

        boolean containsVersion(long version) {
            return version >= firstVersion && (lastVersion == null || version <= lastVersion);
        }
    }

    private record ExecutedTransaction(String credential, List<Mutation> mutations, boolean isApplied) {}

    private RevertPlan(Scope scope, LogReplay replay, UndoTable table) {
        this.scope = scope;
        this.replay = replay;
        this.table = table;
        sealedRecords = replay.openSnapshot();
    }

    /**
     * Replays {@code archive} in the empty {@code directory}, which the caller deletes, and passes the plan to {@code consumer}.
     *
     * @throws IllegalArgumentException if the archive does not cover {@code scope}, or has no transaction in it
     */
    public static void computePlan(ArchiveReader archive, Scope scope, Path directory, Consumer<RevertPlan> consumer)
            throws IOException {
        // An earlier timeline ends in a gap, in which others may have edited the same records.
        Timeline timeline = archive.requireLatestTimeline();
        long oldestVersion = timeline.bases().getFirst().version();
        checkArgument(
                scope.firstVersion() > oldestVersion,
                "the archive has the edits from version %s on, but not those of version %s",
                oldestVersion + 1,
                scope.firstVersion());
        Path storeDirectory = Files.createDirectory(directory.resolve("store"));
        var _ = ArchiveReplay.extractNewestBase(archive, timeline, scope.firstVersion() - 1, storeDirectory);
        try (LogReplay replay = new LogReplay(storeDirectory, Long.MAX_VALUE, _ -> {});
                UndoTable table = new UndoTable(directory.resolve("undo"))) {
            RevertPlan plan = new RevertPlan(scope, replay, table);
            try {
                plan.replayLog(archive, timeline);
                consumer.accept(plan);
            } finally {
                plan.sealedRecords.close();
            }
        }
    }

    /** Returns the last version that this plan takes into account. */
    public long getVersion() {
        return replay.getVersion();
    }

    /** Returns the number of transactions to undo. */
    public long getTransactionCount() {
        return transactionCount;
    }

    /** Visits the reversals by company. Those of the forms of one review id are adjacent. */
    public void visitReversals(Consumer<Reversal> visitor) {
        table.visitRuns((key, earlierValue, laterEdit) -> {
            Bytes stored = sealedRecords.getValue(TreeId.DATA, key);
            String currentValue = stored == null ? null : stored.toUtf8();
            if (!Objects.equals(earlierValue, currentValue)) {
                visitor.accept(new Reversal(
                        CompanyNames.findCompany(sealedRecords, key.partitionHash()),
                        key.sortKey().toUtf8(),
                        earlierValue,
                        currentValue,
                        laterEdit));
            }
        });
    }

    private void replayLog(ArchiveReader archive, Timeline timeline) throws IOException {
        archive.readEntries(timeline, replay.getLastIndex(), this::applyEntry);
        replay.commitVersions();
        long requiredVersion = Objects.requireNonNullElse(scope.lastVersion(), scope.firstVersion());
        checkArgument(
                requiredVersion <= getVersion(),
                "the archive ends at version %s, before version %s",
                getVersion(),
                requiredVersion);
        checkArgument(
                transactionCount > 0,
                "credential '%s' applied no transaction in these versions; the credentials that did are %s",
                scope.credential(),
                credentialsInRange);
    }

    private void applyEntry(long index, byte @Nullable [] entry) {
        long version = replay.getVersion() + 1;
        byte[] reply = replay.applyEntry(index, entry);
        if (entry != null && version >= scope.firstVersion() && decodeEntry(entry) instanceof LogEntry.Batch batch) {
            List<Outcome> outcomes = Outcome.decodeAll(reply);
            for (int position = 0; position < outcomes.size(); position++) {
                boolean isApplied = outcomes.get(position).equals(new Outcome(Outcome.Kind.APPLIED, version));
                if (isApplied || outcomes.get(position).kind() == Outcome.Kind.PRECONDITION_FAILED) {
                    EncodedTransaction transaction = batch.transactions().get(position);
                    String credential = replay.getControl()
                            .findCredential(batch.tokenHash())
                            .orElseThrow()
                            .name();
                    unsealedTransactions.putIfAbsent(
                            transaction.id(), new ExecutedTransaction(credential, transaction.mutations(), isApplied));
                }
            }
        }
        if (replay.getVersion() == version) {
            addVersion(version);
            unsealedTransactions.clear();
            sealedRecords.close();
            sealedRecords = replay.openSnapshot();
        }
    }

    /** Adds the edits of {@code version}, while {@link #sealedRecords} is still the version before. */
    private void addVersion(long version) {
        UnsealedRecords records = new UnsealedRecords(sealedRecords);
        for (ExecutedTransaction transaction : unsealedTransactions.values()) {
            boolean isReverted =
                    scope.containsVersion(version) && transaction.credential().equals(scope.credential());
            if (!transaction.isApplied()) {
                if (!isReverted) {
                    addFailedTakedowns(transaction, version, records);
                }
                continue;
            }
            transactionCount += isReverted ? 1 : 0;
            if (scope.containsVersion(version)) {
                credentialsInRange.add(transaction.credential());
            }
            for (Mutation mutation : transaction.mutations()) {
                RecordKey key = EditVersions.getEditedKey(mutation);
                if (!isReverted) {
                    table.addOtherEdit(key, version, transaction.credential());
                } else if (mutation instanceof Mutation.DeletePartition) {
                    records.visitRecords(
                            mutation.partitionHash(), (deleted, value) -> table.addRevertedEdit(deleted, () -> value));
                } else {
                    table.addRevertedEdit(key, () -> records.getValue(key));
                }
                records.applyMutation(mutation);
            }
        }
    }

    /** The takedown of a review that the mistake has removed fails its precondition, but counts as a later edit. */
    private void addFailedTakedowns(ExecutedTransaction failed, long version, UnsealedRecords records) {
        for (Mutation mutation : failed.mutations()) {
            if (mutation instanceof Mutation.Delete delete && records.getValue(delete.key()) == null) {
                table.addOtherEdit(delete.key(), version, failed.credential());
            }
        }
    }

    private static LogEntry decodeEntry(byte[] entry) {
        try {
            return LogEntry.decode(entry);
        } catch (VerificationException e) {
            throw new IllegalStateException("an archived log entry is malformed: " + e.getMessage(), e);
        }
    }
}
