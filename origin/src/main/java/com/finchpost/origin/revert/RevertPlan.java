package com.finchpost.origin.revert;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.archive.Timeline;
import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.moderation.EditVersions;
import com.finchpost.origin.moderation.ReviewAliases;
import com.finchpost.origin.moderation.TransactionRemovals;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.setup.ArchiveReplay;
import com.finchpost.origin.setup.LogReplay;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Reversal}s of one credential's edits, as of the archive's last version. Not thread-safe. */
public final class RevertPlan {
    private final Scope scope;
    private final LogReplay replay;
    private final UndoTable table;

    /** The transactions since the last seal that applied or were refused, in order. */
    private final List<ExecutedTransaction> unsealedTransactions = new ArrayList<>();

    /** A repeated id applies only once. */
    private final Set<Bytes> unsealedAppliedIds = new HashSet<>();

    /** The companies that were taken down when a reverted edit gave them a record. */
    private final Set<Hash> reinstatedCompanies = new LinkedHashSet<>();

    /** The aliases since the scope's first version, by target. An earlier one had no review that could be restored. */
    private final SetMultimap<Hash, Hash> addedAliases = HashMultimap.create();

    private final Set<String> credentialsInRange = new TreeSet<>();
    private StoreSnapshot sealedRecords;
    private long transactionCount;

    /**
     * The edits to undo. Both versions are inclusive; a null {@code lastVersion} is the archive's last.
     *
     * @param ignoredCredentials those whose refused transactions do not count as later edits
     */
    public record Scope(
            String credential, long firstVersion, @Nullable Long lastVersion, Set<String> ignoredCredentials) {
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

    public interface PlanConsumer {
        void acceptPlan(RevertPlan plan) throws IOException, InterruptedException;
    }

    private record ExecutedTransaction(String credential, EncodedTransaction transaction, boolean isApplied) {}

    /**
     * A company whose takedown a reverted edit lifted.
     *
     * @param endsEmpty whether the reversals leave it no record but {@code finalRedirect}
     * @param movedCount how many of its reviews move back to other companies
     */
    public record LiftedTakedown(
            CompanyId company, boolean endsEmpty, @Nullable String finalRedirect, int movedCount) {}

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
    public static void computePlan(ArchiveReader archive, Scope scope, Path directory, PlanConsumer consumer)
            throws IOException, InterruptedException {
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
                consumer.acceptPlan(plan);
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

    /** Returns when the last version that this plan takes into account was signed. */
    public long getTimestampMillis() {
        return StateHead.read(sealedRecords).timestampMillis();
    }

    /**
     * Visits the reversals in groups that must apply together: the forms of one id, and the copies of a moved review. Groups
     * are ordered by the company of their first member, which is one that gets a record back if any does.
     */
    public void visitReversals(Consumer<List<Reversal>> visitor) {
        table.visitGroups(null, (company, undos) -> {
            List<Reversal> group = listReversals(undos);
            if (!group.isEmpty() && group.getFirst().company().partitionHash().equals(company)) {
                visitor.accept(group);
            }
        });
    }

    /** Omits the companies that have no score or review now, and those that get one back. */
    public List<LiftedTakedown> listLiftedTakedowns() {
        List<LiftedTakedown> takedowns = new ArrayList<>();
        for (Hash company : reinstatedCompanies) {
            Bytes storedRedirect = sealedRecords.getValue(TreeId.DATA, Redirect.createKey(company));
            var outcome = new Object() {
                int remainingCount = new CompanyRecords(sealedRecords, company).countWrittenRecords()
                        - (storedRedirect == null ? 0 : 1);
                int movedCount;
                boolean hasRestoredRecord;

                @Nullable
                String redirect = storedRedirect == null ? null : storedRedirect.toUtf8();
            };
            if (outcome.remainingCount == 0) {
                continue;
            }
            table.visitGroups(company, (_, undos) -> {
                List<Reversal> group = listReversals(undos);
                for (Reversal reversal : group) {
                    if (reversal.laterEdit() != null
                            || !reversal.company().partitionHash().equals(company)) {
                        continue;
                    }
                    if (reversal.key().equals(Redirect.KEY)) {
                        outcome.redirect = reversal.earlierValue();
                    } else if (reversal.earlierValue() == null) {
                        outcome.remainingCount--;
                        outcome.movedCount += group.getFirst().company().equals(reversal.company()) ? 0 : 1;
                    } else {
                        outcome.hasRestoredRecord = true;
                    }
                }
            });
            if (!outcome.hasRestoredRecord) {
                takedowns.add(new LiftedTakedown(
                        CompanyNames.findCompany(sealedRecords, company),
                        outcome.remainingCount == 0,
                        outcome.redirect,
                        outcome.movedCount));
            }
        }
        return takedowns;
    }

    private List<Reversal> listReversals(List<UndoTable.Undo> undos) {
        List<Reversal> reversals = new ArrayList<>();
        for (UndoTable.Undo undo : undos) {
            Bytes stored = sealedRecords.getValue(TreeId.DATA, undo.key());
            String currentValue = stored == null ? null : stored.toUtf8();
            if (!Objects.equals(undo.earlierValue(), currentValue)) {
                reversals.add(new Reversal(
                        CompanyNames.findCompany(sealedRecords, undo.key().partitionHash()),
                        undo.key().sortKey().toUtf8(),
                        undo.earlierValue(),
                        currentValue,
                        undo.laterEdit(),
                        undo.isCopyEdited()));
            }
        }
        reversals.sort(Comparator.comparing(reversal -> reversal.currentValue() != null));
        return reversals;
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
                EncodedTransaction transaction = batch.transactions().get(position);
                boolean isApplied = outcomes.get(position).equals(new Outcome(Outcome.Kind.APPLIED, version))
                        && unsealedAppliedIds.add(transaction.id());
                if (isApplied || outcomes.get(position).isRefusal()) {
                    String credential = replay.getControl()
                            .findCredential(batch.tokenHash())
                            .orElseThrow()
                            .name();
                    unsealedTransactions.add(new ExecutedTransaction(credential, transaction, isApplied));
                }
            }
        }
        if (replay.getVersion() == version) {
            try (StoreSnapshot names = replay.openSnapshot()) {
                addVersion(version, names);
            }
            unsealedTransactions.clear();
            unsealedAppliedIds.clear();
            sealedRecords.close();
            sealedRecords = replay.openSnapshot();
        }
    }

