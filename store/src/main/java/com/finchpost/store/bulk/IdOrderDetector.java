package com.finchpost.store.bulk;

import com.finchpost.files.LineErrors;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reports one line of each company whose review ids would not sort newest first: they {@linkplain ReviewOrder#differsInForm
 * differ in form}, or the dates ascend in over a third of the adjacent pairs. Random ids have half, and a late approval
 * causes one. Not thread-safe.
 */
final class IdOrderDetector implements CompanyCheck {
    private static final int MAX_DATE_TREND = 1;

    /** Converted ids have their database's order, which the late approvals of a small company do not refute. */
    private static final int MAX_CONVERTED_DATE_TREND = 20;

    private final LineErrors errors;
    private final Predicate<String> isConverted;
    private final Map<ReviewOrder.IdForm, Review> previousByForm = new EnumMap<>(ReviewOrder.IdForm.class);
    private @Nullable Review previousDated;
    private String previousKey = "";
    private boolean hasSeveralForms;
    private boolean hasConvertedId;

    /** Twice the adjacent pairs with ascending dates, less those with descending ones. */
    private long dateTrend;

    private @Nullable Conflict conflict;

    private record Review(ReviewOrder order, long lineNumber) {}

    private record Conflict(Review review, Review previous) {}

    /** @param isConverted whether a key is the result of {@code --ascending-ids} */
    IdOrderDetector(LineErrors errors, Predicate<String> isConverted) {
        this.errors = errors;
        this.isConverted = isConverted;
    }

    @Override
    public void checkRecord(ImportRecord record) {
        String key = record.key().sortKey().toUtf8();
        ReviewOrder order = hasSeveralForms || key.equals(previousKey) ? null : ReviewOrder.of(key, record.value());
        previousKey = key;
        if (order != null) {
            Review review = new Review(order, record.lineNumber());
            hasConvertedId = hasConvertedId || isConverted.test(key);
            compareDates(review);
            compareForms(review);
        }
    }

    @Override
    public void finishCompany() {
        if (conflict != null
                && (hasSeveralForms || dateTrend > (hasConvertedId ? MAX_CONVERTED_DATE_TREND : MAX_DATE_TREND))) {
            long lineNumber = conflict.review().lineNumber();
            Review previous = conflict.previous();
            errors.addError(
                    lineNumber,
                    "line " + lineNumber + ": "
                            + conflict.review()
                                    .order()
                                    .describeConflict(previous.order(), "on line " + previous.lineNumber()));
        }
    }

    private void compareDates(Review review) {
        if (review.order().date() == null) {
            return;
        }
        if (previousDated != null) {
            int comparison = review.order().compareDates(previousDated.order());
            dateTrend += comparison > 0 ? 2 : comparison;
            if (comparison > 0 && conflict == null) {
                conflict = new Conflict(review, previousDated);
            }
        }
        previousDated = review;
    }

    private void compareForms(Review review) {
        ReviewOrder.IdForm form = ReviewOrder.classifyId(review.order().key());
        previousByForm.forEach((previousForm, previous) -> {
            if (review.order().differsInForm(form, previous.order(), previousForm)) {
                hasSeveralForms = true;
                conflict = new Conflict(review, previous);
            }
        });
        previousByForm.put(form, review);
    }
}
