package com.finchpost.mirror.forward;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.store.StoreSnapshot;

/** Sections whose content is authentic, in a zstd frame that no honest node writes. */
final class PaddedFrames {
    private static final byte[] EMPTY_RAW_BLOCK = new byte[3];

    /** The magic number, the descriptor, and the size of a content of 256 to 65,791 bytes. */
    private static final int FRAME_HEADER_BYTES = 7;

    private PaddedFrames() {}

    /** Returns the section of {@code query} at the newest version, as a mirror compresses it. */
    static byte[] encodeSection(TestOrigin origin, Query query) {
        int bucketIndex = query.ranges().getFirst().partitionHash().getBucketIndex(TestOrigin.BUCKET_BITS);
        try (StoreSnapshot snapshot = origin.getStore().openSnapshot()) {
            return CompressedBlock.encode(
                    ProofCodec.forQuery(query).encode(snapshot.prove(TreeId.DATA, bucketIndex, query.ranges())));
        }
    }

    static byte[] padSection(byte[] section) {
        try {
            ByteReader reader = new ByteReader(section);
            ByteWriter padded =
                    new ByteWriter().writeU8(reader.readU8()).writeVarint(reader.readVarint(Integer.MAX_VALUE));
            return padded.writeVarint(reader.readVarint(section.length) + EMPTY_RAW_BLOCK.length)
                    .writeBytes(reader.readBytes(FRAME_HEADER_BYTES))
                    .writeBytes(EMPTY_RAW_BLOCK)
                    .writeBytes(reader.readBytes(reader.getRemaining()))
                    .toByteArray();
        } catch (VerificationException e) {
            throw new AssertionError(e);
        }
    }
}
