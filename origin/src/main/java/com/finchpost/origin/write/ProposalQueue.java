package com.finchpost.origin.write;

import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.outcome.Outcome;
import com.finchpost.protocol.codec.Bytes;
import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Decides which waiting transactions form the next log entry. Submissions enter the {@link CommitWindow} in their order
 * of arrival. While it is full, one express entry at a time takes small ones, so a takedown does not wait for a bulk load.
 * An id that is in a pending entry enters no other. No I/O. Thread-safe.
 */
final class ProposalQueue {
    /** An entry exceeds this only if a single transaction does. */
    static final int MAX_ENTRY_BYTES = 2 << 20;

    static final int MAX_EXPRESS_BYTES = 16 << 10;

    /** An entry costs an fsync and a replication round whatever its size, so further submissions wait to share one. */
    static final int MAX_PENDING_ENTRY_COUNT = 16;

    /** Transactions of one credential that must apply in order. An entry takes a prefix, whose outcomes are the result. */
    static final class Submission {
        final CompletableFuture<List<Outcome>> outcomes = new CompletableFuture<>();
        private final String tokenHash;
        private final List<EncodedTransaction> transactions;
        private final int byteCount;

        Submission(String tokenHash, List<EncodedTransaction> transactions) {
            this.tokenHash = tokenHash;
            this.transactions = transactions;
            byteCount = EncodedTransaction.sumEncodedBytes(transactions);
        }
    }

    record Prefix(Submission submission, List<EncodedTransaction> transactions) {}

    record Entry(List<Prefix> prefixes, boolean isExpress, CommitWindow.Proposal proposal) {
        String getTokenHash() {
            return prefixes.getFirst().submission().tokenHash;
        }

        List<EncodedTransaction> listTransactions() {
            return prefixes.stream()
                    .flatMap(prefix -> prefix.transactions().stream())
                    .toList();
        }
    }

    private final CommitWindow window;
    private final Set<Submission> submissions = new LinkedHashSet<>();
    private final Set<Bytes> pendingIds = new HashSet<>();
    private int pendingEntryCount;
    private boolean isExpressPending;

    ProposalQueue(Ticker ticker, BooleanSupplier isLinkSlow) {
        window = new CommitWindow(ticker, isLinkSlow);
    }

    synchronized void addSubmission(Submission submission) {
        submissions.add(submission);
    }

    /** Returns false if an entry has already taken {@code submission}. */
    synchronized boolean removeSubmission(Submission submission) {
        return submissions.remove(submission);
    }

    /** Returns an entry to propose, which is pending until {@link #releaseEntry}. */
    synchronized Optional<Entry> takeEntry() {
        int windowBytes = window.computeSizeBytes();
        int freeBytes = windowBytes - window.getPendingBytes();
        // Each part of a submission takes a round trip, so parts are large. Two at a time keep the link busy.
        int partBytes = Math.min(windowBytes / 2, MAX_ENTRY_BYTES);
        Optional<Entry> entry = pendingEntryCount < MAX_PENDING_ENTRY_COUNT
                ? fillEntry(
                        Math.min(freeBytes, MAX_ENTRY_BYTES),
                        freeBytes >= partBytes ? partBytes : 0,
                        /* isExpress= */ false)
                : Optional.empty();
        return entry.isPresent() || isExpressPending
                ? entry
                : fillEntry(MAX_EXPRESS_BYTES, /* partBytes= */ 0, /* isExpress= */ true);
    }

    /** Call once {@code entry} can no longer be ahead of a new one in the log's queue. */
    synchronized void releaseEntry(Entry entry, boolean isCommitted) {
        entry.listTransactions().forEach(transaction -> pendingIds.remove(transaction.id()));
        pendingEntryCount--;
        isExpressPending &= !entry.isExpress();
        if (isCommitted) {
            window.recordCommit(entry.proposal());
        } else {
            window.recordFailure(entry.proposal());
        }
    }

    /** Takes whole submissions up to {@code maxBytes}, or {@code partBytes} of a first one that is larger. */
    private Optional<Entry> fillEntry(int maxBytes, int partBytes, boolean isExpress) {
        List<Prefix> prefixes = new ArrayList<>();
        int byteCount = 0;
        for (Submission submission : submissions) {
            boolean isFirst = prefixes.isEmpty();
            boolean fits = byteCount + submission.byteCount <= maxBytes;
            if (!fits && !(isFirst && partBytes > 0)) {
                if (isExpress) {
                    continue;
                }
                break;
            }
            if (isFirst || submission.tokenHash.equals(prefixes.getFirst().submission().tokenHash)) {
                List<EncodedTransaction> prefix = selectPrefix(submission.transactions, fits ? maxBytes : partBytes);
                if (!prefix.isEmpty()) {
                    prefixes.add(new Prefix(submission, prefix));
                    prefix.forEach(transaction -> pendingIds.add(transaction.id()));
                    byteCount += EncodedTransaction.sumEncodedBytes(prefix);
                }
            }
        }
        if (prefixes.isEmpty()) {
            return Optional.empty();
        }
        prefixes.forEach(prefix -> submissions.remove(prefix.submission()));
        pendingEntryCount++;
        isExpressPending |= isExpress;
        return Optional.of(new Entry(prefixes, isExpress, window.recordProposal(byteCount)));
    }

    /** A transaction cannot be divided, so the first one may exceed {@code maxBytes}. */
    private List<EncodedTransaction> selectPrefix(List<EncodedTransaction> transactions, int maxBytes) {
        int count = 0;
        int byteCount = 0;
        for (EncodedTransaction transaction : transactions) {
            byteCount += transaction.getEncodedBytes();
            if ((count > 0 && byteCount > maxBytes) || pendingIds.contains(transaction.id())) {
                break;
            }
            count++;
        }
        return transactions.subList(0, count);
    }
}