    /** Adds the edits of {@code version}, while {@link #sealedRecords} is still the version before. {@code names} is that version itself. */
    private void addVersion(long version, StoreReader names) {
        UnsealedRecords records = new UnsealedRecords(sealedRecords);
        for (ExecutedTransaction transaction : unsealedTransactions) {
            boolean isReverted =
                    scope.containsVersion(version) && transaction.credential().equals(scope.credential());
            if (!isReverted
                    && (transaction.isApplied() || !scope.ignoredCredentials().contains(transaction.credential()))) {
                new TransactionRemovals(transaction.transaction())
                        .listMissedKeys(sealedRecords, records::isAbsent, records::getValue)
                        .forEach(key -> addOtherEdit(key, version, transaction.credential(), records, names));
            }
            if (!transaction.isApplied()) {
                continue;
            }
            transactionCount += isReverted ? 1 : 0;
            if (scope.containsVersion(version)) {
                credentialsInRange.add(transaction.credential());
            }
            for (Mutation mutation : transaction.transaction().mutations()) {
                RecordKey key = EditVersions.getEditedKey(mutation);
                if (!isReverted) {
                    addOtherEdit(key, version, transaction.credential(), records, names);
                } else if (mutation instanceof Mutation.DeletePartition) {
                    records.visitRecords(
                            mutation.partitionHash(), (deleted, value) -> table.addRevertedEdit(deleted, value, null));
                } else if (mutation instanceof Mutation.Put put) {
                    if (records.wasCompanyTakenDown(key.partitionHash())) {
                        reinstatedCompanies.add(key.partitionHash());
                    }
                    table.addRevertedEdit(key, records.getValue(key), put.value());
                } else {
                    table.addRevertedEdit(key, records.getValue(key), null);
                }
                records.applyMutation(mutation);
                trackAlias(mutation);
            }
        }
    }

    /** An edit of a review also counts at the company's aliases, whose lookups show it. */
    private void addOtherEdit(
            RecordKey key, long version, String credential, UnsealedRecords records, StoreReader names) {
        table.addOtherEdit(key, version, credential);
        for (RecordKey aliasKey : ReviewAliases.listAliasKeys(names, key, addedAliases::get)) {
            if (ReviewAliases.resolveAlias(names, aliasKey, records::getValue).equals(Optional.of(key))) {
                table.addOtherEdit(aliasKey, version, credential);
            }
        }
    }

    private void trackAlias(Mutation mutation) {
        if (mutation instanceof Mutation.Put put && put.key().sortKey().equals(Redirect.SORT_KEY)) {
            Hash target = AliasKeys.findTarget(put.value());
            if (target != null) {
                addedAliases.put(target, put.partitionHash());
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
