package com.finchpost.server.connection;

import com.finchpost.server.admission.Ticket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.function.Supplier;

/**
 * Counts a connection's bytes below TLS. Handshakes and response bodies are charged to the uplink before they are written, so whatever
 * is written beyond them is the client's overhead.
 */
final class ConnectionMeter extends ChannelDuplexHandler {
    private final Dispatcher dispatcher;
    private final Supplier<Ticket> ticket;
    private long prepaidBytes;

    /** {@code ticket} returns the request or handshake to which overhead is charged. */
    ConnectionMeter(Dispatcher dispatcher, Supplier<Ticket> ticket) {
        this.dispatcher = dispatcher;
        this.ticket = ticket;
    }

    void addPrepaidBytes(long byteCount) {
        prepaidBytes += byteCount;
    }

    /** Called after the handshake, which is shorter than its estimate if it resumes a session. */
    void refundPrepaidBytes() {
        dispatcher.uplink.chargeBytes(ticket.get(), -prepaidBytes);
        prepaidBytes = 0;
    }

    /** Called when no response is in progress. Cancelled responses must not become credit for a later burst. */
    void discardPrepaidBytes() {
        prepaidBytes = 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        dispatcher.trafficMeter.recordReceived(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        recordSent(((ByteBuf) message).readableBytes());
        context.write(message, promise);
    }

    void recordSent(int byteCount) {
        int coveredBytes = (int) Math.min(byteCount, prepaidBytes);
        prepaidBytes -= coveredBytes;
        dispatcher.trafficMeter.recordChargedSent(byteCount);
        if (byteCount > coveredBytes) {
            dispatcher.uplink.chargeOverhead(ticket.get(), byteCount - coveredBytes);
        }
    }
}
