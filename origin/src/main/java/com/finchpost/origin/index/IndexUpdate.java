package com.finchpost.origin.index;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFacets;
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
    static final Bytes FIRST_REVIEW_KEY = Bytes.ofUtf8(CompanyKeys.REVIEW_PREFIX);

    /** The work of indexing a review beyond reading its value, in bytes of value. */
    private static final int REVIEW_COST_BYTES = 512;

    private final CompanyRecords records;
    private final @Nullable IndexSummary storedSummary;
    private final Multiset<ReviewFacets> counts = HashMultiset.create();
    private final List<Mutation> mutations = new ArrayList<>();
    private final boolean isCanonical;
    private final boolean mayNeedReindex;
    private @Nullable Bytes backfillKey;
    private @Nullable Bytes resumeKey;

    /** Starts a new index, which covers no review yet, if {@code storedSummary} is null. */
    IndexUpdate(CompanyRecords records, @Nullable IndexSummary storedSummary, int logFormat) {
        this.records = records;
        this.storedSummary = storedSummary;
        isCanonical = logFormat >= LogFormat.CANONICAL_FACETS;
        mayNeedReindex = isCanonical && storedSummary != null && storedSummary.mayHaveLiteralFacets();
        if (storedSummary == null) {
            backfillKey = FIRST_REVIEW_KEY;
        } else {
            backfillKey = storedSummary.backfillKey();
            counts.addAll(storedSummary.counts().facets());
        }
    }

    /** Returns the first review that {@link #extendIndex} left unvisited, or null. */
    @Nullable
    Bytes getResumeKey() {
        return resumeKey;
    }

    /** Records the change of a review that the index covers. A null value is an absent review. */
    void replaceReview(RecordKey key, @Nullable Bytes oldValue, @Nullable Bytes newValue) {
        List<ReviewFacets> oldFilters = List.of();
        List<ReviewFacets> newFilters = List.of();
        if (oldValue != null) {
            ReviewFacets facets = findIndexedFacets(key, oldValue);
            counts.remove(facets);
            oldFilters = facets.listFilters();
        }
        if (newValue != null) {
            ReviewFacets facets = parseFacets(newValue);
            counts.add(facets);
            newFilters = facets.listFilters();
        }
        for (ReviewFacets filter : oldFilters) {
            if (!newFilters.contains(filter)) {
                mutations.add(new Mutation.Delete(createEntryKey(filter, key)));
            }
        }
        for (ReviewFacets filter : newFilters) {
            if (!oldFilters.contains(filter)) {
                mutations.add(new Mutation.Put(createEntryKey(filter, key), Bytes.EMPTY));
            }
        }
    }

    /**
     * Indexes further reviews, until all are covered or their cost reaches {@code budgetBytes}. Returns that cost.
     *
     * @param reindexKey unless null, the covered reviews from this key are first reindexed, if any may have the facets of log format 5
     */
    long extendIndex(@Nullable Bytes reindexKey, long budgetBytes) {
        Bytes firstKey = mayNeedReindex && reindexKey != null && coversReview(reindexKey) ? reindexKey : backfillKey;
        long costBytes = 0;
        for (TrieLeaf review : firstKey == null ? List.<TrieLeaf>of() : records.listReviewsFrom(firstKey)) {
            boolean isCovered = coversReview(review.key().sortKey());
            if (costBytes >= budgetBytes) {
                resumeKey = review.key().sortKey();
                backfillKey = isCovered ? backfillKey : resumeKey;
                return costBytes;
            }
            Bytes value = records.readValue(review);
            replaceReview(review.key(), isCovered ? value : null, value);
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

    private boolean coversReview(Bytes reviewKey) {
        return backfillKey == null || reviewKey.compareTo(backfillKey) < 0;
    }

    private ReviewFacets parseFacets(Bytes value) {
        return isCanonical ? ReviewFacets.parse(value) : ReviewFacets.parseLiterally(value);
    }

    /** A review's entries show which log format indexed it, so a restore from mirrors loses nothing of a reindex. */
    private ReviewFacets findIndexedFacets(RecordKey key, Bytes value) {
        ReviewFacets facets = parseFacets(value);
        ReviewFacets literal = mayNeedReindex ? ReviewFacets.parseLiterally(value) : facets;
        return literal.equals(facets) || records.findValue(createEntryKey(facets, key)) != null ? facets : literal;
    }

    private static RecordKey createEntryKey(ReviewFacets filter, RecordKey review) {
        return new RecordKey(review.partitionHash(), IndexKeys.createEntryKey(filter, review.sortKey()));
    }
}
