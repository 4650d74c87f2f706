package com.finchpost.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** The I/O and name resolution threads that all clients and servers of a process share. All are daemon threads. */
public final class EventLoops implements AutoCloseable {
    private final EventLoopGroup group;

    private final HostResolver resolver;

    EventLoops(int threadCount, HostResolver.Lookup lookup) {
        resolver = new HostResolver(lookup, HostResolver.MAX_PENDING_NAMES);
        // Every node, client and tool has event loops.
        CarrierWatchdog.addUser(this);
        group = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("event-loop", true), EpollIoHandler.newFactory());
    }

    /** Creates one event loop per available processor. A thread starts when its loop is first used. */
    public static EventLoops create() {
        return create(Runtime.getRuntime().availableProcessors());
    }

    public static EventLoops create(int threadCount) {
        return new EventLoops(threadCount, InetAddress::getAllByName);
    }

    /** Returns the loops, which also serve as a {@code ScheduledExecutorService} for non-blocking tasks. */
    public EventLoopGroup getGroup() {
        return group;
    }

    /**
     * Resolves a host name or IP literal without blocking. The future fails with {@link UnknownHostException}, or with
     * {@link RejectedExecutionException} if no thread is available. Callers share it, and must not complete or cancel it.
     */
    public CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(List.of(literal));
        }
        return resolver.resolveHost(host);
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
        resolver.close();
        CarrierWatchdog.removeUser(this);
    }
}
