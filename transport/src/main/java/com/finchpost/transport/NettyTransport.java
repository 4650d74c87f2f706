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
 * does not select HTTP/2. Plain {@code http} URLs use HTTP/2 with prior knowledge. Bulk requests add connections
 * while those raise their throughput.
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
    private final Map<String, BulkPool> bulkPoolsByPrefix = new ConcurrentHashMap<>();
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
        String suffix = request.url().substring(prefix.length());
        String target = suffix.startsWith("/") ? suffix : "/" + suffix;
        try {
            checkArgument(TARGET_CHARACTERS.matchesAllOf(target), "URL has a character that must be percent-encoded");
            ConnectionPool pool = poolsByPrefix.computeIfAbsent(
                    prefix, _ -> createPool(prefix, eventLoops.getGroup().next()));
            // Checked after the insertion, because a concurrent close() may not have seen the new pool.
            if (closed) {
                pool.close();
            }
            if (request.bulk() != null) {
                return bulkPoolsByPrefix
                        .computeIfAbsent(prefix, _ -> new BulkPool(pool, () -> createPool(prefix, pool.getLoop())))
                        .submit(request, target);
            }
            Call call = new Call(request, target);
            pool.submit(call);
            return call.result;
        } catch (IllegalArgumentException e) {
            return createFailure(request, Reason.ADDRESS_REFUSED, String.valueOf(e.getMessage()));
        } catch (RejectedExecutionException e) {
            return createFailure(request, Reason.CLOSED, "event loops are shut down");
        }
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
        bulkPoolsByPrefix.values().forEach(pool -> pool.disconnect(Reason.CLOSED, "transport is closed"));
    }

    @Override
    public void closeConnections() {
        poolsByPrefix.values().forEach(ConnectionPool::closeConnections);
        bulkPoolsByPrefix.values().forEach(pool -> pool.disconnect(Reason.CONNECTION_LOST, "connections were closed"));
    }

    private static CompletableFuture<HttpResponse> createFailure(HttpRequest request, Reason reason, String detail) {
        return CompletableFuture.failedFuture(new TransportException(reason, request + ": " + detail));
    }

    private ConnectionPool createPool(String prefix, EventLoop loop) {
        Endpoint endpoint = Endpoint.parse(prefix);
        return new ConnectionPool(
                endpoint, loop, new Connector(endpoint, loop, eventLoops, tls, addressPolicy, customizer));
    }
}
