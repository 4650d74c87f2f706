package com.finchpost.protocol.rootlog;

/** The entries from {@code start} to before {@code end}, as a node of an RFC 6962 tree. */
public record Subtree(long start, long end) {
    public static Subtree ofLeaf(long index) {
        return new Subtree(index, index + 1);
    }

    public long getSize() {
        return end - start;
    }

    /** Returns the left child, whose size is the largest power of two below this subtree's. */
    public Subtree getLeft() {
        return new Subtree(start, start + Long.highestOneBit(getSize() - 1));
    }

    public Subtree getRight() {
        return new Subtree(getLeft().end, end);
    }
}
