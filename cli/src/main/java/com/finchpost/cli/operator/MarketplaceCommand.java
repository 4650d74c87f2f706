package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.redirect.SellerRule;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "marketplace",
        description = "Set the URL rules that make a marketplace's sellers companies of their own.")
public final class MarketplaceCommand extends EditCommand {
    private static final Pattern URL_START = Pattern.compile("[^/?]*(://|\\.)");
    private static final Pattern NON_ASCII = Pattern.compile("\\P{ASCII}+");

    @Command(name = "set", description = "Replace the rules of HOST. A seller's records belong to HOST~ID.")
    void setRules(
            @Mixin AdminOptions admin,
            @Mixin ReasonOption reason,
            @Parameters(index = "0", paramLabel = "HOST") String host,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "RULE",
                            description =
                                    "Such as '/stores/{seller}', '/*/shop/{seller}' or '/profile?id={seller}'. The first match applies.")
                    List<String> patterns)
            throws IOException, InterruptedException {
        RedirectEdit edit = fetchMarketplace(admin, host);
        var marketplace = new Redirect.Marketplace(patterns.stream()
                .map(pattern -> parseRule(pattern.strip(), edit.company()))
                .toList());
        Redirect.checkRules(marketplace.encode());
        commitTransaction(admin, edit.createTransaction(marketplace, reason), "Set the rules of " + edit.company());
    }

    @Command(name = "remove", description = "Remove the rules of HOST. Its sellers keep their records.")
    void removeRules(
            @Mixin AdminOptions admin, @Mixin ReasonOption reason, @Parameters(paramLabel = "HOST") String host)
            throws IOException, InterruptedException {
        RedirectEdit edit = fetchMarketplace(admin, host);
        checkArgument(edit.decodeValue() != null, "%s has no rules", edit.company());
        commitTransaction(admin, edit.createTransaction(null, reason), "Removed the rules of " + edit.company());
    }

    @Command(name = "show", description = "Print the rules of HOST, one per line.")
    void showRules(@Mixin AdminOptions admin, @Parameters(paramLabel = "HOST") String host)
            throws IOException, InterruptedException {
        if (fetchMarketplace(admin, host).decodeValue() instanceof Redirect.Marketplace(List<SellerRule> rules)) {
            rules.forEach(rule -> getOutput().println(rule.pattern()));
            try {
                Redirect.checkRules(new Redirect.Marketplace(rules).encode());
            } catch (IllegalArgumentException e) {
                printNotice(String.valueOf(e.getMessage()));
            }
        }
    }

    /** Also accepts a URL of the marketplace as an address bar shows it, in which {@code {seller}} replaces the id. */
    private static SellerRule parseRule(String input, CompanyId marketplace) {
        String pattern = input;
        if (URL_START.matcher(input).lookingAt()) {
            checkArgument(
                    CompanyHost.hashCompany(input).equals(marketplace.partitionHash()),
                    "rule '%s' is not a URL of %s",
                    input,
                    marketplace);
            pattern = CompanyHost.extractPath(input);
        }
        pattern = NON_ASCII.matcher(pattern).replaceAll(match -> URLEncoder.encode(match.group(), UTF_8));
        return new SellerRule(pattern.startsWith("?") ? "/" + pattern : pattern);
    }

    private static RedirectEdit fetchMarketplace(AdminOptions admin, String host)
            throws IOException, InterruptedException {
        try (RecordClient client = admin.openRecordClient()) {
            RedirectEdit edit = RedirectEdit.fetchRecord(client, host);
            String name = edit.company().toString();
            checkArgument(
                    !SellerName.isSeller(name) && name.length() <= SellerName.MAX_HOST_LENGTH,
                    "'%s' is not a host name of at most %s characters",
                    name,
                    SellerName.MAX_HOST_LENGTH);
            if (edit.decodeValue() instanceof Redirect.Alias(String target)) {
                throw new IllegalArgumentException("%s is an alias, and has the rules of %s".formatted(name, target));
            }
            return edit;
        }
    }
}
