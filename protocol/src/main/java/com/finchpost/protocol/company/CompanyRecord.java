package com.finchpost.protocol.company;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import tools.jackson.databind.annotation.JsonDeserialize;

/** One line of {@code records.jsonl}. {@code company} is a {@link CompanyId}. */
public record CompanyRecord(
        @JsonAlias("company_hash") @JsonDeserialize(using = CompanyMemberDeserializer.class)
        String company,

        String key,
        String value) {
    /** Normalises the company and checks every limit, or throws {@link IllegalArgumentException} naming the cause. */
    public Mutation.Put toMutation() {
        if (key.equals(Redirect.KEY) && Redirect.hasKeyword(value)) {
            Redirect.checkValue(value);
        }
        return new Mutation.Put(CompanyKeys.parseKey(company, key), CompanyKeys.encodeText("value", value));
    }
}
