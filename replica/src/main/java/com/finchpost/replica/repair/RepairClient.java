package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.time.Duration;

/** Sends the blocking requests of one repair step to one source, each with a deadline and a size limit. */
public final class RepairClient {
    private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ERROR_BYTES = 1024;
    private static final int MIN_BYTES_PER_MILLISECOND = 250;

    private final HttpTransport transport;
    private final String baseUrl;
    private final Fingerprinter fingerprinter = Fingerprinter.createRandom();
    private long transferredBytes;

    RepairClient(HttpTransport transport, String baseUrl) {
        this.transport = transport;
        this.baseUrl = baseUrl;
    }

    Fingerprinter getFingerprinter() {
        return fingerprinter;
    }

    long getTransferredBytes() {
        return transferredBytes;
    }

    ByteWriter startRequest() {
        return new ByteWriter().writeU8(RepairMethod.FORMAT).writeLong(fingerprinter.salt());
    }

    byte[] sendRequest(RepairMethod method, ByteWriter body, int maxResponseBytes)
            throws RepairException, InterruptedException {
        transferredBytes += body.size();
        try {
            Duration timeout = BASE_TIMEOUT.plusMillis(maxResponseBytes / MIN_BYTES_PER_MILLISECOND);
            HttpResponse response =
                    transport.fetchResponse(HttpRequest.post(baseUrl + method.getPath(), body.toByteArray())
                            .withMaxResponseBytes(Math.max(maxResponseBytes, MAX_ERROR_BYTES))
                            .withTimeout(timeout)
                            .asBulk(timeout));
            transferredBytes += response.body().length;
            if (response.status() != 200) {
                throw new RepairException(
                        PeerOutcome.ofErrorStatus(response.status()), PeerOutcome.describeResponse(response));
            }
            return response.body();
        } catch (TransportException e) {
            throw new RepairException(PeerOutcome.FAILED, e.toString());
        }
    }
}
