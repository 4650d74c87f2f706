package com.finchpost.origin.index;

import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.SellerIndex;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the transactions that would hide records behind an alias. It adds one invariant to those of the {@link
 * AliasIndex}: no seller of an alias has a record, because a lookup names a seller after the alias's target. Part of the
 * log format.
 *
 * @param metadata the open transaction, which may lack the latest mutations
 * @param records a store with the current records
 */
public record AliasGuard(AliasIndex aliases, Supplier<WriteTransaction> metadata, Supplier<StoreReader> records) {
    /** Returns a seller of {@code host} that has records, such as one that log format 5 stored under an alias. */
    public static Optional<Hash> findStoredSeller(StoreReader store, Hash host) {
        return SellerIndex.streamSellers(store, host)
                .filter(seller -> new CompanyRecords(store, seller).countWrittenRecords() > 0)
                .findFirst();
    }

    /** Returns the refusal of {@code candidate}, or records its sellers' names for the next candidates and returns null. */
    public @Nullable Outcome checkTransaction(EncodedTransaction candidate, int logFormat) {
        Outcome refusal = aliases.findViolation(candidate.mutations(), records);
        if (refusal != null || logFormat < LogFormat.ALIAS_SELLERS) {
            return refusal;
        }
        Annotation annotation = candidate.annotation();
        Map<Hash, String> namesByHash = new HashMap<>();
        for (Bytes name : annotation == null ? List.<Bytes>of() : annotation.companyNames()) {
            namesByHash.put(Hash.digest(name.array()), name.toUtf8());
        }
        refusal = findHiddenSeller(candidate.mutations(), namesByHash);
        if (refusal == null) {
            // Other names are stored only at the seal.
            Maps.filterValues(namesByHash, SellerName::isSeller)
                    .forEach((hash, name) -> CompanyNames.putName(metadata.get(), hash, name));
        }
        return refusal;
    }

    private @Nullable Outcome findHiddenSeller(List<Mutation> mutations, Map<Hash, String> namesByHash) {
        if (aliases.isEmpty() && mutations.stream().allMatch(mutation -> CompanyChange.findTarget(mutation) == null)) {
            return null;
        }
        Map<Hash, CompanyChange> changes = new LinkedHashMap<>();
        for (int index = 0; index < mutations.size(); index++) {
            changes.computeIfAbsent(mutations.get(index).partitionHash(), aliases::createChange)
                    .addMutation(mutations.get(index), index);
        }
        for (Map.Entry<Hash, CompanyChange> entry : changes.entrySet()) {
            Hash company = entry.getKey();
            CompanyChange change = entry.getValue();
            Hash host = change.leavesPutRecord() ? findHost(company, namesByHash) : null;
            boolean isPutHidden = host != null && getChange(changes, host).target != null;
            boolean isNewAlias = change.target != null && !aliases.containsAlias(company);
            if (isPutHidden || (isNewAlias && keepsStoredSeller(company, changes))) {
                return new Outcome(Outcome.Kind.ALIAS_WITH_RECORDS, change.lastPutIndex);
            }
        }
        return null;
    }

    /** Returns null unless {@code company} is known as a seller. */
    private @Nullable Hash findHost(Hash company, Map<Hash, String> namesByHash) {
        String name = namesByHash.containsKey(company)
                ? namesByHash.get(company)
                : CompanyNames.findCompany(metadata.get(), company).name();
        return name != null && SellerName.isSeller(name) ? RecordKey.hashPartition(SellerName.extractHost(name)) : null;
    }

    private boolean keepsStoredSeller(Hash host, Map<Hash, CompanyChange> changes) {
        return SellerIndex.streamSellers(metadata.get(), host)
                .anyMatch(seller -> getChange(changes, seller).keepsStoredRecord(seller, records.get()));
    }

    private CompanyChange getChange(Map<Hash, CompanyChange> changes, Hash company) {
        CompanyChange change = changes.get(company);
        return change != null ? change : aliases.createChange(company);
    }
}
