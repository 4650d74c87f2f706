package com.finchpost.server.connection;

import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.MemoryBudget;
import com.finchpost.server.admission.ProcessorScheduler;
import com.finchpost.server.admission.ServiceClass;
import com.finchpost.server.admission.Ticket;
import com.finchpost.server.tls.ClientHelloFingerprint;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The protocol-independent state of an admitted connection: its exchanges, timeouts and shutdown. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection {
    /** Long, because a lookup on a new connection takes three round trips instead of one. */
    static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    /**
     * Above this use of max_connections, new connections evict those that carried no lookup, and idle ones close after the
     * request timeout.
     */
    private static final double HIGH_UTILIZATION = 0.9;

    /** The same for the memory budget. Lower, because requests need the rest. */
    private static final double HIGH_MEMORY_UTILIZATION = 0.65;

    /** The heap of an idle connection with TLS and HTTP/2, measured in journal/admission-control.md. */
    static final int BASE_BYTES = 8 * 1024;

    /** Timeout checks are aligned to so many instants per interval, so that idle connections share their loop's wake-ups. */
    private static final int TIMEOUT_SLOT_COUNT = 32;

    private static final AtomicInteger NEXT_ID = new AtomicInteger();

    /** The part of a connection that depends on the HTTP version. */
    interface Protocol {
        /** Tells the client to send no further request, and closes after the exchanges in progress. */
        void closeGracefully();

        /** Returns an upper estimate of the incomplete input and unsent output that no admitted request accounts for. */
        long measureRetainedBytes();
    }

    final Channel channel;
    final Dispatcher dispatcher;
    final InetAddress peerAddress;
    final int peerKey;
    final boolean isReverseProxy;
    final int id = NEXT_ID.getAndIncrement();
    final ProcessorScheduler processor;
    final ConnectionShedder shedder;
    final ConnectionMeter meter;
    final QueueTimeHeader queueTimeHeader = new QueueTimeHeader();

    /** Of the latest request, or else of the handshake. The connection's overhead is charged to it. */
    Ticket latestTicket;

    /** The shed requests whose refusal is not written yet. Maintained by {@link Exchange}. */
    int shedExchangeCount;

    /** Whether a scheduler has refused a request before. Maintained by {@link Exchange}. */
    boolean hasExplainedRefusal;

    /** Whether the next response advertises HTTP/3. Once per connection suffices, because browsers store it. */
    boolean advertisesHttp3;

    private final MemoryBudget.Account memory;

    /** Unordered; each exchange knows its index, so that removal takes constant time. */
    private final List<Exchange> exchanges = new ArrayList<>(2);

    private final ScheduledFuture<?> timeoutCheck;
    private @Nullable Protocol protocol;
    private long lastActiveNanos = System.nanoTime();
    private boolean headIncomplete = true;
    private boolean draining;
    private boolean knownClient;
    private boolean hasReservedHandshake;
    private boolean evictable = true;

    /** The pipeline, and each handler that outlives its exchange. All of them keep the decoder's state reachable. */
    private int referenceCount = 1;

    Connection(Channel channel, Dispatcher dispatcher, InetAddress peerAddress, int peerKey) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.peerAddress = peerAddress;
        this.advertisesHttp3 = dispatcher.servesHttp3;
        this.peerKey = peerKey;
        this.isReverseProxy = dispatcher.forwardedHeader != null && peerAddress.isLoopbackAddress();
        this.processor = ProcessorScheduler.of(channel.eventLoop());
        this.knownClient = isReverseProxy || dispatcher.admission.isKnownClient(peerKey);
        this.latestTicket = new Ticket(dispatcher.admission.getHandshakeClass(knownClient), peerKey, id, knownClient);
        this.memory = dispatcher.admission.getConnectionMemory().openAccount(peerKey);
        this.meter = new ConnectionMeter(dispatcher, () -> latestTicket);
        this.shedder = new ConnectionShedder(this);
        timeoutCheck = scheduleTimeoutCheck();
        if (areConnectionsScarce()) {
            dispatcher.evictionQueue.evictOldest();
        }
        dispatcher.evictionQueue.addConnection(this);
        channel.closeFuture().addListener(ignored -> {
            endEvictability();
            timeoutCheck.cancel(false);
            dispatcher.admission.getConnectionQuota().release(peerKey, 1);
            List.copyOf(exchanges).forEach(Exchange::finish);
        });
        // The event loop removes a closed channel's handlers only after it has read all other ready channels.
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void handlerRemoved(ChannelHandlerContext context) {
                releaseMemoryCharge();
            }
        });
    }

    /** Keeps the connection's memory charged, also after it has closed, until {@link #releaseMemoryCharge}. */
    void retainMemoryCharge() {
        referenceCount++;
    }

    void releaseMemoryCharge() {
        if (--referenceCount == 0) {
            memory.close();
        }
    }

    void setProtocol(Protocol protocol) {
        this.protocol = protocol;
        headIncomplete = false;
        meter.refundPrepaidBytes();
    }

    /** Returns the ticket of a new request. {@code clientKey} differs from the peer's behind a reverse proxy. */
    Ticket createTicket(TrafficClass trafficClass, int clientKey) {
        boolean known = clientKey == peerKey ? knownClient : dispatcher.admission.isKnownClient(clientKey);
        if (!known && !trafficClass.isUsedByBrowsers()) {
            dispatcher.admission.addKnownClient(clientKey);
            knownClient = true;
        }
        hasReservedHandshake = false;
        latestTicket = new Ticket(ServiceClass.of(trafficClass), clientKey, id, known);
        return latestTicket;
    }

    /** Returns the ticket of the handshake that starts with {@code input}. */
    Ticket classifyHandshake(ByteBuf input) {
        if (!knownClient) {
            OptionalLong fingerprint = ClientHelloFingerprint.computeFingerprint(input);
            if (fingerprint.isPresent() && dispatcher.admission.tryAcquireReservedHandshake(fingerprint.getAsLong())) {
                latestTicket = new Ticket(ServiceClass.KNOWN_HANDSHAKE, peerKey, id, false);
                hasReservedHandshake = true;
            }
        }
        return latestTicket;
    }

    /** Returns false for a known client, and before the first request of a connection that may belong to one. */
    boolean isSheddable() {
        return !knownClient && !hasReservedHandshake;
    }

    boolean causesExcessOverhead(Ticket ticket) {
        return processor.causesExcessOverhead(ticket) || dispatcher.uplink.causesExcessOverhead(ticket);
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
        } else if (exchanges.isEmpty()) {
            meter.discardPrepaidBytes();
        }
    }

    /** Charges the client for what the connection holds now, and closes the connection if that is refused. */
    void updateMemoryCharge() {
        long retainedBytes = protocol == null ? 0 : protocol.measureRetainedBytes();
        long byteCount = BASE_BYTES + retainedBytes + (long) shedExchangeCount * Exchange.BASE_BYTES;
        if (memory.tryResize(byteCount)) {
            return;
        }
        if (retainedBytes > 0) {
            memory.overdraw(byteCount);
        }
        shed();
    }

    /** Closes the connection because of an overload. */
    void shed() {
        if (channel.isActive()) {
            dispatcher.shedConnectionCount.increment();
            abort();
        }
    }

    /** While this is true, input must not be decoded: a read is charged only after its memory is allocated. */
    boolean isMemoryOverdrawn() {
        return memory.isClientOverdrawn();
    }

    boolean hasMemoryHeadroom() {
        return memory.hasHeadroom();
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

    /** Closes the connection after its exchanges in progress, unless it has carried a lookup or belongs to a proxy. */
    void drainIfEvictable() {
        if (evictable && !isReverseProxy) {
            channel.eventLoop().execute(() -> {
                if (exchanges.isEmpty()) {
                    PacketCoalescing.corkUntilClose(channel);
                }
                startDrain();
            });
        }
    }

    /** Takes the connection out of the {@link EvictionQueue}. */
    void endEvictability() {
        if (evictable) {
            evictable = false;
            dispatcher.evictionQueue.removeConnection(this);
        }
    }

    private boolean areConnectionsScarce() {
        return dispatcher.admission.getConnectionQuota().getUtilization() > HIGH_UTILIZATION
                || dispatcher.admission.getMemoryBudget().getUtilization() > HIGH_MEMORY_UTILIZATION;
    }

    private ScheduledFuture<?> scheduleTimeoutCheck() {
        long slotNanos = Math.ceilDiv(dispatcher.requestTimeoutNanos, 2 * TIMEOUT_SLOT_COUNT);
        long intervalNanos = TIMEOUT_SLOT_COUNT * slotNanos;
        long initialDelayNanos = intervalNanos + Math.floorMod(-System.nanoTime(), slotNanos);
        return channel.eventLoop()
                .scheduleAtFixedRate(this::checkTimeouts, initialDelayNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    private void checkTimeouts() {
        long now = System.nanoTime();
        updateMemoryCharge();
        long idleNanos = now - lastActiveNanos;
        if (!dispatcher.admission.mayStayConnected(peerAddress)) {
            abort();
        } else if (!exchanges.isEmpty()) {
            lastActiveNanos = now;
            List.copyOf(exchanges).forEach(exchange -> exchange.checkTimeout(now));
        } else if (idleNanos > dispatcher.requestTimeoutNanos) {
            if (headIncomplete || draining) {
                abort();
            } else if (idleNanos > IDLE_TIMEOUT_NANOS || areConnectionsScarce()) {
                startDrain();
            }
        }
    }
}
