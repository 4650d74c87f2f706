package com.finchpost.protocol.codec;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * {@link BlockFragment}s that are compressed separately and can later form one zstd frame, in any order.
 *
 * <p>An ordinary frame's first block assumes the initial repeat offsets, so it cannot follow another compressed block.
 * The jobs of zstd's multithreaded mode, except the first, assume neither those nor any entropy table, and without
 * overlap they match only their own content. Each fragment is therefore compressed as the second job of a frame.
 */
public final class JoinableFragments {
    // A worker starts with cold caches, so these take under half the time of level 3, for 3% more bytes.
    private static final int LEVEL = 1;
    private static final int HASH_LOG = 15;
    private static final int MIN_MATCH_BYTES = 6;
    private static final int WINDOW_LOG = 18;

    private static final int NO_OVERLAP = 1;
    private static final int JOB_BYTES = 1 << 20;

    /** One job runs at a time, but zstd spins until a worker is idle, and one that has just finished is often preempted. */
    private static final int WORKER_COUNT = 3;

    private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
            new ContextPool<>(ZstdCompressCtx::new, ZstdCompressCtx::close);

    private JoinableFragments() {}

    public static BlockFragment compress(byte[] content) {
        if (content.length < CompressedBlock.MIN_COMPRESSIBLE_BYTES) {
            return new BlockFragment(content, content.length);
        }
        // JOB_BYTES bounds a context's buffers, whatever the content's length.
        return BlockFragment.selectShorter(
                COMPRESSORS.useContext(0, context -> compressAsSecondJob(context, content)), content);
    }

    private static byte[] compressAsSecondJob(ZstdCompressCtx context, byte[] content) {
        context.reset();
        context.setLevel(LEVEL)
                .setHashLog(HASH_LOG)
                .setMinMatch(MIN_MATCH_BYTES)
                .setWindowLog(WINDOW_LOG);
        context.setWorkers(WORKER_COUNT).setJobSize(JOB_BYTES).setOverlapLog(NO_OVERLAP);
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(Zstd.compressBound(content.length)));
        flushContent(context, new byte[1], output);
        flushContent(context, content, output.clear());
        return Arrays.copyOf(output.array(), output.position());
    }

    private static void flushContent(ZstdCompressCtx context, byte[] content, ByteBuffer output) {
        ByteBuffer input = ByteBuffer.wrap(content);
        while (!context.compressByteBufferStream(output, input, EndDirective.FLUSH) || input.hasRemaining()) {
            checkState(output.hasRemaining(), "zstd exceeded its bound for %s bytes", content.length);
        }
    }
}
