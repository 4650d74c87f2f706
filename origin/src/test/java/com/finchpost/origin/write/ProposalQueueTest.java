package com.finchpost.origin.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.write.ProposalQueue.Entry;
import com.finchpost.origin.write.ProposalQueue.Submission;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalQueueTest {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long ROUND_TRIP_NANOS = Duration.ofMillis(150).toNanos();

    private record Transfer(Entry entry, long proposalNanos, long commitNanos) {}

    private final Queue<Transfer> transfers = new ArrayDeque<>();
    private long commitLatencyNanos = ROUND_TRIP_NANOS;
    private long nowNanos;
    private long linkIdleNanos;
    private int copyCount;
    private boolean isLinkSlow;

    private final ProposalQueue queue = new ProposalQueue(
            new Ticker() {
                @Override
                public long read() {
                    return nowNanos;
                }
            },
            () -> isLinkSlow);

    @ParameterizedTest
    @CsvSource({"50000, 50000", "1000000, 1000000", "1000000, 200000", "200000, 5000000", "50000000, 50000000"})
    void saturatedLinkStaysBusyWithAShortQueue(long initialBytesPerSecond, long bytesPerSecond) {
        List<EncodedTransaction> transactions = createTransactions("", 1, 20_000);
        saturateLink(transactions.getFirst(), initialBytesPerSecond);
        saturateLink(transactions.getFirst(), bytesPerSecond);

        LinkUsage usage = saturateLink(transactions.getFirst(), bytesPerSecond);

        assertThat(usage.maxLatency()).isLessThan(Duration.ofMillis(3_500));
        assertThat(usage.bytesPerSecond()).isGreaterThan(bytesPerSecond * 9 / 10);
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void commitsThatTakeTwoSecondsWithoutLoadStillCarryTheUsualEditRate() {
        commitLatencyNanos = 2 * NANOS_PER_SECOND;
        EncodedTransaction edit = createTransactions("", 1, 1_300).getFirst();
        saturateLink(edit, 50_000_000);

        long editsPerSecond = saturateLink(edit, 50_000_000).bytesPerSecond() / edit.getEncodedBytes();

        assertThat(editsPerSecond).isPositive();
        assertThrows(AssertionError.class, () -> assertThat(editsPerSecond).isGreaterThanOrEqualTo(300));
    }

    /** An expected failure for docs/known-issues.md: it passes only while its last assertion fails. */
    @Test
    void firstOverloadOfAnUnmeasuredSlowLinkDelaysASealByUnderFourSeconds() {
        Duration maxLatency = saturateLink(createTransactions("", 1, 20_000).getFirst(), 200_000)
                .maxLatency();

        assertThrows(AssertionError.class, () -> assertThat(maxLatency).isLessThan(Duration.ofSeconds(4)));
    }

    @ParameterizedTest
    @ValueSource(longs = {80_000, 200_000})
    void firstOverloadAfterAFailedProbeDelaysASealByUnderFourSeconds(long bytesPerSecond) {
        isLinkSlow = true;

        assertThat(saturateLink(createTransactions("", 1, 20_000).getFirst(), bytesPerSecond)
                        .maxLatency())
                .isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void windowReturnsToItsInitialSizeAfterAnIdlePeriod() {
        addSubmission("first", 200, 1_000);
        queue.releaseEntry(queue.takeEntry().orElseThrow(), true);
        nowNanos += CommitWindow.TARGET_DELAY.toNanos();

        addSubmission("bulk", 1_000, 1_000);

        assertThat(queue.takeEntry().orElseThrow().proposal().byteCount())
                .isLessThanOrEqualTo(CommitWindow.INITIAL_BYTES / 2);
    }

    @Test
    void groupCommitAfterALongDelayShrinksTheWindow() {
        addSubmission("first", 1, 1_000_000);
        Entry slow = queue.takeEntry().orElseThrow();
        nowNanos += 10 * CommitWindow.TARGET_DELAY.toNanos();
        queue.releaseEntry(slow, true);

        addSubmission("bulk", 1_000, 1_000);

        assertThat(queue.takeEntry().orElseThrow().proposal().byteCount()).isBetween(45_000, 55_000);
    }

    @Test
    void transactionAboveTheWindowIsProposedAloneAndOnlySmallOnesFollowIt() {
        addSubmission("largest", 2, 8_000_000);
        addSubmission("bulk", 100, 1_000);
        addSubmission("takedown", 1, 100);
        addSubmission("other-takedown", 1, 100);

        assertThat(takeIds()).containsExactly("largest0");
        assertThat(takeIds()).containsExactly("takedown0", "other-takedown0");
        addSubmission("later-takedown", 1, 100);
        assertThat(queue.takeEntry()).isEmpty();
    }

    @Test
    void pendingIdIsNotProposedAgainAndNothingOvertakesItInItsRequest() {
        List<EncodedTransaction> transactions = createTransactions("id", 3, 100);
        queue.addSubmission(new Submission("token", transactions.subList(1, 2)));
        Entry pending = queue.takeEntry().orElseThrow();

        queue.addSubmission(new Submission("token", transactions));
        assertThat(takeIds()).containsExactly("id0");
        queue.addSubmission(new Submission("token", transactions.subList(1, 3)));
        assertThat(queue.takeEntry()).isEmpty();

        queue.releaseEntry(pending, false);
        assertThat(takeIds()).containsExactly("id1", "id2");
    }

    @Test
    void entryHasOneCredential() {
        addSubmission("a", 1, 100);
        queue.addSubmission(new Submission("other-token", createTransactions("b", 1, 100)));
        addSubmission("c", 1, 100);

        assertThat(takeIds()).containsExactly("a0", "c0");
        assertThat(queue.takeEntry().orElseThrow().getTokenHash()).isEqualTo("other-token");
    }

    private record LinkUsage(long bytesPerSecond, Duration maxLatency) {}

    /** Offers unlimited copies of {@code template} to a FIFO link for 20 s of virtual time. */
    private LinkUsage saturateLink(EncodedTransaction template, long bytesPerSecond) {
        long startNanos = nowNanos;
        long committedBytes = 0;
        long maxLatencyNanos = 0;
        while (nowNanos - startNanos < 20 * NANOS_PER_SECOND) {
            Submission offered = createCopies(template);
            queue.addSubmission(offered);
            Entry entry = queue.takeEntry().orElse(null);
            if (entry != null) {
                linkIdleNanos = Math.max(linkIdleNanos, nowNanos)
                        + entry.proposal().byteCount() * NANOS_PER_SECOND / bytesPerSecond;
                transfers.add(new Transfer(entry, nowNanos, linkIdleNanos + commitLatencyNanos));
                continue;
            }
            queue.removeSubmission(offered);
            Transfer committed = transfers.remove();
            nowNanos = committed.commitNanos();
            queue.releaseEntry(committed.entry(), true);
            committedBytes += committed.entry().proposal().byteCount();
            maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - committed.proposalNanos());
        }
        return new LinkUsage(
                committedBytes * 1_000 / Duration.ofNanos(nowNanos - startNanos).toMillis(),
                Duration.ofNanos(maxLatencyNanos));
    }

    private Submission createCopies(EncodedTransaction template) {
        return new Submission(
                "token",
                Stream.generate(() -> new EncodedTransaction(
                                Bytes.ofUtf8("copy-" + copyCount++),
                                template.contentHash(),
                                List.of(),
                                template.mutations(),
                                template.contentBytes(),
                                null))
                        .limit(100)
                        .toList());
    }

    private List<String> takeIds() {
        return queue.takeEntry().orElseThrow().listTransactions().stream()
                .map(transaction -> transaction.id().toUtf8())
                .toList();
    }

    private void addSubmission(String idPrefix, int count, int valueBytes) {
        queue.addSubmission(new Submission("token", createTransactions(idPrefix, count, valueBytes)));
    }

    static List<EncodedTransaction> createTransactions(String idPrefix, int count, int valueBytes) {
        int putCount = Math.ceilDiv(valueBytes, 100_000);
        Operation put = Operation.ofPut("shop.example", "score", "x".repeat(valueBytes / putCount));
        Transaction transaction = new Transaction(null, null, Collections.nCopies(putCount, put));
        return IntStream.range(0, count)
                .mapToObj(index ->
                        EncodedTransaction.of(idPrefix + index, transaction).withAnnotation(Annotation.of(transaction)))
                .toList();
    }
}
