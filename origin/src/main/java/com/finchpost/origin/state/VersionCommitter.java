package com.finchpost.origin.state;

import com.finchpost.consensus.LogPosition;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.Durability;
import com.finchpost.store.WriteTransaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the store's open transaction commits, which affects neither the state nor what is signed. Normally each
 * version is a commit. During a burst, several versions share one, which is written in the background, so a page that
 * they all change is encoded and written once. Not thread-safe.
 */
final class VersionCommitter implements AutoCloseable {
    /** A burst lasts this long, in version timestamps, after a version that was sealed for its size. */
    static final long BURST_MILLIS = 5_000;

    /** The log is what makes a version durable. Syncing the store only bounds the replay after a power loss. */
    private static final long SYNC_INTERVAL_MILLIS = 10_000;

    private static final long MAX_TRANSACTION_HEAP_BYTES =
            Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 10);

    private final StateStore store;
    private final OriginStateMachine.Listener listener;

    private WriteTransaction transaction;
    private @Nullable SealedVersion uncommittedVersion;
    private long firstUncommittedVersion;
    private long latestFullVersion = Integer.MIN_VALUE;
    private long keyEpoch;
    private long latestMillis;
    private long burstEndMillis;
    private CompletableFuture<LogPosition> backgroundSync = CompletableFuture.completedFuture(LogPosition.INITIAL);

    VersionCommitter(StateStore store, OriginStateMachine.Listener listener) {
        this.store = store;
        this.listener = listener;
        keyEpoch = store.readControlState().listTrustRoots().getLast().getKeyEpoch();
        transaction = store.records().beginTransaction();
    }

    /** Returns the open transaction, which every commit replaces. */
    WriteTransaction getTransaction() {
        return transaction;
    }

    /**
     * Passes on {@code version}, which must be exactly the state of the transaction.
     *
     * @param full whether it was sealed for its size
     */
    void addVersion(SealedVersion version, boolean full) {
        VersionHeader header = version.root().header();
        long previousMillis = latestMillis;
        latestMillis = header.timestampMillis();
        // Under sustained load, at most one timed seal lies between two full versions.
        boolean moreExpected = header.version() - latestFullVersion <= (full ? 2 : 1);
        if (full) {
            latestFullVersion = header.version();
        }
        // A full version reuses the previous timestamp, so the next one may be much later without a pause in the load.
        if (full || moreExpected) {
            burstEndMillis = latestMillis + BURST_MILLIS;
        }
        if (header.keyEpoch() != keyEpoch) {
            // A root of the old epoch must not reach the listener after one of the new epoch.
            keyEpoch = header.keyEpoch();
            burstEndMillis = 0;
        }
        if (isInBurst()) {
            if (uncommittedVersion == null) {
                firstUncommittedVersion = header.version();
            }
            uncommittedVersion = version;
            listener.handleSeal(version, null);
            if (!moreExpected || transaction.estimateHeapBytes() >= MAX_TRANSACTION_HEAP_BYTES) {
                commitThrough(Long.MAX_VALUE);
            }
        } else {
            boolean syncDue = latestMillis / SYNC_INTERVAL_MILLIS != previousMillis / SYNC_INTERVAL_MILLIS;
            transaction.commit(syncDue ? Durability.SYNC : Durability.BUFFERED);
            beginTransaction();
            listener.handleSeal(version, store.records().openSnapshot());
        }
    }

    /** Starts the commit of all sealed versions, unless that of every version up to {@code versionNumber} has started. */
    void commitThrough(long versionNumber) {
        if (uncommittedVersion != null && firstUncommittedVersion <= versionNumber) {
            SignedRoot root = uncommittedVersion.root();
            OnlineSigner signer = uncommittedVersion.signer();
            transaction.commitInBackground(snapshot -> listener.handleCommit(root, signer, snapshot));
            beginTransaction();
        }
    }

    /** Returns a position that survives power loss. A burst's sync takes seconds, so there it is the previous call's. */
    LogPosition advanceDurablePosition() {
        if (!isInBurst()) {
            backgroundSync = CompletableFuture.completedFuture(store.syncHead());
            return backgroundSync.join();
        }
        LogPosition durable = backgroundSync.join();
        backgroundSync = CompletableFuture.supplyAsync(
                store::syncHead, Thread.ofPlatform().daemon().name("store-sync")::start);
        return durable;
    }

    @Override
    public void close() {
        transaction.close();
    }

    boolean isInBurst() {
        return latestMillis < burstEndMillis;
    }

    private void beginTransaction() {
        uncommittedVersion = null;
        transaction = store.records().beginTransaction();
    }
}
