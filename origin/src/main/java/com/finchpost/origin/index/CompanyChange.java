package com.finchpost.origin.index;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The net effect of one transaction on one company. Not thread-safe. */
final class CompanyChange {
    /** The keys other than the redirect that the transaction leaves stored by a put. */
    final Set<RecordKey> putKeys = new HashSet<>();

    /** The company of which this one is an alias afterwards. */
    @Nullable
    Hash target;

    int lastPutIndex;

    /** The keys whose stored records the transaction deletes, or replaces by a redirect. */
    private final Set<RecordKey> removedKeys = new HashSet<>();

    private boolean isCompanyDeleted;
    private boolean isRedirectPut;

    CompanyChange(@Nullable Hash target) {
        this.target = target;
    }

    static boolean changesRedirect(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put put -> put.key().sortKey().equals(Redirect.SORT_KEY);
            case Mutation.Delete delete -> delete.key().sortKey().equals(Redirect.SORT_KEY);
            case Mutation.DeletePartition _ -> true;
        };
    }

    static @Nullable Hash findTarget(Mutation mutation) {
        return mutation instanceof Mutation.Put put && changesRedirect(put) ? AliasKeys.findTarget(put.value()) : null;
    }

    void addMutation(Mutation mutation, int index) {
        if (changesRedirect(mutation)) {
            target = findTarget(mutation);
            isRedirectPut = mutation instanceof Mutation.Put;
        }
        switch (mutation) {
            case Mutation.Put put -> {
                lastPutIndex = index;
                (changesRedirect(put) ? removedKeys : putKeys).add(put.key());
            }
            case Mutation.Delete delete -> {
                putKeys.remove(delete.key());
                removedKeys.add(delete.key());
            }
            case Mutation.DeletePartition _ -> {
                putKeys.clear();
                isCompanyDeleted = true;
            }
        }
    }

    boolean leavesPutRecord() {
        return isRedirectPut || !putKeys.isEmpty();
    }

    /** @param store the state before the transaction */
    boolean keepsStoredRecord(Hash company, StoreReader store) {
        return !isCompanyDeleted
                && new CompanyRecords(store, company).countWrittenRecords()
                        > removedKeys.stream()
                                .filter(key -> store.findLeaf(TreeId.DATA, key) != null)
                                .count();
    }
}
