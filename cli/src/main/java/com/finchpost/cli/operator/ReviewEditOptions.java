package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.InputOptions;
import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.bulk.ValueForms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What all of a moderator's edits share: the credential, the company, and a score that changes in the same version. */
final class ReviewEditOptions {
    @Mixin
    AdminOptions admin;

    @Mixin
    private InputOptions input;

    @Mixin
    private ReasonOption reason;

    @Parameters(index = "0", paramLabel = "COMPANY", description = "The company's host name, or its home page.")
    private String company;

    @Option(names = "--score", paramLabel = "TEXT", description = "Also set the company's score, in the same version.")
    private @Nullable String score;

    @Option(
            names = "--expected-score",
            paramLabel = "TEXT",
            description = "Change nothing unless the score is exactly TEXT. Default with --score: the current score.")
    private @Nullable String expectedScore;

    @Option(names = "--overwrite-score", description = "Set --score whatever the current score and review count are.")
    private boolean overwriteScore;

    CompanyId getCompany() {
        return input.toRules().parseCompany(company);
    }

    String parseKey(String id) {
        return input.toRules().convertKey(ReviewKeys.parseKey(id));
    }

    String createNewestKey() throws IOException, InterruptedException {
        String newestKey = admin.fetchCompany(getCompany()).newestReviewKey();
        // A first review is older than any that follows, whichever form of id the network's other writers use.
        return ReviewKeys.createNewestKey(
                requireNonNullElse(newestKey, AscendingIds.complementKey(CompanyKeys.REVIEW_PREFIX + "0")),
                System.currentTimeMillis());
    }

    /** Returns {@code review}, or throws {@link IllegalArgumentException} if it or the new score is malformed. */
    String checkReview(String review) {
        checkValue("the review", review, ValueForms::checkReview);
        checkScore();
        return review;
    }

    Operation createPut(String key, String review) {
        input.toRules().checkPut(getCompany(), key);
        return Operation.ofPut(company, key, review);
    }

    /** Returns a transaction that applies {@code operation} only if its record's existence is {@code mustExist}. */
    Transaction createTransaction(Operation operation, boolean mustExist) throws IOException, InterruptedException {
        List<Precondition> preconditions = new ArrayList<>();
        List<Operation> operations = new ArrayList<>(List.of(operation));
        preconditions.add(new Precondition(company, requireNonNull(operation.key()), mustExist, null));
        if (expectedScore != null) {
            preconditions.add(new Precondition(company, CompanyKeys.SCORE, null, expectedScore));
        }
        if (score != null) {
            checkScore();
            RecordApi.CompanySummary current = admin.fetchCompany(getCompany());
            if (expectedScore == null && !overwriteScore) {
                int addedCount = (operation.op() == Operation.Kind.PUT ? 1 : 0) - (mustExist ? 1 : 0);
                checkReviewCount(score, current, addedCount);
                preconditions.add(new Precondition(
                        company, CompanyKeys.SCORE, current.score() == null ? false : null, current.score()));
            }
            operations.add(Operation.ofPut(company, CompanyKeys.SCORE, keepCompanyMembers(score, current.score())));
        }
        return reason.addReason(new Transaction(null, preconditions, operations));
    }

    private void checkScore() {
        if (score != null) {
            checkValue("--score", score, ValueForms::checkScore);
        }
    }

    private void checkValue(String name, String value, Consumer<String> formCheck) {
        checkArgument(!value.isBlank(), "%s is empty; nothing was changed", name);
        try {
            if (!input.toRules().allowAnyValue()) {
                formCheck.accept(value);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    name + ": " + e.getMessage() + " (--allow-any-value accepts it); nothing was changed", e);
        }
    }

    /** The precondition covers only the time since this command started. The count exposes a score computed earlier. */
    private static void checkReviewCount(String newScore, RecordApi.CompanySummary current, int addedCount) {
        Long newCount = readReviewCount(newScore);
        if (newCount != null) {
            long oldCount = requireNonNullElse(readReviewCount(current.score()), (long) current.reviewCount());
            checkArgument(
                    newCount == oldCount + addedCount || newCount == (long) current.reviewCount() + addedCount,
                    "--score has review_count %s, but this edit leads to %s; the score is now %s"
                            + " (--overwrite-score accepts it); nothing was changed",
                    newCount,
                    oldCount + addedCount,
                    current.score());
        }
    }

    /** Accepts every notation of an integer, such as {@code 4.0}. */
    private static @Nullable Long readReviewCount(@Nullable String score) {
        JsonNode count = ValueForms.readScoreMembers(score).path(ValueForms.REVIEW_COUNT);
        return count.canConvertToLong() && count.longValue() >= 0 ? count.longValue() : null;
    }

    /** Whether subdomains inherit the score, and a warning, are about the company. Only an explicit member changes them. */
    private String keepCompanyMembers(String newScore, @Nullable String oldScore) {
        ObjectNode members = ValueForms.readScoreMembers(newScore);
        ObjectNode oldMembers = ValueForms.readScoreMembers(oldScore);
        List<String> keptNames = Stream.of(ValueForms.COVERS_SUBDOMAINS, ValueForms.WARNING)
                .filter(name -> !members.hasNonNull(name) && oldMembers.hasNonNull(name))
                .filter(name -> oldMembers.get(name).booleanValue(true)
                        && !(oldMembers.get(name).isString()
                                && oldMembers.get(name).stringValue().isBlank()))
                .toList();
        if (!keptNames.isEmpty() && members.isEmpty()) {
            checkArgument(
                    overwriteScore,
                    "--score is neither a number nor a JSON object, so it cannot keep %s (--overwrite-score accepts it); nothing was changed",
                    keptNames);
            return newScore;
        }
        keptNames.forEach(name -> members.set(name, oldMembers.get(name)));
        return keptNames.isEmpty() ? newScore : Json.encodeLine(members);
    }
}
