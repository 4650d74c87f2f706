package com.finchpost.server.admission;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Each client's recent use of one resource, in bytes, halved twice a second. Thread-safe. The figures only rank
 * clients, so updates are unsynchronized and a concurrent one may be lost.
 */
final class RecentDemand {
    private static final long HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A client whose demand has decayed below this no longer counts as active. */
    private static final int MIN_ACTIVE_BYTES = 128;

    private final float[] bytesBySlot = new float[ClientKey.SLOT_COUNT];
    private final AtomicLong lastDecayNanos;
    private float totalBytes;
    private int activeClientCount;

    RecentDemand(long nowNanos) {
        lastDecayNanos = new AtomicLong(nowNanos);
    }

    void addDemand(int clientSlot, int bytes) {
        if (bytesBySlot[clientSlot] == 0 && bytes > 0) {
            activeClientCount++;
        }
        bytesBySlot[clientSlot] += bytes;
        totalBytes += bytes;
    }

    /** Counts a client as active even if all its requests are shed. Repeating this adds no further demand. */
    void markActive(int clientSlot) {
        if (bytesBySlot[clientSlot] < MIN_ACTIVE_BYTES * 4) {
            addDemand(clientSlot, MIN_ACTIVE_BYTES * 4);
        }
    }

    boolean hasOtherClients(int clientSlot) {
        return activeClientCount > (bytesBySlot[clientSlot] > 0 ? 1 : 0);
    }

    void applyDecay(long nowNanos) {
        long last = lastDecayNanos.get();
        if (nowNanos - last < HALF_LIFE_NANOS || !lastDecayNanos.compareAndSet(last, nowNanos)) {
            return;
        }
        float factor = (float) Math.pow(0.5, (double) (nowNanos - last) / HALF_LIFE_NANOS);
        float total = 0;
        int activeCount = 0;
        for (int slot = 0; slot < bytesBySlot.length; slot++) {
            float bytes = bytesBySlot[slot] * factor;
            bytesBySlot[slot] = bytes < MIN_ACTIVE_BYTES ? 0 : bytes;
            total += bytesBySlot[slot];
            activeCount += bytes < MIN_ACTIVE_BYTES ? 0 : 1;
        }
        totalBytes = total;
        activeClientCount = activeCount;
    }

    float getClientBytes(int clientSlot) {
        return bytesBySlot[clientSlot];
    }

    float getTotalBytes() {
        return totalBytes;
    }

    /** Returns a value that rises with the client's demand: near 0 for little, 0.5 at the mean, near 1 far above it. */
    double computeRank(int clientSlot) {
        double bytes = bytesBySlot[clientSlot];
        return bytes / (1 + bytes + totalBytes / Math.max(1, activeClientCount));
    }
}
