package com.finchpost.store.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyKeys;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What shows whether a review sorts as its writer meant: its key, and any {@linkplain ReviewDates date} of its value. */
public record ReviewOrder(String key, @Nullable String date) {
    private static final Pattern INTEGER_KEY = Pattern.compile(CompanyKeys.REVIEW_PREFIX + "[0-9]+");
    private static final Pattern GENERATED_KEY = Pattern.compile(CompanyKeys.REVIEW_PREFIX + "(.*[-+])?[5-8][0-9]{12}");

    enum IdForm {
        /** Ends in an inverted time, like the ids of {@code review add}, which stand beside ids of any form. */
        GENERATED,
        INTEGER,
        CONVERTED_TEXT,
        TEXT
    }

    /** Returns null unless {@code key} is that of a review. */
    public static @Nullable ReviewOrder of(String key, Bytes value) {
        return key.startsWith(CompanyKeys.REVIEW_PREFIX)
                ? new ReviewOrder(key, ReviewDates.readDate(new String(value.array(), ISO_8859_1)))
                : null;
    }

    /** Returns the part of {@code value} that {@link #of} reads. */
    public static String extractDateMember(String value) {
        return ReviewDates.extractDateMember(value);
    }

    public static boolean hasIntegerId(String key) {
        return classifyId(key) == IdForm.INTEGER;
    }

    static IdForm classifyId(String key) {
        if (GENERATED_KEY.matcher(key).matches()) {
            return IdForm.GENERATED;
        }
        if (INTEGER_KEY.matcher(key).matches()) {
            return IdForm.INTEGER;
        }
        return AscendingIds.isConvertedText(key) ? IdForm.CONVERTED_TEXT : IdForm.TEXT;
    }

    /** Returns 1 if this review is newer than {@code other}, -1 if it is older, and 0 if the dates do not tell. */
    public int compareDates(ReviewOrder other) {
        if (date == null || other.date == null) {
            return 0;
        }
        int length = Math.min(date.length(), other.date.length());
        return Integer.signum(date.substring(0, length).compareTo(other.date.substring(0, length)));
    }

    /** Returns whether the ids are integers of different lengths, or only one is a converted text id. */
    public boolean differsInForm(ReviewOrder other) {
        return differsInForm(classifyId(key), other, classifyId(other.key));
    }

    boolean differsInForm(IdForm form, ReviewOrder other, IdForm otherForm) {
        if (form == IdForm.GENERATED || otherForm == IdForm.GENERATED) {
            return false;
        }
        return form == otherForm
                ? form == IdForm.INTEGER && key.length() != other.key.length()
                : form == IdForm.CONVERTED_TEXT || otherForm == IdForm.CONVERTED_TEXT;
    }

    /** Describes the effect, given that this review and {@code other} sort wrongly. */
    public String describeConflict(ReviewOrder other, String otherLocation) {
        return "'%s' and '%s' %s would sort %s (--ascending-ids converts ids that grow over time, and random ids need a prefix that decreases with time; --allow-unordered-ids keeps them)"
                .formatted(key, other.key, otherLocation, differsInForm(other) ? "as text" : "oldest first");
    }
}
