package com.finchpost.server.connection;

import static java.util.Objects.requireNonNull;

import com.finchpost.server.Request;
import com.finchpost.server.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http3.DefaultHttp3DataFrame;
import io.netty.handler.codec.http3.DefaultHttp3HeadersFrame;
import io.netty.handler.codec.http3.Http3DataFrame;
import io.netty.handler.codec.http3.Http3ErrorCode;
import io.netty.handler.codec.http3.Http3Frame;
import io.netty.handler.codec.http3.Http3Headers;
import io.netty.handler.codec.http3.Http3HeadersFrame;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects one HTTP/3 request stream to its {@link Exchange}. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http3Stream extends SimpleChannelInboundHandler<Http3Frame> implements ResponseWriter {
    private final Connection connection;
    private final QuicStreamChannel stream;

    /** The encoder's output. QUIC would send each buffer, and the end of the stream, in packets of its own. */
    private final List<ByteBuf> encodedBuffers = new ArrayList<>(3);

    private @Nullable Exchange exchange;
    private boolean inputEnded;

    private Http3Stream(Connection connection, QuicStreamChannel stream) {
        this.connection = connection;
        this.stream = stream;
    }

    static Http3Stream attach(Connection connection, QuicStreamChannel stream) {
        Http3Stream handler = new Http3Stream(connection, stream);
        stream.pipeline().addFirst(handler.new BufferCollector()).addLast(handler);
        return handler;
    }

    boolean hasInputEnded() {
        return inputEnded;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http3Frame frame) {
        if (frame instanceof Http3HeadersFrame head && exchange == null && stream.isOpen()) {
            startExchange(head.headers());
        } else if (frame instanceof Http3DataFrame data && exchange != null) {
            exchange.receiveBody(data.content(), false);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        // The codec passes this event on only if the body has its declared length.
        if (event instanceof ChannelInputShutdownReadComplete) {
            inputEnded = true;
            if (exchange == null) {
                resetStream(Http3ErrorCode.H3_REQUEST_INCOMPLETE);
            } else {
                exchange.receiveBody(Unpooled.EMPTY_BUFFER, true);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        resetStream(Http3ErrorCode.H3_REQUEST_CANCELLED);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (exchange != null) {
            exchange.finish();
        }
    }

    @Override
    public ChannelFuture writeResponse(Response response, boolean includeBody) {
        encodeHead(response);
        if (includeBody && response.getContentLength() > 0) {
            encodeData(response.getParts().toArray(byte[][]::new));
        }
        return sendEncodedBuffers(true);
    }

    @Override
    public ChannelFuture writeStreamHead(Response response) {
        encodeHead(response);
        return sendEncodedBuffers(false);
    }

    @Override
    public ChannelFuture writeChunk(byte[] chunk) {
        if (chunk.length > 0) {
            encodeData(chunk);
        }
        return sendEncodedBuffers(chunk.length == 0);
    }

    @Override
    public void abortResponse() {
        resetStream(Http3ErrorCode.H3_INTERNAL_ERROR);
    }

    @Override
    public void onResponseWritten() {
        if (stream.isOpen()) {
            // Stops the upload of a body that was refused.
            stream.shutdownInput(Http3ErrorCode.H3_NO_ERROR.code());
            stream.close();
        }
    }

    private void startExchange(Http3Headers headers) {
        CharSequence target = headers.path();
        if (target == null) {
            resetStream(Http3ErrorCode.H3_MESSAGE_ERROR);
            return;
        }
        String method = requireNonNull(headers.method()).toString();
        exchange = new Exchange(connection, this);
        exchange.receiveHead(
                method,
                target.toString(),
                name -> Request.HeaderLookup.joinLines(headers.getAll(name)),
                Dispatcher.measureFields(headers.iterator()),
                // Unlike in HTTP/2, the head does not say whether a body follows.
                headers.getLong(HttpHeaderNames.CONTENT_LENGTH, method.equals("GET") || method.equals("HEAD") ? 0 : -1),
                List.of());
    }

    private void resetStream(Http3ErrorCode error) {
        if (stream.isOpen()) {
            stream.shutdown(error.code());
            stream.close();
        }
    }

    private void encodeHead(Response response) {
        Http3HeadersFrame frame = new DefaultHttp3HeadersFrame();
        Http3Headers headers = frame.headers().status(Integer.toString(response.getStatus()));
        response.getHeaders().forEach(headers::add);
        headers.add(HttpHeaderNames.DATE, connection.dispatcher.dateHeader.getValue());
        if (response.getBodyStream() == null && response.getStatus() != 204) {
            headers.addInt(HttpHeaderNames.CONTENT_LENGTH, response.getContentLength());
        }
        stream.write(frame);
    }

    private void encodeData(byte[]... parts) {
        stream.write(new DefaultHttp3DataFrame(Unpooled.wrappedBuffer(parts)));
    }

    private ChannelFuture sendEncodedBuffers(boolean endOfStream) {
        ByteBuf content = Unpooled.wrappedBuffer(encodedBuffers.toArray(ByteBuf[]::new));
        encodedBuffers.clear();
        ChannelHandlerContext collector = stream.pipeline().context(BufferCollector.class);
        if (collector == null) {
            content.release();
            return stream.newFailedFuture(new IllegalStateException("the stream is closed"));
        }
        ChannelPromise sent = stream.newPromise();
        // During a read, packets leave only at its end, and the exchange's prepaid bytes must last until then.
        collector
                .writeAndFlush(new DefaultQuicStreamFrame(content, endOfStream))
                .addListener(written -> stream.eventLoop().execute(() -> {
                    var _ = written.isSuccess() ? sent.trySuccess() : sent.tryFailure(written.cause());
                }));
        return sent;
    }

    private final class BufferCollector extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            encodedBuffers.add((ByteBuf) message);
            promise.trySuccess();
        }
    }
}
