package com.finchpost.replica.lookup;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.transport.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes a section relative to the fingerprints of a requester's {@link SectionBase}; docs/formats/nodes.md has the
 * formats. The holder needs no old version of the bucket, so the base may have any age. Immutable.
 */
public final class SectionDifference {
    /** Bounds the work on an event loop. Larger sections are sent whole. */
    static final int MAX_CONTENT_BYTES = 128 * 1024;

    static final int MAX_ITEM_COUNT = 256;

    private static final int FINGERPRINTS_FORMAT = 1;

    /** Follows the encodings of a {@link CompressedBlock}, so that the first byte tells it from a section. */
    private static final int DIFFERENCE_FORMAT = 2;

    /** A collision makes an honest holder's difference fail verification: about once in 10^12 revalidations of a page. */
    private static final int FINGERPRINT_BYTES = 6;

    /** The content, its decoded nodes, their encodings, the instructions, and the buffers of the compressor. */
    private static final long CONTENT_COPY_COUNT = 6;

    private final long salt;
    private final Map<Long, Integer> itemIndexByFingerprint;

    private SectionDifference(long salt, Map<Long, Integer> itemIndexByFingerprint) {
        this.salt = salt;
        this.itemIndexByFingerprint = itemIndexByFingerprint;
    }

    /** Decodes the result of {@link SectionBase#getFingerprints}. */
    public static SectionDifference fromFingerprints(byte[] fingerprints) throws VerificationException {
        ByteReader reader = new ByteReader(fingerprints);
        reader.expectFormat("fingerprints", FINGERPRINTS_FORMAT);
        long salt = reader.readLong();
        Map<Long, Integer> itemIndexByFingerprint = new HashMap<>();
        for (int index = 0; index < MAX_ITEM_COUNT && reader.getRemaining() > 0; index++) {
            itemIndexByFingerprint.put(toLong(reader.readBytes(FINGERPRINT_BYTES)), index);
        }
        reader.expectEnd();
        return new SectionDifference(salt, itemIndexByFingerprint);
    }

    public static boolean isDifference(byte[] response) {
        return response.length > 0 && response[0] == DIFFERENCE_FORMAT;
    }

    /** Returns the shorter of {@code section} and its difference. Without memory for the work, returns the section. */
    public byte[] encodeResponse(byte[] section, Query subQuery, MemoryAccount memory) throws VerificationException {
        int contentLength = CompressedBlock.readContentLength(section, subQuery.getMaxAnswerBytes());
        try (MemoryAccount workingMemory = memory.fork()) {
            if (contentLength > MAX_CONTENT_BYTES || !workingMemory.tryCharge(computeWorkingBytes(contentLength))) {
                return section;
            }
            byte[] instructions = encodeInstructions(BucketSection.decode(section, subQuery), subQuery);
            byte[] difference = new ByteWriter()
                    .writeU8(DIFFERENCE_FORMAT)
                    .writeVarint(contentLength)
                    .writeBytes(CompressedBlock.encode(instructions))
                    .toByteArray();
            return difference.length < section.length ? difference : section;
        }
    }

    static byte[] encodeFingerprints(List<byte[]> items, long salt) {
        ByteWriter writer = new ByteWriter().writeU8(FINGERPRINTS_FORMAT).writeLong(salt);
        items.forEach(item -> writer.writeBytes(computeFingerprint(item, salt)));
        return writer.toByteArray();
    }

    static long computeWorkingBytes(int contentLength) {
        return CONTENT_COPY_COUNT * contentLength;
    }

    private byte[] encodeInstructions(ProofNode proof, Query subQuery) {
        ProofCodec codec = ProofCodec.forQuery(subQuery);
        ByteWriter instructions = new ByteWriter();
        ByteWriter literal = new ByteWriter();
        for (ProofNode node : proof.listNodes()) {
            if (node instanceof ProofNode.Branch) {
                ProofCodec.writeBranchTag(literal);
                continue;
            }
            byte[] item = codec.encode(node);
            Integer itemIndex = itemIndexByFingerprint.get(toLong(computeFingerprint(item, salt)));
            if (itemIndex == null) {
                literal.writeBytes(item);
            } else {
                instructions
                        .writeVarintPrefixed(Bytes.wrap(literal.toByteArray()))
                        .writeU8(itemIndex);
                literal.clear();
            }
        }
        return instructions
                .writeVarintPrefixed(Bytes.wrap(literal.toByteArray()))
                .toByteArray();
    }

    /** {@code salt} is new for each base, so that an author cannot write two reviews whose fingerprints collide. */
    private static byte[] computeFingerprint(byte[] item, long salt) {
        ByteWriter input =
                new ByteWriter(Long.BYTES + item.length).writeLong(salt).writeBytes(item);
        return Arrays.copyOf(input.digestBytes().toByteArray(), FINGERPRINT_BYTES);
    }

    private static long toLong(byte[] fingerprint) {
        return ByteBuffer.wrap(Arrays.copyOf(fingerprint, Long.BYTES)).getLong();
    }
}
