package com.finchpost.store.bulk;

import com.finchpost.files.LineErrors;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;

/**
 * Finds lines that normalisation would merge into one company although they seem to describe two: two spellings of
 * a host with the same key, if their values differ or only one has {@code www.}.
 * Records must arrive in order. Not thread-safe.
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
                && !previous.alias().equals(record.alias())
                && (!previous.value().equals(record.value()) || hasWwwPrefix(previous) != hasWwwPrefix(record))) {
            reportMerge(previous, record);
        }
        previous = record;
    }

    private static boolean hasWwwPrefix(ImportRecord record) {
        return !CompanyHost.extractRemovedPrefix(record.alias()).isEmpty();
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
