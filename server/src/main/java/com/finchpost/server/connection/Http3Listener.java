package com.finchpost.server.connection;

import com.finchpost.server.admission.AdmissionController;
import com.finchpost.server.admission.MemoryBudget;
import com.finchpost.server.admission.ProcessorScheduler;
import com.finchpost.server.admission.ServiceClass;
import com.finchpost.server.admission.Ticket;
import com.finchpost.server.tls.ServerTls;
import com.finchpost.transport.CloseOnException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicPathEvent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits and meters the QUIC connections of one UDP socket, on that socket's event loop.
 *
 * <p>A source address may be spoofed until its handshake completes. So all handshakes count as one client, and no request
 * is read earlier (no 0-RTT). A browser whose handshake is refused uses TCP.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http3Listener {
    /** A further handshake replaces the oldest, so that abandoned ones do not lock out the others. */
    private static final int MAX_PENDING_HANDSHAKES = 128;

    /** Holds the certificate chain and a full page, which then needs no acknowledgement first. */
    private static final int INITIAL_WINDOW_PACKETS = 32;

    private static final int RECEIVE_WINDOW_BYTES = 64 * 1024;

    private static final int CONNECTION_ID_BYTES = 20;

    /** The flags, the connection id, the packet number and the authentication tag. */
    private static final int MIN_PACKET_OVERHEAD_BYTES = 1 + CONNECTION_ID_BYTES + 1 + 16;

    /** A NAT may change a client's port. A connection that exceeds this is closed. */
    private static final int MAX_ADDRESSES_PER_CONNECTION = 4;

    private static final InetAddress UNVALIDATED_ADDRESS = InetAddress.ofLiteral("0.0.0.0");

    private final ServerTls tls;
    private final Dispatcher dispatcher;
    private final AdmissionController admission;
    private final Predicate<Connection> registerConnection;
    private final int unvalidatedKey;
    private final ConnectionMeter unvalidatedMeter;
    private final SequencedMap<QuicChannel, MemoryBudget.Account> pendingHandshakes = new LinkedHashMap<>();
    private final Map<InetSocketAddress, Http3Protocol> protocolsByAddress = new HashMap<>();

    /** {@code registerConnection} returns false if the server is closing. */
    Http3Listener(ServerTls tls, Dispatcher dispatcher, Predicate<Connection> registerConnection) {
        this.tls = tls;
        this.dispatcher = dispatcher;
        this.admission = dispatcher.admission;
        this.registerConnection = registerConnection;
        this.unvalidatedKey = admission.computeClientKey(UNVALIDATED_ADDRESS);
        Ticket unvalidatedTicket = new Ticket(ServiceClass.HANDSHAKE, unvalidatedKey, 0, false);
        this.unvalidatedMeter = new ConnectionMeter(dispatcher, () -> unvalidatedTicket);
    }

    Bootstrap createBootstrap(EventLoopGroup group, Consumer<Channel> customizeSocket) {
        ChannelHandler codec = Http3.newQuicServerCodecBuilder()
                .sslEngineProvider(channel -> tls.createQuicEngine(channel.alloc()))
                .initialCongestionWindowPackets(INITIAL_WINDOW_PACKETS)
                .maxIdleTimeout(Connection.IDLE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
                .initialMaxData(RECEIVE_WINDOW_BYTES)
                .initialMaxStreamDataBidirectionalRemote(RECEIVE_WINDOW_BYTES)
                .initialMaxStreamsBidirectional(Http3Protocol.MAX_CONCURRENT_STREAMS)
                .activeMigration(false)
                .localConnectionIdLength(CONNECTION_ID_BYTES)
                .handler(new ChannelInitializer<QuicChannel>() {
                    @Override
                    protected void initChannel(QuicChannel channel) {
                        admitHandshake(channel);
                    }
                })
                .build();
        return new Bootstrap().group(group).channel(EpollDatagramChannel.class).handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                customizeSocket.accept(channel);
                channel.pipeline().addLast(new DatagramMeter(), codec);
            }
        });
    }

    private void admitHandshake(QuicChannel channel) {
        // Only TCP connections wait for their turn.
        if (dispatcher.uplink.isBacklogged()
                || ProcessorScheduler.of(channel.eventLoop()).isSaturated(System.nanoTime())) {
            admission.recordRefusedConnection();
            channel.close();
            return;
        }
        if (!admission.tryAcquireConnection(UNVALIDATED_ADDRESS, unvalidatedKey)) {
            channel.close();
            return;
        }
        pendingHandshakes.put(channel, admission.getConnectionMemory().openAccount(unvalidatedKey));
        Future<?> timeout = channel.eventLoop()
                .schedule(() -> channel.close(), dispatcher.requestTimeoutNanos, TimeUnit.NANOSECONDS);
        channel.closeFuture().addListener(ignored -> endHandshake(channel, timeout));
        channel.pipeline().addLast(new ConnectionActivator(timeout), CloseOnException.INSTANCE);
        if (pendingHandshakes.size() > MAX_PENDING_HANDSHAKES) {
            pendingHandshakes.firstEntry().getKey().close();
        }
    }

    private void endHandshake(QuicChannel channel, Future<?> timeout) {
        MemoryBudget.Account memory = pendingHandshakes.remove(channel);
        if (memory != null) {
            memory.close();
            timeout.cancel(false);
            admission.getConnectionQuota().release(unvalidatedKey, 1);
        }
    }

    /** Uses the library's byte counts, because a handshake accepts datagrams from any address. */
    private void updateHandshakeCharges() {
        Map.copyOf(pendingHandshakes).forEach((channel, memory) -> {
            var statistics = channel.collectStats().getNow();
            if (statistics != null && !memory.tryResize(Http3Protocol.estimateNativeBytes(statistics.recvBytes()))) {
                dispatcher.shedConnectionCount.increment();
                channel.close();
            }
        });
    }

    /** Moves a connection to its client's quotas when its handshake completes, and tracks its addresses. */
    private final class ConnectionActivator extends ChannelInboundHandlerAdapter {
        private final Future<?> handshakeTimeout;
        private final List<InetSocketAddress> addresses = new ArrayList<>(1);
        private @Nullable Http3Protocol protocol;

        ConnectionActivator(Future<?> handshakeTimeout) {
            this.handshakeTimeout = handshakeTimeout;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            QuicChannel channel = (QuicChannel) context.channel();
            endHandshake(channel, handshakeTimeout);
            var peer = (InetSocketAddress) Objects.requireNonNull(channel.remoteSocketAddress());
            int clientKey = admission.computeClientKey(peer.getAddress());
            if (!admission.getConnectionQuota().tryAcquire(clientKey, 1)) {
                dispatcher.shedConnectionCount.increment();
                channel.close();
                return;
            }
            Connection connection = new Connection(channel, dispatcher, peer.getAddress(), clientKey);
            Http3Protocol created = new Http3Protocol(connection);
            protocol = created;
            channel.closeFuture()
                    .addListener(ignored -> addresses.forEach(address -> protocolsByAddress.remove(address, created)));
            addAddress(peer, created);
            if (registerConnection.test(connection)) {
                channel.pipeline().addAfter(context.name(), null, created);
                connection.updateMemoryCharge();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof QuicPathEvent.New path && protocol != null) {
                addAddress(path.remote(), protocol);
            }
            context.fireUserEventTriggered(event);
        }

        /** An address has one connection, so that each datagram is charged to the connection that buffers it. */
        private void addAddress(InetSocketAddress address, Http3Protocol owner) {
            if (addresses.size() == MAX_ADDRESSES_PER_CONNECTION) {
                owner.connection.abort();
                return;
            }
            addresses.add(address);
            Http3Protocol previous = protocolsByAddress.put(address, owner);
            if (previous != null && !previous.equals(owner)) {
                previous.connection.abort();
            }
        }
    }

    /** Does for datagrams what {@link ConnectionMeter} and {@link ConnectionShedder} do in a TCP pipeline. */
    private final class DatagramMeter extends ChannelDuplexHandler {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            DatagramPacket packet = (DatagramPacket) message;
            InetSocketAddress sender = packet.sender();
            int byteCount = packet.content().readableBytes();
            dispatcher.trafficMeter.recordReceived(byteCount);
            Http3Protocol protocol = protocolsByAddress.get(sender);
            if (!admission.mayStayConnected(sender.getAddress())
                    || (protocol != null && protocol.connection.shedder.shedIfOverloaded())) {
                packet.release();
                return;
            }
            context.fireChannelRead(packet);
            // The datagram may have completed a handshake, or added its address to a connection.
            protocol = protocolsByAddress.get(sender);
            if (protocol != null) {
                protocol.recordReceived(Math.max(0, byteCount - MIN_PACKET_OVERHEAD_BYTES));
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            updateHandshakeCharges();
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            DatagramPacket packet = (DatagramPacket) message;
            if (!packet.content().isReadable()) {
                // Netty writes an empty datagram at each close, only to learn when the earlier ones have left.
                packet.release();
                promise.trySuccess();
                return;
            }
            Http3Protocol protocol = protocolsByAddress.get(packet.recipient());
            (protocol == null ? unvalidatedMeter : protocol.connection.meter)
                    .recordSent(packet.content().readableBytes());
            context.write(packet, promise);
        }
    }
}
