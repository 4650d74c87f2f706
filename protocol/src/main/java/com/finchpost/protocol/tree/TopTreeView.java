package com.finchpost.protocol.tree;

import com.finchpost.protocol.codec.Hash;

/** Read access to one version's top tree. */
@FunctionalInterface
public interface TopTreeView {
    /** Returns the hash of node {@code index} at {@code depth}: the root at depth 0, a bucket at depth bucket_bits. */
    Hash getNodeHash(int depth, int index);

    /** Returns the root's left ({@code childIndex} 0) or right (1) subtree. The root must not be a bucket. */
    default TopTreeView getSubtree(int childIndex) {
        return (depth, index) -> getNodeHash(depth + 1, (childIndex << depth) + index);
    }
}
