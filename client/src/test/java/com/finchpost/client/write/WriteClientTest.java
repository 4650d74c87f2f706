package com.finchpost.client.write;

import static com.finchpost.protocol.write.WriteResult.Outcome.ACKNOWLEDGED;
import static com.finchpost.protocol.write.WriteResult.Outcome.REFUSED;
import static com.finchpost.protocol.write.WriteResult.Outcome.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.finchpost.transport.TransportException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteClientTest {
    private static final Transaction PUT = Transaction.of(Operation.ofPut("shop.example", "score", "4"));

    private interface Reply {
        CompletableFuture<HttpResponse> respond(List<String> ids);
    }

    private final List<String> requestUrls = new ArrayList<>();
    private final List<List<String>> requestIds = new ArrayList<>();

    @Test
    void unknownOutcomeIsRetriedWithTheSameIdOnAnotherNode() throws InterruptedException {
        List<WriteResult> results = writeTo(
                List.of(PUT, PUT, PUT), replyWith(REFUSED, UNKNOWN, UNKNOWN), replyWith(ACKNOWLEDGED, ACKNOWLEDGED));
        assertThat(results).extracting(WriteResult::outcome).containsExactly(REFUSED, ACKNOWLEDGED, ACKNOWLEDGED);
        assertThat(requestIds.get(1)).isEqualTo(requestIds.get(0).subList(1, 3)).doesNotHaveDuplicates();
        assertThat(requestUrls).doesNotHaveDuplicates();
    }

    @Test
    void progressRenewsTheRetryDuration() throws InterruptedException {
        List<WriteResult> results = writeTo(
                1,
                List.of(PUT, PUT, PUT),
                replyWith(ACKNOWLEDGED, UNKNOWN, UNKNOWN),
                replyWith(ACKNOWLEDGED, UNKNOWN),
                replyWithStatus(429));
        assertThat(results).extracting(WriteResult::outcome).containsExactly(ACKNOWLEDGED, ACKNOWLEDGED, UNKNOWN);
        assertThat(requestIds).extracting(List::size).containsExactly(3, 2, 1);
    }

    @Test
    void refusalOutsideTheLogAfterATimeoutIsUnknown() throws InterruptedException {
        assertThat(writeTo(List.of(PUT), failWith(Reason.TIMEOUT), replyWithStatus(503), replyWithStatus(401)))
                .extracting(WriteResult::outcome)
                .containsExactly(UNKNOWN);
    }

    @Test
    void refusalInTheLogAfterATimeoutIsFinal() throws InterruptedException {
        assertThat(writeTo(List.of(PUT), failWith(Reason.TIMEOUT), replyWith(REFUSED)))
                .extracting(WriteResult::outcome)
                .containsExactly(REFUSED);
    }

    @Test
    void unproposedTransactionIsRefusedUnlessItsIdMayBeARetry() throws InterruptedException {
        List<WriteResult> results =
                writeTo(List.of(PUT, PUT.withId("chosen")), replyWithStatus(503), failWith(Reason.CONNECT_FAILED));
        assertThat(results).extracting(WriteResult::outcome).containsExactly(REFUSED, UNKNOWN);
        assertThat(results.getFirst().reason()).contains("HTTP 503: cause");
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void statusOfAReverseProxyIsUnknown(int status) throws InterruptedException {
        assertThat(writeTo(List.of(PUT), replyWithStatus(status, Map.of("retry-after", "1")), replyWithStatus(status)))
                .extracting(WriteResult::outcome)
                .containsExactly(UNKNOWN);
    }

    @Test
    void nothingIsSentAfterAnUndecidedBatch() throws InterruptedException {
        List<WriteResult> results =
                writeTo(Collections.nCopies(WriteRequest.MAX_TRANSACTIONS + 1, PUT), failWith(Reason.CONNECTION_LOST));
        assertThat(requestIds).hasSize(1);
        assertThat(results.getFirst().outcome()).isEqualTo(UNKNOWN);
        assertThat(results.getLast().outcome()).isEqualTo(REFUSED);
    }

    @Test
    void invalidTransactionPreventsEveryRequest() {
        Transaction oversized = Transaction.of(Operation.ofPut("shop.example", "score", "x".repeat(200_000)));
        assertThatThrownBy(() -> writeTo(List.of(PUT, oversized), replyWith())).hasMessageContaining("131072");
        assertThat(requestIds).isEmpty();
    }

    /** Writes to one origin node per reply. Without progress, each is asked at most once. */
    private List<WriteResult> writeTo(List<Transaction> transactions, Reply... replies) throws InterruptedException {
        return writeTo(replies.length, transactions, replies);
    }

    private List<WriteResult> writeTo(int nodeCount, List<Transaction> transactions, Reply... replies)
            throws InterruptedException {
        List<String> origins = IntStream.range(0, nodeCount)
                .mapToObj(index -> "https://origin-" + index + ".test")
                .toList();
        HttpTransport transport = new HttpTransport() {
            @Override
            public CompletableFuture<HttpResponse> send(HttpRequest request) {
                requestUrls.add(request.url());
                requestIds.add(Json.decode(request.body(), WriteRequest.class).transactions().stream()
                        .map(Transaction::id)
                        .toList());
                return replies[requestIds.size() - 1].respond(requestIds.getLast());
            }

            @Override
            public boolean isConnected(String url) {
                return true;
            }

            @Override
            public void closeConnections() {}

            @Override
            public void close() {}
        };
        try (var client = new WriteClient(new AdminConfig(1, origins, "token", null), transport, Duration.ZERO)) {
            return client.writeTransactions(transactions);
        }
    }

    private static Reply replyWith(WriteResult.Outcome... outcomes) {
        return ids -> {
            List<WriteResult> results = IntStream.range(0, outcomes.length)
                    .mapToObj(index -> new WriteResult(ids.get(index), outcomes[index], 7L, "reason"))
                    .toList();
            return CompletableFuture.completedFuture(
                    new HttpResponse(200, Map.of(), Json.encode(new WriteResponse(results))));
        };
    }

    private static Reply replyWithStatus(int status) {
        return replyWithStatus(
                status, status == 429 || status == 503 ? Map.of(WriteResponse.NOT_PROPOSED_HEADER, "true") : Map.of());
    }

    private static Reply replyWithStatus(int status, Map<String, String> headers) {
        return _ -> CompletableFuture.completedFuture(new HttpResponse(status, headers, "cause".getBytes(UTF_8)));
    }

    private static Reply failWith(Reason reason) {
        return _ -> CompletableFuture.failedFuture(new TransportException(reason, reason.name()));
    }
}
