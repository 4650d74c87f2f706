package com.finchpost.harness.load.check;

import static java.util.Objects.requireNonNull;

import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.write.Operation;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replays one company's edits. Concurrent requests that write one key in one version have no known order, so a key has
 * a set of possible record digests, in which an empty element is a deletion, or a review that the filter omits.
 */
final class CompanyModel {
    private final NavigableMap<String, Collection<OptionalInt>> reviews = new TreeMap<>();
    private final ReviewFilter filter;
    private Collection<OptionalInt> scores;

    /** Loads the imported reviews that can reach the first page after {@code removalCount} of them have left it. */
    private CompanyModel(Dataset dataset, int rank, ReviewFilter filter, long removalCount) {
        this.filter = filter;
        scores = List.of(digestRecord(CompanyKeys.SCORE, dataset.getScore(rank)));
        int reviewCount = dataset.getReviewCount(rank);
        for (int index = 0;
                index < reviewCount && reviews.size() < CompanyKeys.DEFAULT_PAGE_SIZE + removalCount;
                index++) {
            String key = Dataset.getReviewKey(index);
            OptionalInt digest = digestRecord(key, dataset.getReview(rank, index));
            if (digest.isPresent()) {
                reviews.put(key, List.of(digest));
            }
        }
    }

    static int digestImportedPage(Dataset dataset, int rank, ReviewFilter filter) {
        return new CompanyModel(dataset, rank, filter, 0)
                .listPageDigests()
                .iterator()
                .next();
    }

    /** Returns the possible page digests from each version on that changes the company, and from 0 for the import. */
    static NavigableMap<Long, Set<Integer>> replayEdits(
            Dataset dataset, int rank, ReviewFilter filter, List<WrittenEdit> acknowledged) {
        long removalCount = acknowledged.stream()
                .map(edit -> dataset.getEdit(edit.editIndex()))
                .filter(edit -> !isShown(filter, requireNonNull(edit.key()), edit.value()))
                .count();
        CompanyModel model = new CompanyModel(dataset, rank, filter, removalCount);
        NavigableMap<Long, Set<Integer>> digestsByVersion = new TreeMap<>();
        digestsByVersion.put(0L, model.listPageDigests());
        acknowledged.stream()
                .sorted(Comparator.comparingLong(WrittenEdit::editIndex))
                .collect(Collectors.groupingBy(WrittenEdit::version, TreeMap::new, Collectors.toList()))
                .forEach((version, edits) -> {
                    model.applyVersion(dataset, edits);
                    digestsByVersion.put(version, model.listPageDigests());
                });
        return digestsByVersion;
    }

    private void applyVersion(Dataset dataset, List<WrittenEdit> edits) {
        Table<String, Long, OptionalInt> lastWriteByKeyAndRequest = HashBasedTable.create();
        for (WrittenEdit edit : edits) {
            Operation operation = dataset.getEdit(edit.editIndex());
            String key = requireNonNull(operation.key());
            lastWriteByKeyAndRequest.put(key, edit.requestId(), digestRecord(key, operation.value()));
        }
        lastWriteByKeyAndRequest.rowMap().forEach((key, writes) -> {
            if (key.equals(CompanyKeys.SCORE)) {
                scores = writes.values();
            } else {
                reviews.put(key, writes.values());
            }
        });
    }

    private OptionalInt digestRecord(String key, @Nullable String value) {
        return isShown(filter, key, value)
                ? OptionalInt.of(PageDigest.digestRecord(key, requireNonNull(value)))
                : OptionalInt.empty();
    }

    /** Relies on the format of {@link Dataset}, whose reviews have no language, and not on the product's parser. */
    private static boolean isShown(ReviewFilter filter, String key, @Nullable String value) {
        return value != null
                && (key.equals(CompanyKeys.SCORE)
                        || (filter.language() == null
                                && (filter.rating() == null || value.contains("\"rating\":" + filter.rating() + ","))));
    }

    private Set<Integer> listPageDigests() {
        Set<Integer> digests = new HashSet<>();
        for (OptionalInt score : scores) {
            int prefix =
                    score.isPresent() ? PageDigest.appendRecord(PageDigest.EMPTY, score.getAsInt()) : PageDigest.EMPTY;
            collectDigests(prefix, "", CompanyKeys.DEFAULT_PAGE_SIZE, digests);
        }
        return digests;
    }

    private void collectDigests(int prefixDigest, String previousKey, int remainingCount, Set<Integer> digests) {
        var next = reviews.higherEntry(previousKey);
        if (next == null || remainingCount == 0) {
            digests.add(prefixDigest);
            return;
        }
        for (OptionalInt review : next.getValue()) {
            if (review.isPresent()) {
                int digest = PageDigest.appendRecord(prefixDigest, review.getAsInt());
                collectDigests(digest, next.getKey(), remainingCount - 1, digests);
            } else {
                collectDigests(prefixDigest, next.getKey(), remainingCount, digests);
            }
        }
    }
}
