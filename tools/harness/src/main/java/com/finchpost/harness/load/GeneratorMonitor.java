package com.finchpost.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Records the generator's own CPU time and delay, and the disturbances that invalidate a measurement: a step of the wall
 * clock, which voids every client's time proof at once, a long stall, and a shortage of descriptors, which looks like
 * unreachable nodes.
 */
final class GeneratorMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MILLIS = 250;
    private static final long MAX_CLOCK_STEP_MILLIS = 1_000;

    /** Leaves room for the sockets that open between two samples. */
    private static final double MAX_DESCRIPTOR_SHARE = 0.95;

    /** A shorter stall only adds to the measured waits. */
    private static final Duration MAX_STALL = Duration.ofSeconds(5);

    private final LoadRecorder recorder;
    private final InstantSource wallClock;
    private final LongSupplier arrivalDelayNanos;
    private final UnixOperatingSystemMXBean system =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

    // The previous sample. Confined to the thread that calls takeSample.
    private long sampleNanos = System.nanoTime();
    private long cpuNanos = system.getProcessCpuTime();
    private long clockOffsetMillis;
    private boolean stalled;
    private boolean lackedDescriptors;

    /** {@code arrivalDelayNanos} returns how long the next lookup is overdue. */
    GeneratorMonitor(LoadRecorder recorder, InstantSource wallClock, LongSupplier arrivalDelayNanos) {
        this.recorder = recorder;
        this.wallClock = wallClock;
        this.arrivalDelayNanos = arrivalDelayNanos;
        clockOffsetMillis = readClockOffsetMillis();
    }

    void start() {
        var _ = scheduler.scheduleWithFixedDelay(this::takeSample, 0, SAMPLE_INTERVAL_MILLIS, MILLISECONDS);
    }

    void takeSample() {
        long previousCpuNanos = cpuNanos;
        cpuNanos = system.getProcessCpuTime();
        recorder.addCount(LoadCounter.GENERATOR_CPU_MICROS, NANOSECONDS.toMicros(cpuNanos - previousCpuNanos));
        detectClockStep();
        detectStall();
        detectDescriptorShortage();
    }

    @Override
    public void close() {
        scheduler.close();
    }

    private void detectClockStep() {
        long stepMillis = readClockOffsetMillis() - clockOffsetMillis;
        clockOffsetMillis += stepMillis;
        if (Math.abs(stepMillis) > MAX_CLOCK_STEP_MILLIS) {
            recorder.recordDisturbance("the wall clock stepped by " + stepMillis + " ms, as after a suspension");
        }
    }

    private void detectDescriptorShortage() {
        long maxCount = system.getMaxFileDescriptorCount();
        if (!lackedDescriptors && countDescriptors() > MAX_DESCRIPTOR_SHARE * maxCount) {
            lackedDescriptors = true;
            recorder.recordDisturbance(
                    "the generator was near its limit of " + maxCount + " descriptors; lower --clients");
        }
    }

    private long countDescriptors() {
        try {
            return system.getOpenFileDescriptorCount();
        } catch (InternalError _) {
            // Counting needs a descriptor itself.
            return Long.MAX_VALUE;
        }
    }

    private long readClockOffsetMillis() {
        return wallClock.millis() - NANOSECONDS.toMillis(System.nanoTime());
    }

    private void detectStall() {
        long arrivalMillis = Math.max(0, NANOSECONDS.toMillis(arrivalDelayNanos.getAsLong()));
        long startNanos = System.nanoTime();
        long pauseMillis = Math.max(0, NANOSECONDS.toMillis(startNanos - sampleNanos) - SAMPLE_INTERVAL_MILLIS);
        Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(() -> {}), MAX_STALL);
        long virtualThreadMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);

        long stallMillis = Math.max(pauseMillis, arrivalMillis) + virtualThreadMillis;
        recorder.addCount(LoadCounter.GENERATOR_DELAY_MILLIS, stallMillis * SAMPLE_INTERVAL_MILLIS / 1000);
        boolean wasStalled = stalled;
        stalled = stallMillis >= MAX_STALL.toMillis();
        if (stalled && !wasStalled) {
            recorder.recordDisturbance(
                    "the generator stalled (process: %d ms, arrivals: %d ms, virtual threads: %d ms); %s"
                            .formatted(pauseMillis, arrivalMillis, virtualThreadMillis, dumpThreads()));
        }
        sampleNanos = System.nanoTime();
    }

    /** Returns a description of the outcome. The dump includes the virtual threads that occupy a carrier. */
    private static String dumpThreads() {
        try {
            Path file = Files.createTempDirectory("finchpost-stall-").resolve("threads.txt");
            // HotSpotDiagnosticMXBean.dumpThreads would list all virtual threads, but it can crash JDK 25.0.3.
            Object dump = ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "threadPrint",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
            Files.writeString(file, dump.toString());
            return "thread dump: " + file;
        } catch (IOException | JMException e) {
            return "no thread dump: " + e;
        }
    }
}
