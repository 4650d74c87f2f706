package com.finchpost.benchmark.mirror;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.harness.cluster.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;

/** Keeps this process, and those that it starts later, off one CPU, on which one server at a time is measured. */
final class ReservedCore implements Closeable {
    private final BigInteger allowedMask;
    private final BigInteger reservedMask;

    ReservedCore() throws IOException {
        allowedMask = new BigInteger(
                MeasuredServer.readStatusField(ProcessHandle.current(), "Cpus_allowed")
                        .replace(",", ""),
                16);
        checkState(allowedMask.bitCount() >= 2, "the benchmark needs at least 2 CPUs");
        reservedMask = BigInteger.ONE.shiftLeft(allowedMask.bitLength() - 1);
        unpinProcess(ProcessHandle.current());
    }

    /** Moves all threads of {@code process} to the reserved CPU: I/O, storage, compaction, GC and JIT. */
    void pinProcess(ProcessHandle process) throws IOException {
        setAffinity(process, reservedMask);
    }

    void unpinProcess(ProcessHandle process) throws IOException {
        setAffinity(process, allowedMask.andNot(reservedMask));
    }

    @Override
    public void close() throws IOException {
        setAffinity(ProcessHandle.current(), allowedMask);
    }

    /** Repeats taskset, which fails if a thread exits while it runs. */
    private static void setAffinity(ProcessHandle process, BigInteger mask) throws IOException {
        ProcessBuilder taskset = new ProcessBuilder(
                        "taskset", "--all-tasks", "--pid", mask.toString(16), Long.toString(process.pid()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        Polling.waitUntil(
                taskset.command() + " to succeed",
                Duration.ofSeconds(10),
                () -> taskset.start().onExit().join().exitValue() == 0);
    }
}
