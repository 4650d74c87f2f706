package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.store.bulk.ReviewOrder;
import com.google.common.base.Strings;
import java.math.BigInteger;
import java.util.stream.Stream;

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

    /**
     * Returns a key that sorts before {@code newestKey}. It always ends in the inverted time, so that it differs from the
     * key of every removed review. The prefix is the one that leaves the most room for newer ids from other writers.
     */
    static String createNewestKey(String newestKey, long nowMillis) {
        String newestId = newestKey.substring(CompanyKeys.REVIEW_PREFIX.length());
        String sharedPrefix = newestId.replaceFirst("(?<=-)[0-9]{13}$", "");
        // The time alone would also sort before the integer ids that a database assigns later.
        boolean hasIntegerIds =
                ReviewOrder.hasIntegerId(CompanyKeys.REVIEW_PREFIX + sharedPrefix.replaceFirst("-$", ""));
        return Stream.of(hasIntegerIds ? sharedPrefix : "", sharedPrefix, decrementId(newestId) + "-", "0-", "+")
                .map(prefix -> CompanyKeys.REVIEW_PREFIX + prefix + (MAX_TIME_ID - nowMillis))
                .filter(key -> key.compareTo(newestKey) < 0)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "no id can be derived that sorts before '" + newestKey + "'; give one with --id"));
    }

    /** Returns the integer or converted id before {@code id} with the same length, or {@code id} if there is none. */
    private static String decrementId(String id) {
        if (AscendingIds.isConvertedText(CompanyKeys.REVIEW_PREFIX + id)) {
            return AscendingIds.decrementConvertedText(CompanyKeys.REVIEW_PREFIX + id)
                    .substring(CompanyKeys.REVIEW_PREFIX.length());
        }
        return id.matches("0*[1-9][0-9]*")
                ? Strings.padStart(new BigInteger(id).subtract(BigInteger.ONE).toString(), id.length(), '0')
                : id;
    }
}
