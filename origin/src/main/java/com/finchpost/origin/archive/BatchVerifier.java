package com.finchpost.origin.archive;

import com.finchpost.transport.HttpResponse;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Has a second node confirm a batch, so that one compromised node cannot fill the archive. The exception is an origin that
 * has lost its majority: its last entries may exist on one node only, and are accepted unless another node contradicts them.
 */
final class BatchVerifier {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** A node that has yet to learn of the commit is asked again for this long. */
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(1);

    private final OriginGroup group;

    private enum Verdict {
        CONFIRMED,
        CONTRADICTED,
        COMPACTED,
        UNAVAILABLE
    }

    BatchVerifier(OriginGroup group) {
        this.group = group;
    }

    /**
     * Returns once {@code batch}, which {@code source} sent, may be stored.
     *
     * @throws OriginLink.CompactedException if no other node retains its entries
     */
    void verifyBatch(UUID historyId, OriginLink source, LogBatch batch) throws IOException, InterruptedException {
        Map<OriginLink, CompletableFuture<HttpResponse>> requests = new HashMap<>();
        Map<OriginLink, Verdict> verdicts = new HashMap<>();
        Semaphore responses = new Semaphore(0);
        Stopwatch waitTime = Stopwatch.createStarted();
        try {
            while (true) {
                List<OriginLink> peers = group.listLinks().stream()
                        .filter(link -> !link.equals(source) && !link.hasFailed())
                        .toList();
                boolean isRetrying = waitTime.elapsed().compareTo(COMMIT_TIMEOUT) < 0;
                for (OriginLink peer : peers) {
                    CompletableFuture<HttpResponse> request = requests.get(peer);
                    if (request != null && request.isDone()) {
                        verdicts.put(peer, evaluateResponse(request, batch));
                        requests.remove(peer);
                    } else if (request == null
                            && (!verdicts.containsKey(peer)
                                    || (isRetrying && verdicts.get(peer) == Verdict.UNAVAILABLE))) {
                        requests.put(peer, peer.requestDigest(historyId, batch));
                        var _ = requests.get(peer).thenRun(responses::release);
                    }
                }
                if (verdicts.containsValue(Verdict.CONFIRMED)) {
                    return;
                }
                if (peers.stream().noneMatch(requests::containsKey) && (peers.isEmpty() || !isRetrying)) {
                    checkUnconfirmed(peers, verdicts, batch);
                    return;
                }
                var _ = responses.tryAcquire(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                if (verdicts.containsValue(Verdict.UNAVAILABLE)) {
                    Thread.sleep(POLL_INTERVAL);
                }
            }
        } finally {
            requests.values().forEach(request -> request.cancel(false));
        }
    }

    private void checkUnconfirmed(List<OriginLink> peers, Map<OriginLink, Verdict> verdicts, LogBatch batch)
            throws IOException {
        String range = "log entries %d to %d".formatted(batch.getFirstIndex(), batch.getLastIndex());
        if (verdicts.containsValue(Verdict.CONTRADICTED)) {
            throw new IOException("another node has different " + range);
        }
        if (!peers.isEmpty() && peers.size() + 1 >= group.getMajoritySize()) {
            throw peers.stream().allMatch(peer -> verdicts.get(peer) == Verdict.COMPACTED)
                    ? new OriginLink.CompactedException("no other node retains " + range)
                    : new IOException("no other node confirms " + range);
        }
    }

    private static Verdict evaluateResponse(CompletableFuture<HttpResponse> request, LogBatch batch) {
        if (request.state() != Future.State.SUCCESS) {
            return Verdict.UNAVAILABLE;
        }
        HttpResponse response = request.resultNow();
        byte[] digest = batch.digestEntries();
        if (response.status() == 200 && Arrays.equals(response.body(), digest)) {
            return Verdict.CONFIRMED;
        }
        try {
            // A node of release 0.6.0 sends the entries.
            LogBatch other = OriginLink.decodeBatch(response);
            if (other.getLastIndex() < batch.getLastIndex()) {
                return Verdict.UNAVAILABLE;
            }
            return Arrays.equals(other.digestEntries(), digest) ? Verdict.CONFIRMED : Verdict.CONTRADICTED;
        } catch (OriginLink.CompactedException _) {
            return Verdict.COMPACTED;
        } catch (IOException | IllegalArgumentException _) {
            return response.status() == 200 ? Verdict.CONTRADICTED : Verdict.UNAVAILABLE;
        }
    }
}
