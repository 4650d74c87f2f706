package com.finchpost.server.admission;

import com.finchpost.server.Metrics;
import com.finchpost.transport.ChannelCustomizer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts the bytes of a node's incoming and outgoing connections below TLS. Thread-safe. */
public final class TrafficMeter implements ChannelCustomizer {
    private final LongAdder sentBytes;
    private final LongAdder receivedBytes;
    private final UplinkScheduler uplink;
    private final ChannelHandler countingHandler = new CountingHandler();

    @SuppressWarnings("FutureReturnValueIgnored")
    public TrafficMeter(@Nullable Double uplinkMbps, Metrics metrics, ScheduledExecutorService scheduler) {
        uplink = new UplinkScheduler(
                uplinkMbps,
                System::nanoTime,
                task -> scheduler.schedule(task, UplinkScheduler.TICK_NANOS, TimeUnit.NANOSECONDS));
        sentBytes = metrics.registerCounter(
                "finchpost_network_sent_bytes_total", "Bytes sent on all HTTP connections, TLS included.");
        receivedBytes = metrics.registerCounter(
                "finchpost_network_received_bytes_total", "Bytes received on all HTTP connections, TLS included.");
        metrics.registerGauge(
                "finchpost_uplink_backlog_seconds",
                "Bytes sent in excess of uplink_mbps, as transmission time.",
                () -> uplink.getBacklogNanos() / 1e9);
    }

    @Override
    public void customize(Channel channel, InetSocketAddress remoteAddress) {
        channel.pipeline().addLast(countingHandler);
    }

    public UplinkScheduler getUplink() {
        return uplink;
    }

    public void recordSent(long byteCount) {
        sentBytes.add(byteCount);
        uplink.chargeOutgoingBytes(byteCount);
    }

    /** Counts bytes of an incoming connection, which charges them to the uplink itself. */
    public void recordChargedSent(long byteCount) {
        sentBytes.add(byteCount);
    }

    public void recordReceived(long byteCount) {
        receivedBytes.add(byteCount);
    }

    public long getSentBytes() {
        return sentBytes.sum();
    }

    public long getReceivedBytes() {
        return receivedBytes.sum();
    }

    public long getTotalBytes() {
        return getSentBytes() + getReceivedBytes();
    }

    @ChannelHandler.Sharable
    private final class CountingHandler extends ChannelDuplexHandler {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            recordReceived(((ByteBuf) message).readableBytes());
            context.fireChannelRead(message);
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored")
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            recordSent(((ByteBuf) message).readableBytes());
            context.write(message, promise);
        }
    }
}
