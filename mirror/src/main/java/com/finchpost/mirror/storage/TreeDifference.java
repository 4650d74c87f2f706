package com.finchpost.mirror.storage;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.store.TopTree;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The difference of two top trees in a file: a length-prefixed summary, which is never decoded as a whole. */
final class TreeDifference {
    private TreeDifference() {}

    static void writeChanges(OutputStream output, TopTree base, TopTree topTree) throws IOException {
        writeBucketHashes(output, topTree.findDifferingBuckets(base, 0, topTree.getBucketCount()), topTree);
    }

    /** {@code bucketIndexes} is in ascending order. */
    static void writeBucketHashes(OutputStream output, int[] bucketIndexes, TopTree topTree) throws IOException {
        Iterable<byte[]> parts = VersionSummary.encodeInParts(bucketIndexes, topTree::getBucketHash, List.of());
        int byteCount = Streams.stream(parts).mapToInt(part -> part.length).sum();
        output.write(new ByteWriter().writeVarint(byteCount).toByteArray());
        for (byte[] part : parts) {
            output.write(part);
        }
    }

    /** Checks that {@code summary} is well-formed and names only buckets of a tree of {@code bucketBits}. */
    static void checkChanges(byte[] summary, int bucketBits) throws VerificationException {
        AtomicInteger lastBucketIndex = new AtomicInteger();
        VersionSummary.decodeInParts(summary, part -> lastBucketIndex.set(Collections.max(part.keySet())));
        if (lastBucketIndex.get() >>> bucketBits != 0) {
            throw VerificationException.malformed("a bucket index exceeds bucket_bits " + bucketBits);
        }
    }
}
