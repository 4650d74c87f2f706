package com.finchpost.client;

import com.finchpost.client.selection.BootTime;
import com.finchpost.client.selection.DeviceClock;
import java.time.Duration;
import java.util.Optional;

/** The system's clocks with offsets. No thread observes {@link #advanceBoth} half done. */
final class AdjustableClock implements DeviceClock {
    private long wallOffsetMillis;
    private long monotonicOffsetMillis;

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
