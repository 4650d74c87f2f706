package com.finchpost.origin.archive;

/**
 * A base backup: the state after log entry {@code index}, which sealed {@code version} at {@code timestampMillis}.
 *
 * @param cutoff what neither this base nor the segments that follow it hold any more
 */
public record Base(long fileNumber, long byteCount, long index, long version, long timestampMillis, Cutoff cutoff) {
    /** Covers the text that was removed through {@code version}, which was current at the origin's {@code timeMillis}. */
    public record Cutoff(long version, long timeMillis) {}

    public String getFileName() {
        return formatFileName(fileNumber);
    }

    static String formatFileName(long fileNumber) {
        return "%08d.base".formatted(fileNumber);
    }
}
