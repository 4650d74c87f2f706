package com.finchpost.transport;

import com.finchpost.transport.TransportException.Reason;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection with one call at a time. Aborting the call closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http1ClientConnection extends SimpleChannelInboundHandler<HttpObject> implements ClientConnection {
    private final Channel channel;
    private final ConnectionPool pool;
    private final InputBudget inputBudget;
    private final String authority;
    private @Nullable Call currentCall;
    private boolean keepAlive = true;
    private long completedCallCount;

    private Http1ClientConnection(Channel channel, ConnectionPool pool, String authority) {
        this.channel = channel;
        this.pool = pool;
        this.inputBudget = InputBudget.installHandler(channel);
        this.authority = authority;
    }

    static ClientConnection install(Channel channel, ConnectionPool pool, String authority) {
        Http1ClientConnection connection = new Http1ClientConnection(channel, pool, authority);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS),
                        new HttpClientCodec(),
                        connection,
                        CloseOnException.INSTANCE);
        return connection;
    }

    @Override
    public boolean isAvailable() {
        return currentCall == null && isHealthy();
    }

    @Override
    public boolean isHealthy() {
        return keepAlive && channel.isActive();
    }

    @Override
    public void send(Call call) {
        currentCall = call;
        inputBudget.creditRequest();
        long callIndex = completedCallCount;
        call.setAbortAction(() -> {
            if (completedCallCount == callIndex) {
                disconnect();
            }
        });
        HttpMethod method = HttpMethod.valueOf(call.request.method());
        var message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, method, call.target, Unpooled.wrappedBuffer(call.request.body()));
        message.headers().set(HttpHeaderNames.HOST, authority);
        call.request.headers().forEach(message.headers()::set);
        if (!method.equals(HttpMethod.GET)) {
            HttpUtil.setContentLength(message, call.request.body().length);
        }
        channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void disconnect() {
        keepAlive = false;
        channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        Call call = currentCall;
        if (call == null || message.decoderResult().isFailure()) {
            if (call != null) {
                call.fail(Reason.CONNECTION_LOST, "malformed or truncated HTTP/1.1 response");
            }
            disconnect();
            return;
        }
        if (message instanceof io.netty.handler.codec.http.HttpResponse response) {
            keepAlive &= HttpUtil.isKeepAlive(response);
            call.receiveHeaders(response.status().code(), response.headers().iteratorCharSequence());
        }
        if (message instanceof HttpContent content && call.hasStatus()) {
            inputBudget.creditBody(content.content().readableBytes());
            call.receiveData(content.content());
            if (content instanceof LastHttpContent) {
                currentCall = null;
                completedCallCount++;
                if (!keepAlive) {
                    disconnect();
                }
                call.complete();
                pool.dispatchCalls();
            }
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && currentCall == null) {
            disconnect();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (currentCall != null) {
            pool.onCallInterrupted(currentCall, completedCallCount > 0);
            currentCall = null;
        }
    }
}
