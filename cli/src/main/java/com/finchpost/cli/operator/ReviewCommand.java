package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.write.WriteClient;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "review", description = "Add, correct and take down reviews.", subcommands = SpreadCommand.class)
public final class ReviewCommand extends PrintingCommand {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SPELLING_CHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final String ID_DESCRIPTION =
            "The review's key as 'finchpost lookup' shows it; 'review/' is optional.";

    @Command(name = "add", description = "Add a review, by default as the company's newest.")
    void addReview(
            @Mixin ReviewEditOptions edit,
            @ArgGroup(multiplicity = "1") ReviewValue value,
            @Option(names = "--id", paramLabel = "ID", description = "The new review's id. Lower ids are shown first.")
                    @Nullable
                    String id)
            throws Exception {
        String text = value.readValue();
        String key = id != null
                ? ReviewKeys.parseKey(id)
                : ReviewKeys.createNewestKey(
                        lookupCompany(edit.admin, edit.company, LOOKUP_TIMEOUT).reviews().stream()
                                .map(CompanyPage.Review::key)
                                .findFirst()
                                .orElse(null),
                        System.currentTimeMillis());
        commitTransaction(
                edit.admin,
                edit.createTransaction(Operation.ofPut(edit.company, key, text), false),
                "Added " + key,
                key + " already exists");
    }

    @Command(name = "correct", description = "Replace an existing review.")
    void correctReview(
            @Mixin ReviewEditOptions edit,
            @ArgGroup(multiplicity = "1") ReviewValue value,
            @Parameters(index = "1", paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws Exception {
        String key = ReviewKeys.parseKey(id);
        commitTransaction(
                edit.admin,
                edit.createTransaction(Operation.ofPut(edit.company, key, value.readValue()), true),
                "Corrected " + key,
                edit.company + " has no " + key);
    }

    @Command(name = "takedown", description = "Remove a review.")
    void removeReview(
            @Mixin ReviewEditOptions edit,
            @Parameters(index = "1", paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws Exception {
        String key = ReviewKeys.parseKey(id);
        commitTransaction(
                edit.admin,
                edit.createTransaction(Operation.ofDelete(edit.company, key), true),
                "Removed " + key,
                edit.company + " has no " + key);
    }

    @Command(
            name = "takedown-company",
            description = "Remove a company's score and all its reviews. Subdomains are separate companies.")
    void removeCompany(@Mixin AdminOptions admin, @Parameters(paramLabel = "COMPANY") String company) throws Exception {
        String host = CompanyHost.normalize(company);
        // Only a spelling check, which must not prevent the removal: it lags by the root delay, and the origin can shed
        // it.
        CompanyPage page;
        try {
            page = lookupCompany(admin, host, SPELLING_CHECK_TIMEOUT);
        } catch (IOException | ExecutionException | TimeoutException _) {
            page = null;
        }
        commitTransaction(
                admin, Transaction.of(Operation.ofDeleteCompany(host)), "Removed every record of " + host, "");
        checkArgument(
                page == null || page.score() != null || !page.reviews().isEmpty(),
                "%s had no score or review; check the spelling and the subdomain",
                host);
    }

    private void commitTransaction(
            AdminOptions admin, Transaction transaction, String confirmation, String preconditionFailure)
            throws IOException, InterruptedException {
        WriteResult result;
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client =
                        WriteClient.create(admin.readConfig(), eventLoops, WriteClient.DEFAULT_RETRY_DURATION)) {
            result = client.writeTransactions(List.of(transaction)).getFirst();
        }
        String reason = requireNonNullElse(result.reason(), "");
        switch (result.outcome()) {
            case ACKNOWLEDGED ->
                getOutput()
                        .printf(
                                "%s in version %d.%nFollow it with: finchpost review spread --config %s %2$d%n",
                                confirmation, result.version(), admin.file);
            case REFUSED ->
                throw new IllegalArgumentException(
                        (reason.startsWith("preconditions") ? preconditionFailure : reason) + "; nothing was changed");
            case UNKNOWN ->
                throw new IOException(
                        "the edit may or may not apply; look the company up before you repeat it: " + reason);
        }
    }

    private static CompanyPage lookupCompany(AdminOptions admin, String company, Duration timeout) throws Exception {
        ClientConfig network = admin.fetchOverview().toClientConfig();
        try (FinchpostClient client = FinchpostClient.builder(network.withNodes(network.origins(), List.of()))
                .inMemoryState()
                .build()) {
            return client.lookupCompany(company, 1).get(timeout.toSeconds(), TimeUnit.SECONDS);
        }
    }
}
