package com.finchpost.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.function.LongSupplier;

/** A token bucket that starts full, and is refilled by the passing time and by {@link #addTokens}. Thread-safe. */
public final class TokenBucket {
    private final LongSupplier nanoTime;
    private double capacity;
    private double tokensPerSecond;
    private double balance;
    private long refillNanos;

    public TokenBucket(double capacity, double tokensPerSecond, LongSupplier nanoTime) {
        this.capacity = capacity;
        this.tokensPerSecond = tokensPerSecond;
        this.nanoTime = nanoTime;
        balance = capacity;
        refillNanos = nanoTime.getAsLong();
    }

    /** Returns a bucket that only {@link #addTokens} refills. */
    public static TokenBucket ofCapacity(double capacity) {
        return new TokenBucket(capacity, 0, () -> 0);
    }

    /** Returns the number of tokens, which is negative while the bucket is in debt. */
    public synchronized double getBalance() {
        long nowNanos = nanoTime.getAsLong();
        balance = Math.min(capacity, balance + tokensPerSecond * (nowNanos - refillNanos) / 1e9);
        refillNanos = nowNanos;
        return balance;
    }

    /** Returns the part of {@code count} that the capacity has admitted. */
    @CanIgnoreReturnValue
    public synchronized double addTokens(double count) {
        double addedCount = Math.min(count, capacity - getBalance());
        balance += addedCount;
        return addedCount;
    }

    public boolean tryAcquire(double count) {
        return tryAcquire(count, 0);
    }

    /** Takes {@code count} tokens if at least {@code reserveCount} remain. */
    public synchronized boolean tryAcquire(double count, double reserveCount) {
        if (getBalance() < count + reserveCount) {
            return false;
        }
        balance -= count;
        return true;
    }

    /** Takes {@code count} tokens even into debt, and returns the nanoseconds until the time has repaid that. */
    @CanIgnoreReturnValue
    public synchronized long forceAcquire(double count) {
        balance = getBalance() - count;
        return balance >= 0 ? 0 : (long) (-balance / tokensPerSecond * 1e9);
    }

    /** A lower capacity discards the tokens above it, and a higher one adds none. */
    public synchronized void setCapacity(double capacity) {
        this.capacity = capacity;
        balance = Math.min(balance, capacity);
    }

    /** The new rate also applies to the time since the previous call of another method. */
    public synchronized void setRate(double tokensPerSecond) {
        this.tokensPerSecond = tokensPerSecond;
    }
}
