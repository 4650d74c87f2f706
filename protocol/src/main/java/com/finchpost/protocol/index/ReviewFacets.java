package com.finchpost.protocol.index;

import com.finchpost.protocol.codec.Bytes;
import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * The properties by which a review is indexed and counted. Each is null if the review has no valid one.
 *
 * @param rating the nearest number of stars from 1 to 5
 * @param language a two-letter code in lower case
 */
public record ReviewFacets(
        @Nullable Integer rating, @Nullable String language) {
    public static final int MAX_RATING = 5;
    public static final ReviewFacets NONE = new ReviewFacets(null, null);
    static final String LANGUAGE_FORM = "a language tag with a two-letter code, such as de or pt-BR";

    private static final Pattern LANGUAGE_TAG = Pattern.compile("[A-Za-z]{2}([-_][A-Za-z0-9_-]*)?");
    /** The two-letter codes that ISO 639 has replaced. Android and old Java releases still produce some. */
    private static final Map<String, String> CODES_BY_DEPRECATED_CODE =
            Map.of("in", "id", "iw", "he", "ji", "yi", "jw", "jv", "mo", "ro");

    private static final Pattern OBJECT_START = Pattern.compile("[\\s\\uFEFF]*+\\{");

    /** Accepts exactly RFC 8259, as the TypeScript library does: no limit of the parser's own can reject a value. */
    private static final JsonFactory PARSER_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** Returns the facets of any value. */
    public static ReviewFacets parse(Bytes value) {
        return parse(value.toUtf8(), _ -> {});
    }

    /** Returns the facets in log format 5, which ignores an {@link ExportedRating} and keeps a deprecated language code. */
    public static ReviewFacets parseLiterally(Bytes value) {
        return parse(value.toUtf8(), /* isLiteral= */ true, _ -> {});
    }

    /** Also tells {@code problemListener} why a value that seems to have a rating or language is not indexed by it. */
    public static ReviewFacets parse(String value, Consumer<String> problemListener) {
        return parse(value, /* isLiteral= */ false, problemListener);
    }

    private static ReviewFacets parse(String value, boolean isLiteral, Consumer<String> problemListener) {
        if (!OBJECT_START.matcher(value).lookingAt()) {
            return NONE;
        }
        // A repeated member replaces the earlier one.
        Integer rating = null;
        String language = null;
        boolean hasRating = false;
        boolean hasLanguage = false;
        // The grammar allows an escaped lone surrogate, which Jackson rejects in a name. No facet has such a character.
        String json = value.replace("\\ud", "\\uF").replace("\\uD", "\\uF");
        try (JsonParser parser = PARSER_FACTORY.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                JsonToken token = parser.nextToken();
                if (name.equals("rating")) {
                    hasRating = token != JsonToken.VALUE_NULL;
                    rating = isLiteral && !token.isNumeric() ? null : roundRating(ExportedRating.readNumber(parser));
                } else if (name.equals("language")) {
                    hasLanguage = token != JsonToken.VALUE_NULL;
                    language = token == JsonToken.VALUE_STRING ? extractCode(parser.getString()) : null;
                }
                parser.skipChildren();
            }
            if (parser.nextToken() != null) {
                problemListener.accept("it has text after its JSON object");
                return NONE;
            }
        } catch (JacksonException _) {
            problemListener.accept("it is not valid JSON");
            return NONE;
        }
        if (hasRating && rating == null) {
            problemListener.accept("its rating is not a number from 0 to " + MAX_RATING);
        }
        if (hasLanguage && language == null) {
            problemListener.accept("its language is not " + LANGUAGE_FORM);
        }
        return new ReviewFacets(rating, isLiteral ? language : replaceDeprecatedCode(language));
    }

    public boolean hasDeprecatedLanguage() {
        return language != null && CODES_BY_DEPRECATED_CODE.containsKey(language);
    }

    /** Returns the facets of the filters, other than {@link ReviewFilter#ALL}, that match this review. Each has an index. */
    public List<ReviewFacets> listFilters() {
        if (rating == null && language == null) {
            return List.of();
        }
        return rating == null || language == null
                ? List.of(this)
                : List.of(new ReviewFacets(null, language), new ReviewFacets(rating, null), this);
    }

    static @Nullable String parseLanguage(String tag) {
        return replaceDeprecatedCode(extractCode(tag));
    }

    private static @Nullable String replaceDeprecatedCode(@Nullable String code) {
        return code == null ? null : CODES_BY_DEPRECATED_CODE.getOrDefault(code, code);
    }

    private static @Nullable String extractCode(String tag) {
        return LANGUAGE_TAG.matcher(tag).matches() ? Ascii.toLowerCase(tag.substring(0, 2)) : null;
    }

    private static @Nullable Integer roundRating(@Nullable Double rating) {
        return rating != null && rating >= 0 && rating <= MAX_RATING ? Math.max(1, (int) Math.round(rating)) : null;
    }
}
