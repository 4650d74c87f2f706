package com.finchpost.server.connection;

import com.finchpost.server.admission.Ticket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the first input of a TCP connection until the processor and the uplink admit its handshake, and closes the
 * connection if one refuses. Until then the connection has no TLS state, and one that sends nothing takes no turn.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HandshakeScheduler extends ChannelInboundHandlerAdapter {
    private final Connection connection;
    private final int handshakeBytes;
    private final Runnable protocolInstaller;

    /** One read, unless the peer has closed the connection: Netty then reads the rest. */
    private final List<Object> heldInput = new ArrayList<>(1);

    private Ticket ticket;

    /** {@code handshakeBytes} is 0 without TLS. {@code protocolInstaller} completes the pipeline. */
    HandshakeScheduler(Connection connection, int handshakeBytes, Runnable protocolInstaller) {
        this.connection = connection;
        this.ticket = connection.latestTicket;
        this.handshakeBytes = handshakeBytes;
        this.protocolInstaller = protocolInstaller;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.fireChannelActive();
        if (context.channel().hasAttr(HandshakeFilter.CONSUMED_INPUT)) {
            byte[] input =
                    context.channel().attr(HandshakeFilter.CONSUMED_INPUT).getAndSet(null);
            channelRead(context, Unpooled.wrappedBuffer(input));
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        heldInput.add(message);
        if (heldInput.size() > 1) {
            return;
        }
        ticket = connection.classifyHandshake((ByteBuf) message);
        if (connection.processor.submitWork(
                        ticket,
                        admitted -> {
                            if (!admitted || submitToUplink(context)) {
                                resumeHandshake(context, admitted);
                            }
                        },
                        System.nanoTime())
                && submitToUplink(context)) {
            startHandshake(context);
        } else {
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.processor.releaseTicket(ticket);
        connection.dispatcher.uplink.releaseTicket(ticket);
        heldInput.forEach(ReferenceCountUtil::release);
        heldInput.clear();
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private boolean submitToUplink(ChannelHandlerContext context) {
        return connection.dispatcher.uplink.submitHandshake(
                ticket,
                handshakeBytes,
                admitted -> context.executor().execute(() -> resumeHandshake(context, admitted)));
    }

    private void resumeHandshake(ChannelHandlerContext context, boolean admitted) {
        if (!admitted) {
            connection.dispatcher.admission.recordRefusedConnection();
            context.close();
        } else if (context.channel().isActive()) {
            context.channel().config().setAutoRead(true);
            startHandshake(context);
            context.fireChannelReadComplete();
        }
    }

    private void startHandshake(ChannelHandlerContext context) {
        connection.meter.addPrepaidBytes(handshakeBytes);
        protocolInstaller.run();
        context.pipeline().remove(this);
        heldInput.forEach(context::fireChannelRead);
    }
}
