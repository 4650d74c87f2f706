package com.finchpost.server.connection;

import com.finchpost.server.admission.EventLoopDelay;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The protocol-independent state of an admitted connection: its exchanges, timeouts and shutdown. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection {
    /** Long, because a lookup on a new connection takes three round trips instead of one. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Above this use of max_connections, idle connections close after the request timeout, to admit new clients. */
    private static final double HIGH_UTILIZATION = 0.9;

    /** The part of a connection that depends on the HTTP version. */
    interface Protocol {
        /** Tells the client to send no further request, and closes after the exchanges in progress. */
        void closeGracefully();
    }

    final Channel channel;
    final Dispatcher dispatcher;
    final InetAddress peerAddress;
    final int peerSlot;
    final EventLoopDelay eventLoopDelay;
    final ConnectionShedder shedder;

    /** Unordered; each exchange knows its index, so that removal takes constant time. */
    private final List<Exchange> exchanges = new ArrayList<>(2);

    private final ScheduledFuture<?> timeoutCheck;
    private @Nullable Protocol protocol;
    private long lastActiveNanos = System.nanoTime();
    private boolean headIncomplete = true;
    private boolean draining;

    Connection(Channel channel, Dispatcher dispatcher, InetAddress peerAddress, int peerSlot) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.peerAddress = peerAddress;
        this.peerSlot = peerSlot;
        this.eventLoopDelay = EventLoopDelay.of(channel.eventLoop());
        this.shedder = new ConnectionShedder(eventLoopDelay, dispatcher.shedConnectionCount);
        long interval = dispatcher.requestTimeoutNanos / 2;
        timeoutCheck = channel.eventLoop()
                .scheduleWithFixedDelay(this::checkTimeouts, interval, interval, TimeUnit.NANOSECONDS);
        channel.closeFuture().addListener(ignored -> {
            timeoutCheck.cancel(false);
            dispatcher.admission.getConnectionQuota().release(peerSlot, 1);
            List.copyOf(exchanges).forEach(Exchange::finish);
        });
    }

    void setProtocol(Protocol protocol) {
        this.protocol = protocol;
        headIncomplete = false;
    }

    /** Starts the request timeout for a request whose head has begun to arrive. Further bytes do not extend it. */
    void markHeadIncomplete() {
        if (!headIncomplete) {
            headIncomplete = true;
            lastActiveNanos = System.nanoTime();
        }
    }

    void addExchange(Exchange exchange, long nowNanos) {
        headIncomplete = false;
        lastActiveNanos = nowNanos;
        exchange.connectionIndex = exchanges.size();
        exchanges.add(exchange);
    }

    void removeExchange(Exchange exchange) {
        Exchange last = exchanges.removeLast();
        if (exchange.connectionIndex < exchanges.size()) {
            last.connectionIndex = exchange.connectionIndex;
            exchanges.set(last.connectionIndex, last);
        }
    }

    boolean isDraining() {
        return draining;
    }

    void startDrain() {
        draining = true;
        if (protocol == null) {
            abort();
        } else if (channel.isActive()) {
            protocol.closeGracefully();
            List.copyOf(exchanges).forEach(Exchange::endLongPoll);
        }
    }

    /** Closes the socket at once, without the TLS and HTTP/2 shutdown messages that a stalled peer would not read. */
    void abort() {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }

    private void checkTimeouts() {
        long now = System.nanoTime();
        shedder.startInterval();
        long idleNanos = now - lastActiveNanos;
        if (!dispatcher.admission.mayStayConnected(peerAddress)) {
            abort();
        } else if (!exchanges.isEmpty()) {
            lastActiveNanos = now;
            List.copyOf(exchanges).forEach(exchange -> exchange.checkTimeout(now));
        } else if (idleNanos > dispatcher.requestTimeoutNanos) {
            if (headIncomplete || draining) {
                abort();
            } else if (idleNanos > IDLE_TIMEOUT_NANOS
                    || dispatcher.admission.getConnectionQuota().getUtilization() > HIGH_UTILIZATION) {
                startDrain();
            }
        }
    }
}
