package com.finchpost.transport;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.transport.TransportException.Reason;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

    /** The value that RFC 8305 recommends. */
    private static final int ATTEMPT_DELAY_MILLIS = 250;

    /** Volunteers choose their names' addresses. Each family gets at least half of these attempts. */
    private static final int MAX_ADDRESSES = 16;

    private final Endpoint endpoint;
    private final EventLoop loop;
    private final EventLoops eventLoops;
    private final ClientTls tls;
    private final AddressPolicy addressPolicy;
    private final ChannelCustomizer customizer;
    private final @Nullable HttpProxy proxy;
    private final int sessionKey;
    private @Nullable Race race;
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
        if (closed) {
            listener.onConnectFailed(Reason.CLOSED, "transport is closed");
        } else if (resolutionError == null) {
            race = new Race(interleaveFamilies(addresses), listener);
            race.startNextAttempt();
        } else {
            boolean local = proxy != null || resolutionError instanceof RejectedExecutionException;
            listener.onConnectFailed(
                    local ? Reason.LOCAL_FAILURE : Reason.CONNECT_FAILED,
                    "cannot resolve " + resolutionError.getMessage());
        }
    }

    void close() {
        closed = true;
        if (race != null) {
            race.fail(Reason.CLOSED, "transport is closed");
        }
    }

    /** Ends an attempt that has no TCP connection yet. A TLS handshake continues, since its cost is already paid. */
    void cancelUnlessEstablished() {
        if (race != null && !race.handshaking) {
            race.fail(Reason.CONNECT_FAILED, "no request waits for the connection");
        }
    }

    private String describeRefusal(InetAddress address) {
        return endpoint.secure() || address.isLoopbackAddress()
                ? address.getHostAddress() + " is not a public address, and allow_private_addresses is false"
                : "plain HTTP is allowed only on loopback, not to " + address.getHostAddress();
    }

    /** Netty's exception for an unreachable host has no message. */
    static String describeCause(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    }

    /** Alternates between the address families, starting with that of the first address. */
    private static List<InetAddress> interleaveFamilies(List<InetAddress> addresses) {
        Multiset<Class<?>> familyCounts = HashMultiset.create();
        Multimap<Integer, InetAddress> addressesByRound =
                MultimapBuilder.treeKeys().arrayListValues().build();
        addresses.forEach(address -> addressesByRound.put(familyCounts.add(address.getClass(), 1), address));
        return addressesByRound.values().stream().limit(MAX_ADDRESSES).toList();
    }

    /**
     * Happy Eyeballs (RFC 8305): the next address is tried when the last attempt has failed or is slow, and the first TCP
     * connection wins. If its TLS handshake fails, the race continues with the other addresses.
     */
    private final class Race {
        private final Deque<InetAddress> untriedAddresses;
        private final Listener listener;
        private final List<Attempt> attempts = new ArrayList<>(1);
        private final List<String> failures = new ArrayList<>(0);
        private @Nullable ScheduledFuture<?> nextAttemptTimer;
        private boolean handshaking;

        Race(List<InetAddress> addresses, Listener listener) {
            this.untriedAddresses = new ArrayDeque<>(addresses);
            this.listener = listener;
        }

        void startNextAttempt() {
            cancelTimer();
            Attempt attempt = new Attempt(
                    this,
                    new InetSocketAddress(
                            untriedAddresses.removeFirst(), proxy == null ? endpoint.port() : proxy.port()));
            attempts.add(attempt);
            if (!untriedAddresses.isEmpty()) {
                nextAttemptTimer = loop.schedule(this::startNextAttempt, ATTEMPT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            }
            attempt.start();
        }

        void onTcpEstablished(Attempt winner) {
            cancelTimer();
            handshaking = true;
            for (Attempt attempt : List.copyOf(attempts)) {
                if (!attempt.equals(winner)) {
                    attempts.remove(attempt);
                    attempt.abandon();
                    untriedAddresses.addLast(attempt.address.getAddress());
                }
            }
            if (proxy == null) {
                listener.onTcpEstablished();
            }
        }

        void onAttemptSucceeded(Channel channel, boolean http2) {
            race = null;
            listener.onConnected(channel, http2);
        }

        void onAttemptFailed(Attempt attempt, Reason reason, String detail) {
            attempts.remove(attempt);
            handshaking = false;
            boolean onlyAddress = failures.isEmpty() && attempts.isEmpty() && untriedAddresses.isEmpty();
            failures.add(onlyAddress ? detail : attempt.address.getAddress().getHostAddress() + ": " + detail);
            if (!untriedAddresses.isEmpty()) {
                startNextAttempt();
            } else if (attempts.isEmpty()) {
                fail(reason, String.join("; ", failures));
            }
        }

        void fail(Reason reason, String detail) {
            cancelTimer();
            attempts.forEach(Attempt::abandon);
            race = null;
            listener.onConnectFailed(reason, detail);
        }

        private void cancelTimer() {
            if (nextAttemptTimer != null) {
                nextAttemptTimer.cancel(false);
            }
        }
    }

    /** The connection attempt to one address. */
    private final class Attempt extends ChannelInitializer<Channel> {
        private final InetSocketAddress address;
        private final Race owner;
        private final ScheduledFuture<?> timeout;
        private @Nullable Channel pendingChannel;
        private boolean finished;

        Attempt(Race owner, InetSocketAddress address) {
            this.owner = owner;
            this.address = address;
            timeout = loop.schedule(
                    () -> fail(Reason.CONNECT_FAILED, "no connection within " + CONNECT_TIMEOUT_MILLIS + " ms"),
                    CONNECT_TIMEOUT_MILLIS,
                    TimeUnit.MILLISECONDS);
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
            connected.addListener(result -> {
                if (!result.isSuccess()) {
                    failConnect(result.cause(), true);
                } else if (!finished) {
                    // The SslHandler's handshake timeout applies from here.
                    timeout.cancel(false);
                    owner.onTcpEstablished(this);
                    if (endpoint.secure()) {
                        startHandshake(connected.channel());
                    } else {
                        succeed(connected.channel(), true);
                    }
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
                owner.onAttemptSucceeded(channel, http2);
            }
        }

        private void failConnect(Throwable cause, boolean hasSocket) {
            fail(
                    hasSocket && proxy == null ? Reason.CONNECT_FAILED : Reason.LOCAL_FAILURE,
                    "cannot connect" + (proxy == null ? "" : " to " + proxy) + ": " + describeCause(cause));
        }

        private void fail(Reason reason, String detail) {
            if (!finished) {
                abandon();
                owner.onAttemptFailed(this, reason, detail);
            }
        }

        void abandon() {
            if (tryFinish() && pendingChannel != null) {
                pendingChannel.close();
            }
        }

        private boolean tryFinish() {
            if (finished) {
                return false;
            }
            finished = true;
            timeout.cancel(false);
            return true;
        }
    }
}
