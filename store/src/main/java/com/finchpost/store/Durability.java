package com.finchpost.store;

/** What a commit survives once it has returned. Recovery always yields a prefix of whole commits. */
public enum Durability {
    /**
     * Skips the write-ahead log. A process crash may discard it until the next commit of another durability or {@link
     * MerkleStore#sync}, either of which first flushes the memtables.
     */
    UNLOGGED,
    /** Survives a process crash. Power loss may discard it until the next {@link MerkleStore#sync}. */
    BUFFERED,
    /** Survives power loss, together with every earlier commit. */
    SYNC
}
