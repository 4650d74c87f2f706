package com.finchpost.store.bulk;

import com.finchpost.files.LineErrors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reports one line of each company whose integer review ids would not sort newest first: they differ in length, or the
 * dates ascend with them more often than they descend. Not thread-safe.
 */
final class IdOrderDetector implements CompanyCheck {
    private final LineErrors errors;
    private final Predicate<String> comparesDates;
    private @Nullable ReviewOrder previous;
    private long previousLineNumber;
    private boolean hasSeveralLengths;

    /** The adjacent pairs with ascending dates, less those with descending ones. */
    private long dateTrend;

    private @Nullable String conflict;
    private long conflictLineNumber;

    /** @param comparesDates whether the date of the review with a given key counts */
    IdOrderDetector(LineErrors errors, Predicate<String> comparesDates) {
        this.errors = errors;
        this.comparesDates = comparesDates;
    }

    @Override
    public void checkRecord(ImportRecord record) {
        ReviewOrder review =
                hasSeveralLengths ? null : ReviewOrder.of(record.key().sortKey().toUtf8(), record.value());
        if (review == null || (previous != null && previous.key().equals(review.key()))) {
            return;
        }
        if (previous != null) {
            hasSeveralLengths = review.differsInLength(previous);
            dateTrend += comparesDates.test(review.key()) ? review.compareDates(previous) : 0;
            if (hasSeveralLengths || (conflict == null && dateTrend > 0)) {
                conflict = review.describeConflict(previous, "on line " + previousLineNumber);
                conflictLineNumber = record.lineNumber();
            }
        }
        previous = review;
        previousLineNumber = record.lineNumber();
    }

    @Override
    public void finishCompany() {
        if (hasSeveralLengths || dateTrend > 0) {
            errors.addError(conflictLineNumber, "line " + conflictLineNumber + ": " + conflict);
        }
    }
}
