package com.finchpost.origin.apply;

import com.finchpost.origin.state.SealedVersion;
import com.finchpost.origin.state.StateStore;
import com.finchpost.store.Durability;
import com.finchpost.store.WriteTransaction;

/** Owns the store's open transaction, and commits it once per version. Not thread-safe. */
final class VersionCommitter implements AutoCloseable {

    /** The log is what makes a version durable. Syncing the store only bounds the replay after a power loss. */
    private static final long SYNC_INTERVAL_MILLIS = 10_000;

    private final StateStore store;
    private final OriginStateMachine.Listener listener;

    private WriteTransaction transaction;
    private long latestMillis;

    VersionCommitter(StateStore store, OriginStateMachine.Listener listener) {
        this.store = store;
        this.listener = listener;
        transaction = store.records().beginTransaction();
    }

    /** Returns the open transaction, which every commit replaces. */
    WriteTransaction getTransaction() {
        return transaction;
    }

    /** Commits and passes on {@code version}, which must be exactly the state of the transaction. */
    void commitVersion(SealedVersion version) {
        long previousMillis = latestMillis;
        latestMillis = version.root().header().timestampMillis();
        boolean syncDue = latestMillis / SYNC_INTERVAL_MILLIS != previousMillis / SYNC_INTERVAL_MILLIS;
        transaction.commit(syncDue ? Durability.SYNC : Durability.BUFFERED);
        transaction = store.records().beginTransaction();
        listener.handleSeal(version, store.records().openSnapshot());
    }

    @Override
    public void close() {
        transaction.close();
    }
}
