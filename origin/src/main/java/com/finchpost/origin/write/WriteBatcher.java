package com.finchpost.origin.write;

import com.finchpost.consensus.AppendException;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.log.AnnotatedBatch;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.origin.write.ProposalQueue.Entry;
import com.finchpost.origin.write.ProposalQueue.Prefix;
import com.finchpost.origin.write.ProposalQueue.Submission;
import com.finchpost.server.HttpException;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Appends the entries that a {@link ProposalQueue} forms, and refuses what waits too long. Thread-safe. */
final class WriteBatcher {
    static final String OVERLOAD_MESSAGE =
            "the origin is committing as many writes as it can; repeat the request later";

    private final ReplicatedState state;
    private final Executor executor;
    private final ProposalQueue queue;

    WriteBatcher(ReplicatedState state, Executor executor, BooleanSupplier isLinkSlow) {
        queue = new ProposalQueue(Ticker.systemTicker(), isLinkSlow);
        this.state = state;
        this.executor = executor;
    }

    /**
     * Appends a prefix of {@code transactions} within one entry, and returns its outcomes. The future fails with an {@link
     * AppendException}, or with status 429 if nothing was proposed within {@code queueTimeout}.
     */
    CompletableFuture<List<Outcome>> submitTransactions(
            String tokenHash, List<EncodedTransaction> transactions, Duration queueTimeout) {
        Submission submission = new Submission(tokenHash, transactions);
        queue.addSubmission(submission);
        proposeEntries();
        var _ = submission
                .outcomes
                .copy()
                .orTimeout(queueTimeout.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> {
                    if (queue.removeSubmission(submission)) {
                        executor.execute(() -> {
                            submission.outcomes.completeExceptionally(new HttpException(429, OVERLOAD_MESSAGE));
                            proposeEntries();
                        });
                    }
                });
        return submission.outcomes;
    }

    private void proposeEntries() {
        for (Optional<Entry> next = queue.takeEntry(); next.isPresent(); next = queue.takeEntry()) {
            Entry entry = next.get();
            executor.execute(() -> appendEntry(entry));
        }
    }

    private void appendEntry(Entry entry) {
        var _ = CompletableFuture.completedFuture(entry)
                .thenApply(this::encodeEntry)
                .thenCompose(state.log()::append)
                .thenApply(Outcome::decodeAll)
                // whenCompleteAsync skips its action if the pool fails to start a thread, which would leak the entry.
                .whenComplete((outcomes, failure) -> executor.execute(() -> completeEntry(entry, outcomes, failure)));
    }

    private byte[] encodeEntry(Entry entry) {
        var batch = new LogEntry.Transactions(entry.getTokenHash(), entry.listTransactions());
        return new AnnotatedBatch(batch, batch.transactions()).encode();
    }

    private void completeEntry(Entry entry, List<Outcome> outcomes, @Nullable Throwable failure) {
        int offset = 0;
        for (Prefix prefix : entry.prefixes()) {
            int end = offset + prefix.transactions().size();
            if (failure == null) {
                prefix.submission().outcomes.complete(outcomes.subList(offset, end));
            } else {
                prefix.submission().outcomes.completeExceptionally(failure);
            }
            offset = end;
        }
        if (failure == null || failure.getCause() instanceof AppendException.Refused) {
            releaseEntry(entry, failure == null);
        } else {
            releaseAfterBarrier(entry);
        }
    }

    /** An entry whose append timed out can still occupy the link, until a later entry has committed. */
    private void releaseAfterBarrier(Entry entry) {
        var _ = state.requestSharedBarrier()
                .thenAccept(isCommitted -> executor.execute(() -> {
                    if (isCommitted) {
                        releaseEntry(entry, /* isCommitted= */ false);
                    } else {
                        releaseAfterBarrier(entry);
                    }
                }));
    }

    private void releaseEntry(Entry entry, boolean isCommitted) {
        queue.releaseEntry(entry, isCommitted);
        proposeEntries();
    }
}
