package com.finchpost.store;

/** What a commit survives once it has returned. Recovery always yields a prefix of whole commits. */
public enum Durability {
    /** Survives a process crash. Power loss may discard it until the next {@link MerkleStore#sync}. */
    BUFFERED,
    /** Survives power loss, together with every earlier commit. */
    SYNC
}
