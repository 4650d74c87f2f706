package com.finchpost.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.checker.Event;
import com.finchpost.checker.Value;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reviews with a rating and a language. The history gets their facets from here, and not from the origin's parser. */
final class ReviewValues {
    private static final List<String> LANGUAGES = List.of("de", "en");
    private static final Pattern REVIEW_START =
            Pattern.compile("\\{\"rating\":(?:([1-5])|null),\"language\":(?:\"([a-z]{2})\"|null),");

    private ReviewValues() {}

    /** {@code variant} selects the rating and the language. Each may be absent, and some reviews are plain text. */
    static String formatReview(String text, int variant) {
        int rating = variant % 6;
        int languageIndex = variant / 6 % (LANGUAGES.size() + 1);
        return variant % 7 == 0
                ? text
                : "{\"rating\":%s,\"language\":%s,\"text\":\"%s\"}"
                        .formatted(
                                rating == 0 ? "null" : Integer.toString(rating),
                                languageIndex == LANGUAGES.size() ? "null" : '"' + LANGUAGES.get(languageIndex) + '"',
                                text);
    }

    static Optional<Event.Facets> findFacets(String value) {
        Matcher matcher = REVIEW_START.matcher(value);
        return matcher.lookingAt()
                ? Optional.of(new Event.Facets(
                        Value.of(value.getBytes(UTF_8)).digest(),
                        matcher.group(1) == null ? 0 : Integer.parseInt(matcher.group(1)),
                        matcher.group(2) == null ? "" : matcher.group(2)))
                : Optional.empty();
    }

    /** Returns the facets of an index key: a rating, a language or both. */
    static String drawFilter(RandomGenerator random) {
        int rating = random.nextInt(6);
        boolean hasLanguage = rating == 0 || random.nextBoolean();
        return (char) rating + (hasLanguage ? LANGUAGES.get(random.nextInt(LANGUAGES.size())) : "\0\0");
    }
}
