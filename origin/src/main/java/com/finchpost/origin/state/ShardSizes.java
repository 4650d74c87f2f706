package com.finchpost.origin.state;

import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.store.MerkleStore;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The shards' sizes in one store. File sizes are cheap to get but include overwritten data, so once they exceed the split
 * limit or a mirror's quota, the live data is measured instead. A range is a shard of the finest layout. Thread-safe.
 */
public final class ShardSizes {
    /** A range is measured again when its files have changed by this fraction of its live size. */
    private static final double MAX_CHANGED_FRACTION = 1 / 16.0;

    private static final Duration MAX_ROUND_DURATION = Duration.ofSeconds(2);

    /** Limits repeated scans to a tenth of the time. */
    private static final int PAUSE_FACTOR = 9;

    /** {@code changedBytes} sums the changes of {@code flushedBytes} since the scan, in either direction. */
    private record Measurement(long liveBytes, long flushedBytes, long changedBytes) {
        Measurement withFlushedBytes(long bytes) {
            return new Measurement(liveBytes, bytes, changedBytes + Math.abs(bytes - flushedBytes));
        }
    }

    private final MerkleStore records;
    private final TreeLayout ranges;
    private final Map<Integer, Measurement> measurementsByRange = new ConcurrentHashMap<>();
    private long nextRoundNanos = System.nanoTime();

    ShardSizes(MerkleStore records, TreeLayout layout) {
        this.records = records;
        ranges = new TreeLayout(layout.bucketBits(), layout.getMaxShardCount());
    }

    /** Returns the size on disk of each shard of {@code layout}. */
    public List<Long> estimateShardBytes(TreeLayout layout) {
        List<Integer> indexes = IntStream.range(0, ranges.shardCount()).boxed().toList();
        return Lists.partition(indexes, indexes.size() / layout.shardCount()).stream()
                .map(shard -> shard.stream().mapToLong(this::estimateRangeBytes).sum())
                .toList();
    }

    /** Returns whether no estimate includes overwritten data. */
    public boolean isFullyMeasured() {
        return measurementsByRange.size() == ranges.shardCount();
    }

    public boolean isPartlyMeasured() {
        return !measurementsByRange.isEmpty() && !isFullyMeasured();
    }

    /** Scans the ranges that changed most, once a shard has exceeded {@code maxShardBytes}. Call it periodically. */
    public synchronized void measureChangedRanges(TreeLayout layout, long maxShardBytes) throws InterruptedException {
        if (isFullyMeasured()) {
            refreshMeasurements();
        } else if (isPartlyMeasured() || Collections.max(estimateShardBytes(layout)) > maxShardBytes) {
            measureMissingRanges();
        }
    }

    /** Scans the ranges that have no measurement. A decision waits for this pass, so it does not pause. */
    public void measureMissingRanges() throws InterruptedException {
        measureShards(ranges, Set.of());
    }

    /**
     * Scans {@code shards} of {@code layout}, and all ranges that have no measurement. Call it before a size causes a split or a
     * removal: deletions hardly change the files, so {@link #measureChangedRanges} misses them until a compaction.
     */
    public synchronized void measureShards(TreeLayout layout, Set<Integer> shards) throws InterruptedException {
        int rangesPerShard = ranges.shardCount() / layout.shardCount();
        for (int range = 0; range < ranges.shardCount(); range++) {
            if (shards.contains(range / rangesPerShard) || !measurementsByRange.containsKey(range)) {
                measureRange(range);
            }
        }
    }

    private void refreshMeasurements() throws InterruptedException {
        long startNanos = System.nanoTime();
        if (startNanos - nextRoundNanos < 0) {
            return;
        }
        measurementsByRange.replaceAll((range, previous) -> previous.withFlushedBytes(estimateFlushedBytes(range)));
        for (int range : listChangedRanges()) {
            measureRange(range);
            if (System.nanoTime() - startNanos > MAX_ROUND_DURATION.toNanos()) {
                break;
            }
        }
        nextRoundNanos = System.nanoTime() + PAUSE_FACTOR * (System.nanoTime() - startNanos);
    }

    private void measureRange(int range) throws InterruptedException {
        long flushedBytes = estimateFlushedBytes(range);
        long liveBytes = records.measureLiveBytes(ranges.getFirstBucket(range), ranges.getFirstBucket(range + 1));
        measurementsByRange.put(range, new Measurement(liveBytes, flushedBytes, 0));
    }

    private List<Integer> listChangedRanges() {
        return IntStream.range(0, ranges.shardCount())
                .filter(range -> computeChangedFraction(range) > MAX_CHANGED_FRACTION)
                .boxed()
                .sorted(Comparator.comparingDouble(this::computeChangedFraction).reversed())
                .toList();
    }

    private double computeChangedFraction(int range) {
        Measurement measurement = measurementsByRange.get(range);
        return measurement == null
                ? Double.POSITIVE_INFINITY
                : (double) measurement.changedBytes() / Math.max(1, measurement.liveBytes());
    }

    private long estimateRangeBytes(int range) {
        Measurement measurement = measurementsByRange.get(range);
        return measurement == null ? estimateFlushedBytes(range) : measurement.liveBytes();
    }

    private long estimateFlushedBytes(int range) {
        return records.estimateFlushedBytes(ranges.getFirstBucket(range), ranges.getFirstBucket(range + 1));
    }
}
