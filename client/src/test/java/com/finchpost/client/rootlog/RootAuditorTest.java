package com.finchpost.client.rootlog;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.testing.TestLog;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RootAuditorTest implements HttpTransport, DeviceClock {
    private static final TrustRoot TRUST_ROOT = TestLog.NETWORK.trustRoot();
    private static final NodeAddress SOURCE = new NodeAddress("source", "https://source.example", "europe", 1);
    private static final NodeAddress OTHER = new NodeAddress("other", "https://other.example", "europe", 1);

    private final TestLog log = new TestLog(1300);
    private final List<String> requestedHosts = new ArrayList<>();
    private final RootAuditor auditor;
    private boolean servesProofs = true;
    private long wallMillis;

    RootAuditorTest() throws IOException {
        ClientConfig config = ClientConfig.of(TRUST_ROOT, List.of(), List.of(SOURCE, OTHER), null, false)
                .withWitnesses(TestLog.WITNESSES);
        auditor = new RootAuditor(
                config,
                new LogProofFetcher(config, this, /* isPrivate= */ false),
                new TrustStore(TRUST_ROOT, null),
                new HintStore(null),
                this,
                Runnable::run,
                _ -> {});
    }

    @Test
    void clientThatAcceptsMoreRootsThanItsQueueHoldsStillChecksTheOldest() {
        auditor.recordRoot(TestLog.signRoot(TestLog.FIRST_VERSION, "forged"), SOURCE);
        for (int index = 1; wallMillis < MINUTES.toMillis(4); index++) {
            wallMillis += 500;
            auditor.recordRoot(TestLog.signRoot(TestLog.FIRST_VERSION + index, "honest"), SOURCE);
            assertThat(auditor.getStatus().pendingRootCount()).isLessThanOrEqualTo(256);
        }

        assertThat(auditor.getStatus().fork()).isNotNull();
    }

    @Test
    void retryStartsAtAnotherNodeThanTheSource() {
        servesProofs = false;
        for (int minutes : List.of(0, 4, 7)) {
            wallMillis = MINUTES.toMillis(minutes);
            auditor.recordRoot(TestLog.signRoot(TestLog.FIRST_VERSION, "honest"), SOURCE);
        }

        assertThat(requestedHosts)
                .containsExactly("source.example", "other.example", "other.example", "source.example");
    }

    @Override
    public long readWallMillis() {
        return wallMillis;
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        URI url = URI.create(request.url());
        requestedHosts.add(url.getHost());
        if (!servesProofs) {
            return CompletableFuture.completedFuture(new HttpResponse(404, Map.of(), new byte[0]));
        }
        try {
            List<LogProof.Entry> entries =
                    LogQuery.decode(Base64.getUrlDecoder().decode(url.getQuery().substring("q=".length())))
                            .items()
                            .stream()
                            .map(item -> item.version() - TestLog.FIRST_VERSION + 1)
                            .map(index -> new LogProof.Entry(index, log.open().readEntry(index)))
                            .toList();
            LogProof proof = log.open().proveEntries(log.signCheckpoint(log.getSize(), 2), entries);
            return CompletableFuture.completedFuture(new HttpResponse(200, Map.of(), proof.encode()));
        } catch (VerificationException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public boolean isConnected(String url) {
        return true;
    }

    @AfterEach
    @Override
    public void close() {
        auditor.awaitCheck();
    }
}
