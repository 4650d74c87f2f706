package com.finchpost.origin.index;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.ReservedPartitions;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two invariants after every transaction: no alias has an alias as its target, and an alias has no other record.
 * It holds the {@link AliasKeys} entries in memory, so that an ordinary edit reads nothing. Part of the log format. Not
 * thread-safe.
 */
public final class AliasIndex {
    private final Map<Hash, Hash> targetsByAlias = new HashMap<>();
    private final Multiset<Hash> targets = HashMultiset.create();

    public AliasIndex(StoreReader store) {
        visitAliases(store, (alias, target) -> {
            targetsByAlias.put(alias, target);
            targets.add(target);
        });
    }

    /** Passes the partition hashes of each stored alias and its target to {@code visitor}, by ascending alias. */
    public static void visitAliases(StoreReader store, BiConsumer<Hash, Hash> visitor) {
        TrieNode partition = store.findPartition(TreeId.DATA, ReservedPartitions.ALIASES);
        if (partition != null) {
            TrieSearch.visitLeaves(
                    partition,
                    leaf -> visitor.accept(
                            AliasKeys.extractAlias(leaf.key()),
                            Hash.read(store.readValue(TreeId.DATA, leaf).array(), 0)));
        }
    }

    /**
     * Returns the refusal if the state after all {@code mutations} would break an invariant. So one transaction can move a
     * company's records and make it an alias, or reverse an alias.
     *
     * @param records supplies the state before {@code mutations}; called only for a new alias
     */
    public @Nullable Outcome findViolation(List<Mutation> mutations, Supplier<StoreReader> records) {
        Map<Hash, CompanyChange> changes = collectChanges(mutations);
        if (changes.isEmpty()) {
            return null;
        }
        Multiset<Hash> releasedTargets = HashMultiset.create();
        changes.keySet().stream()
                .filter(targetsByAlias::containsKey)
                .forEach(alias -> releasedTargets.add(requireNonNull(targetsByAlias.get(alias))));
        for (Map.Entry<Hash, CompanyChange> entry : changes.entrySet()) {
            Hash company = entry.getKey();
            CompanyChange change = entry.getValue();
            if (change.target == null) {
                continue;
            }
            CompanyChange targetChange = changes.get(change.target);
            boolean isTargetAlias =
                    targetChange == null ? targetsByAlias.containsKey(change.target) : targetChange.target != null;
            if (isTargetAlias || targets.count(company) > releasedTargets.count(company)) {
                return new Outcome(Outcome.Kind.ALIAS_CHAIN, change.lastPutIndex);
            }
            if (!change.putKeys.isEmpty()
                    || (!targetsByAlias.containsKey(company) && change.keepsStoredRecord(company, records.get()))) {
                return new Outcome(Outcome.Kind.ALIAS_WITH_RECORDS, change.lastPutIndex);
            }
        }
        return null;
    }

    /** Records an applied mutation, and returns the mutation of the stored list that it causes, if any. */
    public @Nullable Mutation addMutation(Mutation mutation) {
        if (!changesRedirect(mutation)) {
            return null;
        }
        Hash company = mutation.partitionHash();
        Hash previous = targetsByAlias.remove(company);
        if (previous != null) {
            targets.remove(previous);
        }
        Hash target = findTarget(mutation);
        if (target == null) {
            return previous == null ? null : new Mutation.Delete(AliasKeys.createEntryKey(company));
        }
        targetsByAlias.put(company, target);
        targets.add(target);
        return AliasKeys.createEntry(company, target);
    }

    /** Returns the net change of each company that is an alias before or during {@code mutations}. */
    private Map<Hash, CompanyChange> collectChanges(List<Mutation> mutations) {
        Map<Hash, CompanyChange> changes = new LinkedHashMap<>();
        for (Mutation mutation : mutations) {
            if (targetsByAlias.containsKey(mutation.partitionHash()) || findTarget(mutation) != null) {
                changes.computeIfAbsent(mutation.partitionHash(), hash -> new CompanyChange(targetsByAlias.get(hash)));
            }
        }
        for (int index = 0; index < mutations.size() && !changes.isEmpty(); index++) {
            CompanyChange change = changes.get(mutations.get(index).partitionHash());
            if (change != null) {
                change.addMutation(mutations.get(index), index);
            }
        }
        return changes;
    }

    private static boolean changesRedirect(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put put -> put.key().sortKey().equals(Redirect.SORT_KEY);
            case Mutation.Delete delete -> delete.key().sortKey().equals(Redirect.SORT_KEY);
            case Mutation.DeletePartition _ -> true;
        };
    }

    private static @Nullable Hash findTarget(Mutation mutation) {
        return mutation instanceof Mutation.Put put && changesRedirect(put) ? AliasKeys.findTarget(put.value()) : null;
    }

    private static final class CompanyChange {
        /** The keys other than the redirect that the transaction leaves stored by a put. */
        final Set<RecordKey> putKeys = new HashSet<>();

        final Set<RecordKey> deletedKeys = new HashSet<>();

        @Nullable
        Hash target;

        boolean isCompanyDeleted;
        int lastPutIndex;

        CompanyChange(@Nullable Hash target) {
            this.target = target;
        }

        void addMutation(Mutation mutation, int index) {
            if (changesRedirect(mutation)) {
                target = findTarget(mutation);
            }
            switch (mutation) {
                case Mutation.Put put -> {
                    lastPutIndex = index;
                    if (!changesRedirect(put)) {
                        putKeys.add(put.key());
                    }
                }
                case Mutation.Delete delete -> {
                    putKeys.remove(delete.key());
                    deletedKeys.add(delete.key());
                }
                case Mutation.DeletePartition _ -> {
                    putKeys.clear();
                    isCompanyDeleted = true;
                }
            }
        }

        boolean keepsStoredRecord(Hash company, StoreReader store) {
            Set<RecordKey> replacedKeys = new HashSet<>(deletedKeys);
            replacedKeys.add(Redirect.createKey(company));
            return !isCompanyDeleted
                    && new CompanyRecords(store, company).countWrittenRecords()
                            > replacedKeys.stream()
                                    .filter(key -> store.findLeaf(TreeId.DATA, key) != null)
                                    .count();
        }
    }
}
