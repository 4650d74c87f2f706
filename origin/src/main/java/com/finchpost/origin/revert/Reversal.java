package com.finchpost.origin.revert;

import com.finchpost.protocol.company.CompanyId;
import org.jspecify.annotations.Nullable;

/**
 * A record that differs from its value before the reverted edits. A null value is an absent record.
 *
 * @param laterEdit the last edit that forbids restoring {@code earlierValue}; null if there is none
 * @param isCopyEdited whether {@code laterEdit} changed the same review in another company, to or from which it had moved
 */
public record Reversal(
        CompanyId company,
        String key,
        @Nullable String earlierValue,
        @Nullable String currentValue,
        @Nullable Edit laterEdit,
        boolean isCopyEdited) {
    /** Another edit of a record. {@code sequence} orders the edits of one replay. */
    public record Edit(long sequence, long version, String credential) {}
}
