package com.finchpost.protocol.redirect;

import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The company to which an address belongs.
 *
 * @param requested the address's normalised host, seller name or partition hash
 * @param owner {@code requested}, or the target of its alias
 * @param seller the seller that {@code owner}'s rules find in the address, if any
 * @param company whose records apply: {@code owner}, {@code seller} or the target of the seller's alias
 * @param dependencies the companies whose {@link Redirect} record or its absence determines this result
 */
public record Resolution(
        String requested, String owner, @Nullable String seller, String company, List<String> dependencies) {
    public static final int MAX_DEPENDENCY_COUNT = 3;

    /**
     * Resolves a host name, URL or seller name, or throws {@link IllegalArgumentException}. An alias of an alias, which the
     * origin refuses, is not followed.
     *
     * @param redirectsByCompany record values; a company without an entry has no record
     */
    public static Resolution resolveAddress(String address, Map<String, String> redirectsByCompany) {
        String requested = CompanyId.parse(address).toString();
        String owner = followAlias(requested, redirectsByCompany);
        Set<String> dependencies = new LinkedHashSet<>(List.of(requested, owner));
        String seller = Redirect.decode(redirectsByCompany.get(owner)) instanceof Redirect.Marketplace marketplace
                ? marketplace.findSeller(owner, CompanyHost.extractPath(address))
                : null;
        if (seller == null) {
            return new Resolution(requested, owner, null, owner, List.copyOf(dependencies));
        }
        dependencies.add(seller);
        return new Resolution(
                requested, owner, seller, followAlias(seller, redirectsByCompany), List.copyOf(dependencies));
    }

    private static String followAlias(String company, Map<String, String> redirectsByCompany) {
        return Redirect.decode(redirectsByCompany.get(company)) instanceof Redirect.Alias(String target)
                ? target
                : company;
    }
}
