package com.finchpost.mirror.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.OriginFallback;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.Service;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reserves nodes for repair steps, and tells an {@link OriginFallback} when mirrors make progress. Thread-safe. */
final class RepairSources {
    static final int PREFERRED_HOLDER_COUNT = 4;

    /** The verified bytes that count as progress. Small steps also succeed while a large bucket is unavailable. */
    private static final int MIN_PROGRESS_BYTES = 256 * 1024;

    // A step that takes longer than this latency plus its bytes at this rate marks its holder as slow, for that
    // duration.
    private static final Duration MAX_STEP_LATENCY = Duration.ofSeconds(3);
    private static final int MIN_BYTES_PER_SECOND = 256 * 1024;
    private static final Duration SLOW_HOLDER_DURATION = Duration.ofMinutes(1);

    private final HolderTable holders;
    private final Map<String, Long> slowExpiryNanosByUrl = new ConcurrentHashMap<>();
    private final OriginFallback fallback;
    private final AtomicLong bytesSinceProgress = new AtomicLong();
    private final AtomicInteger originStepCount = new AtomicInteger();

    RepairSources(HolderTable holders) {
        this.holders = holders;
        fallback = new OriginFallback(holders.getScheduler(), Service.REPAIR);
    }

    OriginFallback getFallback() {
        return fallback;
    }

    /** Returns the healthy ready holders of {@code shard}, busy ones included, and widens the search if there is none. */
    HolderTable.Selection selectReadyHolders(int shard) {
        HolderTable.Selection ready = holders.selectHolders(shard, PREFERRED_HOLDER_COUNT, Peer::isHealthy);
        if (fallback.isDue() || (ready.usable().isEmpty() && ready.unprobed().isEmpty())) {
            holders.moveSearchWindow(shard);
        }
        return ready;
    }

    /** Reserves a holder of {@code ready} or, if all of them are busy, one of the next that have not been slow. */
    @Nullable
    RepairSource acquireReadyHolder(int shard, HolderTable.Selection ready) {
        long startNanos = holders.getScheduler().getNowNanos();
        RepairSource source = acquireRandom(ready.usable());
        if (source == null && ready.usable().size() == PREFERRED_HOLDER_COUNT) {
            slowExpiryNanosByUrl.values().removeIf(expiryNanos -> expiryNanos - startNanos <= 0);
            HolderTable.Selection further = holders.selectHolders(
                    shard,
                    2 * PREFERRED_HOLDER_COUNT,
                    holder -> holder.isHealthy() && !slowExpiryNanosByUrl.containsKey(holder.getUrl()));
            source = acquireRandom(further.usable());
            if (further.usable().isEmpty() && further.unprobed().isEmpty()) {
                holders.moveSearchWindow(shard);
            }
        }
        if (source == null) {
            return null;
        }
        String url = source.url();
        return addListener(source, result -> {
            recordSpeed(url, startNanos, result);
            recordProgress(result);
        });
    }

    private void recordSpeed(String url, long startNanos, RepairSource.StepResult result) {
        long nowNanos = holders.getScheduler().getNowNanos();
        long expectedNanos = MAX_STEP_LATENCY.toNanos() + SECONDS.toNanos(result.byteCount()) / MIN_BYTES_PER_SECOND;
        if (nowNanos - startNanos > expectedNanos) {
            slowExpiryNanosByUrl.put(url, nowNanos + SLOW_HOLDER_DURATION.toNanos());
        }
    }

    /** Reserves a holder that may lack many buckets. Its steps count as progress only if {@code listener} reports them. */
    @Nullable
    RepairSource acquireUnreadyHolder(List<Peer> candidates, BiConsumer<String, RepairSource.StepResult> listener) {
        RepairSource source = acquireRandom(candidates);
        return source == null
                ? null
                : new RepairSource(
                        source.url(),
                        /* partial= */ true,
                        result -> {
                            // The holder has not claimed to be ready, so lacking one shard's buckets does not delay the
                            // other shards.
                            source.release()
                                    .accept(
                                            result.outcome() == PeerOutcome.UNAVAILABLE
                                                    ? new RepairSource.StepResult(PeerOutcome.VERIFIED, 0, "")
                                                    : result);
                            listener.accept(source.url(), result);
                        });
    }

    /** Reserves a shield or else the nearest origin node, unless origin nodes run {@code maxStepCount} steps. One thread calls it. */
    @Nullable
    RepairSource acquireOrigin(int maxStepCount) {
        RepairSource shield = acquireLeastLoaded(holders.listReadyShields(Service.REPAIR));
        if (shield != null) {
            return addListener(shield, this::recordProgress);
        }
        RepairSource source =
                originStepCount.get() < maxStepCount ? acquireLeastLoaded(holders.listReadyOrigins()) : null;
        originStepCount.addAndGet(source == null ? 0 : 1);
        return addListener(source, _ -> originStepCount.decrementAndGet());
    }

    /** Leaves half of the steps to mirrors, whose progress ends the fallback. */
    @Nullable
    RepairSource acquireFallbackOrigin() {
        return acquireOrigin(RepairRunner.BASE_PARALLEL_STEPS / 2);
    }

    void recordProgress(RepairSource.StepResult result) {
        if (result.outcome() == PeerOutcome.VERIFIED
                && bytesSinceProgress.addAndGet(result.byteCount()) >= MIN_PROGRESS_BYTES) {
            bytesSinceProgress.set(0);
            fallback.resetWait();
        }
    }

    private static @Nullable RepairSource addListener(
            @Nullable RepairSource source, Consumer<RepairSource.StepResult> listener) {
        return source == null
                ? null
                : new RepairSource(source.url(), source.release().andThen(listener));
    }

    private static @Nullable RepairSource acquireRandom(List<Peer> candidates) {
        List<Peer> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled);
        return acquireLeastLoaded(shuffled);
    }

    /** Reserves the first of the {@code candidates} that run the fewest steps. */
    private static @Nullable RepairSource acquireLeastLoaded(List<Peer> candidates) {
        for (int maxStepCount = 1; maxStepCount <= RepairRunner.MAX_PARALLEL_STEPS; maxStepCount++) {
            for (Peer peer : candidates) {
                RepairSource source = peer.tryAcquireForRepair(maxStepCount);
                if (source != null) {
                    return source;
                }
            }
        }
        return null;
    }
}
