package com.finchpost.transport;

import com.finchpost.transport.TransportException.Reason;
import com.google.common.base.Throwables;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.proxy.ProxyConnectException;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens channels to one endpoint, one at a time: name resolution, address policy, TCP, proxy, TLS. Confined to its loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connector {
    /** Receives exactly one outcome for each {@link #connect}. */
    interface Listener {
        /** Called before TLS, unless a proxy is used. */
        void onTcpEstablished();

        /** Called before the channel delivers any application data. */
        void onConnected(Channel channel, boolean http2);

        void onConnectFailed(Reason reason, String detail);
    }

    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

    /** Applies while other addresses remain, so that a broken address family does not consume a request's timeout. */
    private static final int FAILOVER_TIMEOUT_MILLIS = 1_500;

    private static final int MAX_ADDRESSES = 4;

    private final Endpoint endpoint;
    private final EventLoop loop;
    private final EventLoops eventLoops;
    private final ClientTls tls;
    private final AddressPolicy addressPolicy;
    private final ChannelCustomizer customizer;
    private final @Nullable HttpProxy proxy;
    private final int sessionKey;
    private @Nullable Channel pendingChannel;
    private @Nullable Attempt tcpAttempt;
    private boolean closed;

    Connector(
            Endpoint endpoint,
            EventLoop loop,
            EventLoops eventLoops,
            ClientTls tls,
            AddressPolicy addressPolicy,
            ChannelCustomizer customizer) {
        this.endpoint = endpoint;
        this.loop = loop;
        this.eventLoops = eventLoops;
        this.tls = tls;
        this.addressPolicy = addressPolicy;
        this.customizer = customizer;
        this.proxy = HttpProxy.findProxy(endpoint, System.getenv());
        this.sessionKey = tls.allocateSessionKey();
    }

    void connect(Listener listener) {
        eventLoops
                .resolveHost(endpoint.host())
                .whenCompleteAsync(
                        (addresses, error) -> {
                            List<InetAddress> allowed = error != null
                                    ? List.of()
                                    : addresses.stream()
                                            .filter(address -> addressPolicy.isAllowed(endpoint, address))
                                            .toList();
                            if (error == null && allowed.isEmpty()) {
                                listener.onConnectFailed(Reason.ADDRESS_REFUSED, describeRefusal(addresses.getFirst()));
                            } else if (proxy == null || error instanceof RejectedExecutionException) {
                                connectToAny(allowed, error, listener);
                            } else {
                                // Where a proxy is mandatory, only the proxy may be able to resolve the endpoint.
                                eventLoops
                                        .resolveHost(proxy.host())
                                        .whenCompleteAsync(
                                                (proxyAddresses, proxyError) ->
                                                        connectToAny(proxyAddresses, proxyError, listener),
                                                loop);
                            }
                        },
                        loop);
    }

    private void connectToAny(List<InetAddress> addresses, @Nullable Throwable resolutionError, Listener listener) {
        if (resolutionError == null) {
            connectToNext(addresses.stream().limit(MAX_ADDRESSES).iterator(), listener);
        } else {
            boolean local = proxy != null || resolutionError instanceof RejectedExecutionException;
            listener.onConnectFailed(
                    local ? Reason.LOCAL_FAILURE : Reason.CONNECT_FAILED,
                    "cannot resolve " + resolutionError.getMessage());
        }
    }

    void close() {
        closed = true;
        if (pendingChannel != null) {
            pendingChannel.close();
        }
    }

    /** Ends an attempt that has no TCP connection yet. A TLS handshake continues, since its cost is already paid. */
    void cancelUnlessEstablished() {
        if (tcpAttempt != null) {
            tcpAttempt.cancel();
        }
    }

    private String describeRefusal(InetAddress address) {
        return endpoint.secure() || address.isLoopbackAddress()
                ? address.getHostAddress() + " is not a public address, and allow_private_addresses is false"
                : "plain HTTP is allowed only on loopback, not to " + address.getHostAddress();
    }

    private void connectToNext(Iterator<InetAddress> addresses, Listener listener) {
        if (closed) {
            listener.onConnectFailed(Reason.CLOSED, "transport is closed");
            return;
        }
        new Attempt(
                        new InetSocketAddress(addresses.next(), proxy == null ? endpoint.port() : proxy.port()),
                        addresses,
                        listener)
                .start();
    }

    /** The connection attempt to one address. */
    private final class Attempt extends ChannelInitializer<Channel> {
        private final InetSocketAddress address;
        private final Iterator<InetAddress> remainingAddresses;
        private final Listener listener;
        private final ScheduledFuture<?> timeout;
        private boolean finished;

        Attempt(InetSocketAddress address, Iterator<InetAddress> remainingAddresses, Listener listener) {
            this.address = address;
            this.remainingAddresses = remainingAddresses;
            this.listener = listener;
            int millis = remainingAddresses.hasNext() ? FAILOVER_TIMEOUT_MILLIS : CONNECT_TIMEOUT_MILLIS;
            timeout =
                    loop.schedule(() -> fail("no connection within " + millis + " ms"), millis, TimeUnit.MILLISECONDS);
        }

        void start() {
            ChannelFuture connected = new Bootstrap()
                    .group(loop)
                    .channel(EpollSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                    .handler(this)
                    .disableResolver()
                    .connect(
                            proxy == null
                                    ? address
                                    : InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port()));
            if (connected.cause() != null) {
                // Without a socket, as at the descriptor limit, the future would call listeners on another thread.
                failConnect(connected.cause(), connected.channel() instanceof EpollSocketChannel);
                return;
            }
            pendingChannel = connected.channel();
            tcpAttempt = this;
            connected.addListener(result -> {
                if (result.isSuccess() && proxy == null) {
                    listener.onTcpEstablished();
                }
                if (!result.isSuccess()) {
                    failConnect(result.cause(), true);
                } else if (!endpoint.secure()) {
                    succeed(connected.channel(), true);
                } else {
                    startHandshake(connected.channel());
                    // The SslHandler's handshake timeout applies from here.
                    timeout.cancel(false);
                    tcpAttempt = null;
                }
            });
        }

        @Override
        protected void initChannel(Channel channel) {
            RetransmissionTimeout.lowerMinimum(channel);
            customizer.customize(channel, address);
            if (proxy != null) {
                channel.pipeline().addLast(proxy.createHandler(address));
            }
        }

        /** Called after the TCP handshake, because a race cancels most attempts before they need a TLS engine. */
        private void startHandshake(Channel channel) {
            SslHandler handler = tls.createHandler(channel.alloc(), endpoint.host(), sessionKey);
            channel.pipeline().addLast(handler, CloseOnException.INSTANCE);
            handler.handshakeFuture().addListener(result -> {
                if (result.isSuccess()) {
                    succeed(channel, ApplicationProtocolNames.HTTP_2.equals(handler.applicationProtocol()));
                } else {
                    fail(
                            (result.cause() instanceof SSLException && channel.isActive())
                                            || result.cause() instanceof ProxyConnectException
                                    ? Reason.CONNECT_FAILED
                                    : Reason.HANDSHAKE_CLOSED,
                            "TLS handshake failed: " + Throwables.getRootCause(result.cause()));
                }
            });
        }

        private void succeed(Channel channel, boolean http2) {
            if (tryFinish()) {
                pendingChannel = null;
                listener.onConnected(channel, http2);
            }
        }

        private void failConnect(Throwable cause, boolean hasSocket) {
            fail(
                    hasSocket && proxy == null ? Reason.CONNECT_FAILED : Reason.LOCAL_FAILURE,
                    "cannot connect" + (proxy == null ? "" : " to " + proxy) + ": "
                            + Throwables.getRootCause(cause).getMessage());
        }

        private void fail(String detail) {
            fail(Reason.CONNECT_FAILED, detail);
        }

        private void fail(Reason reason, String detail) {
            if (!tryFinish()) {
                return;
            }
            if (pendingChannel != null) {
                pendingChannel.close();
            }
            pendingChannel = null;
            if (remainingAddresses.hasNext()) {
                connectToNext(remainingAddresses, listener);
            } else {
                listener.onConnectFailed(reason, detail);
            }
        }

        private void cancel() {
            remainingAddresses.forEachRemaining(skipped -> {});
            fail("no request waits for the connection");
        }

        private boolean tryFinish() {
            if (finished) {
                return false;
            }
            finished = true;
            tcpAttempt = null;
            timeout.cancel(false);
            return true;
        }
    }
}
