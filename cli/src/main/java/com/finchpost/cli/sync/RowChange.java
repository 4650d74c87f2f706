package com.finchpost.cli.sync;

import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.store.bulk.InputRules;
import org.jspecify.annotations.Nullable;

/**
 * What the database has for one address.
 *
 * @param value null if no published row has this address, or if there is an {@code error}
 * @param error why the row cannot be sent, which leaves the stored record as it is
 */
record RowChange(
        RecordAddress address,
        @Nullable String value,
        @Nullable String error) {
    static final String CONFLICT_ERROR = "several rows with different values have this company and key";

    static RowChange ofAbsence(RecordAddress address) {
        return new RowChange(address, null, null);
    }

    /** Applies the checks of {@code finchpost write}. */
    static RowChange ofRow(RecordAddress address, String value) {
        if (address.error() != null) {
            return new RowChange(address, null, address.error());
        }
        try {
            var _ = new CompanyRecord(address.company().formatHash(), address.key(), value).toMutation();
            InputRules.DEFAULT.checkValue(address.key(), value);
            return new RowChange(address, value, null);
        } catch (IllegalArgumentException e) {
            return new RowChange(address, null, describeError(e));
        }
    }

    /** Omits the advice on options of other commands. */
    static String describeError(IllegalArgumentException exception) {
        return String.valueOf(exception.getMessage())
                .replaceFirst(" \\(--allow-[a-z-]+ accepts it\\)$|(, as|; omit) --ascending-ids.*$", "");
    }

    boolean isAbsence() {
        return value == null && error == null;
    }

    boolean isScore() {
        return address.key().equals(CompanyKeys.SCORE);
    }
}
