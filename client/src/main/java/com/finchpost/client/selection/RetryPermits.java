package com.finchpost.client.selection;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntConsumer;

/** Bounds the refused searches that retry at a time. New lookups never wait for these permits. Not thread-safe. */
final class RetryPermits {
    private static final int MAX_CONCURRENT_RETRIES = 32;

    private final Set<Integer> holderIds = new HashSet<>();
    private final SequencedSet<Integer> waitingIds = new LinkedHashSet<>();
    private final IntConsumer onGranted;
    private boolean prefersNewest;

    /** {@code onGranted} receives the id of a waiting search that now holds a permit. */
    RetryPermits(IntConsumer onGranted) {
        this.onGranted = onGranted;
    }

    /** Returns whether {@code searchId} holds a permit. If not, it is queued for {@code onGranted}. */
    boolean requestPermit(int searchId) {
        boolean isGranted = holderIds.contains(searchId) || holderIds.size() < MAX_CONCURRENT_RETRIES;
        (isGranted ? holderIds : waitingIds).add(searchId);
        return isGranted;
    }

    /**
     * Releases the permit or the queue entry of {@code searchId}. Permits alternate between the newest search, so that a backlog
     * does not delay it, and the head of the queue, so that none starves.
     */
    void releasePermit(int searchId) {
        waitingIds.remove(searchId);
        if (!holderIds.remove(searchId) || waitingIds.isEmpty()) {
            return;
        }
        prefersNewest = !prefersNewest;
        int nextId = prefersNewest ? Collections.max(waitingIds) : waitingIds.getFirst();
        waitingIds.remove(nextId);
        holderIds.add(nextId);
        onGranted.accept(nextId);
    }
}
