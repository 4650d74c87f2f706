package com.finchpost.protocol.redirect;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The value of a company's {@code redirect} record: {@code alias COMPANY} or {@code sellers RULE...}. Decoding is part of
 * the log format, so it uses no Unicode table.
 */
public sealed interface Redirect {
    /** Sorts before the reviews, so the proof of a first page already shows its absence. */
    String KEY = "redirect";

    Bytes SORT_KEY = Bytes.ofUtf8(KEY);

    /** Precedes an alias that the origin has disabled, which makes it a value that lookups ignore. */
    String SUSPENDED_PREFIX = "suspended ";

    String encode();

    static RecordKey createKey(Hash company) {
        return new RecordKey(company, SORT_KEY);
    }

    /** Returns null for an absent or malformed value, which an earlier release may have stored under this key. */
    static @Nullable Redirect decode(@Nullable String value) {
        try {
            return value == null ? null : parse(value);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Throws {@link IllegalArgumentException} naming the cause, unless {@code value} is one that lookups follow. */
    static void checkValue(String value) {
        if (parse(value) instanceof Alias(String target)) {
            String normalized = CompanyId.parse(target).toString();
            checkArgument(target.equals(normalized), "alias target '%s' must be spelled '%s'", target, normalized);
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code value} has a rule that would miss its sellers. Lookups accept such rules. */
    static void checkRules(String value) {
        if (decode(value) instanceof Marketplace marketplace) {
            marketplace.rules().forEach(marketplace::checkRule);
        }
    }

    /** Returns whether {@code value} is meant as a redirect. The write API stores any other value unchecked. */
    static boolean hasKeyword(String value) {
        return value.startsWith(Alias.PREFIX) || value.startsWith(Marketplace.PREFIX);
    }

    private static Redirect parse(String value) {
        checkArgument(hasKeyword(value), "expected 'alias COMPANY' or 'sellers RULE...'");
        if (value.startsWith(Alias.PREFIX)) {
            return new Alias(value.substring(Alias.PREFIX.length()));
        }
        return new Marketplace(Splitter.on(' ')
                .splitToStream(value.substring(Marketplace.PREFIX.length()))
                .limit(Marketplace.MAX_RULE_COUNT + 1)
                .map(SellerRule::new)
                .toList());
    }

    /** The company is another name of {@code target}, and has no other record. */
    record Alias(String target) implements Redirect {
        private static final String PREFIX = "alias ";
        /** The dot excludes a partition hash, which a client could not display. */
        private static final Pattern NAME =
                Pattern.compile("(?=.{1,255}\\z)[a-z0-9_-]++\\.[a-z0-9._-]++(~[a-z0-9._%-]++)?");

        public Alias {
            checkArgument(
                    NAME.matcher(target).matches(),
                    "alias target '%s' is not a normalised host name with a dot, or a seller's name",
                    Ascii.truncate(target, 300, "..."));
        }

        @Override
        public String encode() {
            return PREFIX + target;
        }
    }

    /** The pages that match one of {@code rules} belong to sellers. The first matching rule applies. */
    record Marketplace(List<SellerRule> rules) implements Redirect {
        private static final String PREFIX = "sellers ";
        private static final int MAX_RULE_COUNT = 32;

        public Marketplace {
            rules = List.copyOf(rules);
            checkArgument(!rules.isEmpty() && rules.size() <= MAX_RULE_COUNT, "expected 1 to %s rules", MAX_RULE_COUNT);
        }

        /** Returns the name of the seller at {@code path}, which is a URL's part after its authority, or null. */
        public @Nullable String findSeller(String marketplace, String path) {
            if (marketplace.length() > SellerName.MAX_HOST_LENGTH || SellerName.isSeller(marketplace)) {
                return null;
            }
            UrlPath url = UrlPath.parse(path);
            return rules.stream()
                    .map(rule -> rule.findSellerId(url))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .map(id -> SellerName.createName(marketplace, id))
                    .orElse(null);
        }

        /** As a URL, a rule stands for all its pages, so the first match must find its placeholder there. */
        private void checkRule(SellerRule rule) {
            checkArgument(
                    !rule.hasPartialWildcard(),
                    "rule '%s' has a '*' that is not a whole segment or value; percent-encode a literal one",
                    rule.pattern());
            UrlPath url = UrlPath.parse(rule.pattern());
            checkArgument(
                    SellerRule.PLACEHOLDER.equals(rule.findSellerId(url)),
                    "rule '%s' matches no URL; expected {seller} in a segment, or in the value of a parameter that occurs once",
                    rule.pattern());
            SellerRule firstMatch = rules.stream()
                    .filter(other -> other.findSellerId(url) != null)
                    .findFirst()
                    .orElse(rule);
            checkArgument(
                    SellerRule.PLACEHOLDER.equals(firstMatch.findSellerId(url)),
                    "rule '%s' is unreachable, because '%s' finds another seller in its URLs; put it before that rule",
                    rule.pattern(),
                    firstMatch.pattern());
        }

        @Override
        public String encode() {
            return rules.stream().map(SellerRule::pattern).collect(Collectors.joining(" ", PREFIX, ""));
        }
    }
}
