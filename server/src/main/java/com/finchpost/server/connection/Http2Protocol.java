package com.finchpost.server.connection;

import static java.util.Objects.requireNonNull;

import com.finchpost.server.Request;
import com.finchpost.server.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** HTTP/2 on Netty's frame listener interface, which needs no child channel or frame object per stream. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2Protocol extends Http2ConnectionHandler implements Connection.Protocol {
    private static final int MAX_CONCURRENT_STREAMS = 1024;
    private static final int WINDOW_BYTES = 1 << 20;

    /** DATA frames wait until the socket is writable, but HEADERS would accumulate for a client that does not read. */
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    /** Far above Netty's default, because a mirror that hedges forwarded lookups cancels many streams. */
    private static final int MAX_RESETS_PER_10_SECONDS = 20_000;

    /** Holds a browser's constant request headers. Even when full of tiny entries, it fits the connection's base charge. */
    private static final int HEADER_TABLE_BYTES = 1024;

    /** The heap of the default table, which the client may fill until it acknowledges the smaller size. */
    private static final int DEFAULT_HEADER_TABLE_HEAP_BYTES = 16 * 1024;

    /** Netty ends a connection whose header block exceeds the size of the header list by a quarter. */
    private static final int MAX_HEADER_BLOCK_BYTES = 2 * Dispatcher.MAX_HEADER_BYTES * 5 / 4;

    private final Connection connection;
    private final Http2Connection.PropertyKey exchangeKey;
    private final Http2HeaderCache headerCache;

    /** While set, a flush follows anyway, so that the responses of one event loop iteration share a system call. */
    private boolean flushPending;

    private boolean settingsAcknowledged;

    /** The bytes consumed since the last header block or DATA frame, which bound an incomplete header block. */
    private long undeliveredBytes;

    private @Nullable ByteBuf currentInput;

    private Http2Protocol(
            Http2ConnectionDecoder decoder,
            Http2ConnectionEncoder encoder,
            Http2Settings settings,
            Connection connection) {
        super(decoder, encoder, settings);
        this.connection = connection;
        this.headerCache = new Http2HeaderCache(connection.dispatcher.dateHeader);
        this.exchangeKey = connection().newKey();
        FrameListener listener = new FrameListener();
        decoder.frameListener(listener);
        connection().addListener(listener);
    }

    static Http2Protocol create(Connection owner) {
        final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2Protocol, Builder> {
            @Override
            protected Http2Protocol build() {
                Http2Connection state = new DefaultHttp2Connection(true);
                // RFC 9113 deprecates stream priorities, so the default distributor's dependency tree is pure cost.
                state.remote()
                        .flowController(
                                new DefaultHttp2RemoteFlowController(state, new UniformStreamByteDistributor(state)));
                connection(state);
                gracefulShutdownTimeoutMillis(-1);
                // These values rarely repeat. Indexing them would fill an HPACK table whose size the client chooses.
                headerSensitivityDetector((name, value) ->
                        HttpHeaderNames.CONTENT_LENGTH.contentEquals(name) || HttpHeaderNames.DATE.contentEquals(name));
                decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_10_SECONDS, 10);
                encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_10_SECONDS, 10);
                initialSettings(new Http2Settings()
                        .maxConcurrentStreams(MAX_CONCURRENT_STREAMS)
                        .headerTableSize(HEADER_TABLE_BYTES)
                        .initialWindowSize(WINDOW_BYTES)
                        .maxHeaderListSize(2L * Dispatcher.MAX_HEADER_BYTES));
                return super.build();
            }

            @Override
            protected Http2Protocol build(
                    Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
                return new Http2Protocol(decoder, encoder, settings, owner);
            }
        }
        Http2Protocol protocol = new Builder().build();
        owner.setProtocol(protocol);
        return protocol;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        super.handlerAdded(context);
        decoder().flowController().incrementWindowSize(connection().connectionStream(), 4 * WINDOW_BYTES);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        flushPending = true;
        super.channelRead(context, message);
        if (context.channel().bytesBeforeWritable() > MAX_QUEUED_BYTES) {
            connection.abort();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        currentInput = input;
        undeliveredBytes += input.readableBytes();
        super.decode(context, input, output);
        undeliveredBytes -= input.readableBytes();
        currentInput = null;
    }

    @Override
    public long measureRetainedBytes() {
        ChannelOutboundBuffer output = connection.channel.unsafe().outboundBuffer();
        return internalBuffer().capacity()
                // The buffer of a header block grows by doubling.
                + 2 * Math.min(undeliveredBytes, MAX_HEADER_BLOCK_BYTES)
                + (settingsAcknowledged ? 0 : DEFAULT_HEADER_TABLE_HEAP_BYTES)
                + (output == null ? 0 : output.totalPendingWriteBytes());
    }

    /**
     * Discards frames that were in flight when their stream was reset. Netty would answer each with another reset, so a
     * few hundred refused uploads would exceed the reset limit and close the connection.
     */
    @Override
    protected void onStreamError(
            ChannelHandlerContext context, boolean outbound, Throwable cause, Http2Exception.StreamException error) {
        if (error.error() != Http2Error.STREAM_CLOSED || connection().stream(error.streamId()) != null) {
            super.onStreamError(context, outbound, cause, error);
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        flushPending = false;
        super.flush(context);
    }

    @Override
    public void closeGracefully() {
        connection.channel.close();
    }

    private void markInputDelivered() {
        undeliveredBytes = requireNonNull(currentInput).readableBytes();
    }

    private void requestFlush(ChannelHandlerContext context) {
        if (!flushPending) {
            flushPending = true;
            context.executor().execute(() -> flush(context));
        }
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream)
                throws Http2Exception {
            markInputDelivered();
            Http2Stream stream = connection().stream(streamId);
            Exchange existing = stream.getProperty(exchangeKey);
            if (existing != null) {
                existing.receiveBody(Unpooled.EMPTY_BUFFER, endOfStream);
                return;
            }
            CharSequence method = headers.method();
            CharSequence target = headers.path();
            if (method == null || target == null) {
                throw Http2Exception.streamError(streamId, Http2Error.PROTOCOL_ERROR, "request lacks :method or :path");
            }
            String forwardedHeader = connection.dispatcher.forwardedHeader;
            Exchange exchange = new Exchange(connection, new StreamWriter(context, stream));
            stream.setProperty(exchangeKey, exchange);
            exchange.receiveHead(
                    method.toString(),
                    target.toString(),
                    name -> Request.HeaderLookup.joinLines(headers.getAll(name)),
                    Dispatcher.measureFields(headers.iterator()),
                    endOfStream ? 0 : headers.getLong(HttpHeaderNames.CONTENT_LENGTH, -1),
                    forwardedHeader == null ? List.of() : headers.getAll(forwardedHeader));
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            markInputDelivered();
            Exchange exchange = connection().stream(streamId).getProperty(exchangeKey);
            if (exchange != null) {
                exchange.receiveBody(data, endOfStream);
            }
            return data.readableBytes() + padding;
        }

        @Override
        public void onSettingsAckRead(ChannelHandlerContext context) {
            settingsAcknowledged = true;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            Exchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null) {
                exchange.finish();
            }
        }
    }

    private final class StreamWriter implements ResponseWriter {
        private final ChannelHandlerContext context;
        private final Http2Stream stream;

        StreamWriter(ChannelHandlerContext context, Http2Stream stream) {
            this.context = context;
            this.stream = stream;
        }

        @Override
        public ChannelFuture writeResponse(Response response, boolean includeBody) {
            if (!includeBody || response.getContentLength() == 0) {
                return writeHeaders(response, true);
            }
            ChannelPromise promise = context.newPromise();
            var frames = new Http2ResponseFrames(
                    Http2Protocol.this, stream, headerCache.convertHeaders(response), response, promise);
            encoder().flowController().addFlowControlled(stream, frames);
            requestFlush(context);
            return promise;
        }

        @Override
        public ChannelFuture writeStreamHead(Response response) {
            return writeHeaders(response, false);
        }

        @Override
        public ChannelFuture writeChunk(byte[] chunk) {
            return writeData(Unpooled.wrappedBuffer(chunk), chunk.length == 0);
        }

        @Override
        public void abortResponse() {
            resetIfOpen(Http2Error.INTERNAL_ERROR);
        }

        @Override
        public void onResponseWritten() {
            if (stream.state().remoteSideOpen()) {
                // Stops the upload of a body that was refused.
                context.executor().execute(() -> resetIfOpen(Http2Error.NO_ERROR));
            }
        }

        private void resetIfOpen(Http2Error error) {
            if (stream.state() != Http2Stream.State.CLOSED) {
                resetStream(context, stream.id(), error.code(), context.newPromise());
                requestFlush(context);
            }
        }

        private ChannelFuture writeHeaders(Response response, boolean endOfStream) {
            Http2Headers headers = headerCache.convertHeaders(response);
            requestFlush(context);
            return encoder().writeHeaders(context, stream.id(), headers, 0, endOfStream, context.newPromise());
        }

        private ChannelFuture writeData(ByteBuf data, boolean endOfStream) {
            requestFlush(context);
            return encoder().writeData(context, stream.id(), data, 0, endOfStream, context.newPromise());
        }
    }
}
