package com.finchpost.harness.load;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.CompanyQuery;
import com.finchpost.client.FinchpostClient;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.TreeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The extension's lookup of a registrable domain. Mirrors cache by query, so a model that sent another one would warm
 * other entries than real browsers read. {@code test-vectors/extension-queries.json} keeps the two equal.
 */
final class ExtensionLookup {
    private ExtensionLookup() {}

    /** Returns the ranges of the score, the first page and the counts. The page starts at the redirect record, which generated companies lack. */
    static Query createQuery(String company) {
        Hash partitionHash = CompanyId.parse(company).partitionHash();
        KeyRange reviews = CompanyKeys.createReviewRange(partitionHash, CompanyKeys.DEFAULT_PAGE_SIZE);
        return Query.of(
                CompanyKeys.createScoreRange(partitionHash),
                new KeyRange(partitionHash, Redirect.SORT_KEY, reviews.high(), reviews.limit()),
                KeyRange.ofPoint(IndexKeys.createSummaryKey(partitionHash)));
    }

    /** Any completion of the result, such as by a timeout, ends the search. */
    static CompletableFuture<CompanyPage> lookupPage(FinchpostClient client, String company) {
        var leadingRanges = new CompanyQuery(List.of(company), CompanyKeys.DEFAULT_PAGE_SIZE, null);
        var search = client.executeQuery(TreeId.DATA, createQuery(company));
        var page = search.thenApply(result -> leadingRanges.extractPages(result).getFirst());
        var _ = page.whenComplete((_, _) -> search.cancel(true));
        return page;
    }
}
