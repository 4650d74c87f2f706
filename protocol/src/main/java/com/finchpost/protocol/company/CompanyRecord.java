package com.finchpost.protocol.company;

import com.finchpost.protocol.tree.Mutation;

/** One line of {@code records.jsonl}. */
public record CompanyRecord(String company, String key, String value) {
    /** Normalises the company and checks every limit, or throws {@link IllegalArgumentException} naming the cause. */
    public Mutation.Put toMutation() {
        return new Mutation.Put(CompanyKeys.parseKey(company, key), CompanyKeys.encodeText("value", value));
    }
}
