package com.finchpost.client.time;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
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
 * The key-epoch check without a shield. It asks origin nodes and a second mirror, each on a stored timer. They come from the configuration,
 * because whoever has stolen the online key also signs the directory and the time. The checks of one period ask a majority of
 * the origin nodes in turn, because the thief can run any number of mirrors, and a minority can have missed the recovery. Thread-safe.
 */
public final class OriginCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(OriginCheck.class);

    private static final String KEY = "key-epoch-timer";

    private static final String MIRROR_KEY = "key-epoch-mirror-timer";
    private static final int FORMAT = 1;
    static final long MIN_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final long MAX_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    /** The number of clients grows with the number of mirrors, so this keeps the origin's request rate constant. */
    private static final long ORIGIN_INTERVAL_MILLIS_PER_MIRROR = 3_000;

    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    /** Covers a hedged request for the root, and the request for the trust chain that follows it. */
    static final Duration CHECK_TIMEOUT = HEDGE_DELAY.plus(REQUEST_TIMEOUT.multipliedBy(2));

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
        long computeOverdueMillis(ClockReading now, long nowTimestampMillis) {
            return new CheckTimer(checkedAt, timestampMillis)
                    .computeOverdueMillis(Math.min(intervalMillis, MAX_INTERVAL_MILLIS), now, nowTimestampMillis);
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

    public OriginCheck(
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

    public boolean isDue(LongSupplier provenTimeMillis) {
        return isDue(lastCheck, provenTimeMillis) || isDue(lastMirrorCheck, provenTimeMillis);
    }

    void discardLaterOutcomes() {
        isClosed = true;
    }

    private boolean isDue(@Nullable Check last, LongSupplier provenTimeMillis) {
        return last == null || last.computeOverdueMillis(ClockReading.of(clock), provenTimeMillis.getAsLong()) >= 0;
    }

    /** Blocks until the check has ended. {@code source} has just answered a lookup, and is not asked. */
    public void runCheck(NodeAddress source, LongSupplier provenTimeMillis) throws InterruptedException {
        boolean includesOrigin = isDue(lastCheck, provenTimeMillis);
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
    static boolean awaitSuccess(List<CompletableFuture<Boolean>> requests, int requiredCount, Duration timeout)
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

    /** Stores the key epoch of the root that {@code node} serves at {@code path}, or throws if it is not authentic. */
    void adoptKeyEpoch(NodeAddress node, String path, boolean closesConnection)
            throws AttemptException, IOException, InterruptedException {
        long previousEpoch = trust.getSnapshot().getKeyEpoch();
        fetcher.adoptServedKeyEpoch(node, path, closesConnection, REQUEST_TIMEOUT);
        if (trust.getSnapshot().getKeyEpoch() > previousEpoch) {
            trust.saveState();
        }
    }

    private boolean tryAdoptKeyEpoch(NodeAddress node) {
        try {
            adoptKeyEpoch(node, ReadPaths.ROOT, false);
            return true;
        } catch (AttemptException | IOException | InterruptedException e) {
            LOGGER.debug("No key epoch from {}: {}", node.id(), e.getMessage());
            return false;
        }
    }
}
