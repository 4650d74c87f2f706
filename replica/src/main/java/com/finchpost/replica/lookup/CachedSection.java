package com.finchpost.replica.lookup;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.AnswerEncoder;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.tree.TopTreeView;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.server.Response;
import com.finchpost.store.TopTree;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An encoded section, with the lowest levels of its top-tree path and, if it is popular, its latest answer. Thread-safe.
 *
 * <p>Reading those levels from a full-size top tree misses the CPU caches and recomputes hashes, but they rarely change.
 * They stay valid, and so does the section, while the <i>anchor</i>, the ancestor just above them, keeps its hash. See
 * journal/partial-mirrors.md.
 */
final class CachedSection {
    /** At full size, one of an anchor's 64 buckets changes about once a minute. */
    private static final int CACHED_LEVEL_COUNT = 6;

    private final BucketQuery bucket;
    private final Hash bucketHash;
    private final byte[] section;
    private volatile @Nullable LowerPath lowerPath;
    private volatile @Nullable CachedAnswer cachedAnswer;

    /** Only decides when to cache an answer, so races on it are harmless. */
    private long lastRequestedVersion = -1;

    private record CachedAnswer(VersionHeader header, Response response) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record LowerPath(Hash anchorHash, byte[] siblingHashes) {}

    CachedSection(BucketQuery bucket, Hash bucketHash, byte[] section) {
        this.bucket = bucket;
        this.bucketHash = bucketHash;
        this.section = section;
    }

    Hash getBucketHash() {
        return bucketHash;
    }

    byte[] getSection() {
        return section;
    }

    /** Returns the answer that has only this data section, or null if the bucket differs at {@code version}. */
    @Nullable
    Response findAnswer(PublishedVersion version) {
        CachedAnswer cached = cachedAnswer;
        if (cached != null && Objects.equals(cached.header(), version.header())) {
            return cached.response();
        }
        Response response = encodeAnswer(version);
        // Most sections are requested at most once per version; keeping their answers would only burden the collector.
        if (response != null && lastRequestedVersion == version.getVersion()) {
            cachedAnswer = new CachedAnswer(version.header(), response);
        }
        lastRequestedVersion = version.getVersion();
        return response;
    }

    private @Nullable Response encodeAnswer(PublishedVersion version) {
        TopTree topTree = version.topTree();
        int anchorDepth = Math.max(0, topTree.getBucketBits() - CACHED_LEVEL_COUNT);
        Hash anchorHash =
                topTree.getNodeHash(anchorDepth, bucket.bucketIndex() >>> (topTree.getBucketBits() - anchorDepth));
        LowerPath path = lowerPath;
        if (path == null || !path.anchorHash().equals(anchorHash)) {
            if (!bucketHash.equals(topTree.getBucketHash(bucket.bucketIndex()))) {
                return null;
            }
            path = new LowerPath(anchorHash, readSiblingHashes(topTree, anchorDepth));
            lowerPath = path;
        }
        byte[] siblingHashes = path.siblingHashes();
        TopTreeView siblings = (depth, index) -> depth <= anchorDepth
                ? topTree.getNodeHash(depth, index)
                : Hash.read(siblingHashes, (depth - anchorDepth - 1) * Hash.BYTES);
        return Response.ofBinary(AnswerEncoder.encodeParts(
                requireNonNull(version.root()), TreeId.DATA, siblings, List.of(bucket), List.of(section)));
    }

    private byte[] readSiblingHashes(TopTree topTree, int anchorDepth) {
        ByteWriter writer = new ByteWriter(CACHED_LEVEL_COUNT * Hash.BYTES);
        for (int depth = anchorDepth + 1; depth <= topTree.getBucketBits(); depth++) {
            writer.writeHash(
                    topTree.getNodeHash(depth, (bucket.bucketIndex() >>> (topTree.getBucketBits() - depth)) ^ 1));
        }
        return writer.toByteArray();
    }
}
