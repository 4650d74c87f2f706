package com.finchpost.origin.moderation;

import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides whether a put would undo a takedown. Part of the log format.
 *
 * <ul>
 *   <li>Any key is taken down while its company was deleted and has had no record since.
 *   <li>A review key that is not stored is taken down if some {@linkplain AscendingIds form of its id} was deleted and is not stored.
 * </ul>
 *
 * @param metadata a store with the current {@link RemovedKeys}, apart from {@code unsealedDeletions}
 * @param records a store with the current records, for which deferred mutations must be applied first
 */
public record TakedownGuard(
        Supplier<StoreReader> metadata,
        Supplier<StoreReader> records,
        Set<RecordKey> unsealedDeletions,
        IntSupplier logFormat) {
    public boolean isTakenDown(RecordKey key) {
        Hash company = key.partitionHash();
        if (RemovedKeys.containsCompany(metadata.get(), company)
                && new CompanyRecords(records.get(), company).countWrittenRecords() == 0) {
            return true;
        }
        String sortKey = key.sortKey().toUtf8();
        if (!sortKey.startsWith(CompanyKeys.REVIEW_PREFIX)) {
            return false;
        }
        boolean hasForms = AscendingIds.isInteger(sortKey) || logFormat.getAsInt() >= LogFormat.TEXT_ID_FORMS;
        List<RecordKey> forms = (hasForms ? AscendingIds.listForms(sortKey) : List.of(sortKey))
                .stream()
                        .map(form -> new RecordKey(company, Bytes.ofUtf8(form)))
                        .toList();
        if (!containsDeletedKey(
                        company,
                        Stream.concat(forms.stream(), Stream.of(RemovedKeys.createWildcardKey(company)))
                                .toList())
                || isStored(key)) {
            return false;
        }
        // The deletion of a stored form was reverted, so that review can be converted.
        List<RecordKey> absentForms =
                forms.stream().filter(form -> !isStored(form)).toList();
        return absentForms.size() == forms.size() || containsDeletedKey(company, absentForms);
    }

    private boolean containsDeletedKey(Hash company, List<RecordKey> keys) {
        return keys.stream().anyMatch(unsealedDeletions::contains)
                || RemovedKeys.containsAny(metadata.get(), company, keys);
    }

    private boolean isStored(RecordKey key) {
        return records.get().findLeaf(TreeId.DATA, key) != null;
    }
}
