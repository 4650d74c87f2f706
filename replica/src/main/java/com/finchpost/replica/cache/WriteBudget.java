package com.finchpost.replica.cache;

import com.finchpost.transport.TokenBucket;
import java.util.concurrent.atomic.LongAdder;

/**
 * A token bucket that limits the wear of the disk: 14 GB a day, and 7 GB more for a small mirror's peak traffic. It
 * starts with enough to fill the file once. Thread-safe.
 */
final class WriteBudget {
    static final long BYTES_PER_SECOND = 160_000;
    static final long BYTES_PER_REQUEST = 256;

    /** The balance that each priority leaves to the higher ones. */
    static final long RESERVE_BYTES = 4L << 20;

    /** From the highest to the lowest gain per written byte. */
    enum Priority {
        /** Keeps a stored section of another node current. */
        UPDATE,
        /** Saves a request to another node. */
        REMOTE,
        /** Saves a store read. */
        LOCAL,
        /** An update that could wait in {@link DeferredUpdates}. */
        DEFERRABLE
    }

    private final TokenBucket balance;
    private final LongAdder requestCount = new LongAdder();

    WriteBudget(long fileBytes) {
        balance = TokenBucket.ofCapacity((double) Math.max(fileBytes, Priority.values().length * RESERVE_BYTES));
    }

    void recordRequest() {
        requestCount.increment();
    }

    void endSecond() {
        long earnedBytes = BYTES_PER_SECOND + BYTES_PER_REQUEST * requestCount.sumThenReset();
        balance.addTokens((double) earnedBytes);
    }

    boolean tryAcquire(int byteCount, Priority priority) {
        return balance.tryAcquire(byteCount, (double) getReserveBytes(priority));
    }

    boolean hasBalance(Priority priority) {
        return balance.getBalance() > getReserveBytes(priority);
    }

    private static long getReserveBytes(Priority priority) {
        return switch (priority) {
            case UPDATE -> 0;
            case REMOTE -> RESERVE_BYTES;
            case LOCAL -> 2 * RESERVE_BYTES;
            case DEFERRABLE -> 3 * RESERVE_BYTES;
        };
    }
}
