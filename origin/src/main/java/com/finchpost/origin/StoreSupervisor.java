package com.finchpost.origin;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.integrity.StoreHealth;
import java.io.IOException;
import java.time.Duration;

/** Checks the store, and gives up the leadership while it is damaged, because a leader supplies checkpoints. */
final class StoreSupervisor {
    static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A transfer pauses writes, and its successor can be damaged too. */
    private static final Duration TRANSFER_INTERVAL = Duration.ofSeconds(30);

    private final ReplicatedState state;
    private long nextTransferNanos = System.nanoTime();

    StoreSupervisor(ReplicatedState state) {
        this.state = state;
    }

    /** Call it once per {@link #INTERVAL}, from one thread. */
    void superviseStore() throws IOException {
        StoreHealth health = state.machine().getStoreHealth();
        health.checkStore();
        if (health.findProblem().isPresent() && state.log().isLeader() && System.nanoTime() - nextTransferNanos >= 0) {
            nextTransferNanos = System.nanoTime() + TRANSFER_INTERVAL.toNanos();
            state.log().transferLeadership();
        }
    }
}
