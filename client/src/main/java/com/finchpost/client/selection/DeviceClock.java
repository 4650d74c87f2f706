package com.finchpost.client.selection;

import java.util.Optional;

/** A device's two clocks. Neither is trusted: the first can be wrong or step, and the second can pause during sleep. */
public interface DeviceClock {
    DeviceClock SYSTEM = new DeviceClock() {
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
}
