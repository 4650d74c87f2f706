package com.finchpost.client.selection;

/** A device's two clocks. Neither is trusted: the first can be wrong or step, and the second can pause during sleep. */
public interface DeviceClock {
    DeviceClock SYSTEM = new DeviceClock() {};

    default long readWallMillis() {
        return System.currentTimeMillis();
    }

    default long readMonotonicMillis() {
        return Math.floorDiv(System.nanoTime(), 1_000_000);
    }
}
