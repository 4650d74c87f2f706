package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyMemberDeserializer;
import com.finchpost.protocol.tree.RecordKey;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/** A condition on one record before a transaction applies: whether it {@code exists}, or its exact {@code value}. */
public record Precondition(
        @JsonAlias("company_hash") @JsonDeserialize(using = CompanyMemberDeserializer.class)
        String company,

        String key,
        @Nullable Boolean exists,
        @Nullable String value) {
    public Precondition {
        checkArgument((exists == null) != (value == null), "a precondition needs exactly one of exists and value");
    }

    /** Returns what is the case if this precondition is not met. */
    public String describeFailure() {
        String record = "'" + key + "' of " + CompanyId.parse(company);
        if (exists == null) {
            return record + " does not have the expected value";
        }
        return exists ? CompanyId.parse(company) + " has no '" + key + "'" : record + " already exists";
    }

    public RecordKey toRecordKey() {
        return CompanyKeys.parseKey(company, key);
    }
}
