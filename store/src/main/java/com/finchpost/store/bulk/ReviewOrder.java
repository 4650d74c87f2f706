package com.finchpost.store.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyKeys;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What shows whether a review with an integer id sorts as its writer meant: its key, and any date of its value. */
public record ReviewOrder(String key, @Nullable String date) {
    /** Excludes the inverted times that {@code review add} generates, which stand beside ids of any length. */
    private static final Pattern INTEGER_REVIEW_KEY =
            Pattern.compile(CompanyKeys.REVIEW_PREFIX + "(?![5-8][0-9]{12}$)[0-9]+");

    /** Quotation marks inside a JSON string are escaped, so this matches no review's text. */
    private static final Pattern DATE_MEMBER =
            Pattern.compile("\"date\"\\s*:\\s*\"([0-9]{4}-[0-9]{2}-[0-9]{2}[0-9T: ]{0,9})");

    /** Returns null unless {@code key} is that of a review with an integer id. */
    public static @Nullable ReviewOrder of(String key, Bytes value) {
        if (!hasIntegerId(key)) {
            return null;
        }
        Matcher date = DATE_MEMBER.matcher(new String(value.array(), ISO_8859_1));
        return new ReviewOrder(key, date.find() ? date.group(1) : null);
    }

    /** Returns the part of {@code value} that {@link #of} reads. */
    public static String extractDateMember(String value) {
        Matcher date = DATE_MEMBER.matcher(value);
        return date.find() ? date.group() : "";
    }

    public static boolean hasIntegerId(String key) {
        return INTEGER_REVIEW_KEY.matcher(key).matches();
    }

    /** Returns 1 if this review is newer than {@code other}, -1 if it is older, and 0 if the dates do not tell. */
    public int compareDates(ReviewOrder other) {
        return date == null || other.date == null ? 0 : Integer.signum(date.compareTo(other.date));
    }

    public boolean differsInLength(ReviewOrder other) {
        return key.length() != other.key.length();
    }

    /** Describes the effect, given that this review and {@code other} sort wrongly. */
    public String describeConflict(ReviewOrder other, String otherLocation) {
        return "'%s' and '%s' %s would sort %s (--ascending-ids converts database ids; --allow-unordered-ids keeps them)"
                .formatted(key, other.key, otherLocation, differsInLength(other) ? "as text" : "oldest first");
    }
}
