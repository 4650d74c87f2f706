package com.finchpost.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the system resolver, which blocks in native code and cannot be cancelled, on one platform thread per pending
 * name. Nothing queues, so names that time out delay no other name. Thread-safe.
 */
final class HostResolver implements AutoCloseable {
    /** Above the size of the reference fleet, all of whose names can time out at once. */
    static final int MAX_PENDING_NAMES = 2048;

    /** A blocking name lookup. */
    interface Lookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final Lookup lookup;
    private final ThreadPoolExecutor executor;
    private final Map<String, CompletableFuture<List<InetAddress>>> pendingByHost = new ConcurrentHashMap<>();

    HostResolver(Lookup lookup, int maxPendingNames) {
        this.lookup = lookup;
        executor = new ThreadPoolExecutor(
                0,
                maxPendingNames,
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                new DefaultThreadFactory("resolver", true));
    }

    CompletableFuture<List<InetAddress>> resolveHost(String host) {
        CompletableFuture<List<InetAddress>> addresses = new CompletableFuture<>();
        CompletableFuture<List<InetAddress>> pending = pendingByHost.putIfAbsent(host, addresses);
        if (pending != null) {
            return pending;
        }
        try {
            executor.execute(() -> runLookup(host, addresses));
        } catch (RejectedExecutionException | OutOfMemoryError e) {
            // Thread.start throws OutOfMemoryError at the process's task limit.
            pendingByHost.remove(host, addresses);
            addresses.completeExceptionally(
                    new RejectedExecutionException(host + ": no resolver thread is available", e));
        }
        return addresses;
    }

    private void runLookup(String host, CompletableFuture<List<InetAddress>> addresses) {
        try {
            addresses.complete(List.of(lookup.findAddresses(host)));
        } catch (UnknownHostException | RuntimeException e) {
            addresses.completeExceptionally(e);
        } finally {
            pendingByHost.remove(host, addresses);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
