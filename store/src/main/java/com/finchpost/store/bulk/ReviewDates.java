package com.finchpost.store.bulk;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a review's free-form date as far as it is unambiguous, so that two dates can be compared. */
final class ReviewDates {
    /** Quotation marks inside a JSON string are escaped, so this matches no review's text. */
    private static final Pattern DATE_MEMBER = Pattern.compile("\"date\"\\s*:\\s*\"([^\"]{4,60})\"");

    private static final Pattern YEAR_FIRST =
            Pattern.compile("([0-9]{4})[-/. ]+([0-9]{1,2})[-/. ]+([0-9]{1,2})(?:[T ]([0-9]{2}:[0-9:]{2,5}))?");
    private static final Pattern COMPACT = Pattern.compile("([0-9]{4})([0-9]{2})([0-9]{2})(?![0-9])");
    private static final Pattern EPOCH_TIME = Pattern.compile("([0-9]{10})(?:[0-9]{3})?");
    private static final Pattern YEAR_LAST = Pattern.compile("([0-9]{1,2})([-/.]) ?([0-9]{1,2})[-/.] ?([0-9]{4})");
    private static final Pattern YEAR = Pattern.compile("\\b[0-9]{4}\\b");
    private static final Pattern DAY = Pattern.compile("(?<![0-9:])[0-9]{1,2}(?![0-9:])");
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final Pattern MONTH = Pattern.compile("(?i)\\b(" + String.join("|", MONTHS) + ")");

    private ReviewDates() {}

    /** Returns the part of {@code value} that {@link #readDate} reads. */
    static String extractDateMember(String value) {
        Matcher member = DATE_MEMBER.matcher(value);
        return member.find() ? member.group() : "";
    }

    /** Returns the date of the review {@code value} as a prefix of {@code 2026-11-30T23:59:59}: 03/04/2026 yields only 2026. */
    static @Nullable String readDate(String value) {
        Matcher member = DATE_MEMBER.matcher(value);
        return member.find() ? normalizeDate(member.group(1).replace("\\/", "/").strip()) : null;
    }

    private static @Nullable String normalizeDate(String text) {
        Matcher match = YEAR_FIRST.matcher(text);
        if (match.lookingAt()) {
            String time = match.group(4) == null ? "" : "T" + match.group(4);
            return formatDate(match.group(1), match.group(2), match.group(3)) + time;
        }
        if (match.usePattern(COMPACT).lookingAt()) {
            return formatDate(match.group(1), match.group(2), match.group(3));
        }
        if (match.usePattern(EPOCH_TIME).matches()) {
            return Instant.ofEpochSecond(Long.parseLong(match.group(1))).toString();
        }
        if (match.usePattern(YEAR_LAST).lookingAt()) {
            if (match.group(2).equals(".") || Integer.parseInt(match.group(1)) > MONTHS.size()) {
                return formatDate(match.group(4), match.group(3), match.group(1));
            }
            return Integer.parseInt(match.group(3)) > MONTHS.size()
                    ? formatDate(match.group(4), match.group(1), match.group(3))
                    : match.group(4);
        }
        if (!match.usePattern(YEAR).find(0)) {
            return null;
        }
        Matcher month = MONTH.matcher(text);
        Matcher day = DAY.matcher(text);
        return month.find() && day.find()
                ? formatDate(
                        match.group(),
                        Integer.toString(MONTHS.indexOf(Ascii.toLowerCase(month.group())) + 1),
                        day.group())
                : match.group();
    }

    private static String formatDate(String year, String month, String day) {
        return year + "-" + Strings.padStart(month, 2, '0') + "-" + Strings.padStart(day, 2, '0');
    }
}
