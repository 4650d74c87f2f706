package com.finchpost.origin.archive;

/** A file of {@link LogBatch} frames. Its first {@code byteCount} bytes hold the entries; an empty one needs no file. */
public record Segment(long fileNumber, long firstIndex, long lastIndex, long byteCount) {
    static Segment createEmpty(long fileNumber, long firstIndex) {
        return new Segment(fileNumber, firstIndex, firstIndex - 1, 0);
    }

    public String getFileName() {
        return "%08d.log".formatted(fileNumber);
    }
}
