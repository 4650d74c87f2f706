package com.finchpost.client.selection;

import com.finchpost.transport.RawClock;
import java.lang.foreign.ValueLayout;
import java.util.Optional;

/** A device's two clocks. Neither is trusted: the first can be wrong or step, and the second can pause during sleep. */
public interface DeviceClock {
    DeviceClock SYSTEM = new DeviceClock() {
        private static final boolean IS_64_BIT_LINUX =
                "Linux".equals(System.getProperty("os.name")) && ValueLayout.ADDRESS.byteSize() == Long.BYTES;

        @Override
        public Optional<Long> readRawMillis() {
            // In a module without native access, the call would make the JVM print a warning or throw.
            if (!IS_64_BIT_LINUX || !RawClock.class.getModule().isNativeAccessEnabled()) {
                return Optional.empty();
            }
            try {
                return Optional.of(RawClock.readMillis());
            } catch (LinkageError | IllegalStateException _) {
                // The JVM has no native linker, or the kernel refuses the clock id.
                return Optional.empty();
            }
        }

        @Override
        public Optional<BootTime> readBootTime() {
            return BootTime.readSystem();
        }
    };

    default long readWallMillis() {
        return System.currentTimeMillis();
    }

    default long readMonotonicMillis() {
        return Math.floorDiv(System.nanoTime(), 1_000_000);
    }

    /** Returns a third clock, which all processes of one boot share, or empty if the device has none. */
    default Optional<BootTime> readBootTime() {
        return Optional.empty();
    }

    /** Returns a monotonic clock that no time daemon slews and all processes of one boot share, or empty if none is readable. */
    default Optional<Long> readRawMillis() {
        return Optional.empty();
    }
}
