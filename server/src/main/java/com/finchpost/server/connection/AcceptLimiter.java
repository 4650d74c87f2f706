package com.finchpost.server.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Semaphore;

/**
 * Bounds the accepted sockets that wait for their event loop to admit or refuse them, since each holds a descriptor that
 * the connection quota does not count yet. Runs on the listening socket, and closes the excess there.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private final Semaphore permits;

    AcceptLimiter(int maxWaitingCount) {
        permits = new Semaphore(maxWaitingCount);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (permits.tryAcquire()) {
            context.fireChannelRead(accepted);
        } else {
            ((Channel) accepted).unsafe().closeForcibly();
        }
    }

    /** Call once for each socket that was passed on, when its event loop takes it. */
    void releaseSocket() {
        permits.release();
    }
}
