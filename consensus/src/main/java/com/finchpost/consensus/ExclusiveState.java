package com.finchpost.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Serialises the calls that change or copy a {@link StateMachine}. */
final class ExclusiveState {
    private final StateMachine stateMachine;
    private volatile boolean compactionSuspended;

    ExclusiveState(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    Optional<LogPosition> getLastApplied() {
        return stateMachine.getLastApplied();
    }

    synchronized byte[] apply(LogPosition position, byte[] entry) {
        return stateMachine.apply(position, entry);
    }

    synchronized LogPosition makeDurable() throws IOException {
        return stateMachine.makeDurable();
    }

    synchronized void createCheckpoint(Path directory) throws IOException {
        stateMachine.makeDurable();
        stateMachine.createCheckpoint(directory);
    }

    synchronized void installCheckpoint(Path directory) throws IOException {
        stateMachine.installCheckpoint(directory);
    }

    /** While a peer copies a checkpoint, the log after it must stay, however long the transfer takes. */
    void setCompactionSuspended(boolean suspended) {
        compactionSuspended = suspended;
    }

    boolean isCompactionSuspended() {
        return compactionSuspended;
    }
}
