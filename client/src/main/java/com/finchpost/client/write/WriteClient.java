package com.finchpost.client.write;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import com.finchpost.transport.TransportException;
import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Applies transactions in order through any origin node. Methods block. Thread-safe; concurrent calls are unordered.
 *
 * <p>A transaction without an id gets a random one. An unknown outcome is retried with the same id on the next node.
 * {@code REFUSED} is reported only if the log says so, or if no request that could have reached the log ever carried
 * the id. The client cannot know that of an id that the caller chose, which may be a retry, and reports
 * {@code UNKNOWN} instead.
 *
 * <p>In an overload the client slows down: it backs off after status 429, and keeps waiting for a node that still signs
 * versions.
 */
public final class WriteClient implements AutoCloseable {
    public static final Duration DEFAULT_RETRY_DURATION = Duration.ofSeconds(20);

    /** The statuses by which an origin node says that it did not propose the request. */
    private static final Set<Integer> PERMANENT_STATUSES = Set.of(400, 401, 403, 413);

    private static final Set<TransportException.Reason> UNSENT_REASONS = Set.of(
            TransportException.Reason.ADDRESS_REFUSED,
            TransportException.Reason.CONNECT_FAILED,
            TransportException.Reason.LOCAL_FAILURE,
            TransportException.Reason.HANDSHAKE_CLOSED);

    private static final int FIRST_TIMEOUT_SECONDS = 4;
    private static final int MAX_TIMEOUT_SECONDS = 30;
    private static final int MAX_RESPONSE_BYTES = 32 * 1024 * 1024;
    private static final int MAX_RETRY_DELAY_MILLIS = 300;
    private static final int MAX_QUOTED_LENGTH = 500;

    /** The mean delay after a first status 429 is its {@code Retry-After}. The limit doubles after each further one. */
    private static final int FIRST_OVERLOAD_DELAY_MILLIS = 2_000;

    private static final int MAX_OVERLOAD_DELAY_MILLIS = 8_000;

    private final AdminConfig config;
    private final HttpTransport transport;
    private final Duration retryDuration;
    private final Set<Guard> guards;

    /** The node that responded last, which the next batch tries first. */
    private volatile int originIndex;

    /** Creates a client that owns {@code transport}, and retries a batch until none of its transactions was decided for {@code retryDuration}. */
    public WriteClient(AdminConfig config, HttpTransport transport, Duration retryDuration) {
        this(config, transport, retryDuration, Guard.DEFAULTS);
    }

    private WriteClient(AdminConfig config, HttpTransport transport, Duration retryDuration, Set<Guard> guards) {
        this.guards = Set.copyOf(guards);
        this.config = config;
        this.transport = transport;
        this.retryDuration = retryDuration;
    }

    /** Creates a client with {@link Guard#DEFAULTS}, which cannot undo a takedown. */
    public static WriteClient create(AdminConfig config, EventLoops eventLoops, Duration retryDuration) {
        return create(config, eventLoops, retryDuration, Guard.DEFAULTS);
    }

    /** Creates a client whose transactions all have exactly {@code guards}. */
    public static WriteClient create(
            AdminConfig config, EventLoops eventLoops, Duration retryDuration, Set<Guard> guards) {
        ClientTls tls = ClientTls.create(config.caCertificate(), ClientTls.Role.OPERATOR);
        AddressPolicy policy = AddressPolicy.of(false, config.origins());
        return new WriteClient(
                config, new NettyTransport(eventLoops, tls, policy, ChannelCustomizer.NONE), retryDuration, guards);
    }

    /** Returns one result per transaction. An invalid one throws {@link IllegalArgumentException} before any is sent. */
    public List<WriteResult> writeTransactions(List<Transaction> transactions) throws InterruptedException {
        transactions.forEach(Transaction::toMutations);
        List<WriteResult> results = new ArrayList<>(transactions.size());
        streamTransactions(transactions.iterator(), UUID.randomUUID().toString(), results::add);
        return results;
    }

    /**
     * Writes any number of transactions in bounded memory, and passes their results to {@code consumer} in order. After
     * a batch that the log has not decided, nothing more is sent, because it could overtake that batch. The next
     * batch is read from {@code transactions} on another thread while one is being sent.
     *
     * @param idPrefix a string never used before, for {@link #formatId}
     */
    public void streamTransactions(Iterator<Transaction> transactions, String idPrefix, Consumer<WriteResult> consumer)
            throws InterruptedException {
        String stopReason = null;
        AtomicLong index = new AtomicLong();
        Supplier<WriteBatch> batchReader = () -> {
            WriteBatch batch = new WriteBatch();
            while (!batch.isFull() && transactions.hasNext()) {
                batch.addTransaction(transactions.next(), formatId(idPrefix, index.getAndIncrement()));
            }
            return batch;
        };
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            // Only an empty batch is decided before it is sent.
            for (WriteBatch batch = batchReader.get(); !batch.isDecided(); ) {
                Future<WriteBatch> nextBatch = executor.submit(batchReader::get);
                if (stopReason == null) {
                    submitBatch(batch);
                    stopReason = batch.isDecided() ? null : "not sent after an earlier failure: " + batch.getFailure();
                } else {
                    batch.recordNotProposed(stopReason);
                }
                batch.listResults().forEach(consumer);
                batch = nextBatch.get();
            }
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }

