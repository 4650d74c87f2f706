package com.finchpost.server.connection;

import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.EventLoopDelay;
import com.finchpost.server.admission.Rejection;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection, before TLS decrypts its input, when shedding requests does not end an overload. Refusing a
 * request costs about as much as a cached answer, so beyond some rate only fewer connections reduce the work.
 */
final class ConnectionShedder extends ChannelInboundHandlerAdapter {
    /** Above the load level of every class that browsers use, so their requests would all be shed anyway. */
    private static final double MAX_CLIENT_LOAD = 2.5;

    /** A client that ignores so many Retry-After responses is flooding, whatever classes it has used. */
    private static final int MAX_REJECTIONS_PER_INTERVAL = 1024;

    private final Connection connection;
    private boolean carriesNodeTraffic;
    private int rejectionCount;

    ConnectionShedder(Connection connection) {
        this.connection = connection;
    }

    void recordRequest(TrafficClass trafficClass, @Nullable Rejection rejection) {
        carriesNodeTraffic |= !trafficClass.isUsedByBrowsers();
        rejectionCount += rejection == Rejection.CPU ? 1 : 0;
    }

    void startInterval() {
        rejectionCount = 0;
    }

    /** Returns whether it has closed the connection. */
    boolean shedIfOverloaded() {
        EventLoopDelay eventLoopDelay = connection.eventLoopDelay;
        long now = System.nanoTime();
        if (rejectionCount > MAX_REJECTIONS_PER_INTERVAL
                || connection.isMemoryOverdrawn()
                || connection.dispatcher.admission.causesExcessOverhead(
                        connection.peerSlot, connection.isReverseProxy, now)
                || (!carriesNodeTraffic
                        && eventLoopDelay.hasStandingQueue()
                        && eventLoopDelay.measureLoad(now) > MAX_CLIENT_LOAD)) {
            connection.dispatcher.shedConnectionCount.increment();
            connection.abort();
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
