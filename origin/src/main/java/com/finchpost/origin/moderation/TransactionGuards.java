package com.finchpost.origin.moderation;

import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.write.Guard;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks one transaction's guards, and records which of its removals are takedowns. Like preconditions, guards see the state
 * before the transaction, so it may delete and put a record to replace it. Part of the log format.
 */
public final class TransactionGuards {
    private final TakedownGuard guard;
    private final RemovalIndex removalIndex;
    private final EncodedTransaction transaction;
    private final long version;
    private final boolean hasTakedownRecords;
    private final TransactionRemovals removals;
    private final Supplier<Map<RecordKey, RecordKey>> moves;
    private final Supplier<Set<RecordKey>> moveDestinations;

    /** The aliases that the transaction adds, by target. */
    private final SetMultimap<Hash, Hash> addedAliases = HashMultimap.create();

    /** @param version the version that is being built */
    public TransactionGuards(
            TakedownGuard guard, RemovalIndex removalIndex, EncodedTransaction transaction, long version) {
        this.guard = guard;
        this.removalIndex = removalIndex;
        this.transaction = transaction;
        this.version = version;
        hasTakedownRecords = guard.logFormat().getAsInt() >= LogFormat.TAKEDOWN_RECORDS;
        removals = new TransactionRemovals(transaction);
        moves = Suppliers.memoize(() -> hasTakedownRecords && removals.canMoveReviews()
                ? removals.findMoves(guard.records().get())
                : Map.of());
        moveDestinations = Suppliers.memoize(() -> Set.copyOf(moves.get().values()));
        for (Mutation mutation : transaction.mutations()) {
            if (mutation instanceof Mutation.Put put && put.key().sortKey().equals(Redirect.SORT_KEY)) {
                Hash target = AliasKeys.findTarget(put.value());
                if (target != null) {
                    addedAliases.put(target, put.partitionHash());
                }
            }
        }
    }

    public @Nullable Outcome findViolation() {
        Annotation annotation = transaction.annotation();
        if (annotation == null) {
            return null;
        }
        Set<RecordKey> takedowns = hasTakedownRecords ? Set.copyOf(removals.listTakedowns()) : Set.of();
        Set<Hash> changedCompanies = new HashSet<>();
        for (int index = 0; index < transaction.mutations().size(); index++) {
            Mutation mutation = transaction.mutations().get(index);
            Long unchangedSince = annotation.ifUnchangedSince();
            if (unchangedSince != null && wasEditedAfter(mutation, unchangedSince)) {
                return new Outcome(describeLaterEdit(mutation, unchangedSince), index);
            }
            if (unchangedSince == null
                    && annotation.guards().contains(Guard.TAKEDOWNS)
                    && mutation instanceof Mutation.Put put
                    && undoesTakedown(put)) {
                return new Outcome(Outcome.Kind.TAKEN_DOWN, index);
            }
            if (mutation instanceof Mutation.Delete delete
                    && takedowns.contains(delete.key())
                    && missesPublishedReview(delete.key())) {
                return new Outcome(Outcome.Kind.PUBLISHED_ELSEWHERE, index);
            }
            if (mutation instanceof Mutation.DeletePartition
                    && annotation.guards().contains(Guard.EMPTY_COMPANIES)
                    && !changedCompanies.contains(mutation.partitionHash())
                    && isAbsent(EditVersions.getEditedKey(mutation))) {
                return new Outcome(Outcome.Kind.EMPTY_COMPANY, index);
            }
            if (mutation instanceof Mutation.Put || !hasTakedownRecords) {
                changedCompanies.add(mutation.partitionHash());
            }
        }
        return null;
    }

    /** Returns the reviews that the transaction moves to another company. Call before its mutations apply. */
    public List<ReviewMove> listMoves() {
        return ReviewMove.listMoves(moves.get());
    }

    /** Call before the transaction's mutations apply. */
    public void recordAcceptance(WriteTransaction store) {
        if (!hasTakedownRecords) {
            return;
        }
        var _ = recordMissedKeys(store);
        Set<RecordKey> takedowns = Set.copyOf(removals.listTakedowns());
        EditVersions.recordTrailingTakedowns(
                store,
                takedowns.stream()
                        .filter(key -> key.sortKey().equals(Bytes.EMPTY))
                        .toList(),
                version);
        for (RecordKey key : removals.listDeletedReviews()) {
            if (moves.get().containsKey(key)) {
                continue;
            }
            if (takedowns.contains(key)) {
                recordTakedown(store, key);
            } else if (guard.isStored(key)) {
                Withdrawals.recordWithdrawal(store, key, null, version);
            }
        }
        moves.get()
                .forEach((source, target) ->
                        Withdrawals.recordWithdrawal(store, source, target.partitionHash(), version));
        transaction.mutations().stream()
                .map(Mutation::partitionHash)
                .distinct()
                .forEach(company -> EditVersions.recordCompanyEdit(store, company, version));
    }

