package com.finchpost.store;

/** Holds the blocks of bucket hashes of large {@link TopTree}s. Thread-safe. */
@FunctionalInterface
public interface HashBlockStore {
    /** A block has the hashes of 128 buckets, and is one page of the operating system. */
    int BLOCK_BYTES = 4096;

    HashBlockStore HEAP = content -> (offset, target) -> System.arraycopy(content, offset, target, 0, target.length);

    /** Immutable. Its storage is released once it is unreachable. */
    @FunctionalInterface
    interface Block {
        /** Fills {@code target} with the bytes from {@code offset} on. */
        void readBytes(int offset, byte[] target);
    }

    /** Takes ownership of {@code content}, which has {@link #BLOCK_BYTES}. */
    Block storeBlock(byte[] content);
}
