package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyMemberDeserializer;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.tree.Mutation;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/** One step of a transaction. {@link #toMutation} validates it. */
public record Operation(
        Kind op,

        @JsonAlias("company_hash") @JsonDeserialize(using = CompanyMemberDeserializer.class)
        String company,

        @Nullable String key,
        @Nullable String value) {
    public enum Kind {
        PUT,
        DELETE,
        @JsonAlias("delete-company")
        DELETE_COMPANY
    }

    public static Operation ofPut(String company, String key, String value) {
        return new Operation(Kind.PUT, company, key, value);
    }

    public static Operation ofDelete(String company, String key) {
        return new Operation(Kind.DELETE, company, key, null);
    }

    public static Operation ofDeleteCompany(String company) {
        return new Operation(Kind.DELETE_COMPANY, company, null, null);
    }

    /** Throws {@link IllegalArgumentException} naming the invalid member. A delete's {@code value} is ignored. */
    public Mutation toMutation() {
        return switch (op) {
            case PUT ->
                new CompanyRecord(company, requireMember("key", key), requireMember("value", value)).toMutation();
            case DELETE -> new Mutation.Delete(CompanyKeys.parseKey(company, requireMember("key", key)));
            case DELETE_COMPANY -> {
                checkArgument(key == null, "delete_company takes no key; use delete to remove one record");
                yield new Mutation.DeletePartition(CompanyId.parse(company).partitionHash());
            }
        };
    }

    private String requireMember(String name, @Nullable String member) {
        if (member == null) {
            throw new IllegalArgumentException(op.name().toLowerCase(Locale.ROOT) + " needs a " + name);
        }
        return member;
    }
}
