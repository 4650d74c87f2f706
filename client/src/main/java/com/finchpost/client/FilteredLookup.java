package com.finchpost.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode.ValueLeaf;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one filtered page. Each has the score, the index summary and the page's range of the index. An answer
 * that does not suffice determines the further ranges of the next query: the reviews that its index names or, for a
 * company without an index, all reviews. The page is taken from the last answer alone, so it is complete at one version.
 */
public final class FilteredLookup {
    /** A query has the score, the summary, and an entry and a review for each element of the page. */
    public static final int MAX_REVIEW_COUNT = (Limits.MAX_QUERY_RECORDS - 2) / 2;

    /** A mirror that serves one version after the other has about 300 fresh ones. */
    private static final int MAX_QUERY_COUNT = 400;

    private static final RangeResult NO_REVIEWS = new RangeResult(List.of(), null);

    private final CompanyId company;
    private final ReviewFilter filter;
    private final int reviewCount;
    private final boolean isFirstPage;
    private final KeyRange reviewRange;
    /** Its result has no cursor, and so all reviews, for exactly the companies that need no index. */
    private final KeyRange scanRange;

    private final List<KeyRange> baseRanges = new ArrayList<>();

    public FilteredLookup(String company, ReviewFilter filter, int reviewCount, @Nullable Bytes cursor) {
        checkArgument(
                reviewCount >= 0 && reviewCount <= MAX_REVIEW_COUNT,
                "reviewCount is %s; expected 0 to %s with a filter or counts",
                reviewCount,
                MAX_REVIEW_COUNT);
        this.company = CompanyId.parse(company);
        this.filter = filter;
        this.reviewCount = reviewCount;
        isFirstPage = cursor == null;
        Hash hash = this.company.partitionHash();
        KeyRange firstPage = CompanyKeys.createReviewRange(hash, Math.max(1, reviewCount));
        reviewRange = cursor == null ? firstPage : firstPage.withLow(cursor);
        scanRange = CompanyKeys.createReviewRange(hash, IndexSummary.SCAN_LIMIT);
        baseRanges.add(CompanyKeys.createScoreRange(hash));
        baseRanges.add(KeyRange.ofPoint(IndexKeys.createSummaryKey(hash)));
        if (reviewCount > 0) {
            baseRanges.add(isFiltered() ? IndexKeys.createEntryRange(filter, reviewRange) : reviewRange);
        }
    }

    /** Throws {@link NotIndexedException} instead of returning a page that may be incomplete. */
    FilteredPage fetchPage(QueryExecutor executor) throws IOException, InterruptedException {
        List<KeyRange> furtherRanges = List.of();
        for (int queryCount = 0; queryCount < MAX_QUERY_COUNT; queryCount++) {
            List<KeyRange> ranges = new ArrayList<>(baseRanges);
            ranges.addAll(furtherRanges);
            QueryResult answer = executor.executeQuery(new Query(ranges), candidate -> hasPage(ranges, candidate));
            Optional<FilteredPage> page = findPage(ranges, answer);
            if (page.isPresent()) {
                return page.get();
            }
            furtherRanges = listRequiredRanges(decodeSummary(answer), extractPage(answer));
        }
        throw new IOException(
                "the reviews of %s changed between each two of %d queries".formatted(company, MAX_QUERY_COUNT));
    }

    private boolean hasPage(List<KeyRange> ranges, QueryResult answer) {
        try {
            return findPage(ranges, answer).isPresent();
        } catch (IOException _) {
            // fetchPage throws it, if this answer is accepted.
            return false;
        }
    }

    /** Returns empty if {@code answer} requires other ranges than its query's {@code ranges}. */
    private Optional<FilteredPage> findPage(List<KeyRange> ranges, QueryResult answer) throws IOException {
        IndexSummary summary = decodeSummary(answer);
        RangeResult page = extractPage(answer);
        List<KeyRange> furtherRanges = listRequiredRanges(summary, page);
        if (!ranges.containsAll(furtherRanges)) {
            return Optional.empty();
        }
        List<RangeResult> furtherResults = furtherRanges.stream()
                .map(range -> answer.results().get(ranges.indexOf(range)))
                .toList();
        return Optional.of(
                summary == null
                        ? evaluateScan(answer, page, furtherResults.isEmpty() ? page : furtherResults.getFirst())
                        : evaluateIndex(answer, summary, page, furtherResults));
    }

