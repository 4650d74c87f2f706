package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.Holder;
import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the repair sources of one shard, or of the top tree and directory: ready mirrors, and the origin only while
 * there is none. Thread-safe.
 *
 * <p>When no mirror has the data, all holders would ask the origin at once. Instead they ask in waves, by a rank that
 * each computes from the directory. A wave lasts about as long as the transfer, so later waves find a ready mirror.
 */
final class SourceSelector {
    private static final int WAVE_SIZE = 2;

    /** Bounds the delay when the mirrors of earlier waves are dead or dishonest. */
    private static final int MAX_WAVE_INDEX = 8;

    /** Long enough for probes to notice that the previous wave has finished. */
    private static final Duration MIN_WAVE_DURATION = Duration.ofSeconds(2);

    /** Exceeds a first penalty, so mirrors that have the data but timed out are retried before the origin is asked. */
    private static final Duration MIRROR_RETRY_PERIOD = Duration.ofSeconds(8);

    private final HolderTable holders;
    private volatile boolean mirrorWasUsable;

    /** Since when no mirror has been usable; null after a mirror supplied data. */
    private volatile @Nullable Long noSourceSinceNanos;

    SourceSelector(HolderTable holders) {
        this.holders = holders;
    }

    /** Reserves a source for {@code shard} of the holder table. {@code transferTime} estimates the whole repair. */
    @Nullable
    RepairSource acquireSource(int shard, Duration transferTime) {
        HolderTable.Selection selection =
                holders.selectHolders(shard, RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair);
        if (!selection.usable().isEmpty()) {
            mirrorWasUsable = true;
            RepairSource source = acquireLeastLoaded(selection.usable());
            if (source == null) {
                source = acquireLeastLoaded(
                        holders.selectHolders(shard, 2 * RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair)
                                .usable());
            }
            return source == null
                    ? null
                    : new RepairSource(source.url(), source.release().andThen(outcome -> {
                        if (outcome == PeerOutcome.VERIFIED) {
                            resetWave();
                        }
                    }));
        }
        if (selection.unprobed().isEmpty()) {
            holders.moveSearchWindow(shard);
        } else if (noSourceSinceNanos == null) {
            return null;
        }
        long sinceNanos = Objects.requireNonNullElse(noSourceSinceNanos, System.nanoTime());
        noSourceSinceNanos = sinceNanos;
        int waveIndex = Math.min(holders.getSeedingRank(shard) / WAVE_SIZE, MAX_WAVE_INDEX);
        // A mirror cannot answer at all without the top tree, so that waits only as long as its size requires.
        Duration waveDuration = shard == HolderTable.ANY_SHARD ? transferTime : transferTime.plus(MIN_WAVE_DURATION);
        Duration delay = waveDuration
                .multipliedBy(waveIndex)
                .plus(mirrorWasUsable && shard != HolderTable.ANY_SHARD ? MIRROR_RETRY_PERIOD : Duration.ZERO);
        return System.nanoTime() - sinceNanos < delay.toNanos() ? null : acquireLeastLoaded(holders.listReadyOrigins());
    }

    /** Makes the next use of the origin wait for its wave again. */
    void resetWave() {
        noSourceSinceNanos = null;
    }

    private static @Nullable RepairSource acquireLeastLoaded(List<Holder> candidates) {
        // A second step on one source keeps its uplink busy while the first is being applied.
        for (int maxStepCount = 1; maxStepCount <= 2; maxStepCount++) {
            int offset = ThreadLocalRandom.current().nextInt(RepairRunner.MAX_PARALLEL_STEPS);
            for (int index = 0; index < candidates.size(); index++) {
                RepairSource source =
                        candidates.get((index + offset) % candidates.size()).tryAcquireForRepair(maxStepCount);
                if (source != null) {
                    return source;
                }
            }
        }
        return null;
    }
}
