package com.finchpost.client;

import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.redirect.Resolution;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The page of the company to which an address belongs. The resolution holds at the page's version.
 *
 * @param counts null without a filter, and while the origin has not indexed the company
 * @param redirects the values of the redirect records that were followed, by company
 */
public record ResolvedPage(
        Resolution resolution, CompanyPage page, @Nullable ReviewCounts counts, Map<String, String> redirects) {}
