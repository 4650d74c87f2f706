package com.finchpost.protocol.redirect;

import com.finchpost.protocol.company.SellerName;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import java.util.List;

/**
 * The non-empty segments and query values of a URL.
 *
 * @param segments still encoded, because only a literal semicolon starts a path parameter
 * @param valuesByParameter results of {@link SellerName#decodeComponent}
 */
record UrlPath(List<String> segments, ImmutableSetMultimap<String, String> valuesByParameter) {
    /** Parses the part of a URL after its authority, in linear time. */
    static UrlPath parse(String path) {
        List<String> parts = Splitter.on('?')
                .limit(2)
                .splitToList(Splitter.on('#').split(path).iterator().next());
        ImmutableSetMultimap.Builder<String, String> values = ImmutableSetMultimap.builder();
        for (String parameter : Splitter.on('&').split(parts.size() > 1 ? parts.getLast() : "")) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(parameter.replace('+', ' '));
            if (pair.size() > 1 && !pair.getLast().isEmpty()) {
                values.put(SellerName.decodeComponent(pair.getFirst()), SellerName.decodeComponent(pair.getLast()));
            }
        }
        return new UrlPath(
                Splitter.on(CharMatcher.anyOf("/\\")).omitEmptyStrings().splitToList(parts.getFirst()), values.build());
    }
}
