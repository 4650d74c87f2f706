package com.finchpost.replica.cache;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of a {@link CompressedBlock} as a zstd frame whose dictionary is the content of an earlier block. */
final class BlockDifference {
    private static final int MAX_CONTENT_BYTES = 128 * 1024;
    private static final int LEVEL = 1;

    private BlockDifference() {}

    /** Returns null if either block is too large or malformed. */
    static byte @Nullable [] computeDifference(byte[] baseBlock, byte[] block) {
        try (var context = new ZstdCompressCtx()) {
            return context.setLevel(LEVEL)
                    .loadDict(CompressedBlock.decode(baseBlock, MAX_CONTENT_BYTES))
                    .compress(CompressedBlock.decode(block, MAX_CONTENT_BYTES));
        } catch (VerificationException | ZstdException _) {
            return null;
        }
    }

    /** Returns the uncompressed block after {@code differences}, oldest first, or null if any input is malformed. */
    static byte @Nullable [] applyDifferences(byte[] baseBlock, List<byte[]> differences) {
        try (var context = new ZstdDecompressCtx()) {
            byte[] content = CompressedBlock.decode(baseBlock, MAX_CONTENT_BYTES);
            for (byte[] difference : differences) {
                int length = Math.clamp(Zstd.getFrameContentSize(difference), 0, MAX_CONTENT_BYTES);
                content = context.loadDict(content).decompress(difference, length);
            }
            return CompressedBlock.encodeUncompressed(content);
        } catch (VerificationException | ZstdException | IndexOutOfBoundsException _) {
            return null;
        }
    }
}
