package com.finchpost.protocol.proof;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.tree.TopTreeView;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import java.util.ArrayList;
import java.util.List;

/** Assembles an answer from a signed root, a top tree and encoded sections, without copying large buffers. */
public final class AnswerEncoder {
    /** Copying a shorter buffer costs less than sending it as a separate part. */
    private static final int MIN_SHARED_BUFFER_BYTES = 1024;

    private final int bucketBits;
    private final List<BucketQuery> buckets;
    private final List<List<byte[]>> sections;
    private final List<byte[]> parts = new ArrayList<>(3);
    private final ByteWriter pending = new ByteWriter(1536);
    private int sectionIndex;

    private AnswerEncoder(int bucketBits, List<BucketQuery> buckets, List<List<byte[]>> sections) {
        this.bucketBits = bucketBits;
        this.buckets = buckets;
        this.sections = sections;
    }

    /**
     * Returns buffers whose concatenation is the answer.
     *
     * @param buckets the result of {@link Query#splitByBucket}
     * @param sections the buffers of the encoded section of each of {@code buckets}
     */
    public static List<byte[]> encodeParts(
            SignedRoot root, TreeId tree, TopTreeView topTree, List<BucketQuery> buckets, List<List<byte[]>> sections) {
        AnswerEncoder encoder = new AnswerEncoder(root.header().getBucketBits(tree), buckets, sections);
        encoder.pending.writeU8(Answer.FORMAT).writeU16Prefixed(root.getEncoded());
        encoder.writeNode(topTree, 0, 0);
        encoder.flushPending();
        return encoder.parts;
    }

    /** Like {@link #encodeParts}, with each section and the answer as one array. */
    public static byte[] encode(
            SignedRoot root, TreeId tree, TopTreeView topTree, List<BucketQuery> buckets, List<byte[]> sections) {
        ByteWriter writer = new ByteWriter();
        encodeParts(
                        root,
                        tree,
                        topTree,
                        buckets,
                        sections.stream().map(List::of).toList())
                .forEach(writer::writeBytes);
        return writer.toByteArray();
    }

    private void writeNode(TopTreeView subtree, int depth, int index) {
        if (sectionIndex == buckets.size()
                || buckets.get(sectionIndex).bucketIndex() >>> (bucketBits - depth) != index) {
            pending.writeHash(subtree.getNodeHash(0, 0));
        } else if (depth == bucketBits) {
            sections.get(sectionIndex++).forEach(this::writeBuffer);
        } else {
            writeNode(subtree.getSubtree(0), depth + 1, 2 * index);
            writeNode(subtree.getSubtree(1), depth + 1, 2 * index + 1);
        }
    }

    private void writeBuffer(byte[] buffer) {
        if (buffer.length < MIN_SHARED_BUFFER_BYTES) {
            pending.writeBytes(buffer);
        } else {
            flushPending();
            parts.add(buffer);
        }
    }

    private void flushPending() {
        if (pending.size() > 0) {
            parts.add(pending.toByteArray());
            pending.clear();
        }
    }
}
