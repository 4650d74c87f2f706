package com.finchpost.store.bulk;

import com.finchpost.files.LineErrors;
import com.finchpost.protocol.company.CompanyId;
import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;

/**
 * Finds lines that normalisation would merge into one company although they seem to describe two: {@code www.HOST} and
 * {@code HOST} with the same key. Records must arrive in order. Not thread-safe.
 */
final class MergeDetector implements CompanyCheck {
    private final LineErrors errors;
    private @Nullable ImportRecord previous;

    MergeDetector(LineErrors errors) {
        this.errors = errors;
    }

    @Override
    public void checkRecord(ImportRecord record) {
        if (previous != null
                && previous.key().equals(record.key())
                && !previous.alias().equals(record.alias())) {
            reportMerge(previous, record);
        }
        previous = record;
    }

    private void reportMerge(ImportRecord record, ImportRecord other) {
        errors.addError(
                record.lineNumber(),
                "line %d: '%s' and '%s' on line %d would be merged into one company (--allow-merged-companies accepts it)"
                        .formatted(
                                record.lineNumber(), formatCompany(record), formatCompany(other), other.lineNumber()));
    }

    private static String formatCompany(ImportRecord record) {
        return record.alias().isEmpty()
                ? new CompanyId(record.key().partitionHash(), Strings.emptyToNull(record.name())).toString()
                : record.alias();
    }
}
