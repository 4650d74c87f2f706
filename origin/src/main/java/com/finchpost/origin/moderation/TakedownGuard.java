package com.finchpost.origin.moderation;

import com.finchpost.origin.index.AliasIndex;
import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides whether a put would undo a takedown. Part of the log format.
 *
 * <ul>
 *   <li>Any key is taken down while its company was deleted and has had no record since.
 *   <li>A review key that is not stored is taken down if some {@linkplain AscendingIds form of its id} was deleted and is not stored.
 *   <li>So is one that was taken down at an alias of its company.
 *   <li>A move or a dump may put a review again that was only {@linkplain Withdrawals withdrawn}.
 * </ul>
 *
 * @param metadata a store with the current {@link RemovedKeys}, apart from {@code unsealedDeletions}
 * @param records a store with the current records, for which deferred mutations must be applied first
 * @param aliases returns the current aliases of a company
 */
public record TakedownGuard(
        Supplier<StoreReader> metadata,
        Supplier<StoreReader> records,
        Set<RecordKey> unsealedDeletions,
        IntSupplier logFormat,
        Function<Hash, Set<Hash>> aliases) {
    /** Returns the guard for the sealed version in {@code store}. */
    public static TakedownGuard of(StoreReader store) {
        int logFormat = LogFormat.read(store);
        Supplier<AliasIndex> aliasIndex = Suppliers.memoize(() -> new AliasIndex(store));
        return new TakedownGuard(
                () -> store,
                () -> store,
                Set.of(),
                () -> logFormat,
                target -> aliasIndex.get().listAliases(target));
    }

    /** Returns whether a transaction that only puts {@code key} would undo a takedown. */
    public boolean refusesPut(RecordKey key, boolean allowsWithdrawn) {
        return isTakenDown(key, allowsWithdrawn)
                || (hasTakedownRecords() && isTakenDownAtSource(key, listAliasKeys(key)));
    }

    public boolean isCompanyTakenDown(Hash company) {
        return RemovedKeys.containsCompany(metadata.get(), company) && !hasContent(company);
    }

    /** Returns whether {@code company} has a record that ends its takedown. From format 6, a redirect is none. */
    public boolean hasContent(Hash company) {
        int redirectCount = hasTakedownRecords() && isStored(Redirect.createKey(company)) ? 1 : 0;
        return new CompanyRecords(records.get(), company).countWrittenRecords() > redirectCount;
    }

    boolean isTakenDown(RecordKey key, boolean allowsWithdrawn) {
        Hash company = key.partitionHash();
        if (isCompanyTakenDown(company) && !isStored(key)) {
            return true;
        }
        return TransactionRemovals.isReview(key)
                && isReviewTakenDown(key, allowsWithdrawn, List.of(RemovedKeys.createWildcardKey(company)));
    }

    /** Returns whether {@code key} is new to its company, and one of {@code sources} in other companies is taken down. */
    boolean isTakenDownAtSource(RecordKey key, List<RecordKey> sources) {
        return !sources.isEmpty()
                && TransactionRemovals.isReview(key)
                && sources.stream().anyMatch(source -> isReviewTakenDown(source, true, List.of()))
                && !hasStoredForm(key)
                && Withdrawals.readWithdrawnForms(metadata.get(), key).isEmpty();
    }

    /** Returns whether the review of the absent {@code key} was taken down after {@code version}, at {@code sources} or where it moved. */
    boolean wasTakenDownElsewhereAfter(RecordKey key, List<RecordKey> sources, long version) {
        return TransactionRemovals.isReview(key)
                && Stream.concat(
                                Withdrawals.listLocations(metadata.get(), key).stream()
                                        .skip(1),
                                sources.stream())
                        .anyMatch(other -> EditVersions.wasEditedAfter(metadata.get(), other, version)
                                && isReviewTakenDown(other, true, List.of()))
                && !isStored(key);
    }

    List<RecordKey> listAliasKeys(RecordKey key) {
        return ReviewAliases.listAliasKeys(metadata.get(), key, aliases);
    }

    List<RecordKey> listForms(RecordKey key) {
        String sortKey = key.sortKey().toUtf8();
        boolean hasForms = AscendingIds.isInteger(sortKey) || logFormat.getAsInt() >= LogFormat.TEXT_ID_FORMS;
        return (hasForms ? AscendingIds.listForms(sortKey) : List.of(sortKey))
                .stream()
                        .map(form -> new RecordKey(key.partitionHash(), Bytes.ofUtf8(form)))
                        .toList();
    }

    private boolean isReviewTakenDown(RecordKey key, boolean allowsWithdrawn, List<RecordKey> wildcardKeys) {
        Hash company = key.partitionHash();
        List<RecordKey> forms = listForms(key);
        if (!containsDeletedKey(
                        company,
                        Stream.concat(forms.stream(), wildcardKeys.stream()).toList())
                || isStored(key)) {
            return false;
        }
        Set<String> withdrawnForms = allowsWithdrawn ? listWithdrawnForms(key) : Set.of();
        if (withdrawnForms.contains(key.sortKey().toUtf8())) {
            // This form was published after every takedown of the others.
            return false;
        }
        // The deletion of a stored form was reverted, so that review can be converted.
        List<RecordKey> absentForms = forms.stream()
                .filter(form -> !isStored(form)
                        && !withdrawnForms.contains(form.sortKey().toUtf8()))
                .toList();
        return absentForms.size() == forms.size() || containsDeletedKey(company, absentForms);
    }

    /** Returns none if the review has moved to another company, and was taken down there. */
    private Set<String> listWithdrawnForms(RecordKey key) {
        boolean isTakenDown = Withdrawals.listLocations(metadata.get(), key).stream()
                .skip(1)
                .takeWhile(location -> !hasStoredForm(location))
                .anyMatch(location ->
                        Withdrawals.readWithdrawnForms(metadata.get(), location).isEmpty());
        return isTakenDown ? Set.of() : Withdrawals.readWithdrawnForms(metadata.get(), key);
    }

    private boolean hasStoredForm(RecordKey key) {
        return listForms(key).stream().anyMatch(this::isStored);
    }

    private boolean hasTakedownRecords() {
        return logFormat.getAsInt() >= LogFormat.TAKEDOWN_RECORDS;
    }

    private boolean containsDeletedKey(Hash company, List<RecordKey> keys) {
        return keys.stream().anyMatch(unsealedDeletions::contains)
                || RemovedKeys.containsAny(metadata.get(), company, keys);
    }

    boolean isStored(RecordKey key) {
        return records.get().findLeaf(TreeId.DATA, key) != null;
    }
}
