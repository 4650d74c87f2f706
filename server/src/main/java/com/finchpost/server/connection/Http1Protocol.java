package com.finchpost.server.connection;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.server.Request;
import com.finchpost.server.Response;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1, one exchange at a time. Reading stops while pipelined requests wait, which bounds their memory. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http1Protocol extends ChannelInboundHandlerAdapter implements Connection.Protocol, ResponseWriter {
    /** Closing with unread input sends a TCP reset, which can discard the response before the client reads it. */
    private static final long LINGER_MILLIS = 1000;

    private final Connection connection;
    private final Channel channel;
    private final Http1RequestDecoder decoder = new Http1RequestDecoder();
    private final Deque<HttpObject> pipelinedMessages = new ArrayDeque<>(2);
    private @Nullable Exchange exchange;
    private boolean requestComplete = true;
    private boolean keepAlive = true;
    private boolean chunkedAllowed;
    private boolean closing;
    private boolean previousHeadHadNoBody;
    private boolean decodedSinceReadComplete;

    /** The first read completes twice, because the {@link ProtocolDetector} also signals that when it is removed. */
    private boolean hasDetectorCompleted;

    private Http1Protocol(Connection connection) {
        this.connection = connection;
        this.channel = connection.channel;
    }

    static List<ChannelHandler> createHandlers(Connection connection) {
        Http1Protocol protocol = new Http1Protocol(connection);
        connection.setProtocol(protocol);
        connection.markHeadIncomplete();
        return List.of(protocol.decoder, new HttpResponseEncoder(), protocol);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        decodedSinceReadComplete = true;
        // A request without a body is complete at its head, so the decoder's empty last content is redundant.
        boolean redundant = previousHeadHadNoBody && message instanceof LastHttpContent;
        previousHeadHadNoBody =
                message instanceof HttpRequest head && head.decoderResult().isSuccess() && getBodyLength(head) == 0;
        if (closing || !(message instanceof HttpObject decoded) || redundant) {
            ReferenceCountUtil.release(message);
        } else if (isAwaitingResponse() || !pipelinedMessages.isEmpty()) {
            pipelinedMessages.addLast(decoded);
            channel.config().setAutoRead(false);
        } else {
            processMessage(decoded);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!hasDetectorCompleted) {
            hasDetectorCompleted = true;
            return;
        }
        if (!decodedSinceReadComplete && exchange == null) {
            connection.markHeadIncomplete();
        }
        decodedSinceReadComplete = false;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        pipelinedMessages.forEach(ReferenceCountUtil::release);
        pipelinedMessages.clear();
    }

    @Override
    public void closeGracefully() {
        keepAlive = false;
        if (exchange == null) {
            channel.close();
        }
    }

    @Override
    public long measureRetainedBytes() {
        return decoder.measureRetainedBytes()
                + pipelinedMessages.stream()
                        .mapToLong(Http1Protocol::measureMessage)
                        .sum();
    }

    @Override
    public ChannelFuture writeResponse(Response response, boolean includeBody) {
        HttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.getStatus()),
                includeBody
                        ? Unpooled.wrappedBuffer(response.getParts().toArray(byte[][]::new))
                        : Unpooled.EMPTY_BUFFER);
        HttpUtil.setContentLength(message, response.getContentLength());
        return writeHead(message, response);
    }

    @Override
    public ChannelFuture writeStreamHead(Response response) {
        HttpResponse message =
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.getStatus()));
        HttpUtil.setTransferEncodingChunked(message, chunkedAllowed);
        return writeHead(message, response);
    }

    private ChannelFuture writeHead(HttpResponse message, Response response) {
        keepAlive &= requestComplete;
        response.getHeaders().forEach(message.headers()::set);
        message.headers().set(HttpHeaderNames.DATE, connection.dispatcher.dateHeader.getValue());
        HttpUtil.setKeepAlive(message, keepAlive);
        return channel.writeAndFlush(message);
    }

    @Override
    public ChannelFuture writeChunk(byte[] chunk) {
        return channel.writeAndFlush(
                chunk.length == 0
                        ? LastHttpContent.EMPTY_LAST_CONTENT
                        : new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)));
    }

    @Override
    public void abortResponse() {
        closing = true;
        connection.abort();
    }

    @Override
    public void onResponseWritten() {
        exchange = null;
        if (!keepAlive) {
            closeAfterResponse();
        } else if (!pipelinedMessages.isEmpty()) {
            channel.eventLoop().execute(this::processPipelinedMessages);
        }
    }

    private boolean isAwaitingResponse() {
        return exchange != null && requestComplete;
    }

    private void closeAfterResponse() {
        closing = true;
        channel.config().setAutoRead(true);
        Future<?> closeTask = channel.eventLoop()
                .schedule(() -> channel.close(), requestComplete ? 0 : LINGER_MILLIS, TimeUnit.MILLISECONDS);
        // The task would keep the decoder reachable after the connection's charge is released.
        channel.closeFuture().addListener(_ -> closeTask.cancel(false));
    }

    private void processPipelinedMessages() {
        while (!closing && !isAwaitingResponse() && !pipelinedMessages.isEmpty()) {
            processMessage(pipelinedMessages.removeFirst());
        }
        if (pipelinedMessages.isEmpty()) {
            channel.config().setAutoRead(true);
        }
    }

    private void processMessage(HttpObject message) {
        try {
            if (message.decoderResult().isFailure()) {
                refuseMalformedRequest(message.decoderResult().cause());
            } else if (message instanceof HttpRequest head) {
                startExchange(head);
            } else if (message instanceof HttpContent content && exchange != null) {
                requestComplete = content instanceof LastHttpContent;
                exchange.receiveBody(content.content(), requestComplete);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void startExchange(HttpRequest head) {
        long contentLength = getBodyLength(head);
        requestComplete = contentLength == 0;
        chunkedAllowed = head.protocolVersion().equals(HttpVersion.HTTP_1_1);
        keepAlive &= chunkedAllowed && HttpUtil.isKeepAlive(head);
        String forwardedHeader = connection.dispatcher.forwardedHeader;
        Exchange started = new Exchange(connection, this);
        exchange = started;
        started.receiveHead(
                head.method().name(),
                head.uri(),
                name -> Request.HeaderLookup.joinLines(head.headers().getAll(name)),
                Dispatcher.measureFields(head.headers().iteratorCharSequence()),
                contentLength,
                forwardedHeader == null ? List.of() : head.headers().getAll(forwardedHeader));
        if (started.isReadingBody() && HttpUtil.is100ContinueExpected(head)) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private static long measureMessage(HttpObject message) {
        return Exchange.BASE_BYTES
                + switch (message) {
                    case HttpRequest head ->
                        head.uri().length()
                                + Dispatcher.measureFields(head.headers().iteratorCharSequence());
                    case LastHttpContent last ->
                        measureContent(last)
                                + Dispatcher.measureFields(
                                        last.trailingHeaders().iteratorCharSequence());
                    case HttpContent content -> measureContent(content);
                    default -> 0;
                };
    }

    /** Content is a slice, which retains the whole buffer of its read. */
    private static long measureContent(HttpContent content) {
        return requireNonNullElse(content.content().unwrap(), content.content()).capacity();
    }

    private static long getBodyLength(HttpRequest head) {
        return HttpUtil.isTransferEncodingChunked(head) ? -1 : HttpUtil.getContentLength(head, 0L);
    }

    private void refuseMalformedRequest(Throwable cause) {
        if (exchange != null && !exchange.isReadingBody()) {
            // The response is already on its way, and closes the connection.
            return;
        }
        Response response = switch (cause) {
            case TooLongHttpLineException _ ->
                Response.ofText(414, "request line exceeds " + Dispatcher.MAX_HEADER_BYTES + " bytes\n");
            case TooLongHttpHeaderException _ ->
                Response.ofText(431, "request headers exceed " + Dispatcher.MAX_HEADER_BYTES + " bytes\n");
            default -> Response.ofText(400, "malformed HTTP/1.1 request\n");
        };
        requestComplete = false;
        writeResponse(response, true);
        closeAfterResponse();
    }
}
