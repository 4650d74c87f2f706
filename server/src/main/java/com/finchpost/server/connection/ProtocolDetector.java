package com.finchpost.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Selects HTTP/2 if a connection starts with its preface, and HTTP/1.1 otherwise. A client that negotiated HTTP/2 with
 * ALPN sends the preface too, so one rule covers TLS and plain connections.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
    /** "PRI ", a method reserved for the HTTP/2 preface. */
    private static final int PREFACE_START = 0x50524920;

    private final Connection connection;

    ProtocolDetector(Connection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Integer.BYTES) {
            return;
        }
        List<ChannelHandler> handlers = input.getInt(input.readerIndex()) == PREFACE_START
                ? List.of(Http2Protocol.create(connection))
                : Http1Protocol.createHandlers(connection);
        handlers.reversed().forEach(handler -> context.pipeline().addAfter(context.name(), null, handler));
        context.pipeline().remove(this);
    }
}
