package com.finchpost.server.admission;

import com.finchpost.transport.MemoryAccount;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that clients may make a node hold, in any protocol state and on any route. Clients share it as a {@link
 * FairQuota}. The same kind of rule applies to each {@link Pool}, so that many clients in one traffic class leave memory
 * for the other classes. Thread-safe.
 */
public final class MemoryBudget {
    /** Above the ratio of {@link FairQuota}, so that one client cannot exhaust a pool. */
    private static final int MAX_POOL_TO_FREE_RATIO = 16;

    /** Split responses whose parts nobody fetches must leave the other three quarters to requests. */
    private static final int LIMIT_TO_SPLIT_RATIO = 4;

    private final FairQuota quota;
    private final FairQuota splitQuota;

    /** The client keys of the open accounts on which {@link Account#overdraw} was called. */
    private final Multiset<Integer> overdrawnClients = ConcurrentHashMultiset.create();

    private final AtomicInteger overdraftCount = new AtomicInteger();

    MemoryBudget(long limitBytes) {
        quota = new FairQuota(limitBytes);
        splitQuota = new FairQuota(limitBytes / LIMIT_TO_SPLIT_RATIO);
    }

    /** Returns half of the heap that a cache of {@code cacheBytes} leaves. The node's own work has the other half. */
    public static long computeLimit(long cacheBytes) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return Math.max(heapBytes - cacheBytes, heapBytes / 4) / 2;
    }

    public void setLimit(long limitBytes) {
        quota.setCapacity(limitBytes);
        splitQuota.setCapacity(limitBytes / LIMIT_TO_SPLIT_RATIO);
    }

    /** Returns the quota of the split responses that are kept. They are also charged to their clients' accounts. */
    public FairQuota getSplitQuota() {
        return splitQuota;
    }

    public double getUtilization() {
        return quota.getUtilization();
    }

    long getLimit() {
        return quota.getCapacity();
    }

    long getChargedBytes() {
        return quota.getTotal();
    }

    /** The charges of one traffic class, or of all connections. */
    public final class Pool {
        private final AtomicLong poolBytes = new AtomicLong();

        public Account openAccount(int clientKey) {
            return new Account(this, clientKey);
        }

        private boolean tryAcquire(int clientKey, long byteCount) {
            if (poolBytes.get() + byteCount > MAX_POOL_TO_FREE_RATIO * (quota.getFree() - byteCount)
                    || !quota.tryAcquire(clientKey, byteCount)) {
                return false;
            }
            poolBytes.addAndGet(byteCount);
            return true;
        }

        private void release(int clientKey, long byteCount) {
            poolBytes.addAndGet(-byteCount);
            quota.release(clientKey, byteCount);
        }
    }

    /** The charges of one connection, request or load. */
    public final class Account implements MemoryAccount {
        private final Pool pool;
        private final int clientKey;
        private long chargedBytes;
        private boolean closed;
        private boolean overdrawn;

        private Account(Pool pool, int clientKey) {
            this.pool = pool;
            this.clientKey = clientKey;
        }

        @Override
        public synchronized boolean tryCharge(long byteCount) {
            return tryResize(chargedBytes + byteCount);
        }

        /** Replaces all charges by {@code byteCount}. A decrease always succeeds while the account is open. */
        public synchronized boolean tryResize(long byteCount) {
            if (closed || (byteCount > chargedBytes && !pool.tryAcquire(clientKey, byteCount - chargedBytes))) {
                return false;
            }
            if (byteCount < chargedBytes) {
                pool.release(clientKey, chargedBytes - byteCount);
            }
            chargedBytes = byteCount;
            return true;
        }

        /** Raises the charge to {@code byteCount} beyond the client's share, for memory that is already allocated. */
        public synchronized void overdraw(long byteCount) {
            if (closed || byteCount <= chargedBytes) {
                return;
            }
            quota.forceAcquire(clientKey, byteCount - chargedBytes);
            pool.poolBytes.addAndGet(byteCount - chargedBytes);
            chargedBytes = byteCount;
            if (!overdrawn) {
                overdrawn = true;
                overdrawnClients.add(clientKey);
                overdraftCount.incrementAndGet();
            }
        }

        /** Returns whether an open account of this client, or the whole budget, is overdrawn. */
        public boolean isClientOverdrawn() {
            return overdraftCount.get() > 0 && (overdrawnClients.contains(clientKey) || quota.getFree() < 0);
        }

        /** Returns whether the client is well below its share. */
        public boolean hasHeadroom() {
            return quota.hasHeadroom(clientKey);
        }

        @Override
        public MemoryAccount fork() {
            return pool.openAccount(clientKey);
        }

        @Override
        public synchronized void close() {
            var _ = tryResize(0);
            closed = true;
            if (overdrawn) {
                overdrawn = false;
                overdrawnClients.remove(clientKey);
                overdraftCount.decrementAndGet();
            }
        }
    }
}
