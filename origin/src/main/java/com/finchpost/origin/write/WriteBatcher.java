package com.finchpost.origin.write;

import com.finchpost.consensus.AppendException;
import com.finchpost.origin.state.AnnotatedBatch;
import com.finchpost.origin.state.EncodedTransaction;
import com.finchpost.origin.state.LogEntry;
import com.finchpost.origin.state.LogFormat;
import com.finchpost.origin.state.Outcome;
import com.finchpost.origin.state.ReplicatedState;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Merges concurrent requests into few log entries, because an entry costs an fsync and a replication round whatever its
 * size. An idle node adds no delay: batches form only while {@link #MAX_CONCURRENT_APPENDS} are in progress.
 */
final class WriteBatcher {
    /** An entry exceeds this only if a single transaction does. */
    static final int TARGET_ENTRY_BYTES = 2 << 20;

    private static final int MAX_CONCURRENT_APPENDS = 4;

    /** An append lasts until its entry is applied. This many full entries keep replication busy during a seal. */
    private static final int MAX_CONCURRENT_FULL_APPENDS = 16;

    private final ReplicatedState state;
    private final Executor executor;

    @GuardedBy("this")
    private final Deque<Submission> queue = new ArrayDeque<>();

    @GuardedBy("this")
    private int appendCount;

    @GuardedBy("this")
    private long queuedBytes;

    private record Submission(
            String tokenHash,
            List<EncodedTransaction> transactions,
            int byteCount,
            CompletableFuture<List<Outcome>> outcomes) {}

    WriteBatcher(ReplicatedState state, Executor executor) {
        this.state = state;
        this.executor = executor;
    }

    /** Appends {@code transactions} within one entry. The future fails with an {@link AppendException}. */
    CompletableFuture<List<Outcome>> submitTransactions(String tokenHash, List<EncodedTransaction> transactions) {
        Submission submission = new Submission(
                tokenHash, transactions, EncodedTransaction.sumEncodedBytes(transactions), new CompletableFuture<>());
        synchronized (this) {
            queue.add(submission);
            queuedBytes += submission.byteCount();
            if (appendCount < getAppendLimit()) {
                appendCount++;
                executor.execute(this::appendNextBatch);
            }
        }
        return submission.outcomes();
    }

    private void appendNextBatch() {
        List<Submission> batch = takeBatch();
        if (batch.isEmpty()) {
            return;
        }
        LogEntry.Transactions entry = new LogEntry.Transactions(
                batch.getFirst().tokenHash(),
                batch.stream()
                        .flatMap(submission -> submission.transactions().stream())
                        .toList());
        byte[] encoded = (state.machine().getLogFormat() > LogFormat.INITIAL
                        ? new AnnotatedBatch(entry, entry.transactions())
                        : entry)
                .encode();
        var _ = state.log()
                .append(encoded)
                .thenApply(Outcome::decodeAll)
                // whenCompleteAsync skips its action if the pool fails to start a thread, which would leak the append
                // slot.
                .whenComplete((outcomes, failure) -> executor.execute(() -> {
                    int offset = 0;
                    for (Submission submission : batch) {
                        int end = offset + submission.transactions().size();
                        if (failure == null) {
                            submission.outcomes().complete(outcomes.subList(offset, end));
                        } else {
                            submission.outcomes().completeExceptionally(failure);
                        }
                        offset = end;
                    }
                    appendNextBatch();
                }));
    }

    /** Returns the next entry's submissions, all of one credential, or none after giving up the caller's append slot. */
    private synchronized List<Submission> takeBatch() {
        List<Submission> batch = new ArrayList<>();
        int byteCount = 0;
        for (Iterator<Submission> waiting = queue.iterator(); waiting.hasNext() && appendCount <= getAppendLimit(); ) {
            Submission next = waiting.next();
            if (batch.isEmpty()
                    || (next.tokenHash().equals(batch.getFirst().tokenHash())
                            && byteCount + next.byteCount() <= TARGET_ENTRY_BYTES)) {
                byteCount += next.byteCount();
                batch.add(next);
                waiting.remove();
            }
        }
        queuedBytes -= byteCount;
        if (batch.isEmpty()) {
            appendCount--;
        }
        return batch;
    }

    @GuardedBy("this")
    private int getAppendLimit() {
        return queuedBytes >= TARGET_ENTRY_BYTES ? MAX_CONCURRENT_FULL_APPENDS : MAX_CONCURRENT_APPENDS;
    }
}
