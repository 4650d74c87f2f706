package com.finchpost.replica.cache;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.CompressedBlock;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An uncompressed {@link CompressedBlock} as ranges of an earlier one and literals. A difference is itself a block, whose
 * content is the result's length, and then alternating literals and copies: {@code length, bytes} and {@code offset,
 * length}. It starts and ends with a literal, which may be empty. All numbers are varints.
 */
final class BlockDifference {
    private static final int MAX_CONTENT_BYTES = 128 * 1024;

    /** Bounds a block with its header, and the instructions for it, since a copy is shorter than what it replaces. */
    private static final int MAX_BLOCK_BYTES = MAX_CONTENT_BYTES + 16;

    /** The base is indexed in windows of this size, and a copy is at least as long. */
    private static final int WINDOW_BYTES = 16;

    /** Lets a buffer take a later result of the same chain, which is often one review longer. */
    private static final int SPARE_BYTES = 4096;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private BlockDifference() {}

    /** Returns null if either block is too large or malformed. */
    static byte @Nullable [] computeDifference(byte[] baseBlock, byte[] block) {
        try {
            return CompressedBlock.encode(encodeInstructions(
                    CompressedBlock.decompress(baseBlock, MAX_CONTENT_BYTES),
                    CompressedBlock.decompress(block, MAX_CONTENT_BYTES)));
        } catch (VerificationException _) {
            return null;
        }
    }

    /** Returns the uncompressed block after {@code differences}, oldest first, or null if any input is malformed. */
    static byte @Nullable [] applyDifferences(byte[] baseBlock, List<byte[]> differences) {
        try {
            byte[] base = CompressedBlock.decompress(baseBlock, MAX_CONTENT_BYTES);
            int baseLength = base.length;
            // The intermediate results alternate between two buffers.
            byte[][] buffers = {new byte[0], new byte[0]};
            for (int index = 0; index < differences.size(); index++) {
                byte[] instructions = CompressedBlock.decode(differences.get(index), MAX_BLOCK_BYTES);
                var reader = new ByteReader(instructions);
                int length = reader.readVarint(MAX_BLOCK_BYTES);
                boolean isLast = index == differences.size() - 1;
                if (isLast || buffers[index % 2].length < length) {
                    buffers[index % 2] = new byte[isLast ? length : length + SPARE_BYTES];
                }
                executeInstructions(instructions, reader, base, baseLength, buffers[index % 2], length);
                base = buffers[index % 2];
                baseLength = length;
            }
            return CompressedBlock.decompress(base, MAX_CONTENT_BYTES);
        } catch (VerificationException _) {
            return null;
        }
    }

    /** Hashes only the bytes of {@code target} that no copy covers, so the time depends mostly on the changed bytes. */
    private static byte[] encodeInstructions(byte[] base, byte[] target) {
        int[] offsetsByHash = new int[1 + base.length / WINDOW_BYTES];
        for (int offset = 0; offset + WINDOW_BYTES <= base.length; offset += WINDOW_BYTES) {
            offsetsByHash[hashWindow(base, offset, offsetsByHash.length)] = offset;
        }
        ByteWriter writer = new ByteWriter().writeVarint(target.length);
        int literalStart = 0;
        int position = 0;
        while (position + WINDOW_BYTES <= target.length) {
            int offset = offsetsByHash[hashWindow(target, position, offsetsByHash.length)];
            int mismatch = Arrays.mismatch(base, offset, base.length, target, position, target.length);
            int length = mismatch < 0 ? target.length - position : mismatch;
            if (length < WINDOW_BYTES) {
                position++;
                continue;
            }
            int end = position + length;
            while (position > literalStart && offset > 0 && base[offset - 1] == target[position - 1]) {
                offset--;
                position--;
            }
            writeLiteral(writer, target, literalStart, position);
            writer.writeVarint(offset).writeVarint(end - position);
            literalStart = end;
            position = end;
        }
        writeLiteral(writer, target, literalStart, target.length);
        return writer.toByteArray();
    }

    private static void writeLiteral(ByteWriter writer, byte[] target, int start, int end) {
        writer.writeVarint(end - start).writeBytes(target, start, end - start);
    }

    /** Fills the first {@code length} bytes of {@code result}. {@code reader} is at the first of {@code instructions}. */
    private static void executeInstructions(
            byte[] instructions, ByteReader reader, byte[] base, int baseLength, byte[] result, int length)
            throws VerificationException {
        int position = 0;
        while (true) {
            int literalLength = reader.readVarint(length - position);
            System.arraycopy(instructions, reader.skipBytes(literalLength), result, position, literalLength);
            position += literalLength;
            if (reader.getRemaining() == 0) {
                break;
            }
            int offset = reader.readVarint(baseLength);
            int copyLength = reader.readVarint(Math.min(baseLength - offset, length - position));
            System.arraycopy(base, offset, result, position, copyLength);
            position += copyLength;
        }
        if (position != length) {
            throw VerificationException.malformed("difference yields " + position + " bytes; expected " + length);
        }
    }

    private static int hashWindow(byte[] bytes, int offset, int slotCount) {
        long first = (long) WORDS.get(bytes, offset);
        long second = (long) WORDS.get(bytes, offset + Long.BYTES);
        return (int) Math.unsignedMultiplyHigh((first * GOLDEN_RATIO + second) * GOLDEN_RATIO, slotCount);
    }
}
