package com.finchpost.protocol.tree;

import com.finchpost.protocol.codec.Hash;

/** Read access to one version's top tree. */
@FunctionalInterface
public interface TopTreeView {
    /** Returns the hash of node {@code index} at {@code depth}: the root at depth 0, a bucket at depth bucket_bits. */
    Hash getNodeHash(int depth, int index);
}
