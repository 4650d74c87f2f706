package com.finchpost.client.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues every accepted root until a cosigned checkpoint includes it, because a forged root can precede an honest one.
 * It does nothing in a network without witnesses. Thread-safe.
 */
public final class RootAuditor {
    private static final Logger LOGGER = LoggerFactory.getLogger(RootAuditor.class);
    private static final String QUEUE_KEY = "log-queue";
    private static final String FORK_KEY = "log-fork";
    private static final int FORMAT = 1;
    private static final int MAX_QUEUE_LENGTH = 256;

    /** The delay before each attempt. Two attempts fit into 10 minutes, and a long outage adds little load. */
    private static final List<Long> DELAYS_MILLIS = LongStream.of(4, 3, 15, 60, 240, 960)
            .mapToObj(TimeUnit.MINUTES::toMillis)
            .toList();

    /** A check includes the roots that are due within this time, which are old enough to be in every mirror's log. */
    private static final long BATCH_ADVANCE_MILLIS = 180_000;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    record PendingRoot(String root, long keyEpoch, long dueMillis, int attemptCount) {}

    /** {@code trustRoots} are those of the roots' key epochs. {@code sourceUrl} answered the last lookup. */
    record StoredQueue(int format, String sourceUrl, Map<Long, String> trustRoots, List<PendingRoot> roots) {
        StoredQueue {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final ClientConfig config;
    private final LogProofFetcher fetcher;
    private final TrustStore trust;
    private final HintStore hints;
    private final DeviceClock clock;
    private final Executor executor;
    private final Consumer<ForkProof> forkListener;
    private final ReentrantLock checkLock = new ReentrantLock();

    // Guarded by this. The queue is in order of acceptance, by the root's note.
    private final SequencedMap<String, PendingRoot> queue = new LinkedHashMap<>();
    private final Map<Long, String> trustRoots = new HashMap<>();
    private String sourceUrl = "";
    private String lastNote = "";
    private @Nullable ForkProof fork;
    private CompletableFuture<Void> timer = CompletableFuture.allOf();
    private CountDownLatch checkEnded = new CountDownLatch(0);
    private boolean isClosed;

    public RootAuditor(
            ClientConfig config,
            LogProofFetcher fetcher,
            TrustStore trust,
            HintStore hints,
            DeviceClock clock,
            Executor executor,
            Consumer<ForkProof> forkListener) {
        this.config = config;
        this.fetcher = fetcher;
        this.trust = trust;
        this.hints = hints;
        this.clock = clock;
        this.executor = executor;
        this.forkListener = forkListener;
        if (config.witnesses() != null) {
            fork = hints.loadHint(FORK_KEY, ForkProof.class).orElse(null);
            hints.loadHint(QUEUE_KEY, StoredQueue.class).ifPresent(stored -> {
                sourceUrl = stored.sourceUrl();
                trustRoots.putAll(stored.trustRoots());
                stored.roots().forEach(pending -> queue.put(pending.root(), pending));
            });
        }
    }

    /** Queues {@code root}, which {@code source} has just served, and starts a check if one is due. Does not block. */
    public void recordRoot(SignedRoot root, NodeAddress source) {
        if (config.witnesses() != null) {
            enqueueRoot(root, trust.getState().trustRoot(), source.url());
        }
    }

    /** Checks every queued root now, and blocks until that has ended. */
    public RootLogStatus checkAllRoots() throws InterruptedException {
        checkRoots(Long.MAX_VALUE);
        return getStatus();
    }

    public synchronized RootLogStatus getStatus() {
        return new RootLogStatus(
                queue.size(),
                fork != null && fork.readKeyEpoch() >= trust.getSnapshot().recoveryEpoch() ? fork : null);
    }

    /** Stops the timer, and waits briefly for a running check. */
    public void awaitCheck() {
        CountDownLatch ended;
        synchronized (this) {
            isClosed = true;
            timer.cancel(false);
            ended = checkEnded;
        }
        var _ = Uninterruptibles.awaitUninterruptibly(ended, CLOSE_TIMEOUT);
    }

    private synchronized void enqueueRoot(SignedRoot root, TrustRoot trustRoot, String url) {
        sourceUrl = url;
        long keyEpoch = root.header().keyEpoch();
        if (keyEpoch == trustRoot.getKeyEpoch()) {
            trustRoots.computeIfAbsent(keyEpoch, _ -> trustRoot.getEncoded().toUtf8());
        }
        String note = root.getEncoded().toUtf8();
        if (!note.equals(lastNote) && !queue.containsKey(note) && trustRoots.containsKey(keyEpoch)) {
            lastNote = note;
            queue.put(note, new PendingRoot(note, keyEpoch, clock.readWallMillis() + DELAYS_MILLIS.getFirst(), 0));
            if (queue.size() > MAX_QUEUE_LENGTH) {
                evictRoot();
            }
            saveQueue();
        }
        scheduleCheck();
    }

    /** Keeps the oldest roots until their first attempt, because in a busy client none would otherwise become due. */
    private void evictRoot() {
        int index = queue.firstEntry().getValue().attemptCount() > 0
                ? 0
                : ThreadLocalRandom.current().nextInt(queue.size() / 2, queue.size());
        queue.remove(Iterables.get(queue.keySet(), index));
    }

    /** Starts a check if a root is due, and otherwise sets the timer. */
    private synchronized void scheduleCheck() {
        if (isClosed || queue.isEmpty() || checkEnded.getCount() > 0) {
            return;
        }
        long nowMillis = clock.readWallMillis();
        long remainingMillis = queue.values().stream()
                .mapToLong(pending -> computeRemainingMillis(pending, nowMillis))
                .min()
                .orElseThrow();
        if (remainingMillis <= 0) {
            CountDownLatch ended = new CountDownLatch(1);
            checkEnded = ended;
            executor.execute(() -> runScheduledCheck(ended));
        } else if (timer.isDone()) {
            // The cap lets a root that arrives meanwhile keep its own delay.
            timer = new CompletableFuture<Void>()
                    .orTimeout(Math.min(remainingMillis, DELAYS_MILLIS.getFirst()), TimeUnit.MILLISECONDS);
            var _ = timer.whenComplete((_, _) -> scheduleCheck());
        }
    }

    private void runScheduledCheck(CountDownLatch ended) {
        try {
            checkRoots(BATCH_ADVANCE_MILLIS);
        } catch (InterruptedException e) {
            LOGGER.debug("The check against the log ended without an outcome", e);
        } finally {
            ended.countDown();
        }
        scheduleCheck();
    }

    private void checkRoots(long advanceMillis) throws InterruptedException {
        checkLock.lockInterruptibly();
        try {
            for (Batch batch : claimBatches(advanceMillis)) {
                checkBatch(batch);
            }
        } finally {
            checkLock.unlock();
        }
    }

    /** Roots of one key epoch, for one request. */
    private record Batch(TrustRoot trustRoot, List<SignedRoot> roots, String sourceUrl, boolean isRetry) {}

    /** Counts an attempt for each root that is due within {@code advanceMillis}, and returns those. */
    private synchronized List<Batch> claimBatches(long advanceMillis) {
        long nowMillis = clock.readWallMillis();
        ListMultimap<Long, SignedRoot> rootsByEpoch = ArrayListMultimap.create();
        List<Batch> batches = new ArrayList<>();
        boolean isRetry = false;
        try {
            for (PendingRoot pending : List.copyOf(queue.values())) {
                long remainingMillis = computeRemainingMillis(pending, nowMillis);
                if (pending.keyEpoch() < trust.getSnapshot().recoveryEpoch()) {
                    queue.remove(pending.root());
                } else if (remainingMillis <= advanceMillis) {
                    rootsByEpoch.put(
                            pending.keyEpoch(), SignedRoot.decode(pending.root().getBytes(UTF_8)));
                    isRetry |= pending.attemptCount() > 0;
                    if (remainingMillis <= BATCH_ADVANCE_MILLIS) {
                        postponeRoot(pending, nowMillis);
                    }
                }
            }
            for (long keyEpoch : rootsByEpoch.keySet()) {
                TrustRoot trustRoot = TrustRoot.decodePartiallySigned(
                        trustRoots.getOrDefault(keyEpoch, "").getBytes(UTF_8));
                for (List<SignedRoot> roots : Lists.partition(rootsByEpoch.get(keyEpoch), LogQuery.MAX_ITEM_COUNT)) {
                    batches.add(new Batch(trustRoot, roots, sourceUrl, isRetry));
                }
            }
        } catch (VerificationException e) {
            LOGGER.warn("Discarding the damaged queue of unchecked roots: {}", e.getMessage());
            queue.clear();
        }
        saveQueue();
        return batches;
    }

    private void postponeRoot(PendingRoot pending, long nowMillis) {
        int attemptCount = pending.attemptCount() + 1;
        if (attemptCount < DELAYS_MILLIS.size()) {
            queue.put(
                    pending.root(),
                    new PendingRoot(
                            pending.root(),
                            pending.keyEpoch(),
                            nowMillis + DELAYS_MILLIS.get(attemptCount),
                            attemptCount));
        } else {
            queue.remove(pending.root());
        }
    }

    private void checkBatch(Batch batch) throws InterruptedException {
        // The origin's load must not depend on the number of clients.
        boolean isFromOrigin =
                config.origins().stream().anyMatch(origin -> origin.url().equals(batch.sourceUrl()));
        List<String> urls = new ArrayList<>(fetcher.selectOtherNodes(batch.sourceUrl()));
        if (!isFromOrigin) {
            // A source that stalls for CLOSE_TIMEOUT would otherwise use up every attempt of a short-lived process.
            urls.add(batch.isRetry() ? urls.size() : 0, batch.sourceUrl());
        }
        for (String url : urls) {
            LogProof proof =
                    fetcher.fetchProof(url, batch.trustRoot(), batch.roots()).orElse(null);
            if (proof == null) {
                continue;
            }
            Optional<ForkProof> evidence = LogProofFetcher.findFork(batch.trustRoot(), batch.roots(), proof);
            if (evidence.isPresent()) {
                removeRoots(batch.roots());
                recordFork(evidence.get());
                return;
            }
            List<SignedRoot> logged =
                    batch.roots().stream().filter(proof::containsRoot).toList();
            boolean hasQuorum = requireNonNull(config.witnesses()).hasQuorum(proof.checkpoint());
            if (hasQuorum) {
                removeRoots(logged);
            }
            // While the witnesses are down, a second node's agreement ends the attempt.
            if (logged.size() == batch.roots().size() && (hasQuorum || !url.equals(batch.sourceUrl()))) {
                return;
            }
        }
    }

    private synchronized void removeRoots(List<SignedRoot> roots) {
        roots.forEach(root -> queue.remove(root.getEncoded().toUtf8()));
        saveQueue();
    }

    private void recordFork(ForkProof evidence) {
        synchronized (this) {
            if (getStatus().fork() != null) {
                return;
            }
            fork = evidence;
            hints.saveHint(FORK_KEY, evidence);
        }
        LOGGER.error("An accepted root of key epoch {} conflicts with the public log", evidence.readKeyEpoch());
        forkListener.accept(evidence);
    }

    private void saveQueue() {
        Set<Long> keyEpochs = queue.values().stream().map(PendingRoot::keyEpoch).collect(Collectors.toSet());
        trustRoots.keySet().retainAll(keyEpochs);
        hints.saveHint(
                QUEUE_KEY, new StoredQueue(FORMAT, sourceUrl, Map.copyOf(trustRoots), List.copyOf(queue.values())));
    }

    /** A clock that was set back makes the root due. */
    private static long computeRemainingMillis(PendingRoot pending, long nowMillis) {
        long remainingMillis = pending.dueMillis() - nowMillis;
        return remainingMillis > DELAYS_MILLIS.get(Math.clamp(pending.attemptCount(), 0, DELAYS_MILLIS.size() - 1))
                ? 0
                : remainingMillis;
    }
}
