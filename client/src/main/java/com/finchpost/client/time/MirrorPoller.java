package com.finchpost.client.time;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the roots and {@code Date} headers of other operators' mirrors, so that the fallback does not depend on the
 * answering node alone. Concurrent answers share a poll. Thread-safe.
 */
final class MirrorPoller {
    /** The slew allowance of a header is 3.3 s at this age. */
    private static final long MAX_POLL_AGE_MILLIS = 30_000;

    private static final int FIRST_MIRROR_COUNT = 4;
    private static final int MAX_MIRROR_COUNT = 12;
    private static final int MAX_QUORUM_SIZE = 3;
    private static final long HEDGE_DELAY_MILLIS = 1_000;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

    /** Receives each polled root, unverified. */
    interface RootObserver {
        void observeRoot(SignedRoot root) throws VerificationException;
    }

    private final NodeFetcher fetcher;
    private final Supplier<NodeDirectory> directorySupplier;
    private final DeviceClock clock;
    private final Executor executor;
    private final RootObserver observer;

    // Guarded by this.
    private @Nullable Poll lastPoll;

    MirrorPoller(
            NodeFetcher fetcher,
            Supplier<NodeDirectory> directorySupplier,
            DeviceClock clock,
            Executor executor,
            RootObserver observer) {
        this.fetcher = fetcher;
        this.directorySupplier = directorySupplier;
        this.clock = clock;
        this.executor = executor;
        this.observer = observer;
    }

    /**
     * Returns one recent header per operator, among them {@code date} for the operator of {@code source}.
     *
     * @param preferredUrls the nodes to ask first, because they may still be connected
     * @param isTied whether the quorum's headers decide nothing, so that the pending responses are awaited too
     */
    List<ServerDate> collectDates(
            NodeAddress source,
            @Nullable ServerDate date,
            Set<String> preferredUrls,
            Predicate<List<ServerDate>> isTied)
            throws InterruptedException {
        NodeDirectory directory = directorySupplier.get();
        Poll poll = joinPoll(directory, source, preferredUrls);
        if (date != null) {
            poll.datesByOperator.put(getOperator(directory, source), date);
        }
        poll.ended.await();
        List<ServerDate> dates = List.copyOf(poll.datesByOperator.values());
        if (!isTied.test(dates)) {
            return dates;
        }
        poll.drained.await();
        return List.copyOf(poll.datesByOperator.values());
    }

    private synchronized Poll joinPoll(NodeDirectory directory, NodeAddress source, Set<String> preferredUrls) {
        ClockReading now = ClockReading.of(clock);
        Poll poll = lastPoll;
        if (poll == null
                || now.hasDivergedSince(poll.started)
                || now.measureMillisSince(poll.started) > MAX_POLL_AGE_MILLIS) {
            poll = new Poll(now, directory, selectMirrors(directory, source, preferredUrls));
            executor.execute(poll);
            lastPoll = poll;
        }
        return poll;
    }

    private static List<NodeAddress> selectMirrors(
            NodeDirectory directory, NodeAddress source, Set<String> preferredUrls) {
        List<NodeAddress> mirrors = new ArrayList<>(directory.getMirrors());
        mirrors.removeIf(mirror -> directory.getInactiveUrls().contains(mirror.url()));
        Collections.shuffle(mirrors);
        mirrors.sort(Comparator.comparing(mirror -> !preferredUrls.contains(mirror.url())));
        Set<String> operators = new HashSet<>(Set.of(getOperator(directory, source)));
        return mirrors.stream()
                .filter(mirror -> operators.add(getOperator(directory, mirror)))
                .limit(MAX_MIRROR_COUNT)
                .toList();
    }

    private static String getOperator(NodeDirectory directory, NodeAddress node) {
        return directory.getOperatorsByUrl().getOrDefault(node.url(), node.url());
    }

    /** Ends when a quorum has responded, every request has ended, or on timeout. Later responses still count. */
    private final class Poll implements Runnable {
        private final ClockReading started;
        private final NodeDirectory directory;
        private final List<NodeAddress> mirrors;
        private final Map<String, ServerDate> datesByOperator = new ConcurrentHashMap<>();
        private final AtomicInteger dateCount = new AtomicInteger();
        private final AtomicInteger endedCount = new AtomicInteger();
        private final Semaphore endedRequests = new Semaphore(0);
        private final CountDownLatch ended;

        /** Opens when no request is pending, or on timeout. */
        private final CountDownLatch drained = new CountDownLatch(1);

        Poll(ClockReading started, NodeDirectory directory, List<NodeAddress> mirrors) {
            this.started = started;
            this.directory = directory;
            this.mirrors = mirrors;
            ended = new CountDownLatch(mirrors.isEmpty() ? 0 : 1);
        }

        @Override
        public void run() {
            long deadlineNanos = System.nanoTime() + POLL_TIMEOUT.toNanos();
            try {
                int requestCount = Math.min(FIRST_MIRROR_COUNT, mirrors.size());
                Iterables.limit(mirrors, FIRST_MIRROR_COUNT).forEach(this::startRequest);
                if (!ended.await(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS)) {
                    requestCount = mirrors.size();
                    Iterables.skip(mirrors, FIRST_MIRROR_COUNT).forEach(this::startRequest);
                    var _ = ended.await(POLL_TIMEOUT.toMillis() - HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                }
                ended.countDown();
                var _ = endedRequests.tryAcquire(requestCount, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                ended.countDown();
                drained.countDown();
            }
        }

        private void startRequest(NodeAddress mirror) {
            executor.execute(() -> {
                try {
                    askMirror(mirror);
                } catch (AttemptException | VerificationException _) {
                    // The header counts even if the root is missing, invalid or of another key epoch.
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                }
                endedRequests.release();
                int quorumSize = Math.min(MAX_QUORUM_SIZE, mirrors.size() / 2 + 1);
                if (endedCount.incrementAndGet() == mirrors.size() || dateCount.get() >= quorumSize) {
                    ended.countDown();
                }
            });
        }

        private void askMirror(NodeAddress mirror)
                throws AttemptException, VerificationException, InterruptedException {
            ClockReading sent = ClockReading.of(clock);
            HttpResponse response = fetcher.sendRequest(HttpRequest.get(mirror.url() + ReadPaths.ROOT)
                    .withMaxResponseBytes(SignedNote.MAX_BYTES)
                    .withTimeout(POLL_TIMEOUT));
            ServerDate date = ServerDate.parseHeader(response.getHeader("date"), sent, ClockReading.of(clock));
            try {
                observer.observeRoot(SignedRoot.decode(NodeFetcher.requireBody(response)));
            } finally {
                if (date != null) {
                    datesByOperator.put(getOperator(directory, mirror), date);
                    dateCount.incrementAndGet();
                }
            }
        }
    }
}
