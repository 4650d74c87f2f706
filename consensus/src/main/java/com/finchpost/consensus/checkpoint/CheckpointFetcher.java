package com.finchpost.consensus.checkpoint;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains a verified checkpoint, and avoids the peers that failed to supply one. Not thread-safe. */
public final class CheckpointFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetcher.class);
    private static final Duration FAILED_CALL_DELAY = Duration.ofSeconds(1);

    /** Longer, because each attempt copies the whole state. */
    private static final Duration REJECTION_DELAY = Duration.ofMinutes(1);

    private record Failure(long retryNanos, String reason) {}

    private final String nodeId;
    private final PeerClient peers;
    private final ExclusiveState state;
    private final Consumer<String> progressListener;
    private final Map<String, Failure> failuresBySource = new HashMap<>();

    public CheckpointFetcher(String nodeId, PeerClient peers, ExclusiveState state, Consumer<String> progressListener) {
        this.nodeId = nodeId;
        this.peers = peers;
        this.state = state;
        this.progressListener = progressListener;
    }

    /** Whether {@code sourceId} has failed since the last verified checkpoint. */
    public boolean hasFailed(String sourceId) {
        return failuresBySource.containsKey(sourceId);
    }

    /** Returns the first of {@code candidateIds} that has not failed, or else the one whose retry is the most overdue. */
    public Optional<String> selectSource(List<String> candidateIds) {
        long nowNanos = System.nanoTime();
        return candidateIds.stream()
                .filter(id -> !hasFailed(id))
                .findFirst()
                .or(() -> failuresBySource.entrySet().stream()
                        .filter(failure -> candidateIds.contains(failure.getKey())
                                && failure.getValue().retryNanos() - nowNanos <= 0)
                        .min(Comparator.comparingLong(
                                failure -> failure.getValue().retryNanos() - nowNanos))
                        .map(Map.Entry::getKey));
    }

    public String describeFailures() {
        return failuresBySource.entrySet().stream()
                .map(failure -> failure.getKey() + ": " + failure.getValue().reason())
                .collect(Collectors.joining("; ", "no peer has supplied an intact checkpoint (", ")"));
    }

    /**
     * Copies the checkpoint of {@code sourceId} to {@code root}, and verifies it. Returns empty if the source failed.
     *
     * @param stopApplying runs before an intact checkpoint is compared with the state, which must not change afterwards
     * @throws IOException if the local disk has failed or is full
     */
    public Optional<CheckpointDownload> fetchCheckpoint(
            String sourceId, Path root, CheckedRunnable<IOException> stopApplying) throws IOException {
        CheckpointDownload download = null;
        try {
            download = new CheckpointDownload(peers, nodeId, sourceId);
            download.copyFiles(root, progressListener);
            if (verifyDownload(sourceId, download, root, stopApplying)) {
                failuresBySource.clear();
                return Optional.of(download);
            }
        } catch (IOException e) {
            if (!(e.getCause() instanceof ExecutionException)) {
                discardDownload(download, root);
                throw e;
            }
            recordFailure(sourceId, FAILED_CALL_DELAY, String.valueOf(e.getMessage()));
        }
        discardDownload(download, root);
        return Optional.empty();
    }

    private boolean verifyDownload(
            String sourceId, CheckpointDownload download, Path root, CheckedRunnable<IOException> stopApplying)
            throws IOException {
        progressListener.accept("verifying a checkpoint from " + sourceId);
        LogPosition position;
        try {
            position = state.verifyCheckpoint(root, download::renewExport);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            download.reportRejection();
            recordFailure(sourceId, REJECTION_DELAY, "its checkpoint is damaged: " + e.getMessage());
            return false;
        }
        stopApplying.run();
        // The log may no longer have the entries between an older checkpoint and the present state.
        if (state.getLastApplied().filter(position::isBefore).isPresent()) {
            recordFailure(sourceId, REJECTION_DELAY, "its checkpoint at " + position + " is older than this state");
            return false;
        }
        return true;
    }

    private void recordFailure(String sourceId, Duration retryDelay, String reason) {
        LOG.warn("Node {} has no usable checkpoint from {}, and will retry: {}", nodeId, sourceId, reason);
        failuresBySource.put(sourceId, new Failure(System.nanoTime() + retryDelay.toNanos(), reason));
    }

    private static void discardDownload(@Nullable CheckpointDownload download, Path root) throws IOException {
        if (download != null) {
            var _ = download.releaseSource();
        }
        DurableFiles.deleteRecursively(root);
    }
}