    /** Returns the id that the transaction at {@code index} of a stream gets if it has none. */
    public static String formatId(String idPrefix, long index) {
        return idPrefix + "-" + index;
    }

    @Override
    public void close() {
        transport.close();
    }

    private void submitBatch(WriteBatch batch) throws InterruptedException {
        boolean hasProgressed = true;
        while (hasProgressed && !batch.isDecided()) {
            hasProgressed = retryUntilProgress(batch);
        }
    }

    /** Returns whether an attempt has decided a transaction of {@code batch}. */
    private boolean retryUntilProgress(WriteBatch batch) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + retryDuration.toNanos();
        int nodeCount = config.origins().size();
        int firstIndex = originIndex;
        int undecidedCount = batch.countUndecided();
        int permanentFailureCount = 0;
        int overloadDelayMillis = FIRST_OVERLOAD_DELAY_MILLIS;
        int status = 0;
        for (int attempt = 0; attempt < nodeCount || System.nanoTime() - deadlineNanos < 0; attempt++) {
            int index = (firstIndex + attempt) % nodeCount;
            if (status == 429) {
                long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
                Thread.sleep(Math.clamp(
                        remainingMillis, 0, ThreadLocalRandom.current().nextInt(overloadDelayMillis)));
                overloadDelayMillis = Math.min(2 * overloadDelayMillis, MAX_OVERLOAD_DELAY_MILLIS);
            } else if (attempt >= nodeCount) {
                Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_RETRY_DELAY_MILLIS));
            }
            int timeoutSeconds = Math.min(FIRST_TIMEOUT_SECONDS * (1 + attempt / nodeCount), MAX_TIMEOUT_SECONDS);
            status = sendUndecided(batch, config.origins().get(index), timeoutSeconds);
            if (batch.countUndecided() < undecidedCount) {
                // A node that left part of the batch undecided may be failing.
                originIndex = batch.isDecided() ? index : (index + 1) % nodeCount;
                return true;
            }
            // Other nodes are still asked: one that lags may not know a new credential yet.
            if (PERMANENT_STATUSES.contains(status) && ++permanentFailureCount == nodeCount) {
                return false;
            }
        }
        return false;
    }

    /** Records one request's outcome in {@code batch}, and returns its HTTP status, or 0 without a response. */
    private int sendUndecided(WriteBatch batch, String origin, int timeoutSeconds) throws InterruptedException {
        byte[] body = batch.encodeRequest();
        HttpRequest request = HttpRequest.post(origin + WriteRequest.PATH, body)
                .withHeader("authorization", "Bearer " + config.token())
                .withHeader("content-type", "application/json")
                .withHeader(Guard.HEADER, Guard.formatHeader(guards))
                .withMaxResponseBytes(MAX_RESPONSE_BYTES)
                .withTimeout(WriteRequest.computeProposalTimeout(body.length).plusSeconds(MAX_TIMEOUT_SECONDS));
        try {
            HttpResponse response = new PendingWrite(transport, origin, request)
                    .awaitResponse(Duration.ofSeconds(
                            (long) timeoutSeconds + body.length / WriteRequest.BYTES_PER_TIMEOUT_SECOND));
            recordResponse(batch, origin, response);
            return response.status();
        } catch (TimeoutException e) {
            batch.recordUnknown(String.valueOf(e.getMessage()));
            return 0;
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TransportException failure)) {
                batch.recordUnknown(e.toString());
            } else if (UNSENT_REASONS.contains(failure.getReason())) {
                batch.recordUnreachable(String.valueOf(failure.getMessage()));
            } else {
                batch.recordUnknown(String.valueOf(failure.getMessage()));
            }
            return 0;
        }
    }

    private static void recordResponse(WriteBatch batch, String origin, HttpResponse response) {
        if (response.status() == 200) {
            try {
                batch.recordResults(
                        Json.decode(response.body(), WriteResponse.class).results());
            } catch (IllegalArgumentException e) {
                batch.recordUnknown(origin + ": invalid response: " + e.getMessage());
            }
            return;
        }
        String reason = origin + ": HTTP " + response.status() + ": "
                + Ascii.truncate(response.getBodyText().strip(), MAX_QUOTED_LENGTH, "...");
        if (PERMANENT_STATUSES.contains(response.status())
                || response.getHeader(WriteResponse.NOT_PROPOSED_HEADER) != null) {
            batch.recordNotProposed(reason);
        } else {
            batch.recordUnknown(reason);
        }
    }
}
