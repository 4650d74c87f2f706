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
        return executeQuery(
                client, createQuery(company), new CompanyQuery(List.of(company), CompanyKeys.DEFAULT_PAGE_SIZE, null));
    }

    /** Like {@link #lookupPage}, for the badge in private mode: the score and the redirect record. */
    static CompletableFuture<CompanyPage> lookupScore(FinchpostClient client, String company) {
        Hash partitionHash = CompanyId.parse(company).partitionHash();
        Query query = Query.of(
                CompanyKeys.createScoreRange(partitionHash), KeyRange.ofPoint(Redirect.createKey(partitionHash)));
        return executeQuery(client, query, new CompanyQuery(List.of(company), 0, null));
    }

    private static CompletableFuture<CompanyPage> executeQuery(
            FinchpostClient client, Query query, CompanyQuery leadingRanges) {
        var search = client.executeQuery(TreeId.DATA, query);
        var page = search.thenApply(result -> leadingRanges.extractPages(result).getFirst());
        var _ = page.whenComplete((_, _) -> search.cancel(true));
        return page;
    }
}
