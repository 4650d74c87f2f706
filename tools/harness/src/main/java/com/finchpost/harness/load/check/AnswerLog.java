package com.finchpost.harness.load.check;

import com.finchpost.client.CompanyPage;
import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.index.ReviewFilter;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The distinct pages that one generator received. Recording costs one checksum. Thread-safe. */
public final class AnswerLog {
    private record PageId(int rank, int digest) {}

    private record VersionRange(long first, long last) {
        VersionRange mergeRange(VersionRange other) {
            return new VersionRange(Math.min(first, other.first), Math.max(last, other.last));
        }
    }

    private final Map<PageId, VersionRange> versionsByPage = new ConcurrentHashMap<>();

    /** Records the score and first page of the company at {@code rank}. */
    public void recordAnswer(int rank, CompanyPage page) {
        versionsByPage.merge(
                new PageId(rank, PageDigest.digestPage(page)),
                new VersionRange(page.version(), page.version()),
                VersionRange::mergeRange);
    }

    public StoredAnswers compact(Dataset dataset, long editLimit) {
        return compact(dataset, editLimit, ReviewFilter.ALL);
    }

    /**
     * Drops the pages that equal the import and that no edit below {@code editLimit} can have changed.
     *
     * @param filter that of every recorded page
     */
    public StoredAnswers compact(Dataset dataset, long editLimit, ReviewFilter filter) {
        Set<Integer> editedRanks = LongStream.range(0, editLimit)
                .parallel()
                .mapToObj(dataset::getEditedRank)
                .collect(Collectors.toSet());
        Map<Integer, Integer> importedDigests = new ConcurrentHashMap<>();
        return StoredAnswers.of(
                editLimit,
                filter,
                versionsByPage.entrySet().parallelStream()
                        .map(entry -> {
                            int importedDigest = importedDigests.computeIfAbsent(
                                    entry.getKey().rank(),
                                    rank -> CompanyModel.digestImportedPage(dataset, rank, filter));
                            return new Observation(
                                    entry.getKey().rank(),
                                    entry.getKey().digest() ^ importedDigest,
                                    entry.getValue().first(),
                                    entry.getValue().last());
                        })
                        .filter(seen -> seen.digestDifference() != 0 || editedRanks.contains(seen.rank()))
                        .sorted(Comparator.comparingInt(Observation::rank).thenComparingLong(Observation::firstVersion))
                        .toList());
    }
}
