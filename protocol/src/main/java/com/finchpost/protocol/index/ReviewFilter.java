package com.finchpost.protocol.index;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/**
 * Selects reviews. A null component matches every review.
 *
 * @param rating 1 to 5 stars
 * @param language a two-letter code. The constructor reduces a language tag to it: {@code DE-at} becomes {@code de}
 */
public record ReviewFilter(
        @Nullable Integer rating, @Nullable String language) {
    public static final ReviewFilter ALL = new ReviewFilter(null, null);

    public ReviewFilter {
        checkArgument(
                rating == null || (rating >= 1 && rating <= ReviewFacets.MAX_RATING),
                "rating is %s; expected 1 to %s",
                rating,
                ReviewFacets.MAX_RATING);
        if (language != null) {
            String code = ReviewFacets.parseLanguage(language);
            checkArgument(code != null, "language is '%s'; expected %s", language, ReviewFacets.LANGUAGE_FORM);
            language = code;
        }
    }

    public boolean matchesReview(ReviewFacets facets) {
        return (rating == null || rating.equals(facets.rating()))
                && (language == null || language.equals(facets.language()));
    }
}
