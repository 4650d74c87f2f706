package com.finchpost.origin.write;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.AppendException;
import com.finchpost.origin.control.Authenticator;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.server.HttpException;
import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * One write request on its way through the log. A large request takes several entries, each appended after the previous
 * one committed, so the transactions that apply are always a prefix of the request.
 */
final class WriteExecution {
    /** Longer than a leader election, after which the new leader seals what the old one committed. */
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(15);

    private static final int MIN_BULK_BYTES = 4 << 20;

    private final Credential credential;
    private final WriteBatcher batcher;
    private final SignedVersionWatch signedVersions;
    private final List<String> ids = new ArrayList<>();
    private final Map<Integer, String> validationErrors = new HashMap<>();
    private final Map<Integer, String> indexWarnings = new HashMap<>();
    private final List<EncodedTransaction> validTransactions = new ArrayList<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final Duration proposalTimeout;
    private String appendFailure = "";

    /** Throws status 400 if a transaction has no id. */
    WriteExecution(
            WriteRequest request,
            Set<Guard> guards,
            Credential credential,
            WriteBatcher batcher,
            SignedVersionWatch signedVersions) {
        this.credential = credential;
        this.batcher = batcher;
        this.signedVersions = signedVersions;
        for (Transaction transaction : request.transactions()) {
            String id = transaction.id();
            if (id == null) {
                throw new HttpException(400, "transactions[" + ids.size() + "].id is missing");
            }
            try {
                validTransactions.add(EncodedTransaction.of(id, transaction)
                        .withAnnotation(Annotation.of(transaction).withGuards(guards)));
                checkIndexable(transaction, ids.size());
            } catch (IllegalArgumentException e) {
                validationErrors.put(ids.size(), String.valueOf(e.getMessage()));
            }
            ids.add(id);
        }
        proposalTimeout = WriteRequest.computeProposalTimeout(EncodedTransaction.sumEncodedBytes(validTransactions));
    }

    /** Keeps a warning about the first review of {@code transaction} that a filter will miss, or the first seller that a page may. */
    private void checkIndexable(Transaction transaction, int transactionIndex) {
        for (Operation operation : transaction.operations()) {
            String literalName =
                    operation.op() == Operation.Kind.PUT ? SellerName.findLiteralName(operation.company()) : null;
            if (literalName != null) {
                indexWarnings.putIfAbsent(
                        transactionIndex,
                        "%s is the seller whose long id has that digest; one whose URL has those digits is %s"
                                .formatted(operation.company(), literalName));
            }
            if (operation.op() == Operation.Kind.PUT && Redirect.KEY.equals(operation.key())) {
                // Not a refusal, because a takedown or a revert puts the rules that an earlier release stored.
                try {
                    Redirect.checkRules(requireNonNull(operation.value()));
                } catch (IllegalArgumentException e) {
                    indexWarnings.putIfAbsent(
                            transactionIndex,
                            "the rules of %s are stored, but %s".formatted(operation.company(), e.getMessage()));
                }
            }
            if (operation.op() == Operation.Kind.PUT
                    && requireNonNull(operation.key()).startsWith(CompanyKeys.REVIEW_PREFIX)) {
                var _ = ReviewFacets.parse(
                        requireNonNull(operation.value()),
                        problem -> indexWarnings.putIfAbsent(
                                transactionIndex,
                                "'%s' of %s is stored, but a filter can miss it: %s"
                                        .formatted(operation.key(), operation.company(), problem)));
            }
        }
    }

    boolean isBulk() {
        return validTransactions.size() == WriteRequest.MAX_TRANSACTIONS
                || EncodedTransaction.sumEncodedBytes(validTransactions) >= MIN_BULK_BYTES;
    }

    /**
     * The future fails, with status 401, 429 or 503, only if this request applied nothing.
     *
     * @param onAppended runs before the wait for the seal
     */
    CompletableFuture<List<WriteResult>> execute(Runnable onAppended, Executor executor) {
        return appendRemaining()
                .thenRun(onAppended)
                .thenCompose(_ -> waitForSeal())
                .thenApplyAsync(_ -> collectResults(), executor);
    }

    private CompletableFuture<Void> appendRemaining() {
        if (outcomes.size() == validTransactions.size() || !appendFailure.isEmpty()) {
            return CompletableFuture.allOf();
        }
        Duration queueTimeout =
                outcomes.isEmpty() ? CommitWindow.TARGET_DELAY : proposalTimeout.minus(stopwatch.elapsed());
        if (queueTimeout.isNegative()) {
            appendFailure = WriteBatcher.OVERLOAD_MESSAGE;
            return CompletableFuture.allOf();
        }
        return batcher.submitTransactions(
                        credential.tokenHash(),
                        validTransactions.subList(outcomes.size(), validTransactions.size()),
                        queueTimeout)
                .thenApply(WriteExecution::checkAuthorized)
                .exceptionally(this::recordFailure)
                .thenCompose(chunkOutcomes -> {
                    chunkOutcomes.stream()
                            .takeWhile(outcome -> outcome.kind() != Outcome.Kind.DEFERRED)
                            .forEach(outcomes::add);
                    return appendRemaining();
                });
    }

