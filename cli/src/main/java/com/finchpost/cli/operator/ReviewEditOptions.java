package com.finchpost.cli.operator;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What all of a moderator's edits share: the credential, the company, and a score that changes in the same version. */
final class ReviewEditOptions {
    @Mixin
    AdminOptions admin;

    @Parameters(index = "0", paramLabel = "COMPANY", description = "The company's host name, or a URL on its site.")
    String company;

    @Option(names = "--score", paramLabel = "TEXT", description = "Also set the company's score, in the same version.")
    private @Nullable String score;

    /** Returns a transaction that applies {@code operation} only if its record's existence is {@code mustExist}. */
    Transaction createTransaction(Operation operation, boolean mustExist) {
        return new Transaction(
                null,
                List.of(new Precondition(company, requireNonNull(operation.key()), mustExist, null)),
                score == null
                        ? List.of(operation)
                        : List.of(
                                operation,
                                Operation.ofPut(
                                        company, CompanyKeys.SCORE, ReviewValue.checkSyntax("--score", score))));
    }
}
