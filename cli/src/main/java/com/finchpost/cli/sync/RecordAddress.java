package com.finchpost.cli.sync;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.admin.RecordApi;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.bulk.InputRules;
import com.google.common.base.Ascii;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where the network stores a row.
 *
 * @param error why it cannot, in which case {@code company} and {@code key} only identify the row in reports
 */
record RecordAddress(
        CompanyId company, String key, @Nullable String error) {
    private static final InputRules RULES = new InputRules(false, false, false, false, false, true);
    private static final int MAX_REPORTED_LENGTH = 300;
    private static final long MAX_EPOCH_SECOND = 9_999_999_999L;

    /** Every connection has the time zone UTC. */
    private static final Pattern TIMESTAMP =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)(?: ([\\d:]{8})[.\\d]*(?:\\+00)?)?");

    static RecordAddress ofScore(String host) {
        return parseAddress(host, CompanyKeys.SCORE, () -> CompanyKeys.SCORE);
    }

    static RecordAddress ofReview(String host, RowKey.Review review) {
        String key = CompanyKeys.REVIEW_PREFIX + review.id();
        String createdAt = review.createdAt();
        return parseAddress(
                host, key, () -> createdAt == null ? RULES.convertKey(key) : formatTimeKey(createdAt, review.id()));
    }

    RecordApi.CompanyKey toCompanyKey() {
        return new RecordApi.CompanyKey(company.formatHash(), key);
    }

    private static RecordAddress parseAddress(String host, String reportedKey, Supplier<String> keySupplier) {
        try {
            CompanyId company = RULES.parseCompany(host);
            String key = keySupplier.get();
            RULES.checkPut(company, key);
            var _ = CompanyKeys.parseKey(company, key);
            return new RecordAddress(company, key, null);
        } catch (IllegalArgumentException e) {
            return new RecordAddress(
                    new CompanyId(
                            RecordKey.hashPartition("invalid " + host),
                            Ascii.truncate(host, MAX_REPORTED_LENGTH, "...")),
                    Ascii.truncate(reportedKey, MAX_REPORTED_LENGTH, "..."),
                    RowChange.describeError(e));
        }
    }

    /** The form that docs/moderator.md gives for ids without an order. */
    private static String formatTimeKey(String createdAt, String id) {
        Matcher parts = TIMESTAMP.matcher(createdAt);
        long epochSecond = parts.matches()
                ? LocalDateTime.parse(parts.group(1) + "T" + (parts.group(2) == null ? "00:00" : parts.group(2)))
                        .toEpochSecond(ZoneOffset.UTC)
                : -1;
        checkArgument(
                epochSecond >= 0 && epochSecond <= MAX_EPOCH_SECOND,
                "created_at is '%s'; expected a time from 1970 to 2286",
                createdAt);
        return String.format(Locale.ROOT, "%s%010d-%s", CompanyKeys.REVIEW_PREFIX, MAX_EPOCH_SECOND - epochSecond, id);
    }
}
