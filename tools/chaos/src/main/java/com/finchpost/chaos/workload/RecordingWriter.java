package com.finchpost.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.checker.Value;
import com.finchpost.client.write.WriteClient;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One writer. An <i>ordered</i> writer overwrites its shops, so it resolves an unknown outcome before it continues. Any
 * other writer is tied to one origin node, whatever that node's state, and leaves unknown outcomes to the end: they then
 * apply, or not, without the help of a retry.
 */
final class RecordingWriter implements AutoCloseable {
    private static final int REPEATED_COUNT = 200;
    private static final Duration RETRY_DELAY = Duration.ofMillis(300);

    private final HistoryWriter history;
    private final Companies companies;
    private final int index;
    private final boolean ordered;
    private final RandomGenerator random;
    private final TransactionGenerator generator;
    private final WorkloadContext context;
    private final Map<String, Transaction> undecidedById = new LinkedHashMap<>();
    private final Queue<Transaction> decidedByLog = EvictingQueue.create(REPEATED_COUNT);

    /** The latest transactions, in the order in which they were first sent. */
    private final Queue<Transaction> submitted = EvictingQueue.create(REPEATED_COUNT);

    private WriteClient firstClient;
    private WriteClient retryClient;
    private long nextSequence = 1;
    private volatile Event.@Nullable Reply latestAcknowledgement;

    RecordingWriter(WorkloadContext context, AdminConfig admin, int index, RandomGenerator random) {
        history = context.history();
        companies = context.companies();
        this.index = index;
        this.random = random;
        ordered = index < Companies.ORDERED_WRITER_COUNT;
        generator = new TransactionGenerator(companies, index, random);
        this.context = context;
        openClients(admin);
    }

    /** Switches to a restored origin, which has other credentials. */
    void reconnectToOrigin(AdminConfig admin) {
        close();

        openClients(admin);
    }

    /** Treats the latest outcomes as unknown, because a restore can have lost them. Retries then keep the original order. */
    void forgetRecentOutcomes() {
        for (Transaction transaction : submitted) {
            String id = requireNonNull(transaction.id());
            if (undecidedById.remove(id) != null || decidedByLog.remove(transaction)) {
                undecidedById.put(id, transaction);
            }
        }
    }

    void writeNextBatch() throws InterruptedException {
        if (ordered && !resolveUnknownOutcomes()) {
            return;
        }
        if (!decidedByLog.isEmpty() && random.nextInt(4) == 0) {
            Transaction repeated = Iterables.get(decidedByLog, random.nextInt(decidedByLog.size()));
            long start = HistoryWriter.readTime();
            firstClient.writeTransactions(List.of(repeated)).forEach(result -> recordReply(start, result));
        }
        submitNewTransactions();
        Thread.sleep(random.nextInt(50, 500));
    }

    /** Retries each unknown outcome once, and returns whether none remains. */
    boolean resolveUnknownOutcomes() throws InterruptedException {
        if (!undecidedById.isEmpty()) {
            Thread.sleep(RETRY_DELAY);
            long start = HistoryWriter.readTime();
            for (WriteResult result : retryClient.writeTransactions(List.copyOf(undecidedById.values()))) {
                applyReply(recordReply(start, result));
            }
        }
        return undecidedById.isEmpty();
    }

    /** Returns the latest acknowledgement of a first submission. Any thread may call this method. */
    Optional<Event.Reply> findLatestAcknowledgement() {
        return Optional.ofNullable(latestAcknowledgement);
    }

    @Override
    public void close() {
        firstClient.close();
        retryClient.close();
    }

    private void openClients(AdminConfig admin) {
        List<String> origins = new ArrayList<>(admin.origins());
        Collections.rotate(origins, index);
        firstClient = createClient(admin, ordered ? origins : origins.subList(0, 1));
        retryClient = createClient(admin, origins);
    }

    /** The client assigns the ids, because only then does it report refusals that are not in the log. */
    private void submitNewTransactions() throws InterruptedException {
        String idPrefix = companies.formatTransactionId(index, nextSequence);
        List<Transaction> batch = new ArrayList<>();
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            Transaction transaction = generator.generateTransaction(nextSequence++, ordered);
            String id = WriteClient.formatId(idPrefix, batch.size());
            batch.add(transaction);
            undecidedById.put(id, transaction.withId(id));
            submitted.add(transaction.withId(id));
            transaction.operations().stream()
                    .flatMap(operation -> ReviewValues.findFacets(requireNonNullElse(operation.value(), "")).stream())
                    .forEach(history::appendEvent);
            history.appendEvent(convertTransaction(id, transaction));
        }
        long start = HistoryWriter.readTime();
        firstClient.streamTransactions(batch.iterator(), idPrefix, result -> {
            Event.Reply reply = recordReply(start, result);
            applyReply(reply);
            if (reply.outcome() == Event.Outcome.ACKNOWLEDGED) {
                latestAcknowledgement = reply;
            }
        });
    }

    private void applyReply(Event.Reply reply) {
        if (reply.outcome() != Event.Outcome.UNKNOWN) {
            Transaction transaction = requireNonNull(undecidedById.remove(reply.id()));
            if (reply.reason() == null || reply.reason().startsWith("preconditions[")) {
                decidedByLog.add(transaction);
            }
        }
    }

    private Event.Reply recordReply(long start, WriteResult result) {
        var reply = new Event.Reply(
                result.id(),
                start,
                HistoryWriter.readTime(),
                Event.Outcome.valueOf(result.outcome().name()),
                requireNonNullElse(result.version(), 0L),
                result.reason());
        history.appendEvent(reply);
        return reply;
    }

    private static Event.Write convertTransaction(String id, Transaction transaction) {
        return new Event.Write(
                id,
                HistoryWriter.readTime(),
                transaction.listPreconditions().stream()
                        .map(condition -> new Event.Condition(
                                condition.company(), condition.key(), convertValue(condition.value())))
                        .toList(),
                transaction.operations().stream()
                        .map(operation -> new Event.Operation(
                                operation.company(), operation.key(), convertValue(operation.value())))
                        .toList());
    }

    private static @Nullable Value convertValue(@Nullable String text) {
        return text == null ? null : Value.of(text.getBytes(UTF_8));
    }

    private WriteClient createClient(AdminConfig admin, List<String> origins) {
        var config = new AdminConfig(admin.format(), origins, admin.token(), admin.caCertificate());
        // The workload puts deleted keys again, which the takedown guard would refuse.
        return WriteClient.create(config, context.eventLoops(), Duration.ZERO, Set.of());
    }
}
