package com.finchpost.consensus.setup;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.consensus.StateMachine;
import com.finchpost.consensus.node.RaftNode;
import com.finchpost.consensus.storage.LogDirectory;
import java.io.IOException;

/** Creates and starts a {@link ReplicatedLog}. */
public final class ReplicatedLogs {
    private ReplicatedLogs() {}

    /**
     * Founds a new history. Call it once, on the one node whose state machine holds the initial state, at {@code
     * LogPosition.INITIAL}. The other members start empty and copy that state.
     *
     * @throws IOException if {@code config.directory()} already belongs to a history
     */
    public static void format(LogConfig config) throws IOException {
        try (LogDirectory directory = new LogDirectory(config)) {
            directory.format();
        }
    }

    /** Binds the peer port and returns without waiting for peers. */
    public static ReplicatedLog start(LogConfig config, StateMachine stateMachine) throws IOException {
        return RaftNode.open(config, stateMachine);
    }
}
