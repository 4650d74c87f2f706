package com.finchpost.chaos.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A TCP proxy for the connections that one origin node opens to another. Thread-safe. */
final class LinkProxy implements Closeable {
    private static final int CHUNK_BYTES = 16 * 1024;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final InetSocketAddress target;
    private final ServerSocket listener;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile LinkMode mode = LinkMode.OPEN;

    LinkProxy(InetSocketAddress address, InetSocketAddress target) throws IOException {
        listener = new ServerSocket(address.getPort(), 50, address.getAddress());
        this.target = target;
        var _ = executor.submit(this::acceptConnections);
    }

    String getAddress() {
        return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    void setMode(LinkMode newMode) {
        mode = newMode;
    }

    void resetConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        listener.close();
    }

    private Void acceptConnections() throws IOException {
        while (true) {
            Socket inbound = listener.accept();
            var _ = executor.submit(() -> relayConnection(inbound));
        }
    }

    /** Any failure closes both sockets, which is how the peers learn of it. */
    private @Nullable Void relayConnection(Socket inbound) throws IOException, InterruptedException {
        sockets.add(inbound);
        try (inbound;
                Socket outbound = new Socket(target.getAddress(), target.getPort())) {
            var _ = executor.submit(() -> copyBytes(outbound, inbound, true));
            return copyBytes(inbound, outbound, false);
        } finally {
            sockets.remove(inbound);
        }
    }

    private @Nullable Void copyBytes(Socket source, Socket destination, boolean isResponse)
            throws IOException, InterruptedException {
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            byte[] chunk = new byte[CHUNK_BYTES];
            InputStream input = source.getInputStream();
            for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
                while (mode == LinkMode.BLOCKED
                        || mode == (isResponse ? LinkMode.RESPONSES_BLOCKED : LinkMode.REQUESTS_BLOCKED)) {
                    Thread.sleep(POLL_INTERVAL);
                }
                destination.getOutputStream().write(chunk, 0, length);
                if (isResponse && mode == LinkMode.THROTTLED) {
                    Thread.sleep(POLL_INTERVAL);
                }
            }
            return null;
        }
    }
}
