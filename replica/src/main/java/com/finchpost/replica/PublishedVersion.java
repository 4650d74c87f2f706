package com.finchpost.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.protocol.Limits;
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
 * @param supersededNanos the time since which a later version has had a root, or null
 */
public record PublishedVersion(
        VersionHeader header,
        TopTree topTree,
        @Nullable SignedRoot root,
        long publishedNanos,
        @Nullable Long supersededNanos) {
    public long getVersion() {
        return header.version();
    }

    /** Returns the hash that a bucket's data must have to be used at this version. */
    public Hash getBucketHash(TreeId tree, int bucketIndex) {
        return tree == TreeId.DATA ? topTree.getBucketHash(bucketIndex) : header.directoryRoot();
    }

    PublishedVersion withRoot(SignedRoot signedRoot) {
        return new PublishedVersion(header, topTree, signedRoot, publishedNanos, supersededNanos);
    }

    /**
     * Records that {@code active} is activated at {@code nowNanos}, unless an earlier activation is recorded. A node that
     * catches up skips roots, so the time is backdated by the signed timestamps.
     *
     * @param next the next version in the window
     */
    PublishedVersion withSupersession(VersionHeader next, VersionHeader active, long nowNanos) {
        if (supersededNanos != null) {
            return this;
        }
        VersionHeader earliestChange = next.version() == getVersion() + 1 ? next : header;
        long skippedMillis =
                Math.clamp(active.timestampMillis() - earliestChange.timestampMillis(), 0, Limits.MAX_ROOT_AGE_MILLIS);
        return new PublishedVersion(
                header, topTree, root, publishedNanos, nowNanos - MILLISECONDS.toNanos(skippedMillis));
    }
}
