package com.finchpost.origin.moderation;

import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.write.Operation;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.WriteTransaction;
import com.google.common.base.Strings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects a version's rows for the unsigned tables that moderators read: {@link CompanyNames}, the {@link AuditTrail}
 * and {@link RemovedKeys}. Only annotated transactions have rows, so a log that release 0.4.0 wrote replays unchanged.
 * Not thread-safe.
 */
public final class ModerationTables {
    private final Set<Bytes> pendingNames = new HashSet<>();
    private final List<AppliedTransaction> pendingTransactions = new ArrayList<>();

    private record AppliedTransaction(String credentialName, EncodedTransaction transaction, Bytes reason) {}

    public void addNames(List<Bytes> companyNames) {
        pendingNames.addAll(companyNames);
    }

    public void addTransaction(String credentialName, EncodedTransaction applied) {
        Annotation annotation = applied.annotation();
        if (annotation != null) {
            addNames(annotation.companyNames());
            pendingTransactions.add(new AppliedTransaction(credentialName, applied, annotation.reason()));
        }
    }

    /** Writes the rows of the version that follows {@code previous}. */
    public void writeVersion(WriteTransaction store, StateHead previous, long timestampMillis) {
        Map<Hash, String> namesByHash = HashMap.newHashMap(pendingNames.size());
        pendingNames.forEach(name -> namesByHash.put(Hash.digest(name.array()), name.toUtf8()));
        namesByHash.forEach((hash, name) -> CompanyNames.putName(store, hash, name));
        String time = Instant.ofEpochMilli(timestampMillis).toString();
        List<AuditEntry> entries = new ArrayList<>();
        for (AppliedTransaction applied : pendingTransactions) {
            List<Mutation> mutations = applied.transaction().mutations();
            mutations.forEach(mutation -> RemovedKeys.recordRemoval(store, mutation));
            entries.add(new AuditEntry(
                    previous.version() + 1,
                    time,
                    applied.credentialName(),
                    applied.transaction().id().toUtf8(),
                    Strings.emptyToNull(applied.reason().toUtf8()),
                    mutations.stream()
                            .map(mutation -> describeMutation(mutation, namesByHash.get(mutation.partitionHash())))
                            .toList()));
        }
        AuditTrail.appendVersion(store, previous.timestampMillis(), timestampMillis, entries);
        pendingNames.clear();
        pendingTransactions.clear();
    }

    private static Operation describeMutation(Mutation mutation, @Nullable String companyName) {
        String company = new CompanyId(mutation.partitionHash(), companyName).toString();
        return switch (mutation) {
            case Mutation.Put put ->
                new Operation(Operation.Kind.PUT, company, put.key().sortKey().toUtf8(), null);
            case Mutation.Delete delete ->
                Operation.ofDelete(company, delete.key().sortKey().toUtf8());
            case Mutation.DeletePartition _ -> Operation.ofDeleteCompany(company);
        };
    }
}
