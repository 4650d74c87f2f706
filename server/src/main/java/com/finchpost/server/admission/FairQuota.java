package com.finchpost.server.admission;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A bounded resource that no client can exhaust: a client may acquire more only while it holds less than four times the
 * free amount. One client thus gets 80% of the capacity, n greedy clients get equal parts of 4n/(4n+1), and a client
 * that holds nothing is refused only when the capacity is reached. Thread-safe.
 */
public final class FairQuota {
    private static final int MAX_HELD_TO_FREE_RATIO = 4;

    private final long capacity;
    private final AtomicLong total = new AtomicLong();
    private final AtomicIntegerArray heldBySlot = new AtomicIntegerArray(ClientKey.SLOT_COUNT);

    public FairQuota(int capacity) {
        this.capacity = capacity;
    }

    /** Acquires {@code amount}, which may take the total past the capacity if it was below before. */
    public boolean tryAcquire(int clientSlot, int amount) {
        long free = capacity - total.getAndAdd(amount);
        if (heldBySlot.getAndAdd(clientSlot, amount) < MAX_HELD_TO_FREE_RATIO * free) {
            return true;
        }
        release(clientSlot, amount);
        return false;
    }

    /** Returns false somewhat before {@link #tryAcquire} fails: at two thirds of the capacity for one client. */
    public boolean hasHeadroom(int clientSlot) {
        return heldBySlot.get(clientSlot) < MAX_HELD_TO_FREE_RATIO / 2 * (capacity - total.get());
    }

    public void release(int clientSlot, int amount) {
        if (amount != 0) {
            heldBySlot.addAndGet(clientSlot, -amount);
            total.addAndGet(-amount);
        }
    }

    public double getUtilization() {
        return (double) total.get() / capacity;
    }

    long getTotal() {
        return total.get();
    }
}
