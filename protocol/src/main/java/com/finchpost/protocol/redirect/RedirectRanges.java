package com.finchpost.protocol.redirect;

import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.RangeResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The part of a query that proves a {@link Resolution}. */
public final class RedirectRanges {
    private RedirectRanges() {}

    public static List<KeyRange> createRanges(List<String> companies) {
        return companies.stream()
                .map(company -> KeyRange.ofPoint(
                        Redirect.createKey(CompanyId.parse(company).partitionHash())))
                .toList();
    }

    /** Returns the values in the {@code results} of {@link #createRanges}, by company. */
    public static Map<String, String> extractValues(List<String> companies, List<RangeResult> results) {
        Map<String, String> valuesByCompany = new LinkedHashMap<>();
        for (int index = 0; index < companies.size(); index++) {
            String company = companies.get(index);
            results.get(index).findFirstValue().ifPresent(value -> valuesByCompany.put(company, value.toUtf8()));
        }
        return valuesByCompany;
    }
}
