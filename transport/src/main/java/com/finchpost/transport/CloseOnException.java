package com.finchpost.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a channel on any exception. Resets and protocol violations by peers are routine, so they log at debug level. */
@ChannelHandler.Sharable
public final class CloseOnException extends ChannelInboundHandlerAdapter {
    public static final CloseOnException INSTANCE = new CloseOnException();

    private static final Logger LOG = LoggerFactory.getLogger(CloseOnException.class);

    private CloseOnException() {}

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            LOG.error("Closing a connection", cause);
        } else {
            LOG.debug("Closing a connection after {}", cause.getClass().getName());
        }
        context.close();
    }
}
