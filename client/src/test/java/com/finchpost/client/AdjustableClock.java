package com.finchpost.client;

import com.finchpost.client.selection.BootTime;
import com.finchpost.client.selection.DeviceClock;
import java.time.Duration;
import java.util.Optional;

/** The system's clocks with offsets. No thread observes {@link #advanceBoth} half done. */
final class AdjustableClock implements DeviceClock {
    private long wallOffsetMillis;
    private long monotonicOffsetMillis;
    private long rawOffsetMillis;

    volatile boolean hasRawClock;

    /** If set, the monotonic clock is also the boot clock. */
    volatile String bootId;

    synchronized AdjustableClock stepWall(Duration step) {
        wallOffsetMillis += step.toMillis();
        return this;
    }

    synchronized void advanceBoth(Duration elapsed) {
        stepWall(elapsed);
        monotonicOffsetMillis += elapsed.toMillis();
    }

    /** Sets how far the raw clock is ahead of the monotonic clock. A slew of the other clocks increases {@code offset}. */
    synchronized void setRawOffset(Duration offset) {
        rawOffsetMillis = offset.toMillis();
    }

    @Override
    public synchronized Optional<Long> readRawMillis() {
        return hasRawClock ? Optional.of(readMonotonicMillis() + rawOffsetMillis) : Optional.empty();
    }

    @Override
    public synchronized long readWallMillis() {
        return SYSTEM.readWallMillis() + wallOffsetMillis;
    }

    @Override
    public synchronized long readMonotonicMillis() {
        return SYSTEM.readMonotonicMillis() + monotonicOffsetMillis;
    }

    @Override
    public Optional<BootTime> readBootTime() {
        return Optional.ofNullable(bootId).map(id -> new BootTime(id, readMonotonicMillis()));
    }
}
