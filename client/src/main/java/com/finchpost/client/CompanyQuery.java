package com.finchpost.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates a lookup of companies into a query, and its result into pages. */
public final class CompanyQuery {
    private static final RangeResult NO_REVIEWS = new RangeResult(List.of(), null);

    private final List<CompanyId> hosts;
    private final int reviewCount;
    private final Query query;

    public CompanyQuery(List<String> companies, int reviewCount, @Nullable Bytes cursor) {
        checkArgument(
                !companies.isEmpty() && companies.size() <= CompanyKeys.MAX_BATCH_COMPANIES,
                "batch has %s companies; expected 1 to %s",
                companies.size(),
                CompanyKeys.MAX_BATCH_COMPANIES);
        checkArgument(reviewCount >= 0, "reviewCount is %s; expected at least 0", reviewCount);
        this.hosts = companies.stream().map(CompanyId::parse).toList();
        this.reviewCount = reviewCount;
        List<KeyRange> ranges = new ArrayList<>();
        for (CompanyId host : hosts) {
            Hash partitionHash = host.partitionHash();
            ranges.add(CompanyKeys.createScoreRange(partitionHash));
            if (reviewCount > 0) {
                KeyRange firstPage = CompanyKeys.createReviewRange(partitionHash, reviewCount);
                ranges.add(cursor == null ? firstPage : firstPage.withLow(cursor));
            }
        }
        this.query = new Query(ranges);
    }

    public Query getQuery() {
        return query;
    }

    public List<CompanyPage> extractPages(QueryResult result) {
        Iterator<RangeResult> ranges = result.results().iterator();
        List<CompanyPage> pages = new ArrayList<>(hosts.size());
        for (CompanyId host : hosts) {
            RangeResult score = ranges.next();
            RangeResult reviews = reviewCount > 0 ? ranges.next() : NO_REVIEWS;
            pages.add(createPage(host, result, score, reviews));
        }
        return pages;
    }

    static CompanyPage createPage(CompanyId host, QueryResult result, RangeResult score, RangeResult reviews) {
        return new CompanyPage(
                host.toString(),
                result.root().getVersion(),
                Instant.ofEpochMilli(result.root().header().timestampMillis()),
                score.findFirstValue().map(Bytes::toUtf8).orElse(null),
                reviews.records().stream()
                        .map(leaf -> new CompanyPage.Review(
                                leaf.key().sortKey().toUtf8(), leaf.value().toUtf8()))
                        .toList(),
                reviews.cursor(),
                result.servedBy(),
                result.timeSource());
    }
}
