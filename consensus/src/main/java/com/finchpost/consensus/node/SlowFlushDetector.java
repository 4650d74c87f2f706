package com.finchpost.consensus.node;

/**
 * Recognises a leader whose log keeps advancing, but much more slowly than that of a majority without it. It times one
 * new entry after another. All durations are counted in checks of 50 ms. No I/O. Call from one thread.
 */
final class SlowFlushDetector {
    /** 1.5 s. A majority that needs longer for one fsync could elect no successor. */
    static final int MAX_PEER_FLUSH_CHECK_COUNT = 30;
    /** An entry waits for at most two fsyncs, so a disk that is as fast as the majority's stays below this. */
    static final int MAX_OWN_FLUSH_CHECK_COUNT = 2 * MAX_PEER_FLUSH_CHECK_COUNT;

    private long highestSentIndex = -1;
    private long sampleIndex = -1;
    private int sampleCheckCount;
    private boolean isMajorityFast;
    private int slowCheckCount;

    /**
     * Returns the total duration of the consecutive slow samples.
     *
     * @param sentIndex the highest index sent since the previous call, or -1
     * @param majorityIndex the highest index that a majority without this node has flushed, or -1
     */
    int countSlowChecks(long sentIndex, long flushedIndex, long majorityIndex) {
        if (sampleIndex < 0 && sentIndex > highestSentIndex) {
            sampleIndex = sentIndex;
            sampleCheckCount = 0;
            isMajorityFast = false;
        }
        highestSentIndex = Math.max(highestSentIndex, sentIndex);
        if (sampleIndex < 0) {
            return slowCheckCount;
        }
        isMajorityFast |= ++sampleCheckCount <= MAX_PEER_FLUSH_CHECK_COUNT && majorityIndex >= sampleIndex;
        int totalCount =
                isMajorityFast && sampleCheckCount > MAX_OWN_FLUSH_CHECK_COUNT ? slowCheckCount + sampleCheckCount : 0;
        if (flushedIndex >= sampleIndex) {
            sampleIndex = -1;
            slowCheckCount = totalCount;
        }
        return Math.max(totalCount, slowCheckCount);
    }
}
