package com.finchpost.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.time.TimeSource;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode.ValueLeaf;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilteredLookupTest {
    private static final String COMPANY = "shop.example";
    private static final Hash HASH = RecordKey.hashPartition(COMPANY);
    private static final ReviewFilter ONE_STAR = new ReviewFilter(1, null);
    private static final SignedRoot ROOT = SignedRoot.sign(
            new VersionHeader("test", 1, 1, 0, 0, HASH, HASH), SigningKey.fromSeed("key", HASH.toByteArray()));

    private final NavigableMap<Bytes, Bytes> records = new TreeMap<>();
    private final NavigableMap<String, ReviewFacets> facetsByKey = new TreeMap<>();
    private Runnable queryListener = () -> {};
    private int queryCount;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 19, 20, 400})
    void pagesListExactlyTheMatchingReviewsInTwoQueriesEach(int reviewCount) throws Exception {
        putReviews(reviewCount);
        if (reviewCount >= 20) {
            writeIndex(null);
        }
        for (ReviewFilter filter : List.of(
                ReviewFilter.ALL,
                ONE_STAR,
                new ReviewFilter(null, "DE-at"),
                new ReviewFilter(2, "en"),
                new ReviewFilter(null, "fr"))) {
            List<String> keys = new ArrayList<>();
            Bytes cursor = null;
            do {
                queryCount = 0;
                FilteredPage result = fetchPage(filter, 3, cursor);
                assertThat(queryCount).isLessThanOrEqualTo(2);
                assertThat(result.counts()).isEqualTo(ReviewCounts.of(facetsByKey.values()));
                result.page().reviews().forEach(review -> keys.add(review.key()));
                cursor = result.page().cursor();
            } while (cursor != null);
            assertThat(keys)
                    .isEqualTo(facetsByKey.entrySet().stream()
                            .filter(entry -> filter.matchesReview(entry.getValue()))
                            .map(Map.Entry::getKey)
                            .toList());
        }
    }

    @Test
    void reviewThatArrivesBetweenTheQueriesCausesAThird() throws Exception {
        putReviews(50);
        writeIndex(null);
        queryListener = () -> {
            putReview("review/0", new ReviewFacets(1, "en"));
            writeIndex(null);
        };

        FilteredPage result = fetchPage(ONE_STAR, 2, null);

        assertThat(result.page().reviews()).map(CompanyPage.Review::key).containsExactly("review/0", "review/1000");
        assertThat(requireNonNull(result.counts()).countReviews(ONE_STAR)).isEqualTo(11);
        assertThat(queryCount).isEqualTo(3);
    }

    @Test
    void reviewThatIsCorrectedBetweenTheQueriesLeavesThePage() throws Exception {
        putReviews(50);
        writeIndex(null);
        queryListener = () -> {
            putReview("review/1000", new ReviewFacets(5, "en"));
            writeIndex(null);
        };

        assertThat(fetchPage(ONE_STAR, 63, null).page().reviews())
                .map(CompanyPage.Review::key)
                .hasSize(9)
                .doesNotContain("review/1000");
        assertThat(queryCount).isEqualTo(2);
    }

    @Test
    void indexThatStillHasADeprecatedLanguageCodeIsNotUsed() {
        putReviews(20);
        putReview("review/2000", new ReviewFacets(1, "iw"));
        writeIndex(null);

        assertThatThrownBy(() -> fetchPage(new ReviewFilter(null, "he"), 1, null))
                .isInstanceOf(NotIndexedException.class);
    }

    @Test
    void companyThatGetsItsIndexBetweenTheQueriesIsReadThroughIt() throws Exception {
        putReviews(19);
        queryListener = () -> {
            putReviews(30);
            writeIndex(null);
        };

        assertThat(fetchPage(ONE_STAR, 20, null).page().reviews()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void companyThatAwaitsTheBackfillHasNoFilteredPageAndNoCounts(boolean isStarted) throws Exception {
        putReviews(20);
        if (isStarted) {
            writeIndex(Bytes.ofUtf8("review/1010"));
        }

        assertThatThrownBy(() -> fetchPage(ONE_STAR, 1, null)).isInstanceOf(NotIndexedException.class);
        FilteredPage unfiltered = fetchPage(ReviewFilter.ALL, 20, null);
        assertThat(unfiltered.page().reviews()).hasSize(20);
        assertThat(unfiltered.counts()).isNull();
    }

    /** Expected failure: the page should complete. */
    @Test
    void filteredPageFailsWhileAMatchingReviewArrivesAfterEachQuery() {
        putReviews(50);
        writeIndex(null);
        queryListener = () -> {
            putReview("review/0" + (999 - queryCount), new ReviewFacets(1, "en"));
            writeIndex(null);
        };

        assertThatThrownBy(() -> fetchPage(ONE_STAR, 1, null)).hasMessageContaining("each two of 400 queries");
    }

    /** Expected failure: Filipino has only a three-letter code, and should be a filter too. */
    @Test
    void languageWithoutATwoLetterCodeCannotBeFiltered() {
        assertThatThrownBy(() -> new ReviewFilter(null, "fil")).hasMessageContaining("two-letter code");
    }

    @Test
    void indexThatNamesAnAbsentReviewIsAnError() {
        putReviews(50);
        writeIndex(null);
        records.remove(Bytes.ofUtf8("review/1005"));

        assertThatThrownBy(() -> fetchPage(ONE_STAR, 20, null))
                .hasMessageContaining("names a review that version 1 lacks");
    }

    private FilteredPage fetchPage(ReviewFilter filter, int reviewCount, @Nullable Bytes cursor)
            throws IOException, InterruptedException {
        return new FilteredLookup(COMPANY, filter, reviewCount, cursor).fetchPage((query, _) -> executeQuery(query));
    }

    private QueryResult executeQuery(Query query) {
        List<RangeResult> results =
                query.ranges().stream().map(this::evaluateRange).toList();
        queryCount++;
        queryListener.run();
        return new QueryResult(
                ROOT,
                results,
                new NodeAddress("mirror", "https://mirror.example", "europe", 1),
                TimeSource.PROOF,
                Bytes.EMPTY);
    }

    private RangeResult evaluateRange(KeyRange range) {
        List<ValueLeaf> leaves = records.subMap(range.low(), true, range.high(), true).entrySet().stream()
                .limit(range.limit())
                .map(entry -> new ValueLeaf(new RecordKey(HASH, entry.getKey()), entry.getValue()))
                .toList();
        boolean hasCursor = leaves.size() == range.limit() && !range.low().equals(range.high());
        return new RangeResult(
                leaves,
                hasCursor ? RangeResult.computeCursor(leaves.getLast().key().sortKey()) : null);
    }

    private void putReviews(int count) {
        IntStream.range(0, count)
                .forEach(index -> putReview(
                        "review/" + (1000 + index), new ReviewFacets(1 + index % 5, index % 3 == 0 ? "de" : "en")));
    }

    private void putReview(String key, ReviewFacets facets) {
        facetsByKey.put(key, facets);
        records.put(
                Bytes.ofUtf8(key),
                Bytes.ofUtf8("{\"rating\": %d, \"language\": \"%s\"}".formatted(facets.rating(), facets.language())));
    }

    private void writeIndex(@Nullable Bytes backfillKey) {
        records.keySet().removeIf(IndexKeys::isDerived);
        Map<String, ReviewFacets> covered =
                backfillKey == null ? facetsByKey : facetsByKey.headMap(backfillKey.toUtf8());
        covered.forEach((key, facets) -> facets.listFilters()
                .forEach(filter -> records.put(IndexKeys.createEntryKey(filter, Bytes.ofUtf8(key)), Bytes.EMPTY)));
        records.put(
                IndexKeys.createSummaryKey(HASH).sortKey(),
                new IndexSummary(ReviewCounts.of(covered.values()), backfillKey).encode());
    }
}
