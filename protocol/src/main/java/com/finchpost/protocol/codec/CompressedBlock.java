package com.finchpost.protocol.codec;

import com.finchpost.protocol.VerificationException;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * The {@code section} framing of docs/formats/protocol.md: bytes with their length, as one zstd frame when that is
 * smaller.
 */
public final class CompressedBlock {
    static final int IDENTITY = 0;
    static final int ZSTD = 1;

    /** Below this size, level 1 is within 1% of level 3 and a third faster. */
    private static final int MIN_LEVEL_3_BYTES = 16 * 1024;

    private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
            new ContextPool<>(ZstdCompressCtx::new, ZstdCompressCtx::close);
    private static final ContextPool<ZstdDecompressCtx> DECOMPRESSORS =
            new ContextPool<>(ZstdDecompressCtx::new, ZstdDecompressCtx::close);

    /** Shorter content is mostly hashes, which do not compress. */
    static final int MIN_COMPRESSIBLE_BYTES = 640;

    static final int FRAME_MAGIC = 0x28B52FFD;
    static final int DESCRIPTOR_OFFSET = 4;
    private static final Set<Integer> SINGLE_SEGMENT_DESCRIPTORS = Set.of(0x20, 0x60, 0xA0);

    private CompressedBlock() {}

    public static byte[] encode(byte[] content) {
        if (content.length >= MIN_COMPRESSIBLE_BYTES) {
            byte[] frame = compressFrame(content);
            if (frame.length < content.length) {
                return new ByteWriter(frame.length + 11)
                        .writeU8(ZSTD)
                        .writeVarint(content.length)
                        .writeVarintPrefixed(Bytes.wrap(frame))
                        .toByteArray();
            }
        }
        return encodeUncompressed(content);
    }

    public static byte[] encodeUncompressed(byte[] content) {
        return new ByteWriter(content.length + 6)
                .writeU8(IDENTITY)
                .writeVarintPrefixed(Bytes.wrap(content))
                .toByteArray();
    }

    /** Compresses a well-formed block if it is uncompressed and that makes it smaller. */
    public static byte[] compressIfUncompressed(byte[] block) {
        try {
            return block.length < MIN_COMPRESSIBLE_BYTES || block[0] != IDENTITY
                    ? block
                    : encode(decode(block, block.length));
        } catch (VerificationException e) {
            throw new IllegalArgumentException("block is malformed", e);
        }
    }

    /** Returns an uncompressed block with the content of {@code block}, which is {@code block} itself if it is one. */
    public static byte[] decompress(byte[] block, int maxContentBytes) throws VerificationException {
        ByteReader reader = new ByteReader(block);
        if (reader.readU8() != IDENTITY) {
            return encodeUncompressed(decode(block, maxContentBytes));
        }
        reader.skipBytes(reader.readVarint(maxContentBytes));
        reader.expectEnd();
        return block;
    }

    /** Returns the content of {@code block}, which must hold nothing else. */
    public static byte[] decode(byte[] block, int maxContentBytes) throws VerificationException {
        ByteReader reader = new ByteReader(block);
        byte[] content = read(reader, maxContentBytes);
        reader.expectEnd();
        return content;
    }

    /** Returns the length that {@link #decode} would allocate. */
    public static int readContentLength(byte[] block, int maxContentBytes) throws VerificationException {
        ByteReader reader = new ByteReader(block);
        reader.readU8();
        return reader.readVarint(maxContentBytes);
    }

    /** Reads one block. A length above {@code maxContentBytes} is rejected before anything is allocated. */
    public static byte[] read(ByteReader reader, int maxContentBytes) throws VerificationException {
        int encoding = reader.readU8();
        int length = reader.readVarint(maxContentBytes);
        return switch (encoding) {
            case IDENTITY -> reader.readBytes(length);
            case ZSTD -> decompressFrame(reader.readVarintPrefixed(length - 1).array(), length);
            default -> throw VerificationException.malformed("unknown block encoding " + encoding);
        };
    }

    static byte[] compressFrame(byte[] content) {
        int level = content.length < MIN_LEVEL_3_BYTES ? 1 : 3;
        // zstd shrinks the window to the content, and emits a single segment when the window covers it.
        return COMPRESSORS.useContext(
                content.length,
                context -> context.setLevel(level)
                        .setWindowLog(Zstd.windowLogMax())
                        .compress(content));
    }

    private static byte[] decompressFrame(byte[] frame, int length) throws VerificationException {
        try {
            if (frame.length <= DESCRIPTOR_OFFSET
                    || ByteBuffer.wrap(frame).getInt() != FRAME_MAGIC
                    || !SINGLE_SEGMENT_DESCRIPTORS.contains(frame[DESCRIPTOR_OFFSET] & 0xFF)
                    || Zstd.getFrameContentSize(frame) != length
                    || Zstd.findFrameCompressedSize(frame) != frame.length) {
                throw VerificationException.malformed("expected one single-segment zstd frame of " + length + " bytes");
            }
            return DECOMPRESSORS.useContext(length, context -> context.decompress(frame, length));
        } catch (ZstdException e) {
            throw VerificationException.malformed("invalid zstd frame: " + e.getMessage());
        }
    }
}
