package com.finchpost.protocol.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.primitives.Bytes.concat;

import com.finchpost.protocol.VerificationException;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;

/**
 * Content that is compressed once and then embedded in any number of {@link CompressedBlock}s.
 *
 * <p>The fragment's zstd blocks go between two raw blocks. That is valid by RFC 8878: a raw block changes neither the
 * repeat offsets nor the entropy tables, and match offsets are relative.
 *
 * @param encoded zstd blocks without the last-block flag if shorter than {@code contentLength}, otherwise the content
 */
@SuppressWarnings("ArrayRecordComponent")
public record BlockFragment(byte[] encoded, int contentLength) {
    public static final BlockFragment EMPTY = new BlockFragment(new byte[0], 0);

    private static final int BLOCK_HEADER_BYTES = 3;
    private static final int BLOCK_SIZE_SHIFT = 3;
    private static final int BLOCK_TYPE_MASK = 0b110;
    private static final int RLE_BLOCK = 0b010;
    private static final int LAST_BLOCK = 0b001;
    private static final int MAX_RAW_BLOCK_BYTES = 128 * 1024;

    /** Single segment, with a content size of four bytes. */
    private static final int FRAME_DESCRIPTOR = 0xA0;

    private static final int FRAMING_BYTES =
            CompressedBlock.DESCRIPTOR_OFFSET + 1 + Integer.BYTES + 2 * BLOCK_HEADER_BYTES;

    /** The encoding byte and two varints. */
    private static final int MAX_SECTION_HEADER_BYTES = 11;

    public static BlockFragment compress(byte[] content) {
        byte[] blocks = content.length < CompressedBlock.MIN_COMPRESSIBLE_BYTES
                ? content
                : extractBlocks(CompressedBlock.compressFrame(content));
        return new BlockFragment(blocks.length + FRAMING_BYTES < content.length ? blocks : content, content.length);
    }

    public byte[] decompress() throws VerificationException {
        return CompressedBlock.decode(encodeBlock(), contentLength);
    }

    /**
     * Returns buffers whose concatenation is the {@link CompressedBlock} of {@code prefix}, this content and
     * {@code suffix}. The fragment is not copied.
     */
    public List<byte[]> embedBetween(byte[] prefix, byte[] suffix) {
        checkArgument(
                Math.max(prefix.length, suffix.length) <= MAX_RAW_BLOCK_BYTES,
                "prefix has %s bytes and suffix has %s; the limit is 128 KiB each",
                prefix.length,
                suffix.length);
        int length = prefix.length + contentLength + suffix.length;
        ByteWriter head = new ByteWriter(MAX_SECTION_HEADER_BYTES + FRAMING_BYTES + prefix.length);
        if (encoded.length == contentLength) {
            head.writeU8(CompressedBlock.IDENTITY).writeVarint(length).writeBytes(prefix);
            return List.of(head.toByteArray(), encoded, suffix);
        }
        head.writeU8(CompressedBlock.ZSTD)
                .writeVarint(length)
                .writeVarint(FRAMING_BYTES + prefix.length + encoded.length + suffix.length);
        writeLittleEndian(head, Integer.reverseBytes(CompressedBlock.FRAME_MAGIC), Integer.BYTES);
        writeLittleEndian(head.writeU8(FRAME_DESCRIPTOR), length, Integer.BYTES);
        writeLittleEndian(head, prefix.length << BLOCK_SIZE_SHIFT, BLOCK_HEADER_BYTES);
        ByteWriter tail = new ByteWriter(BLOCK_HEADER_BYTES + suffix.length);
        writeLittleEndian(tail, (suffix.length << BLOCK_SIZE_SHIFT) | LAST_BLOCK, BLOCK_HEADER_BYTES);
        return List.of(
                head.writeBytes(prefix).toByteArray(),
                encoded,
                tail.writeBytes(suffix).toByteArray());
    }

    private byte[] encodeBlock() {
        return concat(embedBetween(new byte[0], new byte[0]).toArray(byte[][]::new));
    }

    /** Returns the blocks of a single-segment frame, with the last-block flag cleared. */
    private static byte[] extractBlocks(byte[] frame) {
        int contentSizeBytes = 1 << ((frame[CompressedBlock.DESCRIPTOR_OFFSET] & 0xFF) >>> 6);
        byte[] blocks =
                Arrays.copyOfRange(frame, CompressedBlock.DESCRIPTOR_OFFSET + 1 + contentSizeBytes, frame.length);
        int offset = 0;
        while ((blocks[offset] & LAST_BLOCK) == 0) {
            int header = Ints.fromBytes((byte) 0, blocks[offset + 2], blocks[offset + 1], blocks[offset]);
            offset += BLOCK_HEADER_BYTES + ((header & BLOCK_TYPE_MASK) == RLE_BLOCK ? 1 : header >>> BLOCK_SIZE_SHIFT);
        }
        blocks[offset] ^= LAST_BLOCK;
        return blocks;
    }

    private static void writeLittleEndian(ByteWriter writer, int value, int byteCount) {
        for (int index = 0; index < byteCount; index++) {
            writer.writeU8((value >>> (Byte.SIZE * index)) & 0xFF);
        }
    }
}
