package com.finchpost.origin.index;

import static com.finchpost.origin.index.CompanyChange.changesRedirect;
import static com.finchpost.origin.index.CompanyChange.findTarget;
import static java.util.Objects.requireNonNull;

import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.ReservedPartitions;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two invariants after every transaction: no alias has an alias as its target, and an alias has no other record.
 * It holds the {@link AliasKeys} entries in memory, so that an ordinary edit reads nothing. Part of the log format. Not
 * thread-safe.
 */
public final class AliasIndex {
    private static final Logger LOGGER = LoggerFactory.getLogger(AliasIndex.class);

    private final Map<Hash, Hash> targetsByAlias = new HashMap<>();
    private final SetMultimap<Hash, Hash> aliasesByTarget = HashMultimap.create();

    public AliasIndex(StoreReader store) {
        visitAliases(store, (alias, target) -> {
            targetsByAlias.put(alias, target);
            aliasesByTarget.put(target, alias);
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
            if (isTargetAlias || aliasesByTarget.get(company).size() > releasedTargets.count(company)) {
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
            aliasesByTarget.remove(previous, company);
        }
        Hash target = findTarget(mutation);
        if (target == null) {
            return previous == null ? null : new Mutation.Delete(AliasKeys.createEntryKey(company));
        }
        targetsByAlias.put(company, target);
        aliasesByTarget.put(target, company);
        return AliasKeys.createEntry(company, target);
    }

    /**
     * Lists the company's alias if a node of release 0.6.0 stored it unchecked. If it breaks an invariant, it is suspended
     * instead, so that lookups show the records again. Returns the mutation that does either, or null.
     *
     * @param names any recent state, for the log message
     */
    @Nullable
    Mutation adoptAlias(CompanyRecords records, StoreReader store, StoreReader names) {
        Hash company = records.getCompany();
        RecordKey key = Redirect.createKey(company);
        Bytes value = containsAlias(company) ? null : records.findValue(key);
        Hash target = value == null ? null : AliasKeys.findTarget(value);
        if (value == null || target == null) {
            return null;
        }
        Bytes targetValue = store.getValue(TreeId.DATA, Redirect.createKey(target));
        boolean isChain = aliasesByTarget.containsKey(company)
                || (targetValue != null && AliasKeys.findTarget(targetValue) != null);
        if (!isChain && records.countWrittenRecords() == 1) {
            return addMutation(new Mutation.Put(key, value));
        }
        LOGGER.warn(
                "Suspended the record '{}' of {}, because {}",
                value.toUtf8(),
                CompanyNames.findCompany(names, company),
                isChain ? "it is part of a chain of aliases" : "it hides that company's records");
        return new Mutation.Put(key, Bytes.ofUtf8(Redirect.SUSPENDED_PREFIX + value.toUtf8()));
    }

    /** Returns a view of the aliases of {@code target}, in no defined order. */
    public Set<Hash> listAliases(Hash target) {
        return Collections.unmodifiableSet(aliasesByTarget.get(target));
    }

    boolean isEmpty() {
        return targetsByAlias.isEmpty();
    }

    boolean containsAlias(Hash company) {
        return targetsByAlias.containsKey(company);
    }

    /** Returns the change of a transaction that has no mutation of {@code company} yet. */
    CompanyChange createChange(Hash company) {
        return new CompanyChange(targetsByAlias.get(company));
    }

    /** Returns the net change of each company that is an alias before or during {@code mutations}. */
    private Map<Hash, CompanyChange> collectChanges(List<Mutation> mutations) {
        Map<Hash, CompanyChange> changes = new LinkedHashMap<>();
        for (Mutation mutation : mutations) {
            if (targetsByAlias.containsKey(mutation.partitionHash()) || findTarget(mutation) != null) {
                changes.computeIfAbsent(mutation.partitionHash(), this::createChange);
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
}
