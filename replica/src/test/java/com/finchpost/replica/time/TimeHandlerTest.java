package com.finchpost.replica.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.server.Handler;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TimeHandlerTest {
    private static final Hash NONCE = new Hash(1, 2, 3, 4);
    private static final Request REQUEST =
            Request.of("GET", "/?nonce=" + BinaryParameters.encode(NONCE.toByteArray()), new byte[0]);

    @AutoClose
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

    private final CompletableFuture<Void> relayRelease = new CompletableFuture<>();
    private final List<Hash> batchRoots = new ArrayList<>();
    private final TimeSource source = batchRoot -> {
        batchRoots.add(batchRoot);
        return relayRelease.thenCompose(_ -> TestOrigin.signTime(batchRoot));
    };
    private final TimeHandler time = new TimeHandler((_, _) -> source, scheduler, new Metrics());
    private final Handler lookup = time.addPrefetching(Handler.ofImmediate(_ -> Response.ofBinary(new byte[1])));

    @Test
    void answerDoesNotWaitAndTheTimeRequestJoinsItsRelay() throws Exception {
        assertThat(lookup.handle(REQUEST).resultNow().getHeaders()).doesNotContainKey(TimeProof.HEADER_NAME);
        assertThat(batchRoots).hasSize(1);
        CompletableFuture<Response> response = time.handle(REQUEST);
        relayRelease.complete(null);
        TimeProof.decode(response.resultNow().getBody()).verifyPath(NONCE);
        assertThat(batchRoots).hasSize(1);
    }

    @Test
    void proofThatPrecedesTheAnswerIsAttachedAndExposed() throws Exception {
        relayRelease.complete(null);
        var headers = lookup.handle(REQUEST).resultNow().getHeaders();
        TimeProof.decode(BinaryParameters.decode("header", headers.get(TimeProof.HEADER_NAME)))
                .verifyPath(NONCE);
        assertThat(headers)
                .containsEntry("access-control-expose-headers", "date, retry-after, finchpost-queue-ms, time-proof");
    }

    @Test
    void failedRelayNeitherFailsTheLookupNorIsReused() throws Exception {
        relayRelease.completeExceptionally(new IllegalStateException("no signer"));
        assertThat(lookup.handle(REQUEST).resultNow().getStatus()).isEqualTo(200);
        assertThat(time.handle(REQUEST)).isCompletedExceptionally();
        assertThat(batchRoots).hasSize(2);
    }
}
