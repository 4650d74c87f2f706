package com.finchpost.client.state;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One search's use of a {@link TrustStore}'s lock. A search whose answers are overtaken repeatedly retains the lock
 * until its next response or a timeout, so that no other search can raise the floor meanwhile. Only {@link
 * #isRetained} and {@link #releaseRetainedLock} are thread-safe.
 */
public final class AcceptanceLock {
    /** After the first, the second and each later overtaken answer. */
    private static final long[] RETENTION_MILLIS = {0, 1_000, 5_000};

    private final TrustStore trust;

    /** Each retention has its own reference. The search or the timer, whichever empties it, owns the lock. */
    private volatile AtomicReference<@Nullable Closeable> retainedLock = new AtomicReference<>();

    private long retentionEndMillis;
    private int overtakenCount;

    public AcceptanceLock(TrustStore trust) {
        this.trust = trust;
        retentionEndMillis = DeviceClock.SYSTEM.readMonotonicMillis();
    }

    /** Returns true once {@code candidates} are accepted and durable, or false if a concurrent lookup has overtaken one. */
    public boolean tryAcceptAnswers(List<CandidateAnswer> candidates) throws VerificationException, IOException {
        Closeable retained = retainedLock.getAndSet(null);
        Closeable lock = retained == null ? trust.acquireLock() : retained;
        boolean accepted = false;
        try {
            trust.acceptAnswers(candidates);
            accepted = true;
        } catch (VerificationException e) {
            // Both checks passed when the answer was fetched, so the node is not at fault.
            if (e.getReason() != RejectionReason.ROLLBACK && e.getReason() != RejectionReason.OLD_EPOCH) {
                throw e;
            }
            retentionEndMillis = DeviceClock.SYSTEM.readMonotonicMillis()
                    + RETENTION_MILLIS[Math.min(overtakenCount++, RETENTION_MILLIS.length - 1)];
        } finally {
            releaseAfter(lock, accepted ? 0 : retentionEndMillis - DeviceClock.SYSTEM.readMonotonicMillis());
        }
        return accepted;
    }

    public boolean isRetained() {
        return retainedLock.get() != null;
    }

    public void releaseRetainedLock() {
        releaseLock(retainedLock);
    }

    private void releaseAfter(Closeable lock, long delayMillis) throws IOException {
        if (delayMillis <= 0) {
            lock.close();
            return;
        }
        AtomicReference<@Nullable Closeable> reference = new AtomicReference<>(lock);
        retainedLock = reference;
        Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(delayMillis);
            } catch (InterruptedException _) {
                // An early release costs at most another repetition.
            }
            releaseLock(reference);
        });
    }

    private static void releaseLock(AtomicReference<@Nullable Closeable> reference) {
        Closeable lock = reference.getAndSet(null);
        try {
            if (lock != null) {
                lock.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
