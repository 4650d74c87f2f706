package com.finchpost.origin.index;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.trie.TrieLeaf;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the mutations of one company's derived records. Not thread-safe. */
final class IndexUpdate {
    /** The work of indexing a review beyond reading its value, in bytes of value. */
    private static final int REVIEW_COST_BYTES = 512;

    private final CompanyRecords records;
    private final @Nullable IndexSummary storedSummary;
    private final Multiset<ReviewFacets> counts = HashMultiset.create();
    private final List<Mutation> mutations = new ArrayList<>();
    private @Nullable Bytes backfillKey;

    /** Starts a new index, which covers no review yet, if {@code storedSummary} is null. */
    IndexUpdate(CompanyRecords records, @Nullable IndexSummary storedSummary) {
        this.records = records;
        this.storedSummary = storedSummary;
        if (storedSummary == null) {
            backfillKey = Bytes.ofUtf8(CompanyKeys.REVIEW_PREFIX);
        } else {
            backfillKey = storedSummary.backfillKey();
            counts.addAll(storedSummary.counts().facets());
        }
    }

    boolean isComplete() {
        return backfillKey == null;
    }

    /** Records the change of a review that the index covers. A null value is an absent review. */
    void replaceReview(RecordKey key, @Nullable Bytes oldValue, @Nullable Bytes newValue) {
        List<ReviewFilter> oldFilters = List.of();
        List<ReviewFilter> newFilters = List.of();
        if (oldValue != null) {
            ReviewFacets facets = ReviewFacets.parse(oldValue);
            counts.remove(facets);
            oldFilters = facets.listFilters();
        }
        if (newValue != null) {
            ReviewFacets facets = ReviewFacets.parse(newValue);
            counts.add(facets);
            newFilters = facets.listFilters();
        }
        for (ReviewFilter filter : oldFilters) {
            if (!newFilters.contains(filter)) {
                mutations.add(new Mutation.Delete(createEntryKey(filter, key)));
            }
        }
        for (ReviewFilter filter : newFilters) {
            if (!oldFilters.contains(filter)) {
                mutations.add(new Mutation.Put(createEntryKey(filter, key), Bytes.EMPTY));
            }
        }
    }

    /** Indexes further reviews, until all are covered or their cost reaches {@code budgetBytes}. Returns that cost. */
    long extendIndex(long budgetBytes) {
        long costBytes = 0;
        for (TrieLeaf review : backfillKey == null ? List.<TrieLeaf>of() : records.listReviewsFrom(backfillKey)) {
            if (costBytes >= budgetBytes) {
                backfillKey = review.key().sortKey();
                return costBytes;
            }
            replaceReview(review.key(), null, records.readValue(review));
            costBytes += REVIEW_COST_BYTES + review.valueLength();
        }
        backfillKey = null;
        return costBytes;
    }

    /** Ends the update. A company that has lost its last review keeps no derived record. */
    List<Mutation> finishMutations() {
        RecordKey summaryKey = IndexKeys.createSummaryKey(records.getCompany());
        IndexSummary summary = new IndexSummary(ReviewCounts.of(counts), backfillKey);
        if (counts.isEmpty() && records.listReviews().isEmpty()) {
            mutations.add(new Mutation.Delete(summaryKey));
        } else if (!summary.equals(storedSummary)) {
            mutations.add(new Mutation.Put(summaryKey, summary.encode()));
        }
        return mutations;
    }

    private static RecordKey createEntryKey(ReviewFilter filter, RecordKey review) {
        return new RecordKey(review.partitionHash(), IndexKeys.createEntryKey(filter, review.sortKey()));
    }
}
