package com.finchpost.server;

import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a node takes from its process. The {@code with} methods return a view that shares the threads and TLS contexts,
 * so that many differently configured nodes fit in one JVM. Nodes do not close their runtime; its creator does.
 */
public final class NodeRuntime implements AutoCloseable {
    private record Shared(
            EventLoops eventLoops,
            ExecutorService executor,
            ExecutorService diskExecutor,
            Map<TlsKey, ClientTls> tlsContexts) {}

    private record TlsKey(@Nullable String caCertificatePem, ClientTls.Role role) {}

    private final Shared shared;
    private final Clock clock;
    private final HandlerDecorator handlerDecorator;
    private final ChannelCustomizer clientCustomizer;
    private final ChannelCustomizer serverCustomizer;

    private NodeRuntime(
            Shared shared,
            Clock clock,
            HandlerDecorator handlerDecorator,
            ChannelCustomizer clientCustomizer,
            ChannelCustomizer serverCustomizer) {
        this.shared = shared;
        this.clock = clock;
        this.handlerDecorator = handlerDecorator;
        this.clientCustomizer = clientCustomizer;
        this.serverCustomizer = serverCustomizer;
    }

    /** Creates a runtime with one event loop per processor, the system clock and no hooks. */
    public static NodeRuntime create() {
        return create(EventLoops.create());
    }

    /** Creates a runtime that owns {@code eventLoops}. */
    public static NodeRuntime create(EventLoops eventLoops) {
        return new NodeRuntime(
                new Shared(
                        eventLoops,
                        Executors.newVirtualThreadPerTaskExecutor(),
                        createDiskExecutor(),
                        new ConcurrentHashMap<>()),
                Clock.systemUTC(),
                HandlerDecorator.NONE,
                ChannelCustomizer.NONE,
                ChannelCustomizer.NONE);
    }

    public NodeRuntime withClock(Clock clock) {
        return new NodeRuntime(shared, clock, handlerDecorator, clientCustomizer, serverCustomizer);
    }

    public NodeRuntime withHandlerDecorator(HandlerDecorator handlerDecorator) {
        return new NodeRuntime(shared, clock, handlerDecorator, clientCustomizer, serverCustomizer);
    }

    /** Sets the customizer of outgoing connections. */
    public NodeRuntime withClientCustomizer(ChannelCustomizer clientCustomizer) {
        return new NodeRuntime(shared, clock, handlerDecorator, clientCustomizer, serverCustomizer);
    }

    /** Sets the customizer of accepted connections. */
    public NodeRuntime withServerCustomizer(ChannelCustomizer serverCustomizer) {
        return new NodeRuntime(shared, clock, handlerDecorator, clientCustomizer, serverCustomizer);
    }

    public EventLoops getEventLoops() {
        return shared.eventLoops();
    }

    /** Returns the executor for blocking work, which starts a virtual thread per task. */
    public ExecutorService getExecutor() {
        return shared.executor();
    }

    /**
     * Returns the platform threads for storage calls. Those run native code, which pins the carrier of a virtual thread,
     * and a one-core node has only one carrier. The queue is unbounded, so callers limit their own tasks.
     */
    public ExecutorService getDiskExecutor() {
        return shared.diskExecutor();
    }

    /** Returns the scheduler for timers. Its tasks run on the event loops and must not block. */
    public ScheduledExecutorService getScheduler() {
        return shared.eventLoops().getGroup();
    }

    /** Returns the node's wall clock. Timeouts use {@link System#nanoTime} instead. */
    public Clock getClock() {
        return clock;
    }

    private ClientTls getClientTls(@Nullable String caCertificatePem, ClientTls.Role role) {
        return shared.tlsContexts()
                .computeIfAbsent(new TlsKey(caCertificatePem, role), _ -> ClientTls.create(caCertificatePem, role));
    }

    /** Creates a transport for a tool or test. Nodes use {@link HttpServer#createTransport}, which counts bytes. */
    public HttpTransport createTransport(@Nullable String caCertificatePem, AddressPolicy addressPolicy) {
        return createTransport(caCertificatePem, addressPolicy, ClientTls.Role.OPERATOR, ChannelCustomizer.NONE);
    }

    HttpTransport createTransport(
            @Nullable String caCertificatePem,
            AddressPolicy addressPolicy,
            ClientTls.Role role,
            ChannelCustomizer customizer) {
        return new NettyTransport(
                getEventLoops(),
                getClientTls(caCertificatePem, role),
                addressPolicy,
                clientCustomizer.andThen(customizer));
    }

    HandlerDecorator getHandlerDecorator() {
        return handlerDecorator;
    }

    ChannelCustomizer getServerCustomizer() {
        return serverCustomizer;
    }

    /** Stops the threads of this runtime and of all its views. */
    @Override
    public void close() {
        shared.executor().shutdownNow();
        shared.diskExecutor().shutdownNow();
        shared.eventLoops().close();
    }

    private static ExecutorService createDiskExecutor() {
        int threadCount = Math.max(8, 2 * Runtime.getRuntime().availableProcessors());
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("disk", true));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
