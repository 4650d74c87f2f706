package com.finchpost.harness.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.transport.ChannelCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes one gzipped JSON line per lookup of a random share of the clients, from which a wait's cause can be derived. */
public final class TracingClientFactory implements ObservableClientFactory, Closeable {
    /** An attempt or connection of the client while the lookup was pending. {@code address} is {@code host:port}. {@code detail} is the cause of a failure, or the response time of an accepted attempt in ms. */
    record Event(
            long offsetMillis,
            String type,
            String address,
            @Nullable String detail) {}

    /**
     * One line of the file. Concurrent lookups of one client have each other's events too.
     *
     * @param lookupIndex the number of lookups that the client started earlier
     * @param reviewCount absent if the lookup failed
     */
    record Trace(
            long startedAt,
            int clientIndex,
            int lookupIndex,
            long waitMillis,
            @Nullable Integer reviewCount,
            List<Event> events) {}

    private record PendingLookup(long startNanos, Queue<Event> events) {
        long measureElapsedMillis() {
            return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        }
    }

    private final ObservableClientFactory clients;
    private final double traceShare;
    private final Path traceFile;
    private final PrintWriter output;

    public TracingClientFactory(ObservableClientFactory clients, double traceShare, Path traceFile) throws IOException {
        this.clients = clients;
        this.traceShare = traceShare;
        this.traceFile = traceFile;
        output = new PrintWriter(new GZIPOutputStream(Files.newOutputStream(traceFile)), false, UTF_8);
    }

    @Override
    public SimulatedClient createClient(
            int clientIndex, LoadRecorder recorder, AttemptListener listener, ChannelCustomizer observer)
            throws IOException {
        if (ThreadLocalRandom.current().nextDouble() >= traceShare) {
            return clients.createClient(clientIndex, recorder, listener, observer);
        }
        ClientTracer tracer = new ClientTracer(clientIndex, listener);
        SimulatedClient client =
                clients.createClient(clientIndex, recorder, tracer, observer.andThen(tracer::observeConnection));
        return client.withLookup(company -> tracer.traceLookup(client, company));
    }

    @Override
    public ReviewFilter getFilter() {
        return clients.getFilter();
    }

    @Override
    public void close() throws IOException {
        output.close();
        if (output.checkError()) {
            throw new IOException("cannot write the trace file " + traceFile);
        }
    }

    private final class ClientTracer implements AttemptListener {
        private final Queue<PendingLookup> pendingLookups = new ConcurrentLinkedQueue<>();
        private final AtomicInteger lookupCount = new AtomicInteger();
        private final int clientIndex;
        private final AttemptListener delegate;

        ClientTracer(int clientIndex, AttemptListener delegate) {
            this.clientIndex = clientIndex;
            this.delegate = delegate;
        }

        /** Returns the client's own future, so that the caller's timeout still cancels the lookup. */
        CompletableFuture<CompanyPage> traceLookup(SimulatedClient client, String company) {
            long startedAt = System.currentTimeMillis();
            int lookupIndex = lookupCount.getAndIncrement();
            var lookup = new PendingLookup(System.nanoTime(), new ConcurrentLinkedQueue<>());
            pendingLookups.add(lookup);
            CompletableFuture<CompanyPage> result = client.lookup().apply(company);
            var _ = result.whenComplete((page, _) -> {
                pendingLookups.remove(lookup);
                output.println(Json.encodeLine(new Trace(
                        startedAt,
                        clientIndex,
                        lookupIndex,
                        lookup.measureElapsedMillis(),
                        page == null ? null : page.reviews().size(),
                        List.copyOf(lookup.events()))));
            });
            return result;
        }

        @Override
        public void onAttemptStarted(Purpose purpose, NodeAddress node) {
            delegate.onAttemptStarted(purpose, node);
            addAttemptEvent(purpose, "started", node, null);
        }

        @Override
        public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
            delegate.onAttemptFailed(purpose, node, failure);
            addAttemptEvent(purpose, "failed", node, LoadRecorder.describeCause(failure));
        }

        @Override
        public void onAttemptAccepted(Purpose purpose, NodeAddress node, Duration responseTime) {
            delegate.onAttemptAccepted(purpose, node, responseTime);
            addAttemptEvent(purpose, "accepted", node, Long.toString(responseTime.toMillis()));
        }

        /** Adds an event at the start of the connection, and at the end of its TCP and TLS handshakes. */
        void observeConnection(Channel channel, InetSocketAddress remoteAddress) {
            String address = remoteAddress.getHostString() + ":" + remoteAddress.getPort();
            addEvent("connect", address, null);
            channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelActive(ChannelHandlerContext context) {
                    addEvent("connected", address, null);
                    context.fireChannelActive();
                }

                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    SslHandler tls = context.pipeline().get(SslHandler.class);
                    if (tls != null) {
                        var _ = tls.handshakeFuture().addListener(_ -> addEvent("secured", address, null));
                    }
                    context.pipeline().remove(this);
                    context.fireChannelRead(message);
                }
            });
        }

        private void addAttemptEvent(Purpose purpose, String outcome, NodeAddress node, @Nullable String detail) {
            addEvent(
                    purpose.name().toLowerCase(Locale.ROOT) + "_" + outcome,
                    URI.create(node.url()).getAuthority(),
                    detail);
        }

        private void addEvent(String type, String address, @Nullable String detail) {
            pendingLookups.forEach(
                    lookup -> lookup.events().add(new Event(lookup.measureElapsedMillis(), type, address, detail)));
        }
    }
}
