package com.finchpost.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.FilteredLookup.QueryExecutor;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.redirect.Resolution;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the companies to which addresses belong. It assumes that the redirect records are the known ones, and adds them to
 * each query for those companies. An answer that changes a resolution restarts the lookup. So an ordinary company takes no
 * further round trip, and the final answer has the alias or rule together with its target. Not thread-safe.
 */
public final class AddressLookup {
    public static final int MAX_REVIEW_COUNT = Limits.MAX_QUERY_RECORDS - 1 - Resolution.MAX_DEPENDENCY_COUNT;
    public static final int MAX_FILTERED_REVIEW_COUNT = (MAX_REVIEW_COUNT - 1) / 2;

    /** As for a filtered page: a mirror that serves one version after the other has about 300 fresh ones. */
    private static final int MAX_RESTART_COUNT = 400;

    private final List<String> addresses;
    private final @Nullable ReviewFilter filter;
    private final int reviewCount;
    private final @Nullable Bytes cursor;
    private final Map<String, String> redirectsByCompany;

    AddressLookup(
            List<String> addresses,
            @Nullable ReviewFilter filter,
            int reviewCount,
            @Nullable Bytes cursor,
            Map<String, String> knownRedirects) {
        int maxReviewCount = filter == null ? MAX_REVIEW_COUNT : MAX_FILTERED_REVIEW_COUNT;
        checkArgument(
                reviewCount >= 0 && reviewCount <= maxReviewCount,
                "reviewCount is %s; expected 0 to %s",
                reviewCount,
                maxReviewCount);
        checkArgument(!addresses.isEmpty(), "addresses is empty");
        for (String address : addresses) {
            // Throws for an invalid address or cursor.
            var _ = new CompanyQuery(List.of(address), Math.max(1, reviewCount), cursor);
        }
        this.addresses = List.copyOf(addresses);
        this.filter = filter;
        this.reviewCount = reviewCount;
        this.cursor = cursor;
        redirectsByCompany = new HashMap<>(knownRedirects);
    }

    /** Returns the number of ordinary companies whose pages fit one query. */
    public static int computeBatchSize(int reviewCount) {
        return Math.clamp(Limits.MAX_QUERY_RECORDS / (2 + reviewCount), 1, CompanyKeys.MAX_BATCH_COMPANIES);
    }

    List<ResolvedPage> fetchPages(QueryExecutor executor) throws IOException, InterruptedException {
        List<ResolvedPage> pages = new ArrayList<>();
        for (int restartCount = 0; pages.size() < addresses.size(); ) {
            try {
                pages.addAll(fetchBatch(addresses.subList(pages.size(), addresses.size()), executor));
                restartCount = 0;
            } catch (ResolutionChangedException e) {
                if (++restartCount == MAX_RESTART_COUNT) {
                    throw new IOException(
                            "the aliases or rules of %s changed between each two of %d queries"
                                    .formatted(CompanyId.parse(addresses.get(pages.size())), MAX_RESTART_COUNT),
                            e);
                }
            }
        }
        return pages;
    }

    /** Returns the pages of as many of the first {@code remaining} addresses as fit one query. */
    private List<ResolvedPage> fetchBatch(List<String> remaining, QueryExecutor executor)
            throws IOException, InterruptedException {
        List<Resolution> resolutions = new ArrayList<>();
        int recordCount = 0;
        for (String address : remaining) {
            Resolution resolution = Resolution.resolveAddress(address, redirectsByCompany);
            recordCount += 1 + reviewCount + resolution.dependencies().size();
            if (recordCount > Limits.MAX_QUERY_RECORDS) {
                break;
            }
            resolutions.add(resolution);
        }
        QueryExecutor checkingExecutor = query -> executeWithRedirects(query, remaining, resolutions, executor);
        List<String> companies = Lists.transform(resolutions, Resolution::company);
        List<FilteredPage> pages;
        if (filter != null) {
            pages = List.of(
                    new FilteredLookup(companies.getFirst(), filter, reviewCount, cursor).fetchPage(checkingExecutor));
        } else {
            CompanyQuery query = new CompanyQuery(companies, reviewCount, cursor);
            pages = Lists.transform(
                    query.extractPages(checkingExecutor.executeQuery(query.getQuery())),
                    page -> new FilteredPage(page, null));
        }
        return Streams.zip(resolutions.stream(), pages.stream(), this::createPage)
                .toList();
    }

    private ResolvedPage createPage(Resolution resolution, FilteredPage result) {
        return new ResolvedPage(
                resolution,
                result.page(),
                result.counts(),
                resolution.dependencies().stream()
                        .filter(redirectsByCompany::containsKey)
                        .collect(ImmutableMap.toImmutableMap(company -> company, redirectsByCompany::get)));
    }

    private QueryResult executeWithRedirects(
            Query query, List<String> batch, List<Resolution> resolutions, QueryExecutor executor)
            throws IOException, InterruptedException {
        List<String> dependencies = resolutions.stream()
                .flatMap(resolution -> resolution.dependencies().stream())
                .distinct()
                .toList();
        List<KeyRange> ranges = new ArrayList<>(query.ranges());
        dependencies.forEach(company -> ranges.add(
                KeyRange.ofPoint(Redirect.createKey(CompanyId.parse(company).partitionHash()))));
        QueryResult answer = executor.executeQuery(new Query(ranges));
        List<RangeResult> results = answer.results();
        for (int index = 0; index < dependencies.size(); index++) {
            String value = results.get(query.ranges().size() + index)
                    .findFirstValue()
                    .map(Bytes::toUtf8)
                    .orElse(null);
            redirectsByCompany.compute(dependencies.get(index), (_, _) -> value);
        }
        for (int index = 0; index < resolutions.size(); index++) {
            if (!resolutions.get(index).equals(Resolution.resolveAddress(batch.get(index), redirectsByCompany))) {
                throw new ResolutionChangedException();
            }
        }
        return new QueryResult(
                answer.root(),
                results.subList(0, query.ranges().size()),
                answer.servedBy(),
                answer.timeSource(),
                answer.encodedAnswer());
    }

    private static final class ResolutionChangedException extends IOException {
        private static final long serialVersionUID = 1;
    }
}
