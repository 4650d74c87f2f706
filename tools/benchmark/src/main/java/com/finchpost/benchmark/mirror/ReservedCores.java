package com.finchpost.benchmark.mirror;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.harness.cluster.ProcessAffinity;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;

/** Keeps this process, and those that it starts later, off some CPUs, on which one server at a time is measured. */
final class ReservedCores implements Closeable {
    private final BigInteger allowedMask;
    private final BigInteger reservedMask;

    ReservedCores(int coreCount) throws IOException {
        allowedMask = ProcessAffinity.readOwnMask();
        checkState(allowedMask.bitCount() > coreCount, "the benchmark needs at least %s CPUs", coreCount + 1);
        BigInteger mask = allowedMask;
        while (mask.bitCount() > coreCount) {
            mask = mask.clearBit(mask.getLowestSetBit());
        }
        reservedMask = mask;
        unpinProcess(ProcessHandle.current());
    }

    /** Moves all threads of {@code process} to the reserved CPUs: I/O, storage, compaction, GC and JIT. */
    void pinProcess(ProcessHandle process) throws IOException {
        ProcessAffinity.setMask(process, reservedMask);
    }

    void unpinProcess(ProcessHandle process) throws IOException {
        ProcessAffinity.setMask(process, allowedMask.andNot(reservedMask));
    }

    @Override
    public void close() throws IOException {
        ProcessAffinity.setMask(ProcessHandle.current(), allowedMask);
    }
}
