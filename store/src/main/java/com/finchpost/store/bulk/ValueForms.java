package com.finchpost.store.bulk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyKeys;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Checks values against the forms that the extension displays; see docs/guides/moderator.md. */
public final class ValueForms {
    public static final String COVERS_SUBDOMAINS = "covers_subdomains";
    public static final String WARNING = "warning";
    public static final String REVIEW_COUNT = "review_count";
    private static final String RATING = "rating";

    private static final int MAX_RATING = 5;
    private static final Pattern DECIMAL = Pattern.compile("[0-9]+(\\.[0-9]+)?");
    private static final Pattern JSON_OR_FENCE = Pattern.compile("\\{|```|^\\s*\\[\\s*[\"\\]]");

    /** The start of an object, also in an array, a string, a fence, or the notation of Python or JavaScript. */
    private static final Pattern OBJECT_START =
            Pattern.compile("[\\s\\uFEFF]*+(```\\w*+\\s*+)?[\"\\[]?\\s*+\\{\\s*+(\\\\?[\"'}]|\\w++\\s*+[:=])");

    private static final int MAX_QUOTED_LENGTH = 80;
    private static final Pattern FILE_NAME = Pattern.compile("-|[@~./]\\S*[^.]|\\S+\\.[A-Za-z]{2,5}");
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\uFFFD&&[^\\t\\r\\n]]");

    private static final MemberType STRING = new MemberType("a string", JsonNode::isString);
    private static final MemberType RATING_NUMBER = new MemberType(
            "a number from 0 to " + MAX_RATING,
            node -> node.isNumber() && node.doubleValue() >= 0 && node.doubleValue() <= MAX_RATING);
    private static final Map<String, MemberType> REVIEW_MEMBERS = ImmutableMap.of(
            "author",
            STRING,
            RATING,
            RATING_NUMBER,
            "date",
            STRING,
            "title",
            STRING,
            "text",
            STRING,
            "language",
            STRING,
            "reply",
            STRING);
    private static final Map<String, MemberType> SCORE_MEMBERS = ImmutableMap.of(
            "name",
            STRING,
            RATING,
            RATING_NUMBER,
            REVIEW_COUNT,
            new MemberType(
                    "an integer of at least 0",
                    node -> node.isNumber() && node.canConvertToInt() && node.intValue() >= 0),
            COVERS_SUBDOMAINS,
            new MemberType("true or false", JsonNode::isBoolean),
            WARNING,
            STRING);

    private record MemberType(String description, Predicate<JsonNode> matcher) {}

    private ValueForms() {}

    /** Accepts the JSON form for {@code key}, or any plain text. Throws {@link IllegalArgumentException} naming the cause. */
    static void checkRecordValue(String key, String value) {
        if (!OBJECT_START.matcher(value).lookingAt()) {
            return;
        }
        if (key.equals(CompanyKeys.SCORE)) {
            checkScoreObject(value);
        } else if (key.startsWith(CompanyKeys.REVIEW_PREFIX)) {
            checkReviewObject(value);
        }
    }

    /** For a command's argument, whose plain text must also show no sign of a typing or quoting mistake. */
    public static void checkReview(String value) {
        checkArgument(!CONTROL.matcher(value).find(), "it has control or replacement characters; expected UTF-8 text");
        checkArgument(
                !FILE_NAME.matcher(value.strip()).matches(),
                "'%s' looks like a file name; use --file to read it",
                value);
        if (JSON_OR_FENCE.matcher(value).find()) {
            checkReviewObject(value);
        }
    }

    /** For a command's argument, whose plain text must be a rating. */
    public static void checkScore(String value) {
        if (JSON_OR_FENCE.matcher(value).find()) {
            checkScoreObject(value);
        } else {
            checkArgument(
                    DECIMAL.matcher(value.strip()).matches() && Double.parseDouble(value) <= MAX_RATING,
                    "found '%s'; expected a JSON object, or %s such as 4.3",
                    value,
                    RATING_NUMBER.description());
        }
    }

    /** Returns the members of a score as the extension reads them: a rating alone is one member, and other text has none. */
    public static ObjectNode readScoreMembers(@Nullable String score) {
        ObjectNode members = Json.MAPPER.createObjectNode();
        String text = Strings.nullToEmpty(score).strip();
        // JSON has no leading zeros.
        if (DECIMAL.matcher(text).matches()) {
            return members.put(RATING, new BigDecimal(text));
        }
        try {
            JsonNode parsed = Json.MAPPER
                    .reader()
                    .without(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readTree(text);
            if (parsed instanceof ObjectNode object) {
                return object;
            }
            return parsed.isNumber() ? members.set(RATING, parsed) : members;
        } catch (JacksonException _) {
            return members;
        }
    }

    private static void checkReviewObject(String value) {
        JsonNode review = parseObject(value, REVIEW_MEMBERS);
        checkArgument(
                review.hasNonNull(RATING) || !review.path("text").asString("").isBlank(),
                "it has neither rating nor text");
    }

    private static void checkScoreObject(String value) {
        checkArgument(parseObject(value, SCORE_MEMBERS).hasNonNull(RATING), "it has no rating");
    }

    private static JsonNode parseObject(String value, Map<String, MemberType> members) {
        // Jackson would skip a byte order mark, which the extension's parser does not.
        checkArgument(
                value.strip().startsWith("{"), "expected one JSON object, with no array, quotes or fence around it");
        JsonNode object = Json.decode(value.getBytes(UTF_8), JsonNode.class);
        object.forEachEntry((name, member) -> {
            MemberType type = members.get(name);
            checkArgument(type != null, "unknown member '%s'; expected one of %s", name, members.keySet());
            if (!member.isNull() && !type.matcher().test(member)) {
                throw new IllegalArgumentException("%s is %s; expected %s"
                        .formatted(
                                name, Ascii.truncate(member.toString(), MAX_QUOTED_LENGTH, "..."), type.description()));
            }
        });
        return object;
    }
}
