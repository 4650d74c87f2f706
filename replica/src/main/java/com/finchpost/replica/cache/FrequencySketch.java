package com.finchpost.replica.cache;

import java.util.concurrent.ThreadLocalRandom;

/**
 * A count-min sketch of recent reads, with conservative update. A key's counters are within 64 adjacent bytes.
 * Counts above 32 are logarithmic, as in Morris's counter, so that one byte still orders the most read keys.
 * Thread-safe; concurrent increments may be lost.
 */
final class FrequencySketch {
    private static final int COUNTERS_PER_KEY = 4;
    private static final int BLOCK_BITS = 6;
    private static final int BLOCK_BYTES = 1 << BLOCK_BITS;
    private static final int BYTES_PER_KEY = 8;

    /** One block is halved after this many reads. With 2^20 keys, that is a half-life of 4M reads: 9 hours at peak. */
    private static final int READS_PER_AGING_STEP = 32;

    private static final int MAX_LINEAR_COUNT = 32;
    private static final int STEPS_PER_DOUBLING = 8;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final byte[] counters;
    private final int blockCount;
    private long readCount;

    FrequencySketch(int keyCount) {
        blockCount = Math.ceilDiv(keyCount * BYTES_PER_KEY, BLOCK_BYTES);
        counters = new byte[blockCount * BLOCK_BYTES];
    }

    /** Returns an estimate on the scale of the counters, whose maximum of 127 stands for 120,000 reads. */
    int getReadCount(long id) {
        int count = Byte.MAX_VALUE;
        for (int row = 0; row < COUNTERS_PER_KEY; row++) {
            count = Math.min(count, counters[getCounterIndex(id, row)]);
        }
        return count;
    }

    void raiseReadCount(long id, int minCount) {
        for (int row = 0; row < COUNTERS_PER_KEY && minCount <= Byte.MAX_VALUE; row++) {
            int index = getCounterIndex(id, row);
            counters[index] = (byte) Math.max(counters[index], minCount);
        }
    }

    void recordRead(long id) {
        int count = getReadCount(id);
        if (count < MAX_LINEAR_COUNT
                || ThreadLocalRandom.current().nextDouble() * (toReads(count + 1) - toReads(count)) < 1) {
            raiseReadCount(id, count + 1);
        }
        long total = ++readCount;
        if (total % READS_PER_AGING_STEP == 0) {
            int start = (int) (total / READS_PER_AGING_STEP % blockCount) * BLOCK_BYTES;
            for (int index = start; index < start + BLOCK_BYTES; index++) {
                counters[index] = (byte) halveCount(counters[index]);
            }
        }
    }

    long getHeapBytes() {
        return counters.length;
    }

    private static double toReads(int count) {
        return count <= MAX_LINEAR_COUNT
                ? count
                : MAX_LINEAR_COUNT * Math.pow(2, (double) (count - MAX_LINEAR_COUNT) / STEPS_PER_DOUBLING);
    }

    private static int halveCount(int count) {
        return count >= MAX_LINEAR_COUNT + STEPS_PER_DOUBLING ? count - STEPS_PER_DOUBLING : (int) toReads(count) / 2;
    }

    private int getCounterIndex(long id, int row) {
        long hash = id * GOLDEN_RATIO;
        return BLOCK_BYTES * (int) Math.unsignedMultiplyHigh(hash, blockCount)
                + ((int) (hash >>> (BLOCK_BITS * (row + 1))) & (BLOCK_BYTES - 1));
    }
}
