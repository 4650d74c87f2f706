package com.finchpost.mirror.repair;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.Service;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the repair sources of one shard. Thread-safe.
 *
 * <p>Ready holders come first. In a new fleet there are none, so the first holder of each region fetches from the
 * origin, and the others exchange whatever buckets they already have. Every uplink is then in use almost from the start.
 */
final class ShardSources {
    /** How long an unready holder that had none of the needed buckets is not asked again. */
    private static final Duration EXCHANGE_RETRY_DELAY = Duration.ofMillis(500);

    /** A seeding mirror gives further steps to the origin only if no mirror takes them, which limits the origin's egress. */
    private static final int PREFERRED_ORIGIN_STEPS = 4;

    private final HolderTable holders;
    private final RepairSources sources;

    // All guarded by this.
    private final Map<String, Long> retryNanosByUrl = new HashMap<>();
    private boolean hasReadyHolder;
    private boolean holderWasReady;
    private boolean lastExchangeFailed;

    /** Whether the current repair began without any ready holder. */
    private boolean seeding;

    /** When the current repair began, or an unready holder last supplied buckets. */
    private @Nullable Long lastActivityNanos;

    /**
     * Creates the sources of one shard.
     *
     * @param sources shared by all shards, so that their waits for the origin do not add up
     * @param hasOlderCopy whether the shard was stored before. The fleet is then not new, even if no holder responds
     */
    ShardSources(HolderTable holders, RepairSources sources, boolean hasOlderCopy) {
        holderWasReady = hasOlderCopy;
        this.holders = holders;
        this.sources = sources;
    }

    /** Returns whether a source is expected soon, so that polling for other shards would only waste requests. */
    synchronized boolean isSourceImminent() {
        return !hasReadyHolder
                && !sources.getFallback().isDue()
                && lastActivityNanos != null
                && holders.getScheduler().getNowNanos() - lastActivityNanos
                        < Service.REPAIR.getOriginTimeout().toNanos() / 2;
    }

    /**
     * Reserves a source for {@code shard} of the holder table.
     *
     * @param nearlyComplete whether few buckets remain. In a new fleet those are the largest, which peers can pass on
     *     only as whole copies, so the origin supplies them
     */
    synchronized @Nullable RepairSource acquireSource(int shard, boolean nearlyComplete) {
        if (lastActivityNanos == null) {
            lastActivityNanos = holders.getScheduler().getNowNanos();
        }
        HolderTable.Selection ready = sources.selectReadyHolders(shard);
        hasReadyHolder = !ready.usable().isEmpty();
        holderWasReady |= hasReadyHolder;
        seeding |= !holderWasReady && ready.unprobed().isEmpty();

        RepairSource source =
                sources.getFallback().checkDue(holders.getSeedingRank(shard)) ? sources.acquireFallbackOrigin() : null;
        if (source == null && ready.usable().size() == RepairSources.PREFERRED_HOLDER_COUNT) {
            source = sources.acquireReadyHolder(shard, ready);
        }
        boolean seedsFromOrigin = seeding && (nearlyComplete || holders.isFirstInRegion(shard));
        if (source == null && seedsFromOrigin) {
            source = sources.acquireOrigin(PREFERRED_ORIGIN_STEPS);
        }
        // While few holders are ready, their uplinks are left for the buckets that no other mirror has.
        if (source == null && !lastExchangeFailed) {
            source = acquireUnreadyHolder(shard);
        }
        if (source == null) {
            source = sources.acquireReadyHolder(shard, ready);
        }
        if (source == null) {
            source = acquireUnreadyHolder(shard);
        }
        return source == null && seedsFromOrigin ? sources.acquireOrigin(RepairRunner.BASE_PARALLEL_STEPS) : source;
    }

    synchronized void finishRepair() {
        lastActivityNanos = null;
        seeding = false;
    }

    private @Nullable RepairSource acquireUnreadyHolder(int shard) {
        retryNanosByUrl
                .values()
                .removeIf(retryNanos -> retryNanos - holders.getScheduler().getNowNanos() <= 0);
        return sources.acquireUnreadyHolder(
                holders.listUnreadyHolders(shard).stream()
                        .filter(holder -> !retryNanosByUrl.containsKey(holder.getUrl()))
                        .toList(),
                this::recordExchange);
    }

    private synchronized void recordExchange(String url, RepairSource.StepResult result) {
        lastExchangeFailed = result.outcome() != PeerOutcome.VERIFIED;
        if (lastExchangeFailed) {
            retryNanosByUrl.put(url, holders.getScheduler().getNowNanos() + EXCHANGE_RETRY_DELAY.toNanos());
        } else {
            lastActivityNanos = holders.getScheduler().getNowNanos();
        }
        // Mirrors that exchange what each has fetched from the origin would otherwise restart each other's waits.
        if (seeding || hasReadyHolder || !sources.getFallback().isDue()) {
            sources.recordProgress(result);
        }
    }
}
