package com.finchpost.replica.cache;

/**
 * A count-min sketch of recent reads, with conservative update. A key's counters are within 64 adjacent bytes.
 * Thread-safe; concurrent increments may be lost.
 */
final class FrequencySketch {
    private static final int COUNTERS_PER_KEY = 4;
    private static final int BLOCK_BITS = 6;
    private static final int BLOCK_BYTES = 1 << BLOCK_BITS;
    private static final int BYTES_PER_KEY = 8;

    /** One block is halved after this many reads. With 2^20 keys, that is a half-life of 4M reads: 9 hours at peak. */
    private static final int READS_PER_AGING_STEP = 32;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final byte[] counters;
    private final int blockCount;
    private long readCount;

    FrequencySketch(int keyCount) {
        blockCount = Math.ceilDiv(keyCount * BYTES_PER_KEY, BLOCK_BYTES);
        counters = new byte[blockCount * BLOCK_BYTES];
    }

    /** Returns an estimate of at most 127. */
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
        raiseReadCount(id, getReadCount(id) + 1);
        long total = ++readCount;
        if (total % READS_PER_AGING_STEP == 0) {
            int start = (int) (total / READS_PER_AGING_STEP % blockCount) * BLOCK_BYTES;
            for (int index = start; index < start + BLOCK_BYTES; index++) {
                counters[index] = (byte) (counters[index] / 2);
            }
        }
    }

    long getHeapBytes() {
        return counters.length;
    }

    private int getCounterIndex(long id, int row) {
        long hash = id * GOLDEN_RATIO;
        return BLOCK_BYTES * (int) Math.unsignedMultiplyHigh(hash, blockCount)
                + ((int) (hash >>> (BLOCK_BITS * (row + 1))) & (BLOCK_BYTES - 1));
    }
}
