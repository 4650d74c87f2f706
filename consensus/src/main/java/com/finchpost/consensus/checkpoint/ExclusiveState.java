package com.finchpost.consensus.checkpoint;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Serialises the calls that change or copy a {@link StateMachine}. */
public final class ExclusiveState {
    private final StateMachine stateMachine;
    private volatile boolean compactionSuspended;
    private volatile long requestedPurgeIndex;

    /** Of the last entry that the state has received. {@link #getLastApplied} can be earlier. */
    private long appliedIndex;

    public ExclusiveState(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    public Optional<LogPosition> getLastApplied() {
        return stateMachine.getLastApplied();
    }

    /** Skips the entries that a restarted Ratis server replays; no proposer waits for their replies. */
    public synchronized byte[] apply(LogPosition position, byte[] entry) {
        if (position.index() <= appliedIndex) {
            return new byte[0];
        }
        byte[] reply = stateMachine.apply(position, entry);
        appliedIndex = position.index();
        return reply;
    }

    public synchronized LogPosition makeDurable() throws IOException {
        return stateMachine.makeDurable();
    }

    synchronized void createCheckpoint(Path directory) throws IOException {
        stateMachine.makeDurable();
        stateMachine.createCheckpoint(directory);
    }

    LogPosition verifyCheckpoint(Path directory, Runnable progressListener) throws IOException {
        return stateMachine.verifyCheckpoint(directory, progressListener);
    }

    public synchronized void installCheckpoint(Path directory) throws IOException {
        stateMachine.installCheckpoint(directory);
        appliedIndex = 0;
    }

    /** While a peer copies a checkpoint, the log after it must stay, however long the transfer takes. */
    void setCompactionSuspended(boolean suspended) {
        compactionSuspended = suspended;
    }

    public void requestPurge(long index) {
        requestedPurgeIndex = index;
    }

    /** Returns the index through which the log is to be purged regardless of its retention, or 0. */
    public long getRequestedPurgeIndex() {
        return requestedPurgeIndex;
    }

    public long getArchivedIndex() {
        return stateMachine.getArchivedIndex();
    }

    public boolean isCompactionSuspended() {
        return compactionSuspended;
    }
}
