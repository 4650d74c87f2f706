package com.finchpost.client;

import com.finchpost.client.selection.DeviceClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The system's clocks with offsets. */
final class AdjustableClock implements DeviceClock {
    private final AtomicLong wallOffsetMillis = new AtomicLong();
    private final AtomicLong monotonicOffsetMillis = new AtomicLong();

    AdjustableClock stepWall(Duration step) {
        wallOffsetMillis.addAndGet(step.toMillis());
        return this;
    }

    void advanceBoth(Duration elapsed) {
        stepWall(elapsed);
        monotonicOffsetMillis.addAndGet(elapsed.toMillis());
    }

    @Override
    public long readWallMillis() {
        return SYSTEM.readWallMillis() + wallOffsetMillis.get();
    }

    @Override
    public long readMonotonicMillis() {
        return SYSTEM.readMonotonicMillis() + monotonicOffsetMillis.get();
    }
}
