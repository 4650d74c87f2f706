package com.finchpost.benchmark.mirror;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.proof.Query;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import com.finchpost.transport.TransportException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Saturates a server over HTTP/2 and TLS: each stream sends its next request when it has checked a response. */
final class ClosedLoopLoad {
    /** Throws if {@code body} is not a correct answer to {@code query}. Called concurrently. */
    interface AnswerCheck {
        void checkAnswer(Query query, byte[] body) throws Exception;
    }

    /**
     * How requests are spread over connections.
     *
     * @param requestsPerConnection after so many, the client reconnects with a full handshake; needs one stream
     */
    record Concurrency(int connectionCount, int streamsPerConnection, int requestsPerConnection) {
        /** As browsers use a mirror: one lookup at a time on each connection. */
        static final Concurrency WARM = new Concurrency(96, 1, Integer.MAX_VALUE);

        static final Concurrency MULTIPLEXED = new Concurrency(12, 16, Integer.MAX_VALUE);
        static final Concurrency TENTH_COLD = new Concurrency(96, 1, 10);
        static final Concurrency COLD = new Concurrency(96, 1, 1);

        Concurrency scaleTo(int coreCount) {
            return new Concurrency(connectionCount * coreCount, streamsPerConnection, requestsPerConnection);
        }
    }

    /**
     * The totals of one run.
     *
     * @param shedCount responses of status 429 or 503 and refused handshakes, which {@code answerCount} excludes
     */
    record Totals(long answerCount, long answerBytes, long shedCount, double seconds) {}

    private final EventLoops eventLoops;
    private final ClientTls tls;

    ClosedLoopLoad(EventLoops eventLoops, ClientTls tls) {
        this.eventLoops = eventLoops;
        this.tls = tls;
    }

    /**
     * Sends the queries of indexes from 0, until {@code queryCount} are sent or {@code duration} has passed.
     *
     * @throws IllegalStateException if a request fails or an answer is wrong
     */
    @CanIgnoreReturnValue
    Totals runLoad(
            MeasuredServer server,
            IntFunction<Query> queries,
            AnswerCheck check,
            Concurrency concurrency,
            int queryCount,
            Duration duration) {
        long startNanos = System.nanoTime();
        Run run = new Run(server, queries, check, concurrency, queryCount, startNanos + duration.toNanos());
        List<CompletableFuture<HttpTransport>> streams = new ArrayList<>();
        for (int connection = 0; connection < concurrency.connectionCount(); connection++) {
            HttpTransport transport = createTransport();
            for (int stream = 0; stream < concurrency.streamsPerConnection(); stream++) {
                streams.add(new CompletableFuture<>());
                run.sendNext(transport, 0, streams.getLast());
            }
        }
        CompletableFuture<?> finished = CompletableFuture.allOf(streams.toArray(CompletableFuture<?>[]::new));
        eventLoops.getGroup().forEach(loop -> busyPollUntil((SingleThreadEventLoop) loop, finished));
        streams.stream().map(CompletableFuture::join).toList().forEach(HttpTransport::close);
        Throwable failure = run.failure;
        if (failure != null) {
            throw new IllegalStateException("a benchmark lookup failed: " + failure, failure);
        }
        return new Totals(
                run.answerCount.sum(),
                run.answerBytes.sum(),
                run.shedCount.sum(),
                (System.nanoTime() - startNanos) / 1e9);
    }

    /** On loopback, the server's core would pay for waking a sleeping client: a fifth of its time in a profile. */
    private static void busyPollUntil(SingleThreadEventLoop loop, CompletableFuture<?> finished) {
        if (!finished.isDone()) {
            loop.execute(() -> loop.executeAfterEventLoopIteration(() -> busyPollUntil(loop, finished)));
        }
    }

    private HttpTransport createTransport() {
        return new NettyTransport(eventLoops, tls, AddressPolicy.ALLOW_PRIVATE, ChannelCustomizer.NONE);
    }

    private final class Run {
        final LongAdder answerCount = new LongAdder();
        final LongAdder answerBytes = new LongAdder();
        final LongAdder shedCount = new LongAdder();
        volatile @Nullable Throwable failure;

        private final AtomicInteger nextIndex = new AtomicInteger();
        private final MeasuredServer server;
        private final IntFunction<Query> queries;
        private final AnswerCheck check;
        private final Concurrency concurrency;
        private final int queryCount;
        private final long endNanos;

        Run(
                MeasuredServer server,
                IntFunction<Query> queries,
                AnswerCheck check,
                Concurrency concurrency,
                int queryCount,
                long endNanos) {
            this.server = server;
            this.queries = queries;
            this.check = check;
            this.concurrency = concurrency;
            this.queryCount = queryCount;
            this.endNanos = endNanos;
        }

        /** Completes {@code finished} with the stream's last transport. */
        void sendNext(HttpTransport transport, int sentCount, CompletableFuture<HttpTransport> finished) {
            if (sentCount == concurrency.requestsPerConnection()) {
                transport.close();
                sendNext(createTransport(), 0, finished);
                return;
            }
            int index = nextIndex.getAndIncrement();
            if (failure != null || index >= queryCount || System.nanoTime() - endNanos >= 0) {
                finished.complete(transport);
                return;
            }
            Query query = queries.apply(index);
            HttpRequest request = HttpRequest.get(server.createUrl(query))
                    .withMaxResponseBytes(query.getMaxAnswerBytes())
                    .withTimeout(Duration.ofMinutes(1));
            var _ = transport
                    .send(request)
                    .thenAccept(response -> recordResponse(query, response))
                    .whenComplete((_, error) -> {
                        if (error != null
                                && error.getCause() instanceof TransportException e
                                && e.getReason() == TransportException.Reason.HANDSHAKE_CLOSED) {
                            shedCount.increment();
                        } else if (error != null) {
                            failure = error.getCause();
                        }
                        sendNext(transport, sentCount + 1, finished);
                    });
        }

        private void recordResponse(Query query, HttpResponse response) {
            if (response.status() == 429 || response.status() == 503) {
                shedCount.increment();
                return;
            }
            checkState(response.status() == 200, "status is %s", response.status());
            try {
                check.checkAnswer(query, response.body());
            } catch (Exception e) {
                throw new CompletionException(e);
            }
            answerCount.increment();
            answerBytes.add(response.body().length);
        }
    }
}