    /**
     * Records the takedowns that found nothing left to remove, so that neither a revert nor a later dump restores it.
     *
     * @return the companies among them that have had records, and so are not misspelled, as keys with an empty sort key
     */
    public List<RecordKey> recordRefusal(WriteTransaction store, Outcome refusal) {
        if (hasTakedownRecords) {
            return recordMissedKeys(store).stream()
                    .filter(key -> key.sortKey().equals(Bytes.EMPTY)
                            && EditVersions.wasCompanyEditedAfter(store, key.partitionHash(), 0))
                    .toList();
        }
        if (guard.logFormat().getAsInt() >= LogFormat.EDIT_VERSIONS
                && refusal.kind() == Outcome.Kind.PRECONDITION_FAILED) {
            for (Mutation mutation : transaction.mutations()) {
                if (mutation instanceof Mutation.Delete delete && isAbsent(delete.key())) {
                    EditVersions.recordEdit(store, delete.key(), version);
                }
            }
        }
        return List.of();
    }

    private List<RecordKey> recordMissedKeys(WriteTransaction store) {
        List<RecordKey> keys = removals.listMissedKeys(store, this::isAbsent, this::readValue);
        EditVersions.recordTrailingTakedowns(store, keys, version);
        for (RecordKey key : keys) {
            EditVersions.recordEdit(store, key, version);
            recordTakedown(store, key);
        }
        return keys;
    }

    /** Lookups of an alias show the same reviews, so a withdrawal from before the alias was added ends too. */
    private void recordTakedown(WriteTransaction store, RecordKey key) {
        Withdrawals.recordTakedown(store, key);
        guard.listAliasKeys(key).forEach(aliasKey -> Withdrawals.recordTakedown(store, aliasKey));
    }

    /** Returns whether the company of {@code key} is an alias, and its target's review of that id was edited. */
    private boolean wasEditedAtAliasTarget(RecordKey key, long earlierVersion) {
        return ReviewAliases.resolveAlias(guard.metadata().get(), key, this::readValue)
                .filter(target -> EditVersions.wasEditedAfter(guard.metadata().get(), target, earlierVersion))
                .isPresent();
    }

    private boolean undoesTakedown(Mutation.Put put) {
        RecordKey key = put.key();
        if (hasTakedownRecords
                && key.sortKey().equals(Redirect.SORT_KEY)
                && Redirect.decode(put.value().toUtf8()) instanceof Redirect.Marketplace) {
            // Seller rules publish nothing about the company itself.
            return false;
        }
        return (removalIndex.mightBeTakenDown(key)
                        && guard.isTakenDown(key, moveDestinations.get().contains(key)))
                || (hasTakedownRecords
                        && guard.isTakenDownAtSource(key, listSources(key))
                        // A moved review is published already, whatever happened to an earlier copy.
                        && !moveDestinations.get().contains(key));
    }

    /** Returns {@code key} in the other companies from which its review can come. */
    private List<RecordKey> listSources(RecordKey key) {
        List<RecordKey> sources = new ArrayList<>(ReviewAliases.listAliasKeys(
                guard.metadata().get(),
                key,
                target -> Sets.union(guard.aliases().apply(target), addedAliases.get(target))));
        removals.listDeletesOfId(key).stream()
                .filter(deleted -> !deleted.partitionHash().equals(key.partitionHash()))
                .forEach(sources::add);
        return sources;
    }

    private boolean wasEditedAfter(Mutation mutation, long earlierVersion) {
        StoreReader metadata = guard.metadata().get();
        RecordKey key = EditVersions.getEditedKey(mutation);
        if (EditVersions.wasEditedAfter(metadata, key, earlierVersion)
                || UnrecordedEdits.existAfter(metadata, earlierVersion)) {
            return true;
        }
        if (!hasTakedownRecords) {
            return false;
        }
        return earlierVersion >= version
                || switch (mutation) {
                    case Mutation.Put _ ->
                        EditVersions.hasTrailingTakedown(metadata, key, earlierVersion)
                                || guard.wasTakenDownElsewhereAfter(key, listSources(key), earlierVersion)
                                || wasEditedAtAliasTarget(key, earlierVersion);
                    case Mutation.Delete _ -> false;
                    case Mutation.DeletePartition _ ->
                        EditVersions.wasCompanyEditedAfter(metadata, key.partitionHash(), earlierVersion);
                };
    }

    private Outcome.Kind describeLaterEdit(Mutation mutation, long earlierVersion) {
        return mutation instanceof Mutation.Put put
                        && EditVersions.wasEditedAfter(guard.metadata().get(), put.key(), earlierVersion)
                        && isAbsent(put.key())
                ? Outcome.Kind.TAKEN_DOWN
                : Outcome.Kind.EDITED_LATER;
    }

    /** Returns whether {@code key} is absent, while its review stays stored under another form of its id or another company. */
    private boolean missesPublishedReview(RecordKey key) {
        if (!TransactionRemovals.isReview(key) || guard.isStored(key)) {
            return false;
        }
        return TransactionRemovals.listLocations(guard.metadata().get(), key, this::readValue).stream()
                .flatMap(location -> guard.listForms(location).stream())
                .anyMatch(form -> guard.isStored(form) && !removals.removesKey(form));
    }

    private @Nullable Bytes readValue(RecordKey key) {
        return guard.records().get().getValue(TreeId.DATA, key);
    }

    private boolean isAbsent(RecordKey key) {
        return key.sortKey().equals(Bytes.EMPTY)
                ? new CompanyRecords(guard.records().get(), key.partitionHash()).countWrittenRecords() == 0
                : !guard.isStored(key);
    }
}
