package com.finchpost.harness.load;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The waits and counters of one or more seconds, from one or more generators. Thread-safe. */
public final class IntervalStatistics {
    private static final long NANOS_PER_UNIT = 100_000;
    private static final int SIGNIFICANT_DIGITS = 2;

    /** The value that stands for an infinite wait: 100 s, beyond any lookup's deadline. */
    private static final long FAILURE_UNITS = 1_000_000;

    /** One second in a result file. Each wait histogram is in HdrHistogram's compressed encoding, in 0.1 ms. */
    public record Stored(long second, Map<ClientClass, byte[]> waits, Map<LoadCounter, Long> counters) {}

    private final AtomicLongArray counters = new AtomicLongArray(LoadCounter.values().length);

    /** Guarded by this. */
    private final Map<ClientClass, Histogram> waits = new EnumMap<>(ClientClass.class);

    @SuppressWarnings("EnumOrdinal")
    public long getCount(LoadCounter counter) {
        return counters.get(counter.ordinal());
    }

    public double computePerLookup(LoadCounter counter) {
        return (double) getCount(counter) / countLookups(ClientClass.values());
    }

    public long countLookups(ClientClass... classes) {
        return mergeWaits(classes).getTotalCount();
    }

    /** Counts the lookups that succeeded within {@code maxWait}, to the histogram's precision of 1%. */
    public long countAnswersWithin(Duration maxWait) {
        return mergeWaits(ClientClass.values()).getCountBetweenValues(0, maxWait.toNanos() / NANOS_PER_UNIT);
    }

    /** Returns a percentile of the wait, at most 1% too high. It is infinite among failures and NaN without lookups. */
    public double computeWaitMillis(double percentile, ClientClass... classes) {
        Histogram merged = mergeWaits(classes);
        if (merged.getTotalCount() == 0) {
            return Double.NaN;
        }
        long units = merged.getValueAtPercentile(percentile);
        return units >= FAILURE_UNITS ? Double.POSITIVE_INFINITY : units * NANOS_PER_UNIT / 1e6;
    }

    @SuppressWarnings("EnumOrdinal")
    void addCount(LoadCounter counter, long amount) {
        counters.addAndGet(counter.ordinal(), amount);
    }

    synchronized void recordWait(ClientClass clientClass, long waitNanos) {
        getWaits(clientClass).recordValue(Math.ceilDiv(waitNanos, NANOS_PER_UNIT));
    }

    synchronized void recordFailure(ClientClass clientClass) {
        getWaits(clientClass).recordValue(FAILURE_UNITS);
        addCount(LoadCounter.FAILED_LOOKUPS, 1);
    }

    synchronized Stored toStored(long second) {
        Map<ClientClass, byte[]> encodedWaits = new EnumMap<>(ClientClass.class);
        waits.forEach((clientClass, histogram) -> {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            encodedWaits.put(clientClass, Arrays.copyOf(buffer.array(), length));
        });
        Map<LoadCounter, Long> counts = new EnumMap<>(LoadCounter.class);
        for (LoadCounter counter : LoadCounter.values()) {
            counts.put(counter, getCount(counter));
        }
        return new Stored(second, encodedWaits, counts);
    }

    synchronized void addStored(Stored stored) {
        stored.counters().forEach(this::addCount);
        stored.waits().forEach((clientClass, encoded) -> {
            try {
                getWaits(clientClass).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
            } catch (DataFormatException e) {
                throw new IllegalArgumentException("the histogram of second " + stored.second() + " is corrupt", e);
            }
        });
    }

    private synchronized Histogram mergeWaits(ClientClass... classes) {
        Histogram merged = new Histogram(SIGNIFICANT_DIGITS);
        for (ClientClass clientClass : classes) {
            merged.add(getWaits(clientClass));
        }
        return merged;
    }

    private Histogram getWaits(ClientClass clientClass) {
        return waits.computeIfAbsent(clientClass, _ -> new Histogram(SIGNIFICANT_DIGITS));
    }
}
