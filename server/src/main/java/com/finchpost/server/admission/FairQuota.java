package com.finchpost.server.admission;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A bounded resource that no client can exhaust: a client may hold at most four times the amount that remains free. One
 * client thus gets 80% of the capacity, and n greedy clients get equal parts of 4n/(4n+1). Thread-safe.
 */
public final class FairQuota {
    private static final int MAX_HELD_TO_FREE_RATIO = 4;

    private final AtomicLong total = new AtomicLong();
    private final AtomicLongArray heldBySlot = new AtomicLongArray(ClientKey.SLOT_COUNT);
    private volatile long capacity;

    public FairQuota(long capacity) {
        this.capacity = capacity;
    }

    /** Acquires {@code amount} if the last unit of it satisfies the rule. */
    public boolean tryAcquire(int clientSlot, long amount) {
        long freeBeforeLastUnit = capacity - total.addAndGet(amount) + 1;
        if (heldBySlot.addAndGet(clientSlot, amount) - 1 < MAX_HELD_TO_FREE_RATIO * freeBeforeLastUnit) {
            return true;
        }
        release(clientSlot, amount);
        return false;
    }

    /** Acquires {@code amount} even if that violates the rule. */
    void forceAcquire(int clientSlot, long amount) {
        total.addAndGet(amount);
        heldBySlot.addAndGet(clientSlot, amount);
    }

    public void release(int clientSlot, long amount) {
        heldBySlot.addAndGet(clientSlot, -amount);
        total.addAndGet(-amount);
    }

    public double getUtilization() {
        return (double) total.get() / capacity;
    }

    /** Returns false somewhat before {@link #tryAcquire} fails: at two thirds of the capacity for one client. */
    boolean hasHeadroom(int clientSlot) {
        return heldBySlot.get(clientSlot) < MAX_HELD_TO_FREE_RATIO / 2 * getFree();
    }

    void setCapacity(long capacity) {
        this.capacity = capacity;
    }

    public long getCapacity() {
        return capacity;
    }

    long getFree() {
        return capacity - total.get();
    }

    long getTotal() {
        return total.get();
    }
}
