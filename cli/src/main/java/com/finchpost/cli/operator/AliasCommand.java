package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.write.Guard;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "alias", description = "Give a company further host names.")
public final class AliasCommand extends EditCommand {
    @Command(
            name = "add",
            description = "Make lookups of ALIAS show COMPANY. ALIAS must have no score, review or seller.")
    void addAlias(
            @Mixin AdminOptions admin,
            @Mixin ReasonOption reason,
            @Option(names = "--allow-reused-id", description = "Accept an ALIAS that was taken down as a company.")
                    boolean allowReusedId,
            @Parameters(index = "0", paramLabel = "ALIAS", description = "A host name, or a seller as MARKETPLACE~ID.")
                    String aliasInput,
            @Parameters(index = "1", paramLabel = "COMPANY", description = "The name that has the records.")
                    String targetInput)
            throws IOException, InterruptedException {
        RedirectEdit alias;
        RedirectEdit target;
        try (RecordClient client = admin.openRecordClient()) {
            alias = RedirectEdit.fetchRecord(client, aliasInput);
            target = RedirectEdit.fetchRecord(client, targetInput);
            checkAlias(client, alias, target);
            if (client.fetchCompany(target.company()).recordCount() == 0) {
                printNotice(target.company() + " has no records yet; check its spelling");
            }
        }
        commitTransaction(
                admin,
                alias.createTransaction(new Redirect.Alias(target.company().toString()), reason),
                "%s is an alias of %s".formatted(alias.company(), target.company()),
                allowReusedId ? Set.of() : Guard.DEFAULTS,
                "repeat it");
    }

    @Command(name = "remove", description = "Make ALIAS a company of its own again.")
    void removeAlias(
            @Mixin AdminOptions admin, @Mixin ReasonOption reason, @Parameters(paramLabel = "ALIAS") String input)
            throws IOException, InterruptedException {
        RedirectEdit alias;
        try (RecordClient client = admin.openRecordClient()) {
            alias = RedirectEdit.fetchRecord(client, input);
        }
        checkArgument(
                alias.decodeValue() instanceof Redirect.Alias
                        || Strings.nullToEmpty(alias.storedValue()).startsWith(Redirect.SUSPENDED_PREFIX),
                "%s is not an alias",
                alias.company());
        commitTransaction(admin, alias.createTransaction(null, reason), "Removed the alias " + alias.company());
    }

    @Command(name = "list", description = "Print 'ALIAS COMPANY' for each alias, or for those that involve NAME.")
    void listAliases(@Mixin AdminOptions admin, @Parameters(arity = "0..1", paramLabel = "NAME") @Nullable String name)
            throws IOException, InterruptedException {
        try (RecordClient client = admin.openRecordClient()) {
            client.listAliases(name == null ? null : CompanyId.parse(name)).stream()
                    .sorted(Comparator.comparing(RecordApi.AliasEntry::target)
                            .thenComparing(RecordApi.AliasEntry::alias))
                    .forEach(this::printAlias);
        }
    }

    private void printAlias(RecordApi.AliasEntry entry) {
        getOutput().println(entry.alias() + " " + entry.target());
        if (entry.hiddenSeller() != null) {
            printNotice("no page shows %s; move the records of each seller of %s to the same id under %s"
                    .formatted(entry.hiddenSeller(), entry.alias(), entry.target()));
        }
    }

    /** Names the cause of a refusal. The origin decides, at the transaction's position in the log. */
    private static void checkAlias(RecordClient client, RedirectEdit alias, RedirectEdit target)
            throws IOException, InterruptedException {
        CompanyId name = alias.company();
        checkArgument(!name.partitionHash().equals(target.company().partitionHash()), "both arguments denote %s", name);
        if (target.decodeValue() instanceof Redirect.Alias(String company)) {
            throw new IllegalArgumentException("%s is itself an alias of %s".formatted(target.company(), company));
        }
        checkArgument(
                !(alias.decodeValue() instanceof Redirect.Marketplace),
                "%s has seller rules; remove them first with 'finchpost marketplace remove'",
                name);
        if (alias.decodeValue() == null) {
            List<RecordApi.AliasEntry> ownAliases = client.listAliases(name);
            if (!ownAliases.isEmpty()) {
                throw new IllegalArgumentException("%s has %d aliases, such as %s; give them the new target first"
                        .formatted(
                                name, ownAliases.size(), ownAliases.getFirst().alias()));
            }
            int recordCount = client.fetchCompany(name).recordCount();
            checkArgument(
                    recordCount == 0,
                    "%s has %s records, which the alias would hide; move them to %s first, or swap the arguments",
                    name,
                    recordCount,
                    target.company());
        }
    }
}
