package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "review", description = "Add, correct and take down reviews.", subcommands = SpreadCommand.class)
public final class ReviewCommand extends EditCommand {
    private static final String ID_DESCRIPTION =
            "The review's key as 'finchpost lookup' shows it; 'review/' is optional.";

    @Command(name = "add", description = "Add a review, by default as the company's newest.")
    void addReview(
            @Mixin ReviewEditOptions edit,
            @ArgGroup(multiplicity = "1") ReviewValue value,
            @Option(names = "--id", paramLabel = "ID", description = "The new review's id. Lower ids are shown first.")
                    @Nullable
                    String id,
            @Option(names = "--allow-reused-id", description = "Accept a removed review or company, to reinstate it.")
                    boolean allowReusedId)
            throws IOException, InterruptedException {
        String review = edit.checkReview(value.readValue());
        String key = id != null ? edit.parseKey(id) : edit.createNewestKey();
        if (AscendingIds.isConvertedText(key)) {
            try (RecordClient client = edit.admin.openRecordClient()) {
                client.requireTextIdForms();
            }
        }
        commitTransaction(
                edit.admin,
                edit.createTransaction(edit.createPut(key, review), false),
                "Added " + key + " to " + edit.getCompany(),
                allowReusedId ? Set.of() : Guard.DEFAULTS,
                id != null
                        ? "repeat it, which adds no second copy"
                        : "to add no second copy, repeat it with --id "
                                + key.substring(CompanyKeys.REVIEW_PREFIX.length()) + " and without --ascending-ids");
    }

    @Command(name = "correct", description = "Replace an existing review.")
    void correctReview(
            @Mixin ReviewEditOptions edit,
            @ArgGroup(multiplicity = "1") ReviewValue value,
            @Parameters(index = "1", paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException, InterruptedException {
        String key = edit.parseKey(id);
        commitTransaction(
                edit.admin,
                edit.createTransaction(edit.createPut(key, edit.checkReview(value.readValue())), true),
                "Corrected " + key + " of " + edit.getCompany());
    }

    @Command(name = "takedown", description = "Remove a review.")
    void removeReview(
            @Mixin ReviewEditOptions edit,
            @Parameters(index = "1", paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException, InterruptedException {
        String key = edit.parseKey(id);
        commitTransaction(
                edit.admin,
                edit.createTransaction(Operation.ofDelete(edit.getCompany().toString(), key), true),
                "Removed " + key + " of " + edit.getCompany());
    }

    @Command(
            name = "takedown-company",
            description = "Remove a company's score and all its reviews. Subdomains are separate companies.")
    void removeCompany(
            @Mixin AdminOptions admin,
            @Mixin TakedownOptions takedown,
            @Mixin ReasonOption reason,
            @Option(names = "--allow-merged-companies", description = "Treat a URL with a path as its host.")
                    boolean allowPath,
            @Parameters(paramLabel = "COMPANY") String input)
            throws IOException, InterruptedException {
        CompanyId company = allowPath ? CompanyId.parse(input) : InputRules.DEFAULT.parseCompany(input);
        RecordApi.CompanySummary current = admin.fetchCompany(company);
        checkArgument(
                current.recordCount() > 0, "%s had no score or review; check the spelling and the subdomain", company);
        String records = "every record of %s (%d reviews, %s)"
                .formatted(company, current.reviewCount(), current.score() == null ? "no score" : "the score");
        takedown.confirmTakedown(current.recordCount(), records);
        commitTransaction(
                admin, reason.addReason(Transaction.of(Operation.ofDeleteCompany(input))), "Removed " + records);
    }
}
