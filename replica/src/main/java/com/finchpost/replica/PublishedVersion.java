package com.finchpost.replica;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.TopTree;
import org.jspecify.annotations.Nullable;

/**
 * One version in a {@link Replica}'s window.
 *
 * @param root null until the version's signed root arrives; until then only other nodes may read the version
 * @param publishedNanos the {@link System#nanoTime} of publication
 */
public record PublishedVersion(
        VersionHeader header, TopTree topTree, @Nullable SignedRoot root, long publishedNanos) {
    public long getVersion() {
        return header.version();
    }

    /** Returns the hash that a bucket's data must have to be used at this version. */
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return tree == TreeId.DATA ? topTree.getBucketHash(bucketIndex) : header.directoryRoot();
    }

    PublishedVersion withRoot(SignedRoot signedRoot) {
        return new PublishedVersion(header, topTree, signedRoot, publishedNanos);
    }
}
