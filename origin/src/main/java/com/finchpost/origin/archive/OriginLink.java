package com.finchpost.origin.archive;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.codec.Json;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The archiver's requests to one origin node, and that node's latest state. Thread-safe. */
final class OriginLink implements AutoCloseable {
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(100);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration LOG_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** Roots wait for these transfers. At 150 ms and 1% loss, one connection needs about a second for a second's edits. */
    private static final int MIN_CONNECTION_LIMIT = 16;

    private static final int MAX_STATE_BYTES = 1 << 20;

    /** A checkpoint is created within this many versions of its request. */
    private static final int MAX_SEAL_COUNT = 4096;

    private final String url;
    private final OriginGroup.Context context;
    private final Set<ArchiveApi.Seal> seals = ConcurrentHashMap.newKeySet();
    private final RetryLoop reporter;
    private volatile @Nullable Observation observation;

    private volatile boolean hasFailed;

    /** Of the last reported seal. Used only by the reporter. */
    private long knownVersion;

    /** The node's {@code state}, as received at {@code nanos}. A node of release 0.6.0 reports no time, so its {@code signedMillis} is 0. */
    record Observation(OriginLink link, ArchiveApi.NodeState state, long signedMillis, long nanos) {
        Duration measureAge() {
            return Duration.ofNanos(System.nanoTime() - nanos);
        }
    }

    /** The node has deleted the first requested entry. */
    static final class CompactedException extends IOException {
        private static final long serialVersionUID = 1;

        CompactedException(String message) {
            super(message);
        }
    }

    OriginLink(String url, OriginGroup.Context context) {
        this.url = url;
        this.context = context;
        reporter = new RetryLoop("reach " + url, MAX_RETRY_DELAY, this::exchangeProgress);
    }

    String getUrl() {
        return url;
    }

    /** Returns empty if the last exchange failed. */
    Optional<Observation> getObservation() {
        return Optional.ofNullable(observation);
    }

    /** Returns whether the last exchange failed. It is false before the first has ended. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Makes {@link #confirmsSeal} cover the next versions. */
    void restartSealRecording() {
        seals.clear();
    }

    boolean confirmsSeal(ArchiveApi.Seal seal) {
        return seals.contains(seal);
    }

    /** Requests a range, of which the node can return a prefix. Pass the response to {@link #decodeBatch}. */
    CompletableFuture<HttpResponse> requestEntries(UUID historyId, long firstIndex, long lastIndex) {
        return sendLogRequest(formatLogTarget(historyId, firstIndex, lastIndex));
    }

    /** Requests the {@link LogBatch#digestEntries} of the range of {@code batch}. A node of release 0.6.0 sends the entries. */
    CompletableFuture<HttpResponse> requestDigest(UUID historyId, LogBatch batch) {
        return sendLogRequest(formatLogTarget(historyId, batch.getFirstIndex(), batch.getLastIndex()) + "&digest=true");
    }

    private static String formatLogTarget(UUID historyId, long firstIndex, long lastIndex) {
        return "%s?history=%s&first=%d&last=%d".formatted(ArchiveApi.LOG_PATH, historyId, firstIndex, lastIndex);
    }

    private CompletableFuture<HttpResponse> sendLogRequest(String target) {
        return context.logTransport()
                .send(authorizeRequest(HttpRequest.get(url + target))
                        .withTimeout(LOG_TIMEOUT)
                        .asBulk(STALL_TIMEOUT, MIN_CONNECTION_LIMIT)
                        .withMaxResponseBytes(LogBatch.MAX_CONTENT_BYTES));
    }

    static LogBatch decodeBatch(HttpResponse response) throws IOException {
        if (response.status() == ArchiveApi.STATUS_COMPACTED) {
            throw new CompactedException(response.getBodyText().strip());
        }
        return LogBatch.decode(requireBody(response));
    }

    @Override
    public void close() {
        reporter.close();
    }

    private void exchangeProgress() throws IOException, InterruptedException {
        ArchiveApi.Report progress = context.reports().get();
        ArchiveApi.Report report =
                new ArchiveApi.Report(progress.historyId(), progress.progress(), knownVersion, progress.trustDigest());
        ArchiveApi.NodeState state;
        long signedMillis;
        try {
            HttpRequest request = authorizeRequest(
                            HttpRequest.post(url + ArchiveApi.PROGRESS_PATH, Json.encode(report)))
                    .withHeader(
                            ArchiveApi.ARCHIVE_ID_HEADER,
                            context.archive().getArchiveId().toString())
                    .withTimeout(REPORT_TIMEOUT)
                    .withMaxResponseBytes(MAX_STATE_BYTES);
            HttpResponse response = context.reportTransport().fetchResponse(request);
            state = Json.decode(requireBody(response), ArchiveApi.NodeState.class);
            signedMillis = Long.parseLong(requireNonNullElse(response.getHeader(ArchiveApi.SIGNED_MILLIS_HEADER), "0"));
            checkNetwork(state.trustRoots());
        } catch (IOException | IllegalArgumentException e) {
            observation = null;
            hasFailed = true;
            throw e;
        }
        knownVersion = Math.min(knownVersion, state.version());
        for (ArchiveApi.Seal seal : state.seals()) {
            knownVersion = seal.version();
            if (seals.size() < MAX_SEAL_COUNT) {
                seals.add(seal);
            }
        }
        observation = new Observation(this, state, signedMillis, System.nanoTime());
        hasFailed = false;
        Thread.sleep(REPORT_INTERVAL);
    }

    /** Another network's bases would replace the archived ones. A restore keeps the first trust root. */
    private void checkNetwork(List<String> trustRoots) throws IOException {
        List<String> archivedRoots = context.archive().listTrustRoots();
        if (!trustRoots.isEmpty()
                && !archivedRoots.isEmpty()
                && !trustRoots.getFirst().equals(archivedRoots.getFirst())) {
            throw new IOException(
                    "the node's first trust root differs from the archive's; a new network needs an empty archive directory");
        }
    }

    private HttpRequest authorizeRequest(HttpRequest request) {
        return request.withHeader("authorization", "Bearer " + context.config().token());
    }

    private static byte[] requireBody(HttpResponse response) throws IOException {
        if (response.status() != 200) {
            throw new IOException(response.getBodyText().strip() + " (status " + response.status() + ")");
        }
        return response.body();
    }
}
