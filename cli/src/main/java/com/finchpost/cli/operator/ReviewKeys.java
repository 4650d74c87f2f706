package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.CompanyKeys;
import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;

/** Review keys, whose ids ascend from newest to oldest. */
final class ReviewKeys {
    private static final long MAX_TIME_ID = 9_999_999_999_999L;

    private ReviewKeys() {}

    /** Accepts a pasted id with or without its prefix. */
    static String parseKey(String id) {
        String key = CompanyKeys.REVIEW_PREFIX + id.strip().replaceFirst("(?i)^" + CompanyKeys.REVIEW_PREFIX, "");
        checkArgument(!key.equals(CompanyKeys.REVIEW_PREFIX), "the review id is empty");
        return key;
    }

    /** Returns a key that sorts before {@code newestKey}: the inverted time, or else the preceding number. */
    static String createNewestKey(@Nullable String newestKey, long nowMillis) {
        String timeKey = CompanyKeys.REVIEW_PREFIX + (MAX_TIME_ID - nowMillis);
        if (newestKey == null || timeKey.compareTo(newestKey) < 0) {
            return timeKey;
        }
        String id = newestKey.substring(CompanyKeys.REVIEW_PREFIX.length());
        checkArgument(
                id.matches("[0-9]{1,18}") && Long.parseLong(id) > 0,
                "no id can be derived that sorts before '%s'; give one with --id",
                newestKey);
        return CompanyKeys.REVIEW_PREFIX + Strings.padStart(Long.toString(Long.parseLong(id) - 1), id.length(), '0');
    }
}
