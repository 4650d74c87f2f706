package com.finchpost.server.connection;

import static com.google.common.base.Preconditions.checkState;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.writeFrameHeader;

import com.finchpost.server.Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.EncoderException;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;

/**
 * A response with a non-empty body, in the queue of Netty's flow controller. Its HEADERS frame and first DATA frame share
 * a direct buffer, which TLS encrypts as it is. Netty's encoder would pass on four buffers, each with a promise, for TLS
 * to copy together (journal/mirror-cpu.md).
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2ResponseFrames implements Http2RemoteFlowController.FlowControlled {
    private static final int ESTIMATED_FRAMING_BYTES = 128;

    private final Http2ConnectionHandler handler;
    private final Http2Stream stream;
    private final Http2Headers headers;
    private final Response response;
    private final ChannelPromise promise;
    private int writtenBytes;

    Http2ResponseFrames(
            Http2ConnectionHandler handler,
            Http2Stream stream,
            Http2Headers headers,
            Response response,
            ChannelPromise promise) {
        this.handler = handler;
        this.stream = stream;
        this.headers = headers;
        this.response = response;
        this.promise = promise;
    }

    @Override
    public int size() {
        return response.getContentLength() - writtenBytes;
    }

    /** Writes one DATA frame. The flow controller repeats the call, and passes an exception to {@link #error}. */
    @Override
    public void write(ChannelHandlerContext context, int allowedBytes) {
        int length = Math.min(size(), Math.min(allowedBytes, DEFAULT_MAX_FRAME_SIZE));
        ByteBuf frames = context.alloc().directBuffer(ESTIMATED_FRAMING_BYTES + length);
        try {
            if (!stream.isHeadersSent()) {
                writeHeadersFrame(frames);
            }
            writeDataFrame(frames, length);
        } catch (Http2Exception | RuntimeException e) {
            frames.release();
            // The HPACK table may now have entries that the peer never receives.
            context.close();
            throw new EncoderException(e);
        }
        context.write(frames, size() == 0 ? promise : context.newPromise());
    }

    @Override
    public void writeComplete() {
        handler.closeStreamLocal(stream, promise);
    }

    @Override
    public void error(ChannelHandlerContext context, Throwable cause) {
        promise.tryFailure(cause);
    }

    @Override
    public boolean merge(ChannelHandlerContext context, Http2RemoteFlowController.FlowControlled next) {
        return false;
    }

    private void writeHeadersFrame(ByteBuf frames) throws Http2Exception {
        // The connection has one HPACK table, and Netty exposes its encoder only as this configuration.
        var encoder = (Http2HeadersEncoder) handler.encoder().configuration().headersConfiguration();
        encoder.encodeHeaders(stream.id(), headers, frames.writerIndex(FRAME_HEADER_LENGTH));
        int length = frames.writerIndex() - FRAME_HEADER_LENGTH;
        checkState(length <= DEFAULT_MAX_FRAME_SIZE, "response headers have %s bytes; the limit is 16 KiB", length);
        writeFrameHeader(
                frames.clear(), length, Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), stream.id());
        frames.writerIndex(FRAME_HEADER_LENGTH + length);
        stream.headersSent(false);
    }

    private void writeDataFrame(ByteBuf frames, int length) {
        writeFrameHeader(
                frames, length, Http2FrameTypes.DATA, new Http2Flags().endOfStream(length == size()), stream.id());
        // Relative to the start of each part.
        int frameStart = writtenBytes;
        for (byte[] part : response.getParts()) {
            int start = Math.clamp(frameStart, 0, part.length);
            int end = Math.clamp((long) frameStart + length, 0, part.length);
            frames.writeBytes(part, start, end - start);
            frameStart -= part.length;
        }
        writtenBytes += length;
    }
}
