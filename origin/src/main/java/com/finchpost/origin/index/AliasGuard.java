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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

    /** Stores the names of the sellers and aliases of {@code candidate}, which the guards need. Other names wait for the seal. */
    public void recordNames(EncodedTransaction candidate, int logFormat) {
        Annotation annotation = candidate.annotation();
        if (annotation == null || logFormat < LogFormat.ALIAS_SELLERS) {
            return;
        }
        Set<Hash> addedAliases = candidate.mutations().stream()
                .filter(mutation -> CompanyChange.findTarget(mutation) != null)
                .map(Mutation::partitionHash)
                .collect(Collectors.toSet());
        for (Bytes name : annotation.companyNames()) {
            Hash company = Hash.digest(name.array());
            if (SellerName.isSeller(name.toUtf8()) || addedAliases.contains(company)) {
                CompanyNames.putName(metadata.get(), company, name.toUtf8());
            }
        }
    }

    /** Returns the refusal of {@code candidate}, or null. Call {@link #recordNames} first. */
    public @Nullable Outcome checkTransaction(EncodedTransaction candidate, int logFormat) {
        Outcome refusal = aliases.findViolation(candidate.mutations(), records);
        return refusal != null || logFormat < LogFormat.ALIAS_SELLERS
                ? refusal
                : findHiddenSeller(candidate.mutations());
    }

    private @Nullable Outcome findHiddenSeller(List<Mutation> mutations) {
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
            Hash host = change.leavesPutRecord() ? findHost(company) : null;
            boolean isPutHidden = host != null && getChange(changes, host).target != null;
            boolean isNewAlias = change.target != null && !aliases.containsAlias(company);
            if (isPutHidden || (isNewAlias && keepsStoredSeller(company, changes))) {
                return new Outcome(Outcome.Kind.ALIAS_WITH_RECORDS, change.lastPutIndex);
            }
        }
        return null;
    }

    /** Returns null unless {@code company} is known as a seller. */
    private @Nullable Hash findHost(Hash company) {
        String name = CompanyNames.findCompany(metadata.get(), company).name();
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
