package com.finchpost.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The replicated state. {@link #apply}, {@link #makeDurable}, {@link #createCheckpoint} and {@link #installCheckpoint}
 * are never called concurrently with each other; the other methods must be thread-safe.
 */
public interface StateMachine {
    /**
     * Applies a committed entry deterministically and returns the reply for its proposer. Indexes ascend, with gaps. An
     * exception is fatal to the node.
     */
    byte[] apply(LogPosition position, byte[] entry);

    /**
     * Returns the position of the last entry in the state: {@link LogPosition#INITIAL} for the initial state, or empty
     * if there is no state, in which case a checkpoint is installed before any entry is applied. After a start or an
     * installation, exactly the entries after this position are applied.
     */
    Optional<LogPosition> getLastApplied();

    /**
     * Fsyncs the state and returns the position that {@link #getLastApplied} would at least report after a power loss.
     * It may be before the last applied entry. The log up to it may be deleted.
     */
    LogPosition makeDurable() throws IOException;

    /**
     * Creates {@code directory} with a copy of the state that is no older than the last {@link #makeDurable}.
     *
     * @throws IOException also if the state is known to be damaged
     */
    void createCheckpoint(Path directory) throws IOException;

    /**
     * Reads all of a peer's checkpoint, and returns the position of its last entry. The state is not affected.
     *
     * @param progressListener must run at least once a minute, because the peer keeps its log only that long
     * @throws IOException if the checkpoint is damaged
     */
    LogPosition verifyCheckpoint(Path directory, Runnable progressListener) throws IOException;

    /** Reports that a peer rejected this node's checkpoint. The peer's own disk can be the cause. Must not block. */
    default void handleRejectedCheckpoint() {}

    /**
     * Replaces the state, atomically and durably, with a verified checkpoint. The files are already fsynced, and the
     * implementation may move them or the whole directory.
     */
    void installCheckpoint(Path directory) throws IOException;

    /** Answers {@link ReplicatedLog#sendRequest}, also while the node is gated or has no state. May block. */
    byte[] handlePeerRequest(byte[] request);

    /** Returns the last index that an archive has copied. Compaction keeps later entries, within a bound. Must not block. */
    default long getArchivedIndex() {
        return Long.MAX_VALUE;
    }

    /** While this is true, the node may have diverged, so the outcome of an append through it is unknown. Must not block. */
    default boolean isDisputed() {
        return false;
    }

    /** Reports, once, that the log has stopped for good, for example on a full disk. The process should exit. Must not block. */
    void handleFatalError(Throwable cause);
}
