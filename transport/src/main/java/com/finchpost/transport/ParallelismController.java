package com.finchpost.transport;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the connection limit and part size for bulk transfers from one endpoint, by hill climbing on their throughput.
 * It probes higher and lower limits on separate schedules, and keeps the higher of two only if that is clearly faster and the
 * lower is not fast enough. Time passes only while a body is in transfer. Not thread-safe. See journal/bulk-transfers.md.
 */
final class ParallelismController {
    /** Far enough apart that the noise of one sample does not hide the gain. One connection carries 1 Mbit/s at 150 ms and 1% loss. */
    private static final int[] CONNECTION_LIMITS = {1, 4, 16, 48};

    /** A small mirror's uplink. */
    private static final int SUFFICIENT_BYTES_PER_SECOND = 5_000_000;

    private static final double MIN_GAIN = 1.25;
    private static final double SAMPLE_SECONDS = 1;

    /** Not measured after a change of the limit: handshakes, slow start, and the parts that are already in transfer. */
    private static final double WARMUP_SECONDS = 0.5;

    /** A higher limit is rejected only after this many samples, since a lost handshake packet outlasts the warm-up. */
    private static final int HIGHER_PROBE_SAMPLES = 2;

    private static final int MIN_PROBE_INTERVAL_SAMPLES = 2;
    private static final int MAX_PROBE_INTERVAL_SAMPLES = 32;

    /** A part has what one connection carries in this time, so that two pipelined parts cover a long round trip. */
    private static final double PART_SECONDS = 0.2;

    private static final int INITIAL_PART_BYTES = 128 * 1024;
    private static final int MAX_PART_BYTES = 2 * 1024 * 1024;

    private int limitIndex;
    private int minLimitIndex;

    /** Differs from {@link #limitIndex} during a probe. */
    private int baselineIndex;

    private double baselineBytesPerSecond;
    private double connectionBytesPerSecond = INITIAL_PART_BYTES / PART_SECONDS;
    private int probeIntervalSamples = MIN_PROBE_INTERVAL_SAMPLES;
    private int samplesUntilHigherProbe;

    /** A lower limit is tried rarely, because trying it costs throughput and saves only connections. */
    private int samplesUntilLowerProbe = MAX_PROBE_INTERVAL_SAMPLES;

    private boolean warmingUp = true;
    private int probeSampleCount;
    private double sampleBytes;
    private double sampleSeconds;

    int getConnectionLimit() {
        return CONNECTION_LIMITS[limitIndex];
    }

    /** From now on, the limit is at least {@code connectionCount}, or the highest one. */
    void raiseMinLimit(int connectionCount) {
        while (minLimitIndex < CONNECTION_LIMITS.length - 1 && CONNECTION_LIMITS[minLimitIndex] < connectionCount) {
            minLimitIndex++;
        }
        if (Math.min(baselineIndex, limitIndex) < minLimitIndex) {
            connectionBytesPerSecond *= (double) getConnectionLimit() / CONNECTION_LIMITS[minLimitIndex];
            setLimitIndex(minLimitIndex);
            baselineIndex = minLimitIndex;
        }
    }

    int getPartBytes() {
        double bytesPerSecond = (connectionBytesPerSecond * PART_SECONDS + sampleBytes / getConnectionLimit())
                / (PART_SECONDS + sampleSeconds);
        return Math.clamp((long) (bytesPerSecond * PART_SECONDS), SplitHeader.MIN_PART_BYTES, MAX_PART_BYTES);
    }

    /** Records that {@code byteCount} bytes have arrived after a wait of {@code elapsedNanos}. */
    void recordProgress(int byteCount, long elapsedNanos) {
        sampleBytes += byteCount;
        sampleSeconds += (double) elapsedNanos / TimeUnit.SECONDS.toNanos(1);
        if (sampleSeconds < (warmingUp ? WARMUP_SECONDS : SAMPLE_SECONDS)) {
            return;
        }
        double bytesPerSecond = sampleBytes / sampleSeconds;
        connectionBytesPerSecond = bytesPerSecond / getConnectionLimit();
        sampleBytes = 0;
        sampleSeconds = 0;
        if (warmingUp) {
            warmingUp = false;
        } else if (limitIndex != baselineIndex) {
            finishProbe(bytesPerSecond);
        } else if (--samplesUntilLowerProbe <= 0) {
            startLowerProbe(bytesPerSecond);
        } else if (--samplesUntilHigherProbe <= 0) {
            startHigherProbe(bytesPerSecond);
        }
    }

    /** Skips the limits that cannot reach a third of the sufficient rate even if throughput scales linearly. */
    private void startHigherProbe(double bytesPerSecond) {
        int lastIndex = CONNECTION_LIMITS.length - 1;
        if (limitIndex < lastIndex && bytesPerSecond < SUFFICIENT_BYTES_PER_SECOND) {
            int index = limitIndex + 1;
            while (index < lastIndex
                    && connectionBytesPerSecond * CONNECTION_LIMITS[index] < SUFFICIENT_BYTES_PER_SECOND / 3.0) {
                index++;
            }
            baselineBytesPerSecond = bytesPerSecond;
            setLimitIndex(index);
        }
    }

    private void startLowerProbe(double bytesPerSecond) {
        samplesUntilLowerProbe = MAX_PROBE_INTERVAL_SAMPLES;
        if (limitIndex > minLimitIndex) {
            baselineBytesPerSecond = bytesPerSecond;
            setLimitIndex(limitIndex - 1);
        }
    }

    private void finishProbe(double bytesPerSecond) {
        boolean isHigher = limitIndex > baselineIndex;
        if (isHigher && isHigherLimitNeeded(baselineBytesPerSecond, bytesPerSecond)) {
            acceptProbe();
            startHigherProbe(bytesPerSecond);
        } else if (!isHigher && !isHigherLimitNeeded(bytesPerSecond, baselineBytesPerSecond)) {
            acceptProbe();
            startLowerProbe(bytesPerSecond);
        } else if (!isHigher || ++probeSampleCount == HIGHER_PROBE_SAMPLES) {
            setLimitIndex(baselineIndex);
            if (isHigher) {
                samplesUntilHigherProbe = probeIntervalSamples;
                probeIntervalSamples = Math.min(2 * probeIntervalSamples, MAX_PROBE_INTERVAL_SAMPLES);
            }
        }
    }

    private void acceptProbe() {
        baselineIndex = limitIndex;
        probeIntervalSamples = MIN_PROBE_INTERVAL_SAMPLES;
        samplesUntilHigherProbe = MIN_PROBE_INTERVAL_SAMPLES;
        samplesUntilLowerProbe = MAX_PROBE_INTERVAL_SAMPLES;
    }

    private static boolean isHigherLimitNeeded(double lowerBytesPerSecond, double higherBytesPerSecond) {
        return lowerBytesPerSecond < SUFFICIENT_BYTES_PER_SECOND
                && higherBytesPerSecond >= MIN_GAIN * lowerBytesPerSecond;
    }

    private void setLimitIndex(int index) {
        limitIndex = index;
        probeSampleCount = 0;
        warmingUp = true;
    }
}
