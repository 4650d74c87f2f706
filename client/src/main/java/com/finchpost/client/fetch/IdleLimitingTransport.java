package com.finchpost.client.fetch;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps connections to only a few nodes without a pending request, so that a wide search leaves no sockets or
 * handshakes behind. The node whose last response is oldest is closed first.
 * Any status counts, because a retry at a busy node must not cost it another handshake. Thread-safe.
 */
public final class IdleLimitingTransport implements HttpTransport {
    private static final int MAX_IDLE_NODES = 3;

    /** The policy's timeout is a cancellation after at least this time. */
    private static final long LATE_CANCELLATION_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final class Node {
        final String baseUrl;
        final HttpTransport transport;
        int pendingCount;
        long lastResponseNumber;

        Node(String baseUrl, HttpTransport transport) {
            this.baseUrl = baseUrl;
            this.transport = transport;
        }
    }

    private final Supplier<HttpTransport> transportFactory;

    // Guarded by this.
    private final Map<String, Node> nodesByUrl = new HashMap<>();
    private final Deque<Node> idleNodes = new ArrayDeque<>(MAX_IDLE_NODES + 1);
    private long responseCount;
    private boolean closed;

    /** {@code transportFactory} creates the transport of one node. */
    public IdleLimitingTransport(Supplier<HttpTransport> transportFactory) {
        this.transportFactory = transportFactory;
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        Node node = acquireNode(extractBaseUrl(request.url()));
        long startNanos = System.nanoTime();
        CompletableFuture<HttpResponse> response = node.transport.send(request);
        var _ = response.handle((_, failure) -> {
            releaseNode(node, failure, System.nanoTime() - startNanos);
            return node;
        });
        return response;
    }

    @Override
    public synchronized boolean isConnected(String url) {
        Node node = nodesByUrl.get(extractBaseUrl(url));
        return node != null && node.transport.isConnected(url);
    }

    @Override
    public synchronized void closeConnections() {
        nodesByUrl.values().forEach(node -> node.transport.closeConnections());
    }

    @Override
    public synchronized void close() {
        closed = true;
        nodesByUrl.values().forEach(node -> node.transport.close());
    }

    private synchronized Node acquireNode(String baseUrl) {
        Node node = nodesByUrl.computeIfAbsent(baseUrl, _ -> new Node(baseUrl, transportFactory.get()));
        if (closed) {
            node.transport.close();
        }
        node.pendingCount++;
        idleNodes.remove(node);
        return node;
    }

    private synchronized void releaseNode(Node node, @Nullable Throwable failure, long elapsedNanos) {
        if (failure == null) {
            node.lastResponseNumber = ++responseCount;
        }
        if (--node.pendingCount > 0) {
            return;
        }
        if ((failure instanceof CancellationException && elapsedNanos >= LATE_CANCELLATION_NANOS)
                || (failure instanceof TransportException cause
                        && cause.getReason() == TransportException.Reason.TIMEOUT)) {
            // Resetting the stream would leave the bytes in the node's socket buffer to fill a slow link.
            node.transport.closeConnections();
        }
        idleNodes.add(node);
        if (idleNodes.size() > MAX_IDLE_NODES) {
            Node evicted = idleNodes.stream()
                    .min(Comparator.comparing((Node idle) -> idle.transport.isConnected(idle.baseUrl))
                            .thenComparingLong(idle -> idle.lastResponseNumber))
                    .orElseThrow();
            idleNodes.remove(evicted);
            nodesByUrl.remove(evicted.baseUrl);
            evicted.transport.close();
        }
    }

    private static String extractBaseUrl(String url) {
        int pathIndex = url.indexOf('/', "https://".length());
        return pathIndex < 0 ? url : url.substring(0, pathIndex);
    }
}
