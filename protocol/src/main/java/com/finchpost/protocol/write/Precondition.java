package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.tree.RecordKey;
import org.jspecify.annotations.Nullable;

/** A condition on one record before a transaction applies: whether it {@code exists}, or its exact {@code value}. */
public record Precondition(
        String company,
        String key,
        @Nullable Boolean exists,
        @Nullable String value) {
    public Precondition {
        checkArgument((exists == null) != (value == null), "a precondition needs exactly one of exists and value");
    }

    public RecordKey toRecordKey() {
        return CompanyKeys.parseKey(company, key);
    }
}
