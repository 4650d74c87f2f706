package com.finchpost.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/**
 * Closes an outgoing connection whose peer sends more than its calls account for. It counts below TLS, so it covers
 * whatever a codec discards: unknown frames, padding, informational responses and TLS messages. Confined to its loop.
 */
final class InputBudget extends ChannelInboundHandlerAdapter {
    /** Covers the connection's preface, and the incomplete records and frames that codecs hold. */
    private static final int INITIAL_BYTES = 256 * 1024;

    /** Covers a response's head and trailers, and keep-alive frames until the next request. */
    private static final int BYTES_PER_REQUEST = 16 * 1024;

    /** Twice the HTTP/2 connection window, which bounds what can be in flight for aborted calls. */
    private static final long MAX_BYTES = 2L * Http2ClientConnection.WINDOW_BYTES;

    private long remainingBytes = INITIAL_BYTES;

    private InputBudget() {}

    /** Call before the HTTP codec is added to {@code channel}. */
    static InputBudget installHandler(Channel channel) {
        InputBudget budget = new InputBudget();
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (tls == null) {
            channel.pipeline().addLast(budget);
        } else {
            channel.pipeline().addBefore(tls.name(), null, budget);
        }
        return budget;
    }

    void creditRequest() {
        addCredit(BYTES_PER_REQUEST);
    }

    /** Allows {@code byteCount} bytes of a response body, and a quarter more for framing. */
    void creditBody(long byteCount) {
        addCredit(byteCount + byteCount / 4);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        remainingBytes -= ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        if (remainingBytes < 0) {
            var _ = context.close();
        }
    }

    private void addCredit(long byteCount) {
        remainingBytes = Math.min(MAX_BYTES, remainingBytes + byteCount);
    }
}