    private RangeResult extractPage(QueryResult answer) {
        return reviewCount > 0 ? answer.results().get(2) : NO_REVIEWS;
    }

    /** Returns the ranges, other than the base ranges, that an answer with this summary and page must have. */
    private List<KeyRange> listRequiredRanges(@Nullable IndexSummary summary, RangeResult page) {
        if (summary == null) {
            boolean hasAllReviews = !isFiltered() && isFirstPage && reviewCount > 0 && page.cursor() == null;
            return hasAllReviews ? List.of() : List.of(scanRange);
        }
        if (!isFiltered() || !summary.isComplete()) {
            return List.of();
        }
        return page.records().stream()
                .map(entry -> KeyRange.ofPoint(new RecordKey(
                        company.partitionHash(),
                        IndexKeys.extractReviewKey(entry.key().sortKey()))))
                .toList();
    }

    private FilteredPage evaluateIndex(
            QueryResult answer, IndexSummary summary, RangeResult page, List<RangeResult> namedReviews)
            throws IOException {
        if (!summary.isComplete()) {
            return createPageWithoutIndex(answer, page);
        }
        if (!isFiltered()) {
            return createPage(answer, page, summary.counts());
        }
        List<ValueLeaf> reviews = namedReviews.stream()
                .flatMap(result -> result.records().stream())
                .toList();
        if (reviews.size() != namedReviews.size()) {
            throw new IOException("the signed index of %s names a review that version %d lacks"
                    .formatted(company, answer.root().getVersion()));
        }
        return createPage(answer, createResult(reviews, page.cursor() != null), summary.counts());
    }

    private FilteredPage evaluateScan(QueryResult answer, RangeResult page, RangeResult scan) throws IOException {
        if (scan.cursor() != null) {
            return createPageWithoutIndex(answer, page);
        }
        List<ValueLeaf> matches = scan.records().stream()
                .filter(review -> reviewCount > 0
                        && review.key().sortKey().compareTo(reviewRange.low()) >= 0
                        && filter.matchesReview(ReviewFacets.parse(review.value())))
                .toList();
        return createPage(
                answer,
                createResult(matches.subList(0, Math.min(reviewCount, matches.size())), matches.size() > reviewCount),
                ReviewCounts.of(Lists.transform(scan.records(), review -> ReviewFacets.parse(review.value()))));
    }

    private FilteredPage createPageWithoutIndex(QueryResult answer, RangeResult page) throws NotIndexedException {
        if (isFiltered()) {
            throw new NotIndexedException(company.toString(), answer.root().getVersion());
        }
        return createPage(answer, page, null);
    }

    private FilteredPage createPage(QueryResult answer, RangeResult reviews, @Nullable ReviewCounts counts) {
        return new FilteredPage(
                CompanyQuery.createPage(company, answer, answer.results().getFirst(), reviews), counts);
    }

    private boolean isFiltered() {
        return !filter.equals(ReviewFilter.ALL);
    }

    private static RangeResult createResult(List<ValueLeaf> reviews, boolean hasCursor) {
        return new RangeResult(
                reviews,
                hasCursor ? RangeResult.computeCursor(reviews.getLast().key().sortKey()) : null);
    }

    private @Nullable IndexSummary decodeSummary(QueryResult answer) throws IOException {
        Optional<Bytes> value = answer.results().get(1).findFirstValue();
        try {
            return value.isEmpty() ? null : IndexSummary.decode(value.get()).excludeDeprecatedIndex();
        } catch (VerificationException e) {
            throw new IOException("this release cannot read the index of " + company + ": " + e.getMessage(), e);
        }
    }
}
