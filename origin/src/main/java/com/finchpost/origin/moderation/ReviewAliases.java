package com.finchpost.origin.moderation;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps a review's key between an alias and its target. If a host is an alias, each of its sellers is an alias of the
 * target's seller with the same id. Part of the log format.
 */
public final class ReviewAliases {
    private ReviewAliases() {}

    /**
     * Returns the review's key at the target, if the company of {@code key} is an alias or the seller of one.
     *
     * @param valueReader returns a record's value, or null
     */
    public static Optional<RecordKey> resolveAlias(
            StoreReader names, RecordKey key, Function<RecordKey, @Nullable Bytes> valueReader) {
        if (!TransactionRemovals.isReview(key)) {
            return Optional.empty();
        }
        Hash company = key.partitionHash();
        String seller = findSellerName(names, company);
        Bytes hostRedirect = seller == null ? null : valueReader.apply(Redirect.createKey(hashHost(seller)));
        if (seller != null
                && hostRedirect != null
                && Redirect.decode(hostRedirect.toUtf8()) instanceof Redirect.Alias(String host)
                && !SellerName.isSeller(host)) {
            company = hashWithHost(seller, host);
        }
        Bytes redirect = valueReader.apply(Redirect.createKey(company));
        Hash target = redirect == null ? null : AliasKeys.findTarget(redirect);
        return Optional.of(new RecordKey(target == null ? company : target, key.sortKey()))
                .filter(resolved -> !resolved.equals(key));
    }

    /**
     * Returns the keys that {@link #resolveAlias} maps to {@code key}.
     *
     * @param aliases returns the companies whose redirect record has the given target
     */
    public static List<RecordKey> listAliasKeys(StoreReader names, RecordKey key, Function<Hash, Set<Hash>> aliases) {
        if (!TransactionRemovals.isReview(key)) {
            return List.of();
        }
        List<Hash> companies = new ArrayList<>();
        addAliasSellers(names, key.partitionHash(), aliases, companies);
        for (Hash alias : aliases.apply(key.partitionHash())) {
            companies.add(alias);
            addAliasSellers(names, alias, aliases, companies);
        }
        return companies.stream()
                .map(company -> new RecordKey(company, key.sortKey()))
                .toList();
    }

    /** If {@code company} is a seller, adds the seller with its id at each alias of its host to {@code output}. */
    private static void addAliasSellers(
            StoreReader names, Hash company, Function<Hash, Set<Hash>> aliases, List<Hash> output) {
        String seller = findSellerName(names, company);
        if (seller == null) {
            return;
        }
        for (Hash alias : aliases.apply(hashHost(seller))) {
            String host = CompanyNames.findCompany(names, alias).name();
            if (host != null && !SellerName.isSeller(host)) {
                output.add(hashWithHost(seller, host));
            }
        }
    }

    private static @Nullable String findSellerName(StoreReader names, Hash company) {
        String name = CompanyNames.findCompany(names, company).name();
        return name != null && SellerName.isSeller(name) ? name : null;
    }

    private static Hash hashHost(String seller) {
        return RecordKey.hashPartition(SellerName.extractHost(seller));
    }

    private static Hash hashWithHost(String seller, String host) {
        return RecordKey.hashPartition(host + seller.substring(seller.indexOf(SellerName.SEPARATOR)));
    }
}
