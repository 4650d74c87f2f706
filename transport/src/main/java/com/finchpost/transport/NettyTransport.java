package com.finchpost.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.transport.TransportException.Reason;
import com.google.common.base.CharMatcher;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;

/**
 * An {@link HttpTransport} with one multiplexed HTTP/2 connection per host, or several HTTP/1.1 connections if ALPN
 * does not select HTTP/2. Plain {@code http} URLs use HTTP/2 with prior knowledge.
 *
 * <p>An instance owns no threads and no TLS context, so a process can have tens of thousands. Instances share neither
 * connections nor TLS sessions.
 */
public final class NettyTransport implements HttpTransport {
    private static final CharMatcher TARGET_CHARACTERS = CharMatcher.inRange('!', '~');

    private final EventLoops eventLoops;
    private final ClientTls tls;
    private final AddressPolicy addressPolicy;
    private final ChannelCustomizer customizer;
    private final Map<String, ConnectionPool> poolsByPrefix = new ConcurrentHashMap<>();
    private volatile boolean closed;

    public NettyTransport(
            EventLoops eventLoops, ClientTls tls, AddressPolicy addressPolicy, ChannelCustomizer customizer) {
        this.eventLoops = eventLoops;
        this.tls = tls;
        this.addressPolicy = addressPolicy;
        this.customizer = customizer;
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        String prefix = Endpoint.extractPrefix(request.url());
        String target = request.url().substring(prefix.length());
        Call call = new Call(request, target.startsWith("/") ? target : "/" + target);
        try {
            checkArgument(TARGET_CHARACTERS.matchesAllOf(target), "URL has a character that must be percent-encoded");
            ConnectionPool pool = poolsByPrefix.computeIfAbsent(prefix, this::createPool);
            // Checked after the insertion, because a concurrent close() may not have seen the new pool.
            if (closed) {
                pool.close();
            }
            pool.submit(call);
        } catch (IllegalArgumentException e) {
            call.fail(Reason.ADDRESS_REFUSED, String.valueOf(e.getMessage()));
        } catch (RejectedExecutionException e) {
            call.fail(Reason.CLOSED, "event loops are shut down");
        }
        return call.result;
    }

    @Override
    public boolean isConnected(String url) {
        ConnectionPool pool = poolsByPrefix.get(Endpoint.extractPrefix(url));
        return !closed && pool != null && pool.isConnected();
    }

    @Override
    public void close() {
        closed = true;
        poolsByPrefix.values().forEach(ConnectionPool::close);
    }

    @Override
    public void closeConnections() {
        poolsByPrefix.values().forEach(ConnectionPool::closeConnections);
    }

    private ConnectionPool createPool(String prefix) {
        Endpoint endpoint = Endpoint.parse(prefix);
        EventLoop loop = eventLoops.getGroup().next();
        return new ConnectionPool(
                endpoint, loop, new Connector(endpoint, loop, eventLoops, tls, addressPolicy, customizer));
    }
}
