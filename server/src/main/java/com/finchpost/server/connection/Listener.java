package com.finchpost.server.connection;

import static java.util.Objects.requireNonNull;

import com.finchpost.server.tls.ServerTls;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.CloseOnException;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.RetransmissionTimeout;
import io.netty.bootstrap.AbstractBootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A listening TCP socket, the UDP socket of the same port if HTTP/3 is on, and their connections. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Listener {
    private static final AttributeKey<Connection> CONNECTION = AttributeKey.valueOf(Connection.class.getName());

    /**
     * Emptied in each iteration, so that an overloaded loop accepts no connection whose client has timed out. The kernel
     * drops the excess, an operator's too, and each such client waits for 1 s. So this holds the arrivals of a long iteration.
     */
    private static final int BACKLOG = 1024;

    private static final int MIN_WAITING_SOCKETS = 32;
    private static final int MAX_WAITING_SOCKETS = 2048;

    /** The kernel would otherwise buffer megabytes, charged to nobody, for each client that does not read. */
    private static final long MAX_UNSENT_KERNEL_BYTES = 32 * 1024;

    private final EventLoops eventLoops;
    private final ChannelCustomizer customizer;
    private final @Nullable ServerTls tls;
    private final Dispatcher dispatcher;
    private final ChannelGroup channels;
    private volatile @Nullable Channel serverChannel;
    private volatile @Nullable Channel datagramChannel;
    private volatile boolean closed;

    public Listener(
            EventLoops eventLoops, ChannelCustomizer customizer, @Nullable ServerTls tls, Dispatcher dispatcher) {
        this.eventLoops = eventLoops;
        this.customizer = customizer;
        this.tls = tls;
        this.dispatcher = dispatcher;
        this.channels = new DefaultChannelGroup(eventLoops.getGroup().next());
    }

    public void bind(InetSocketAddress address) throws BindException {
        // Half of the descriptors that DescriptorLimit reserves, at most.
        var acceptLimiter = new AcceptLimiter(Math.clamp(
                dispatcher.admission.getConnectionQuota().getCapacity() / 2, MIN_WAITING_SOCKETS, MAX_WAITING_SOCKETS));
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(eventLoops.getGroup())
                .channel(EpollServerSocketChannel.class)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        // Otherwise Netty takes each accepted descriptor for a short read, and accepts once per
                        // iteration.
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(BACKLOG))
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                // One read of at most 64 KiB per iteration, so that no connection delays the others for long.
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(1))
                .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(new HandshakeFilter(dispatcher.admission));
                        }
                        channel.pipeline().addLast(acceptLimiter);
                    }
                })
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptLimiter.releaseSocket();
                        acceptChannel(channel);
                    }
                });
        Channel listening = bindSocket(bootstrap, address, "");
        RetransmissionTimeout.lowerMinimum(listening);
        if (tls != null) {
            PacketCoalescing.configureTlsListener(listening);
        }
        serverChannel = listening;
        if (tls != null && dispatcher.servesHttp3) {
            var udpAddress =
                    new InetSocketAddress(address.getAddress(), getAddress().getPort());
            datagramChannel = bindSocket(
                    new Http3Listener(tls, dispatcher, this::registerConnection)
                            .createBootstrap(
                                    eventLoops.getGroup(), channel -> customizer.customize(channel, udpAddress)),
                    udpAddress,
                    "UDP ");
        }
    }

    private static Channel bindSocket(AbstractBootstrap<?, ?> bootstrap, InetSocketAddress address, String errorPrefix)
            throws BindException {
        ChannelFuture bound = bootstrap
                // The wildcard of the socket's own family also works on a host without IPv6.
                .bind(address.getAddress().isAnyLocalAddress() ? new InetSocketAddress(address.getPort()) : address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new BindException("cannot listen on " + errorPrefix + NetUtil.toSocketAddressString(address) + ": "
                    + bound.cause().getMessage());
        }
        return bound.channel();
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress)
                requireNonNull(serverChannel, "the server is not started").localAddress();
    }

    /** Stops listening, gives requests in progress up to {@code drainTimeout}, then closes all connections. */
    public void close(Duration drainTimeout) {
        closed = true;
        Channel listening = serverChannel;
        if (listening == null || eventLoops.getGroup().isShuttingDown()) {
            return;
        }
        listening.close().awaitUninterruptibly();
        if (drainTimeout.isPositive()) {
            runOnConnections(Connection::startDrain);
            channels.newCloseFuture().awaitUninterruptibly(drainTimeout.toMillis());
        }
        runOnConnections(Connection::abort);
        channels.newCloseFuture().awaitUninterruptibly(1, TimeUnit.SECONDS);
        Channel datagrams = datagramChannel;
        if (datagrams != null) {
            datagrams.close().awaitUninterruptibly();
        }
    }

    /** Returns false, having closed the connection, if the listener is closed. */
    private boolean registerConnection(Connection connection) {
        connection.channel.attr(CONNECTION).set(connection);
        channels.add(connection.channel);
        // Checked after the insertion, because a concurrent close() may not have seen this channel.
        if (closed) {
            connection.channel.close();
            return false;
        }
        return true;
    }

    private void runOnConnections(Consumer<Connection> action) {
        channels.forEach(channel -> channel.eventLoop()
                .execute(() -> action.accept(channel.attr(CONNECTION).get())));
    }

    private void acceptChannel(SocketChannel channel) {
        InetSocketAddress peer = channel.remoteAddress();
        int clientKey = dispatcher.admission.computeClientKey(peer.getAddress());
        if (!dispatcher.admission.tryAcquireConnection(peer.getAddress(), clientKey)) {
            channel.close();
            return;
        }
        Connection connection = new Connection(channel, dispatcher, peer.getAddress(), clientKey);
        if (!registerConnection(connection)) {
            return;
        }
        int handshakeBytes = tls == null ? 0 : tls.getHandshakeBytes();
        channel.pipeline()
                .addLast(new HandshakeScheduler(connection, handshakeBytes, () -> installProtocol(connection)));
        customizer.customize(channel, peer);
        channel.pipeline().addLast(connection.meter, connection.shedder);
        connection.updateMemoryCharge();
    }

    private void installProtocol(Connection connection) {
        Channel channel = connection.channel;
        if (tls != null) {
            // Sends the session ticket, the HTTP/2 settings and the first response in one system call.
            channel.pipeline().addLast(new FlushConsolidationHandler(), tls.createHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ProtocolDetector(connection), CloseOnException.INSTANCE);
    }
}
