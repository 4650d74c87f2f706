package com.finchpost.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.state.CandidateAnswer;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.redirect.RedirectRanges;
import com.finchpost.protocol.redirect.Resolution;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

    /** How often a list that takes several queries is looked up, while its first pages expire or are overtaken. */
    private static final int MAX_ROUND_COUNT = 16;

    /** A repeated list must arrive before other lookups raise the floor again, so it sends this many queries at once. */
    private static final int MAX_CONCURRENT_BATCHES = 32;

    private interface BatchFetcher {
        /** Returns one or more consecutive batches, of which the first begins with the address at {@code startIndex}. */
        List<Batch> fetchFromIndex(int startIndex) throws IOException, InterruptedException;
    }

    private record Batch(List<ResolvedPage> pages, CandidateAnswer candidate) {
        long getVersion() {
            return candidate.answer().root().getVersion();
        }
    }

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

    /** The answers for a list that takes several batches are accepted together, when its pages are returned. */
    List<ResolvedPage> fetchPages(LookupExecutor executor) throws IOException, InterruptedException {
        List<Batch> batches = fetchBatches(index -> List.of(
                new Batch(fetchBatch(index, executor), executor.getLastOutcome().candidate())));
        boolean isFinal = batches.size() == 1;
        for (int roundCount = 1;
                !isFinal && !executor.tryAcceptAnswers(Lists.transform(batches, Batch::candidate));
                roundCount++) {
            if (roundCount == MAX_ROUND_COUNT) {
                throw new IOException(
                        "%d times, the first pages of %d addresses expired or were overtaken by concurrent lookups before the last arrived; look up fewer at a time"
                                .formatted(MAX_ROUND_COUNT, addresses.size()));
            }
            batches = fetchBatches(index -> fetchConcurrently(index, executor));
        }
        return batches.stream().flatMap(batch -> batch.pages().stream()).toList();
    }

    /** Returns the batches of all addresses, in ascending order of their versions. */
    private List<Batch> fetchBatches(BatchFetcher fetcher) throws IOException, InterruptedException {
        List<Batch> batches = new ArrayList<>();
        for (int index = 0, restartCount = 0; index < addresses.size(); ) {
            for (Batch batch : fetcher.fetchFromIndex(index)) {
                if (batches.isEmpty() || batches.getLast().getVersion() <= batch.getVersion()) {
                    batches.add(batch);
                    index += batch.pages().size();
                    continue;
                }
                if (++restartCount == MAX_RESTART_COUNT) {
                    throw new IOException("the version of the answers decreased %d times".formatted(MAX_RESTART_COUNT));
                }
                // The node with the higher version may be gone, so its batches are the ones to repeat.
                while (!batches.isEmpty() && batches.getLast().getVersion() > batch.getVersion()) {
                    index -= batches.removeLast().pages().size();
                }
                break;
            }
        }
        return batches;
    }

    /** A {@link BatchFetcher} of which no answer is final. */
    private List<Batch> fetchConcurrently(int startIndex, LookupExecutor executor)
            throws IOException, InterruptedException {
        List<AddressLookup> parts = new ArrayList<>();
        for (int index = startIndex; index < addresses.size() && parts.size() < MAX_CONCURRENT_BATCHES; ) {
            int endIndex = index
                    + resolveBatch(addresses.subList(index, addresses.size())).size();
            parts.add(new AddressLookup(
                    addresses.subList(index, endIndex), filter, reviewCount, cursor, redirectsByCompany));
            index = endIndex;
        }
        List<Batch> batches = executor.runConcurrently(Lists.transform(
                parts,
                part -> queries -> new Batch(
                        part.fetchBatch(0, (query, _) -> queries.executeQuery(query, _ -> false)),
                        queries.getLastOutcome().candidate())));
        // A new redirect record can displace a part's last addresses.
        int count = 1;
        while (count < batches.size()
                && batches.get(count - 1).pages().size()
                        == parts.get(count - 1).addresses.size()) {
            count++;
        }
        return batches.subList(0, count);
    }

    /** Returns the pages of as many addresses from {@code startIndex} as fit one query. An answer with all pages is final. */
    List<ResolvedPage> fetchBatch(int startIndex, QueryExecutor executor) throws IOException, InterruptedException {
        for (int restartCount = 1; ; restartCount++) {
            try {
                return fetchAssumedBatch(addresses.subList(startIndex, addresses.size()), executor);
            } catch (ResolutionChangedException e) {
                if (restartCount == MAX_RESTART_COUNT) {
                    throw new IOException(
                            "the aliases or rules of %s changed between each two of %d queries"
                                    .formatted(CompanyId.parse(addresses.get(startIndex)), MAX_RESTART_COUNT),
                            e);
                }
            }
        }
    }

    /** Resolves as many of the first {@code remaining} addresses as fit one query, by the known redirect records. */
    private List<Resolution> resolveBatch(List<String> remaining) {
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
        return resolutions;
    }

    private List<ResolvedPage> fetchAssumedBatch(List<String> remaining, QueryExecutor executor)
            throws IOException, InterruptedException {
        List<Resolution> resolutions = resolveBatch(remaining);
        QueryExecutor checkingExecutor =
                (query, isFinal) -> executeWithRedirects(query, isFinal, remaining, resolutions, executor);
        List<String> companies = Lists.transform(resolutions, Resolution::company);
        List<FilteredPage> pages;
        if (filter != null) {
            pages = List.of(
                    new FilteredLookup(companies.getFirst(), filter, reviewCount, cursor).fetchPage(checkingExecutor));
        } else {
            CompanyQuery query = new CompanyQuery(companies, reviewCount, cursor);
            pages = Lists.transform(
                    query.extractPages(checkingExecutor.executeQuery(query.getQuery(), _ -> true)),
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
            Query query,
            Predicate<QueryResult> isFinal,
            List<String> batch,
            List<Resolution> resolutions,
            QueryExecutor executor)
            throws IOException, InterruptedException {
        List<String> dependencies = resolutions.stream()
                .flatMap(resolution -> resolution.dependencies().stream())
                .distinct()
                .toList();
        List<KeyRange> ranges = new ArrayList<>(query.ranges());
        ranges.addAll(RedirectRanges.createRanges(dependencies));
        QueryResult answer = executor.executeQuery(
                new Query(ranges),
                candidate -> resolutions.size() == addresses.size()
                        && confirmsResolutions(extractRedirects(candidate, dependencies), batch, resolutions)
                        && isFinal.test(restrictAnswer(candidate, query)));
        Map<String, String> redirects = extractRedirects(answer, dependencies);
        dependencies.forEach(redirectsByCompany::remove);
        redirectsByCompany.putAll(redirects);
        if (!confirmsResolutions(redirects, batch, resolutions)) {
            throw new ResolutionChangedException();
        }
        return restrictAnswer(answer, query);
    }

    private static Map<String, String> extractRedirects(QueryResult answer, List<String> dependencies) {
        List<RangeResult> results = answer.results();
        return RedirectRanges.extractValues(
                dependencies, results.subList(results.size() - dependencies.size(), results.size()));
    }

    private static boolean confirmsResolutions(
            Map<String, String> redirects, List<String> batch, List<Resolution> resolutions) {
        return IntStream.range(0, resolutions.size())
                .allMatch(
                        index -> resolutions.get(index).equals(Resolution.resolveAddress(batch.get(index), redirects)));
    }

    /** Returns {@code answer} with only the results of {@code query}, whose ranges come first. */
    private static QueryResult restrictAnswer(QueryResult answer, Query query) {
        return new QueryResult(
                answer.root(),
                answer.results().subList(0, query.ranges().size()),
                answer.servedBy(),
                answer.timeSource(),
                answer.encodedAnswer());
    }

    private static final class ResolutionChangedException extends IOException {
        private static final long serialVersionUID = 1;
    }
}
