package com.finchpost.origin;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.protocol.VerificationException;
import com.finchpost.store.StoreSnapshot;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;

/**
 * Lets a restarted node that finds no majority serve its last version, as it would have without the restart. A node that
 * cannot prove its disk current serves nothing. Not thread-safe.
 */
final class IsolatedReads {
    /** Outlasts an election, so that a node which can catch up serves no old version first. */
    private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(3);

    private final ReplicatedState state;
    private final VersionPublisher publisher;
    private final Stopwatch isolationTime = Stopwatch.createStarted();

    IsolatedReads(ReplicatedState state, VersionPublisher publisher) {
        this.state = state;
        this.publisher = publisher;
    }

    /** Call frequently, on the publisher's thread. */
    void publishIfIsolated() throws IOException {
        // Only versions that are sealed after the catch-up reach the replica, and none may follow.
        boolean expectsVersion = state.log().hasQuorum()
                && (!state.log().isCaughtUp() || publisher.getSigningAgeMillis() < ISOLATION_TIMEOUT.toMillis());
        if (expectsVersion || !state.log().isDiskCurrent() || state.machine().isDisputed()) {
            isolationTime.reset().start();
        } else if (isolationTime.elapsed().compareTo(ISOLATION_TIMEOUT) > 0) {
            isolationTime.reset().start();
            try (StoreSnapshot snapshot =
                    state.machine().getStore().orElseThrow().records().openSnapshot()) {
                publisher.publishStoredVersion(snapshot);
            } catch (VerificationException e) {
                throw new IOException("the stored root is invalid: " + e.getMessage(), e);
            }
        }
    }
}
