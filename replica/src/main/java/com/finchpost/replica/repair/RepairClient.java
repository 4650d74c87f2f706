package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;

/** Sends the blocking requests of one repair step to one source, each with a deadline and a size limit. */
public final class RepairClient {
    private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ERROR_BYTES = 1024;
    private static final int MIN_BYTES_PER_MILLISECOND = 250;

    private final HttpTransport transport;
    private final String baseUrl;
    private final LongAdder transferredBytes;
    private final Fingerprinter fingerprinter = Fingerprinter.createRandom();

    RepairClient(HttpTransport transport, String baseUrl, LongAdder transferredBytes) {
        this.transport = transport;
        this.baseUrl = baseUrl;
        this.transferredBytes = transferredBytes;
    }

    Fingerprinter getFingerprinter() {
        return fingerprinter;
    }

    ByteWriter startRequest() {
        return new ByteWriter().writeU8(RepairMethod.FORMAT).writeLong(fingerprinter.salt());
    }

    byte[] sendRequest(RepairMethod method, ByteWriter body, int maxResponseBytes)
            throws RepairException, InterruptedException {
        transferredBytes.add(body.size());
        CompletableFuture<HttpResponse> pending =
                transport.send(HttpRequest.post(baseUrl + method.getPath(), body.toByteArray())
                        .withMaxResponseBytes(Math.max(maxResponseBytes, MAX_ERROR_BYTES))
                        .withTimeout(BASE_TIMEOUT.plusMillis(maxResponseBytes / MIN_BYTES_PER_MILLISECOND)));
        try {
            HttpResponse response = pending.get();
            transferredBytes.add(response.body().length);
            if (response.status() != 200) {
                throw new RepairException(PeerOutcome.ofErrorStatus(response.status()), "status " + response.status());
            }
            return response.body();
        } catch (ExecutionException e) {
            throw new RepairException(PeerOutcome.FAILED, String.valueOf(e.getCause()));
        } finally {
            pending.cancel(false);
        }
    }
}
