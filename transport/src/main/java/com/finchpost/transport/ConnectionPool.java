package com.finchpost.transport;

import com.finchpost.transport.TransportException.Reason;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One transport's connections to one endpoint, and the calls that wait for them. State is confined to one loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionPool implements Connector.Listener {
    /** Reached only with HTTP/1.1, where each long poll occupies a connection. */
    private static final int MAX_CONNECTIONS = 64;

    private final String scheme;
    private final String authority;
    private final EventLoop loop;
    private final Connector connector;
    private final List<ClientConnection> connections = new ArrayList<>(1);
    private final Deque<Call> waitingCalls = new ArrayDeque<>(2);
    private boolean connecting;
    private boolean closed;
    private volatile boolean connected;

    ConnectionPool(Endpoint endpoint, EventLoop loop, Connector connector) {
        this.scheme = endpoint.secure() ? "https" : "http";
        this.authority = endpoint.formatAuthority();
        this.loop = loop;
        this.connector = connector;
    }

    /** Starts {@code call}. Thread-safe; always a separate task, so that completion callbacks cannot re-enter a codec. */
    void submit(Call call) {
        long deadlineNanos = System.nanoTime() + call.request.timeout().toNanos();
        loop.execute(() -> {
            ScheduledFuture<?> timeout = loop.schedule(
                    () -> call.fail(
                            Reason.TIMEOUT,
                            "no complete response within "
                                    + call.request.timeout().toMillis() + " ms"),
                    deadlineNanos - System.nanoTime(),
                    TimeUnit.NANOSECONDS);
            call.result.handle((response, error) -> {
                if (error != null) {
                    loop.execute(call::abort);
                }
                return timeout.cancel(false);
            });
            enqueue(call);
        });
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Starts to open a connection, unless an attempt is in progress. */
    void openConnection() {
        if (!connecting && connections.size() < MAX_CONNECTIONS) {
            connecting = true;
            connector.connect(this);
        }
    }

    /** Thread-safe. */
    boolean isConnected() {
        return connected;
    }

    /** Thread-safe. */
    void closeConnections() {
        connected = false;
        loop.execute(() -> List.copyOf(connections).forEach(ClientConnection::disconnect));
    }

    /** Thread-safe. */
    void close() {
        if (loop.isShuttingDown()) {
            return;
        }
        loop.execute(() -> {
            closed = true;
            dispatchCalls();
            connector.close();
            List.copyOf(connections).forEach(ClientConnection::disconnect);
        });
    }

    @Override
    public void onTcpEstablished() {
        List.copyOf(waitingCalls).forEach(call -> call.request.progress().onConnected());
    }

    @Override
    public void onConnected(Channel channel, boolean http2) {
        connecting = false;
        ClientConnection connection = http2
                ? Http2ClientConnection.install(channel, this, scheme, authority)
                : Http1ClientConnection.install(channel, this, authority);
        connections.add(connection);
        channel.closeFuture().addListener(ignored -> {
            connections.remove(connection);
            updateHealth();
            dispatchCalls();
        });
        updateHealth();
        dispatchCalls();
    }

    @Override
    public void onConnectFailed(Reason reason, String detail) {
        connecting = false;
        failWaitingCalls(reason, detail);
    }

    /** Handles a call whose stream or connection ended before the response did. */
    void onCallInterrupted(Call call, boolean connectionWasReused) {
        if (closed) {
            call.fail(Reason.CLOSED, "transport is closed");
        } else if (connectionWasReused && call.tryStartRetry()) {
            // The server may have closed the idle connection while the request was in transit.
            loop.execute(() -> enqueue(call));
        } else {
            call.fail(Reason.CONNECTION_LOST, "connection closed before the response was complete");
        }
    }

    void updateHealth() {
        connected = connections.stream().anyMatch(ClientConnection::isHealthy);
    }

    /** Sends waiting calls on available connections, and opens another connection if calls remain. */
    void dispatchCalls() {
        if (closed || loop.isShuttingDown()) {
            failWaitingCalls(Reason.CLOSED, "transport is closed");
        }
        while (!waitingCalls.isEmpty()) {
            ClientConnection connection = findAvailableConnection();
            if (waitingCalls.getFirst().result.isDone()) {
                waitingCalls.removeFirst();
            } else if (connection != null) {
                connection.send(waitingCalls.removeFirst());
            } else {
                openConnection();
                return;
            }
        }
    }

    private void enqueue(Call call) {
        call.setAbortAction(() -> {
            if (waitingCalls.remove(call) && waitingCalls.isEmpty()) {
                connector.cancelUnlessEstablished();
            }
        });
        waitingCalls.addLast(call);
        dispatchCalls();
    }

    private @Nullable ClientConnection findAvailableConnection() {
        for (ClientConnection connection : connections) {
            if (connection.isAvailable()) {
                return connection;
            }
        }
        return null;
    }

    private void failWaitingCalls(Reason reason, String detail) {
        while (!waitingCalls.isEmpty()) {
            waitingCalls.removeFirst().fail(reason, detail);
        }
    }
}