    private static List<Outcome> checkAuthorized(List<Outcome> chunkOutcomes) {
        if (chunkOutcomes.getFirst().kind() == Outcome.Kind.CREDENTIAL_REVOKED) {
            throw new HttpException(401, Authenticator.REVOKED_MESSAGE);
        }
        return chunkOutcomes;
    }

    private List<Outcome> recordFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
        if (cause instanceof HttpException refusal && outcomes.isEmpty()) {
            throw refusal;
        }
        if (cause instanceof AppendException.Refused && outcomes.isEmpty()) {
            throw new HttpException(503, cause.getMessage());
        }
        appendFailure = "not known to be committed: " + cause.getMessage();
        return List.of();
    }

    private CompletableFuture<?> waitForSeal() {
        long version = outcomes.stream()
                .filter(outcome -> outcome.kind() == Outcome.Kind.APPLIED)
                .mapToLong(Outcome::detail)
                .max()
                .orElse(0);
        return signedVersions.waitForVersion(version, SEAL_TIMEOUT);
    }

    private List<WriteResult> collectResults() {
        long signedVersion = signedVersions.getVersion();
        Iterator<Outcome> remainingOutcomes = outcomes.iterator();
        List<WriteResult> results = new ArrayList<>();
        for (String id : ids) {
            String validationError = validationErrors.get(results.size());
            if (validationError != null) {
                results.add(WriteResult.ofRefused(id, validationError));
            } else if (remainingOutcomes.hasNext()) {
                WriteResult result = convertOutcome(id, remainingOutcomes.next(), signedVersion);
                String warning = indexWarnings.get(results.size());
                results.add(warning != null && result.version() != null ? result.withReason(warning) : result);
            } else {
                results.add(WriteResult.ofUnknown(id, appendFailure));
            }
        }
        return results;
    }

    private static WriteResult convertOutcome(String id, Outcome outcome, long signedVersion) {
        return switch (outcome.kind()) {
            case APPLIED ->
                outcome.detail() <= signedVersion
                        ? WriteResult.ofAcknowledged(id, outcome.detail())
                        : WriteResult.ofUnknown(
                                id, "committed, but version " + outcome.detail() + " is not signed yet");
            case PRECONDITION_FAILED -> WriteResult.ofFailedPrecondition(id, outcome.detail());
            case CREDENTIAL_REVOKED -> WriteResult.ofUnknown(id, Authenticator.REVOKED_MESSAGE);
            case ID_REUSED -> WriteResult.ofReusedId(id);
            case TAKEN_DOWN -> Guard.TAKEDOWNS.createRefusal(id, outcome.detail());
            case EDITED_LATER ->
                WriteResult.ofRefused(
                        id,
                        "the record of operations[%d] was edited after the version in if_unchanged_since, or that version is not signed yet, was lost in a restore, or precedes a restore from mirrors or the upgrade to log format 6"
                                .formatted(outcome.detail()));
            case EMPTY_COMPANY -> Guard.EMPTY_COMPANIES.createRefusal(id, outcome.detail());
            case DELETION_TOO_LARGE ->
                WriteResult.ofRefused(
                        id, "the deleted companies have too many records for one transaction; delete each in its own");
            case ALIAS_CHAIN ->
                WriteResult.ofRefused(
                        id,
                        "operations[%d] would make an alias the target of an alias; name the company that has the records, and move this company's own aliases first"
                                .formatted(outcome.detail()));
            case ALIAS_WITH_RECORDS ->
                WriteResult.ofRefused(
                        id,
                        ("operations[%d] would leave an alias, or a seller of an alias, with records that no page shows; they belong to the alias's target"
                                        + " (after a restore from mirrors, any company without a name counts as a seller until 'finchpost diff' records it)")
                                .formatted(outcome.detail()));
            case PUBLISHED_ELSEWHERE ->
                WriteResult.ofRefused(
                        id,
                        "operations[%d] matches nothing, but that review is published under another form of its id, at the target of this alias, or at the company to which it moved; delete the key that a lookup shows"
                                .formatted(outcome.detail()));
            case DEFERRED -> throw new IllegalStateException("deferred transaction " + id + " was not proposed again");
        };
    }
}
