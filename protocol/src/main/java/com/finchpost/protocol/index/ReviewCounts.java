package com.finchpost.protocol.index;

import static com.google.common.collect.ImmutableSortedSet.toImmutableSortedSet;
import static java.util.Comparator.naturalOrder;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The number of a company's reviews with each combination of rating and language, including those without either. */
public record ReviewCounts(ImmutableMultiset<ReviewFacets> facets) {
    public static ReviewCounts of(Iterable<ReviewFacets> facets) {
        return new ReviewCounts(ImmutableMultiset.copyOf(facets));
    }

    public int countReviews(ReviewFilter filter) {
        return facets.elementSet().stream()
                .filter(filter::matchesReview)
                .mapToInt(facets::count)
                .sum();
    }

    /** Returns the counts for 1 to 5 stars, in {@code language} or, for null, in all. */
    public List<Integer> computeHistogram(@Nullable String language) {
        return IntStream.rangeClosed(1, ReviewFacets.MAX_RATING)
                .mapToObj(rating -> countReviews(new ReviewFilter(rating, language)))
                .toList();
    }

    public ImmutableSortedSet<String> listLanguages() {
        return facets.elementSet().stream()
                .map(ReviewFacets::language)
                .filter(Objects::nonNull)
                .collect(toImmutableSortedSet(naturalOrder()));
    }
}
