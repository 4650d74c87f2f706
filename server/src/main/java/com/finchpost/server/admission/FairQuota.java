package com.finchpost.server.admission;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A bounded resource that no client can exhaust: a client may hold at most four times the amount that remains free. One
 * client thus gets 80% of the capacity, and n greedy clients get equal parts of 4n/(4n+1). Thread-safe.
 *
 * <p>The amounts held are a count-min sketch, which has a constant size: a client is taken for another only if they share
 * a counter in every row.
 */
public final class FairQuota {
    private static final int MAX_HELD_TO_FREE_RATIO = 4;

    private static final int ROW_COUNT = 3;
    private static final int COLUMN_BITS = 10;

    private final AtomicLong total = new AtomicLong();
    private final AtomicLongArray heldAmounts = new AtomicLongArray(ROW_COUNT << COLUMN_BITS);
    private volatile long capacity;

    public FairQuota(long capacity) {
        this.capacity = capacity;
    }

    /** Acquires {@code amount} if the last unit of it satisfies the rule. */
    public boolean tryAcquire(int clientKey, long amount) {
        long freeBeforeLastUnit = capacity - total.addAndGet(amount) + 1;
        if (addHeldAmount(clientKey, amount) - 1 < MAX_HELD_TO_FREE_RATIO * freeBeforeLastUnit) {
            return true;
        }
        release(clientKey, amount);
        return false;
    }

    /** Acquires {@code amount} even if that violates the rule. */
    void forceAcquire(int clientKey, long amount) {
        total.addAndGet(amount);
        addHeldAmount(clientKey, amount);
    }

    public void release(int clientKey, long amount) {
        addHeldAmount(clientKey, -amount);
        total.addAndGet(-amount);
    }

    public double getUtilization() {
        return (double) total.get() / capacity;
    }

    /** Returns false somewhat before {@link #tryAcquire} fails: at two thirds of the capacity for one client. */
    boolean hasHeadroom(int clientKey) {
        return addHeldAmount(clientKey, 0) < MAX_HELD_TO_FREE_RATIO / 2 * getFree();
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

    /** Returns the amount that the client holds afterwards. */
    @CanIgnoreReturnValue
    private long addHeldAmount(int clientKey, long amount) {
        long heldAmount = Long.MAX_VALUE;
        for (int row = 0; row < ROW_COUNT; row++) {
            int column = (clientKey >>> (row * COLUMN_BITS)) & ((1 << COLUMN_BITS) - 1);
            heldAmount = Math.min(heldAmount, heldAmounts.addAndGet((row << COLUMN_BITS) + column, amount));
        }
        return heldAmount;
    }
}
