package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.Holder;
import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sources of one resynchronisation's top tree and directory. Used by one thread.
 *
 * <p>Only a complete top tree can be passed on, and a mirror without a directory has no rank. So while no known mirror
 * has the tree, each waits a random time before it asks the origin, drawn so that the number who have asked doubles
 * with each transfer time. Most find a finished mirror first.
 */
final class TopTreeSources implements RepairSource.Selector {
    /** One bucket's share of the top tree at 40 Mbit/s. */
    private static final Duration BUCKET_TRANSFER_TIME = Duration.ofNanos(8000);

    /** With about 20 reachable seeds, one mirror in 60 asks the origin during the first transfer time. */
    private static final int RANKS_PER_WAITING_MIRROR = 3;

    /** After this many failed steps in a row, with mirrors that claim to have the tree, the origin comes first. */
    private static final int MAX_CONSECUTIVE_FAILURES = 5;

    private final HolderTable holders;
    private final long transferNanos;
    private final double rankFraction = ThreadLocalRandom.current().nextDouble();
    private final long startNanos = System.nanoTime();
    private final AtomicInteger consecutiveFailureCount = new AtomicInteger();
    private boolean originAllowed;

    TopTreeSources(HolderTable holders, int bucketBits) {
        this.holders = holders;
        transferNanos = BUCKET_TRANSFER_TIME.toNanos() << bucketBits;
    }

    @Override
    public @Nullable RepairSource acquireSource() {
        HolderTable.Selection ready =
                holders.selectHolders(HolderTable.ANY_SHARD, RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair);
        if (ready.usable().isEmpty() && ready.unprobed().isEmpty()) {
            holders.moveSearchWindow(HolderTable.ANY_SHARD);
            double rank = rankFraction * RANKS_PER_WAITING_MIRROR * holders.countMirrorsWithoutVersion();
            originAllowed |= System.nanoTime() - startNanos >= transferNanos * Math.log1p(rank) / Math.log(2);
        }
        boolean stalled = consecutiveFailureCount.get() >= MAX_CONSECUTIVE_FAILURES;
        RepairSource source = stalled ? RepairSources.acquireOrigin(holders) : null;
        if (source == null) {
            source = acquireMirror(ready);
        }
        return source == null && originAllowed ? RepairSources.acquireOrigin(holders) : source;
    }

    private @Nullable RepairSource acquireMirror(HolderTable.Selection ready) {
        RepairSource source = RepairSources.acquireReadyMirror(holders, HolderTable.ANY_SHARD, ready);
        return source == null
                ? null
                : new RepairSource(source.url(), source.release().andThen(this::recordOutcome));
    }

    private void recordOutcome(PeerOutcome outcome, long byteCount) {
        if (outcome == PeerOutcome.VERIFIED) {
            consecutiveFailureCount.set(0);
        } else if (outcome != PeerOutcome.BUSY) {
            consecutiveFailureCount.incrementAndGet();
        }
    }
}
