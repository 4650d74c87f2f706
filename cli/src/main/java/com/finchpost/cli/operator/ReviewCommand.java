package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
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
        changeReview(
                edit,
                edit.createPut(key, edit.checkReview(value.readValue())),
                "Corrected " + key + " of " + edit.getCompany());
    }

    @Command(name = "takedown", description = "Remove a review.")
    void removeReview(
            @Mixin ReviewEditOptions edit,
            @Parameters(index = "1", paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException, InterruptedException {
        String key = edit.parseKey(id);
        changeReview(
                edit,
                Operation.ofDelete(edit.getCompany().toString(), key),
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
        Transaction transaction;
        try (RecordClient client = admin.openRecordClient()) {
            transaction = RedirectEdit.createCompanyTakedown(client, company);
        }
        String records = "every record of %s (%d reviews, %s)%s"
                .formatted(
                        company,
                        current.reviewCount(),
                        current.score() == null ? "no score" : "the score",
                        transaction.operations().size() > 1 ? " except its seller rules" : "");
        takedown.confirmTakedown(current.recordCount(), records);
        commitTransaction(
                admin,
                reason.addReason(transaction),
                "Removed " + records,
                EnumSet.allOf(Guard.class),
                "look the company up before you repeat it");
    }

    /** Sends {@code operation} even if its score is invalid: should a mistake have removed the review, it must stay removed. */
    private void changeReview(ReviewEditOptions edit, Operation operation, String confirmation)
            throws IOException, InterruptedException {
        Transaction transaction;
        try {
            transaction = edit.createTransaction(operation, true);
        } catch (IllegalArgumentException invalidScore) {
            // The contradictory preconditions ensure a refusal, which the origin records for an absent review.
            Precondition exists = new Precondition(operation.company(), requireNonNull(operation.key()), true, null);
            Precondition isAbsent = new Precondition(exists.company(), exists.key(), false, null);
            Transaction refused = new Transaction(null, List.of(exists, isAbsent), List.of(operation));
            WriteResult result = sendTransaction(edit.admin, refused, Guard.DEFAULTS);
            checkArgument(
                    !refused.findFailedPrecondition(result).equals(Optional.of(exists)),
                    "%s; nothing was changed",
                    describeFailure(exists));
            throw invalidScore;
        }
        commitTransaction(edit.admin, transaction, confirmation);
    }
}
