package com.finchpost.server.connection;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;

/**
 * Closes a connection, before TLS decrypts its input, when shedding requests does not end an overload. Refusing a
 * request costs about as much as a cached answer, so beyond some rate only fewer connections reduce the work.
 */
final class ConnectionShedder extends ChannelInboundHandlerAdapter {
    private final Connection connection;

    ConnectionShedder(Connection connection) {
        this.connection = connection;
    }

    /** Returns whether it has closed the connection. */
    boolean shedIfOverloaded() {
        // A reverse proxy's connection also carries other clients, so Exchange drops single refusals instead.
        if (connection.isMemoryOverdrawn()
                || (!connection.isReverseProxy && connection.causesExcessOverhead(connection.latestTicket))
                || (connection.isSheddable() && connection.processor.isCycleTooLong())) {
            connection.shed();
            return true;
        }
        return false;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (shedIfOverloaded()) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }

    /** One read is at most 64 KiB, so an event loop holds little memory that is not charged yet. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        connection.updateMemoryCharge();
    }
}
