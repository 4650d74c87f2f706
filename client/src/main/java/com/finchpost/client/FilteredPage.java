package com.finchpost.client;

import com.finchpost.protocol.index.ReviewCounts;
import org.jspecify.annotations.Nullable;

/**
 * A page of the reviews that match a filter, and the counts of all the company's reviews at the same version.
 *
 * @param page its cursor continues with the same filter
 * @param counts null only for a lookup of all reviews, while the origin has not indexed the company
 */
public record FilteredPage(CompanyPage page, @Nullable ReviewCounts counts) {}
