package com.finchpost.harness.load;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import com.finchpost.transport.ProgressListener;
import com.finchpost.transport.RetransmissionTimeout;
import io.netty.channel.Channel;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A model of Chromium's {@code fetch} on real sockets (journal/browser-model.md). The caller learns nothing about
 * connections, and a cancellation saves only a request that has not been sent: handshakes and downloads continue.
 * Thread-safe.
 */
public final class BrowserTransport implements HttpTransport, SimulatedClient.IdleTimeSkipper {
    /** Chromium's socket pool. HTTP/2 needs one socket per node. */
    private static final int MAX_SOCKET_COUNT = 256;

    /** That of the nodes. Chromium itself keeps an idle HTTP/2 connection. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private final EventLoops eventLoops;
    private final ClientTls tls;
    private final AddressPolicy addressPolicy;
    private final ChannelCustomizer customizer;
    private volatile long skippedMillis;

    // Guarded by this. The least recently used node is first.
    private final LinkedHashMap<String, Node> nodesByAuthority = new LinkedHashMap<>();
    private boolean isClosed;

    public BrowserTransport(
            EventLoops eventLoops, ClientTls tls, AddressPolicy addressPolicy, ChannelCustomizer customizer) {
        this.eventLoops = eventLoops;
        this.tls = tls;
        this.addressPolicy = addressPolicy;
        this.customizer = customizer;
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        return acquireNode(request.url()).sendRequest(request);
    }

    @Override
    public boolean isConnected(String url) {
        return false;
    }

    /** Closes the connections that time out during {@code gap}. The class is cold if that is all of them. */
    @Override
    public synchronized ClientClass skipIdleTime(Duration gap) {
        skippedMillis += gap.toMillis();
        long cutoffMillis = readMillis() - IDLE_TIMEOUT.toMillis();
        ClientClass clientClass = ClientClass.COLD;
        for (Node node : nodesByAuthority.values()) {
            if (node.usedMillis < cutoffMillis) {
                node.transport.closeConnections();
            } else {
                clientClass = ClientClass.WARM;
            }
        }
        return clientClass;
    }

    @Override
    public synchronized void closeConnections() {
        nodesByAuthority.values().forEach(node -> node.transport.closeConnections());
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        nodesByAuthority.values().forEach(node -> node.transport.close());
    }

    long getSkippedMillis() {
        return skippedMillis;
    }

    private synchronized Node acquireNode(String url) {
        String authority = URI.create(url).getAuthority();
        Node node = nodesByAuthority.computeIfAbsent(authority, _ -> new Node());
        nodesByAuthority.putLast(authority, node);
        node.usedMillis = readMillis();
        if (nodesByAuthority.size() > MAX_SOCKET_COUNT) {
            nodesByAuthority.pollFirstEntry().getValue().transport.close();
        }
        if (isClosed) {
            node.transport.close();
        }
        return node;
    }

    private long readMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) + skippedMillis;
    }

    private final class Node {
        final HttpTransport transport = new NettyTransport(
                eventLoops, tls, addressPolicy, customizer.andThen((channel, _) -> observeChannel(channel)));
        long usedMillis;
        private volatile @Nullable Channel lastChannel;

        CompletableFuture<HttpResponse> sendRequest(HttpRequest request) {
            var result = new CompletableFuture<HttpResponse>();
            var tcpEstablished = new CompletableFuture<Boolean>();
            CompletableFuture<HttpResponse> response = transport.send(request.withProgress(new ProgressListener() {
                @Override
                public void onConnected() {
                    tcpEstablished.complete(true);
                }

                @Override
                public void onResponseStarted() {
                    if (!result.isDone()) {
                        request.progress().onResponseStarted();
                    }
                }

                @Override
                public void onBodyReceived(int byteCount) {
                    request.progress().onBodyReceived(byteCount);
                }
            }));
            var _ = response.handle((value, failure) ->
                    failure == null ? result.complete(value) : result.completeExceptionally(failure));
            var _ = result.whenComplete((_, _) -> {
                if (result.isCancelled() && !transport.isConnected(request.url())) {
                    // NettyTransport abandons a TCP handshake for which no request waits, but completes a TLS
                    // handshake.
                    Channel channel = lastChannel;
                    if (channel != null && channel.isActive()) {
                        tcpEstablished.complete(true);
                    }
                    var _ = tcpEstablished.thenRun(() -> response.cancel(false));
                }
            });
            return result;
        }

        private void observeChannel(Channel channel) {
            RetransmissionTimeout.restoreMinimum(channel);
            lastChannel = channel;
        }
    }
}
