package com.finchpost.protocol.company;

import static com.google.common.base.Preconditions.checkArgument;

import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.jdk.StringDeserializer;

/** Reads {@code company} or its alias {@code company_hash}. Duplicate detection misses an object that has both. */
public final class CompanyMemberDeserializer extends StringDeserializer {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context) {
        String company = super.deserialize(parser, context);
        // The enclosing object has no current value until its record is constructed.
        if (parser.currentValue() instanceof String earlier) {
            CompanyId parsed = CompanyId.parse(company);
            checkArgument(
                    parsed.partitionHash().equals(CompanyId.parse(earlier).partitionHash()),
                    "company and company_hash denote different companies");
            return parsed.name() == null ? earlier : company;
        }
        parser.assignCurrentValue(company);
        return company;
    }
}
