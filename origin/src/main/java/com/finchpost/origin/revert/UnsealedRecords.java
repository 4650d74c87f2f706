package com.finchpost.origin.revert;

import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.moderation.TakedownGuard;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The records part of the way through a version: the previous version, and the mutations since. Not thread-safe. */
final class UnsealedRecords {
    private final StoreReader previous;
    private final Set<Hash> deletedCompanies = new HashSet<>();
    private final Map<Hash, Map<RecordKey, Optional<Bytes>>> changesByCompany = new HashMap<>();

    UnsealedRecords(StoreReader previous) {
        this.previous = previous;
    }

    void applyMutation(Mutation mutation) {
        Map<RecordKey, Optional<Bytes>> changes =
                changesByCompany.computeIfAbsent(mutation.partitionHash(), _ -> new HashMap<>());
        switch (mutation) {
            case Mutation.Put put -> changes.put(put.key(), Optional.of(put.value()));
            case Mutation.Delete delete -> changes.put(delete.key(), Optional.empty());
            case Mutation.DeletePartition _ -> {
                changes.clear();
                deletedCompanies.add(mutation.partitionHash());
            }
        }
    }

    @Nullable
    Bytes getValue(RecordKey key) {
        Optional<Bytes> change =
                changesByCompany.getOrDefault(key.partitionHash(), Map.of()).get(key);
        if (change != null) {
            return change.orElse(null);
        }
        return deletedCompanies.contains(key.partitionHash()) ? null : previous.getValue(TreeId.DATA, key);
    }

    /** Also true for a company that has had a put since its takedown, earlier in this version. */
    boolean wasCompanyTakenDown(Hash company) {
        return deletedCompanies.contains(company) || TakedownGuard.of(previous).isCompanyTakenDown(company);
    }

    boolean isAbsent(RecordKey key) {
        if (!key.sortKey().equals(Bytes.EMPTY)) {
            return getValue(key) == null;
        }
        Hash company = key.partitionHash();
        Map<RecordKey, Optional<Bytes>> changes = changesByCompany.getOrDefault(company, Map.of());
        return changes.values().stream().noneMatch(Optional::isPresent)
                && (deletedCompanies.contains(company)
                        || new CompanyRecords(previous, company).countWrittenRecords()
                                == changes.keySet().stream()
                                        .filter(deleted -> previous.findLeaf(TreeId.DATA, deleted) != null)
                                        .count());
    }

    void visitRecords(Hash company, BiConsumer<RecordKey, Bytes> visitor) {
        Map<RecordKey, Optional<Bytes>> changes = changesByCompany.getOrDefault(company, Map.of());
        changes.forEach((key, change) -> change.ifPresent(value -> visitor.accept(key, value)));
        if (!deletedCompanies.contains(company)) {
            new CompanyRecords(previous, company).visitWrittenRecords(leaf -> {
                if (!changes.containsKey(leaf.key())) {
                    visitor.accept(leaf.key(), previous.readValue(TreeId.DATA, leaf));
                }
            });
        }
    }
}
