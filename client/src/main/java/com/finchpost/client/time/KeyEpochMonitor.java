package com.finchpost.client.time;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks origin nodes and a second mirror for their key epoch, each on a stored timer. They come from the configuration,
 * because whoever has stolen the online key also signs the directory and the time. The checks of one period ask a majority of
 * the origin nodes in turn, because the thief can run any number of mirrors, and a minority can have missed the recovery. Thread-safe.
 */
public final class KeyEpochMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyEpochMonitor.class);

    /** Not the key of release 0.5.0, whose processes record a mirror's root as a success. */
    private static final String KEY = "key-epoch-timer";

    private static final String MIRROR_KEY = "key-epoch-mirror-timer";
    private static final int FORMAT = 1;
    private static final long MIN_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final long MAX_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    /** The number of clients grows with the number of mirrors, so this keeps the origin's request rate constant. */
    private static final long ORIGIN_INTERVAL_MILLIS_PER_MIRROR = 3_000;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    /** Covers a hedged request for the root, and the request for the trust chain that follows it. */
    private static final Duration CHECK_TIMEOUT = HEDGE_DELAY.plus(REQUEST_TIMEOUT.multipliedBy(2));

    /**
     * @param timestampMillis the proven time at the check
     * @param intervalMillis the time until the next check
     */
    record StoredCheck(
            int format,
            StoredReading checkedAt,
            long timestampMillis,
            long intervalMillis,
            boolean hasSucceeded,
            int nextOriginIndex) {
        StoredCheck {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private record Check(ClockReading checkedAt, long timestampMillis, long intervalMillis, boolean hasSucceeded) {
        /**
         * A wall clock that was set back to before the check ends the interval. A smaller set-back shows as a difference
         * from the proven time. Either sign counts as elapsed, because a thief can also sign a time that stands still.
         */
        long computeOverdueMillis(ClockReading now, long nowTimestampMillis) {
            if (now.wallMillis() < checkedAt.wallMillis()) {
                return Long.MAX_VALUE;
            }
            long elapsedMillis = now.measureMillisSince(checkedAt);
            long differenceMillis = Math.abs(nowTimestampMillis - timestampMillis - elapsedMillis);
            return LongMath.saturatedAdd(
                    differenceMillis, elapsedMillis - Math.min(intervalMillis, MAX_INTERVAL_MILLIS));
        }
    }

    /**
     * @param nodeCount the number of origin nodes whose request is due
     * @param intervalMillis the time until the next request
     */
    private record CheckPlan(int quorumSize, int nodeCount, long intervalMillis) {}

    private final ClientConfig config;
    private final NodeFetcher fetcher;
    private final TrustStore trust;
    private final HintStore hints;
    private final DeviceClock clock;
    private final Executor executor;
    private final Supplier<RandomGenerator> random;
    private volatile @Nullable Check lastCheck;
    private volatile @Nullable Check lastMirrorCheck;
    private volatile int nextOriginIndex;
    private volatile boolean isClosed;
    private volatile CountDownLatch checkEnded = new CountDownLatch(0);

    public KeyEpochMonitor(
            ClientConfig config,
            NodeFetcher fetcher,
            TrustStore trust,
            HintStore hints,
            DeviceClock clock,
            Executor executor,
            Supplier<RandomGenerator> random) {
        this.config = config;
        this.fetcher = fetcher;
        this.trust = trust;
        this.hints = hints;
        this.clock = clock;
        this.executor = executor;
        this.random = random;
        Optional<StoredCheck> stored = hints.loadHint(KEY, StoredCheck.class);
        lastCheck = stored.map(this::restoreCheck).orElse(null);
        nextOriginIndex = stored.map(StoredCheck::nextOriginIndex)
                .orElseGet(() -> random.get().nextInt(1 << 30));
        lastMirrorCheck = hints.loadHint(MIRROR_KEY, StoredCheck.class)
                .map(this::restoreCheck)
                .orElse(null);
    }

    /** Starts a check if one is due. {@code source} has just answered a lookup, and is not asked. Does not block. */
    public synchronized void checkIfDue(NodeAddress source, LongSupplier provenTimeMillis) {
        if (checkEnded.getCount() > 0) {
            return;
        }
        boolean includesOrigin = isDue(lastCheck, provenTimeMillis);
        if (includesOrigin || isDue(lastMirrorCheck, provenTimeMillis)) {
            startCheck(source, provenTimeMillis, includesOrigin);
        }
    }

    /** Lets a closing client complete its check. Later outcomes are not stored, because cancellation causes them. */
    public void awaitCheck() {
        var _ = Uninterruptibles.awaitUninterruptibly(checkEnded, CHECK_TIMEOUT);
        isClosed = true;
    }

    private boolean isDue(@Nullable Check last, LongSupplier provenTimeMillis) {
        return last == null || last.computeOverdueMillis(ClockReading.of(clock), provenTimeMillis.getAsLong()) >= 0;
    }

    private void startCheck(NodeAddress source, LongSupplier provenTimeMillis, boolean includesOrigin) {
        CountDownLatch ended = new CountDownLatch(1);
        executor.execute(() -> {
            try {
                runCheck(source, provenTimeMillis, includesOrigin);
            } catch (InterruptedException | RejectedExecutionException e) {
                LOGGER.debug("The key-epoch check ended without an outcome", e);
            } finally {
                ended.countDown();
            }
        });
        checkEnded = ended;
    }

    private void runCheck(NodeAddress source, LongSupplier provenTimeMillis, boolean includesOrigin)
            throws InterruptedException {
        lastMirrorCheck = saveCheck(MIRROR_KEY, provenTimeMillis.getAsLong(), MIN_INTERVAL_MILLIS, true);
        if (config.origins().size() == 1
                && config.origins().stream().anyMatch(origin -> origin.url().equals(source.url()))) {
            recordCheck(true, provenTimeMillis.getAsLong(), planCheck(provenTimeMillis));
            return;
        }
        List<NodeAddress> mirrors = selectMirrors(source);
        List<CompletableFuture<Boolean>> mirrorRequests =
                startRequests(mirrors.stream().limit(1));
        Runnable askSecondMirror = () ->
                mirrorRequests.addAll(startRequests(mirrors.stream().skip(1).limit(1)));
        if (includesOrigin) {
            askOrigins(provenTimeMillis, askSecondMirror);
        } else if (!awaitSuccess(mirrorRequests, 1, HEDGE_DELAY)) {
            askSecondMirror.run();
        }
        Check originCheck = includesOrigin ? lastCheck : null;
        // Every mirror is awaited, because the first to respond may be the thief's.
        var _ = awaitSuccess(
                mirrorRequests,
                mirrorRequests.size(),
                originCheck != null && originCheck.hasSucceeded() ? HEDGE_DELAY : CHECK_TIMEOUT);
    }

    private void askOrigins(LongSupplier provenTimeMillis, Runnable onHedge) throws InterruptedException {
        List<NodeAddress> origins = new ArrayList<>(config.origins());
        CheckPlan plan = planCheck(provenTimeMillis);
        int firstIndex = nextOriginIndex;
        Collections.rotate(origins, -firstIndex);
        nextOriginIndex = firstIndex + plan.nodeCount();
        List<CompletableFuture<Boolean>> requests =
                startRequests(origins.stream().limit(plan.nodeCount()));
        if (!awaitSuccess(requests, plan.nodeCount(), HEDGE_DELAY)) {
            // Recorded now, so that a process that exits before the timeouts also backs off.
            recordCheck(false, provenTimeMillis.getAsLong(), plan);
            onHedge.run();
            requests.addAll(startRequests(origins.stream().skip(plan.nodeCount())));
            if (!awaitSuccess(requests, plan.quorumSize(), CHECK_TIMEOUT)) {
                return;
            }
        }
        recordCheck(true, provenTimeMillis.getAsLong(), plan);
    }

    /** Spreads the requests of a period, one per node of a majority, evenly over it. */
    private CheckPlan planCheck(LongSupplier provenTimeMillis) {
        int quorumSize = config.origins().size() / 2 + 1;
        long periodMillis = clampInterval(
                ORIGIN_INTERVAL_MILLIS_PER_MIRROR * config.mirrors().size());
        long spacingMillis = periodMillis / quorumSize;
        if (spacingMillis < MIN_INTERVAL_MILLIS) {
            return new CheckPlan(quorumSize, quorumSize, periodMillis);
        }
        Check last = lastCheck;
        long overdueMillis = last != null && last.hasSucceeded()
                ? last.computeOverdueMillis(ClockReading.of(clock), provenTimeMillis.getAsLong())
                : Long.MAX_VALUE;
        int nodeCount = 1 + Math.clamp(overdueMillis / spacingMillis, 0, quorumSize - 1);
        return new CheckPlan(
                quorumSize,
                nodeCount,
                nodeCount == quorumSize ? spacingMillis : nodeCount * spacingMillis - overdueMillis);
    }

    private static long clampInterval(long intervalMillis) {
        return Math.clamp(intervalMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    }

    /** The interval doubles with each failure, so that an outage does not multiply the origin's load. */
    private void recordCheck(boolean hasSucceeded, long timestampMillis, CheckPlan plan) {
        Check last = lastCheck;
        long retryMillis = last == null || last.hasSucceeded() ? 0 : 2 * last.intervalMillis();
        long intervalMillis = hasSucceeded ? plan.intervalMillis() : clampInterval(retryMillis);
        lastCheck = saveCheck(KEY, timestampMillis, intervalMillis, hasSucceeded);
    }

    private Check saveCheck(String key, long timestampMillis, long intervalMillis, boolean hasSucceeded) {
        ClockReading now = ClockReading.of(clock);
        if (!isClosed) {
            StoredReading reading = StoredReading.of(now, clock);
            hints.saveHint(
                    key,
                    new StoredCheck(FORMAT, reading, timestampMillis, intervalMillis, hasSucceeded, nextOriginIndex));
        }
        return new Check(now, timestampMillis, intervalMillis, hasSucceeded);
    }

    private Check restoreCheck(StoredCheck stored) {
        return new Check(
                stored.checkedAt().restoreReading(clock),
                stored.timestampMillis(),
                stored.intervalMillis(),
                stored.hasSucceeded());
    }

    /** A mirror reveals the recovery between the origin's checks, or if no honest origin node is reachable. */
    private List<NodeAddress> selectMirrors(NodeAddress source) {
        List<NodeAddress> others = new ArrayList<>(config.mirrors());
        others.removeIf(node -> node.url().equals(source.url()));
        Collections.shuffle(others, random.get());
        if (lastCheck == null) {
            // A new client has just raced random mirrors, and the losers need no further handshake.
            others.stream()
                    .filter(fetcher::isConnected)
                    .findFirst()
                    .ifPresent(node -> Collections.swap(others, 0, others.indexOf(node)));
        }
        return others;
    }

    private List<CompletableFuture<Boolean>> startRequests(Stream<NodeAddress> nodes) {
        return nodes.map(node -> CompletableFuture.supplyAsync(() -> tryAdoptKeyEpoch(node), executor))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns true once {@code requiredCount} requests succeed, or false when all have ended or {@code timeout} has passed. */
    private static boolean awaitSuccess(List<CompletableFuture<Boolean>> requests, int requiredCount, Duration timeout)
            throws InterruptedException {
        BlockingQueue<Boolean> outcomes = new LinkedBlockingQueue<>();
        for (CompletableFuture<Boolean> request : requests) {
            var _ = request.exceptionally(_ -> false).thenAccept(outcomes::add);
        }
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        int successCount = 0;
        for (int count = 0; count < requests.size(); count++) {
            if (Boolean.TRUE.equals(outcomes.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
                    && ++successCount == requiredCount) {
                return true;
            }
        }
        return false;
    }

    private boolean tryAdoptKeyEpoch(NodeAddress node) {
        long previousEpoch = trust.getSnapshot().getKeyEpoch();
        try {
            fetcher.adoptServedKeyEpoch(node, REQUEST_TIMEOUT);
            if (trust.getSnapshot().getKeyEpoch() > previousEpoch) {
                trust.saveState();
            }
            return true;
        } catch (AttemptException | IOException | InterruptedException e) {
            LOGGER.debug("No key epoch from {}: {}", node.id(), e.getMessage());
            return false;
        }
    }
}
