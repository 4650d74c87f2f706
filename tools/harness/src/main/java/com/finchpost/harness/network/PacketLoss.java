package com.finchpost.harness.network;

import com.finchpost.transport.ChannelCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Silences a node's connections while {@code isDropping} holds, so that its peers notice only by timeout. A connection
 * that lost bytes stays silent afterwards, because TCP never delivers a stream with a gap. A UDP socket recovers.
 */
public record PacketLoss(BooleanSupplier isDropping) implements ChannelCustomizer {
    /** Longer than any peer's timeout, so that closing a silent connection does not alert the peer. */
    private static final int CLOSE_DELAY_SECONDS = 30;

    @Override
    public void customize(Channel channel, InetSocketAddress remoteAddress) {
        channel.pipeline().addLast(new DroppingHandler());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Outcomes reach the caller through each operation's promise.
    private final class DroppingHandler extends ChannelDuplexHandler {
        private boolean silent;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (!tryDrop(message)) {
                context.fireChannelRead(message);
            }
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (tryDrop(message)) {
                promise.trySuccess();
            } else {
                context.write(message, promise);
            }
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            if (silent && isDropping.getAsBoolean()) {
                context.executor().schedule(() -> context.close(promise), CLOSE_DELAY_SECONDS, TimeUnit.SECONDS);
            } else {
                context.close(promise);
            }
        }

        private boolean tryDrop(Object message) {
            boolean isDropped = silent || isDropping.getAsBoolean();
            if (isDropped) {
                silent = !(message instanceof DatagramPacket);
                ReferenceCountUtil.release(message);
            }
            return isDropped;
        }
    }
}
