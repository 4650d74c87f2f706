package com.finchpost.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/** Reads {@code CLOCK_MONOTONIC_RAW}. A time daemon can change the rate of {@link System#nanoTime}, but not of this clock. */
public final class RawClock {
    private static final int CLOCK_MONOTONIC_RAW = 4;

    @SuppressWarnings("restricted")
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

    private RawClock() {}

    public static long readMillis() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment timespec = arena.allocate(JAVA_LONG, 2);
            int status = (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, timespec);
            checkState(status == 0, "clock_gettime returned %s", status);
            return Duration.ofSeconds(timespec.getAtIndex(JAVA_LONG, 0), timespec.getAtIndex(JAVA_LONG, 1))
                    .toMillis();
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot read CLOCK_MONOTONIC_RAW", e);
        }
    }
}
