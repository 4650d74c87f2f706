package com.finchpost.server.admission;

import com.finchpost.server.Metrics;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.ChannelCustomizer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of a node's incoming and outgoing connections below TLS, and compares the sent bytes with the uplink
 * cap in a leaky bucket. It never delays a write: {@link AdmissionController} sheds requests instead. Thread-safe.
 *
 * <p>One bulk response can be seconds of backlog. Other responses do not wait for all of it: as on a real link, they get
 * half of the rate meanwhile.
 */
public final class TrafficMeter implements ChannelCustomizer {
    /** The backlog, as transmission time at the capped rate, at which the load level is 1. */
    private static final long FULL_LOAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Below the levels at which lookups are shed, so that established connections come first. */
    private static final double MAX_HANDSHAKE_LOAD = 0.45;

    /** The share of a saturated uplink that handshakes get. Some must succeed, since new peers need one too. */
    private static final double HANDSHAKE_SHARE = 0.03;

    /** Measured in journal/admission-control.md: more clients get a Retry-After, and fewer lookups are served. */
    private static final double LAST_RESORT_HANDSHAKE_SHARE = 0.5;

    /** Leaves time for a response within a client's deadline of 5 s. */
    private static final long LAST_RESORT_MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long HANDSHAKE_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * The share of the uplink that higher classes cannot take. Each includes the lower classes and all overhead, so the
     * shares never add up to more than the cap. A mirror's subscribers need a quarter of it, and peak lookups 27%.
     */
    private static final Map<TrafficClass, Double> RESERVED_SHARES = Map.of(
            TrafficClass.SYNC, 0.8, TrafficClass.TIME, 0.5, TrafficClass.FORWARDED, 0.45, TrafficClass.CLIENT, 0.35);

    private final Map<TrafficClass, ReservedBacklog> reservedBacklogs = new EnumMap<>(TrafficClass.class);
    private final LongAdder sentBytes;
    private final LongAdder receivedBytes;
    private final double nanosPerByte;
    private final LongSupplier nanoTime;
    private final ChannelHandler countingHandler = new CountingHandler();

    /** When a link of the capped rate would finish transmitting all bytes sent so far. */
    private final AtomicLong backlogEndNanos;

    /** The same without bulk responses, at half of the rate. At most twice as far ahead as {@link #backlogEndNanos}. */
    private final AtomicLong interactiveBacklogEndNanos;

    /** The same for the handshakes admitted under saturation, at their share of the rate. */
    private final AtomicLong handshakeBacklogEndNanos;

    private volatile boolean lastResort;

    public TrafficMeter(@Nullable Double uplinkMbps, Metrics metrics, LongSupplier nanoTime) {
        this.nanosPerByte = uplinkMbps == null ? 0 : 8_000 / uplinkMbps;
        this.nanoTime = nanoTime;
        backlogEndNanos = new AtomicLong(nanoTime.getAsLong());
        interactiveBacklogEndNanos = new AtomicLong(nanoTime.getAsLong());
        handshakeBacklogEndNanos = new AtomicLong(nanoTime.getAsLong());
        RESERVED_SHARES.forEach((trafficClass, share) ->
                reservedBacklogs.put(trafficClass, new ReservedBacklog(share, nanoTime.getAsLong())));
        sentBytes = metrics.registerCounter(
                "finchpost_network_sent_bytes_total", "Bytes sent on all HTTP connections, TLS included.");
        receivedBytes = metrics.registerCounter(
                "finchpost_network_received_bytes_total", "Bytes received on all HTTP connections, TLS included.");
        metrics.registerGauge(
                "finchpost_uplink_backlog_seconds",
                "Bytes sent in excess of uplink_mbps, as transmission time.",
                () -> getBacklogNanos(nanoTime.getAsLong()) / 1e9);
    }

    @Override
    public void customize(Channel channel, InetSocketAddress remoteAddress) {
        channel.pipeline().addLast(countingHandler);
    }

    /** Admits more handshakes under saturation and queues the excess, on a node whose clients have no alternative. */
    public void useLastResortHandshakeShare() {
        lastResort = true;
    }

    public void recordSent(long byteCount) {
        sentBytes.add(byteCount);
        chargeUplink(null, byteCount, false, nanoTime.getAsLong());
    }

    /** Counts bytes of an incoming connection, which {@link AdmissionController} has charged to the uplink. */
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

    /**
     * Returns the nanoseconds until the uplink can afford a TLS handshake, or empty if that is too long. Infrequent clients
     * have a larger burst and skip the queue, so they win against a flood.
     */
    OptionalLong reserveHandshake(int byteCount, boolean infrequentClient, long nowNanos) {
        if (byteCount == 0 || measureLoad(false, nowNanos) <= MAX_HANDSHAKE_LOAD) {
            return OptionalLong.of(0);
        }
        long delayNanos = Math.max(0, handshakeBacklogEndNanos.get() - nowNanos - HANDSHAKE_BURST_NANOS);
        if (delayNanos
                > (lastResort ? LAST_RESORT_MAX_DELAY_NANOS : 0) + (infrequentClient ? HANDSHAKE_BURST_NANOS : 0)) {
            return OptionalLong.empty();
        }
        extendBacklog(
                handshakeBacklogEndNanos,
                byteCount / (lastResort ? LAST_RESORT_HANDSHAKE_SHARE : HANDSHAKE_SHARE),
                nowNanos);
        return OptionalLong.of(infrequentClient ? 0 : delayNanos);
    }

    /** {@code trafficClass} is null for bytes that are in no admitted response body. */
    void chargeUplink(@Nullable TrafficClass trafficClass, long byteCount, boolean bulk, long nowNanos) {
        if (nanosPerByte == 0) {
            return;
        }
        long interactiveNanos = getInteractiveBacklogNanos(nowNanos);
        long addedNanos = bulk ? 0 : (long) ((double) byteCount * nanosPerByte);
        reservedBacklogs.forEach((reservedClass, backlog) -> {
            boolean isHigherClass = trafficClass != null && trafficClass.compareTo(reservedClass) < 0;
            backlog.addNanos(isHigherClass ? 0 : addedNanos, interactiveNanos, nowNanos);
        });
        // A concurrent update may be lost here, but not in the backlog that enforces the cap.
        interactiveBacklogEndNanos.set(nowNanos + 2 * (interactiveNanos + addedNanos));
        extendBacklog(backlogEndNanos, (double) byteCount, nowNanos);
    }

    /** Returns the load level that a bulk response meets, or the one that any other does. */
    double measureLoad(boolean bulk, long nowNanos) {
        return (double) (bulk ? getBacklogNanos(nowNanos) : getInteractiveBacklogNanos(nowNanos)) / FULL_LOAD_NANOS;
    }

    /** Like {@link #measureLoad}, but lower while {@code trafficClass} is within its reserved share. */
    double measureClassLoad(TrafficClass trafficClass, boolean bulk, long nowNanos) {
        ReservedBacklog backlog = reservedBacklogs.get(trafficClass);
        return bulk || backlog == null
                ? measureLoad(bulk, nowNanos)
                : (double) backlog.getNanos(getInteractiveBacklogNanos(nowNanos), nowNanos) / FULL_LOAD_NANOS;
    }

    /** Returns {@code byteCount} as a share of what the uplink sends in one second; 0 without a cap. */
    double computeUplinkShare(double byteCount) {
        return byteCount * nanosPerByte / FULL_LOAD_NANOS;
    }

    private long getInteractiveBacklogNanos(long nowNanos) {
        return Math.clamp((interactiveBacklogEndNanos.get() - nowNanos) / 2, 0, getBacklogNanos(nowNanos));
    }

    private void extendBacklog(AtomicLong endNanos, double byteCount, long nowNanos) {
        endNanos.updateAndGet(end -> nowNanos + Math.max(0, end - nowNanos) + (long) (byteCount * nanosPerByte));
    }

    public long getBacklogNanos(long nowNanos) {
        return Math.max(0, backlogEndNanos.get() - nowNanos);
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
