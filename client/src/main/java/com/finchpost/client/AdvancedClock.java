package com.finchpost.client;

import com.finchpost.client.selection.BootTime;
import com.finchpost.client.selection.DeviceClock;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The clock of a client's timers: {@code base}, with {@link ClientBuilder#skippedTime} added to its two main clocks. */
record AdvancedClock(DeviceClock base, LongSupplier offsetMillis) implements DeviceClock {
    @Override
    public long readWallMillis() {
        return base.readWallMillis() + offsetMillis.getAsLong();
    }

    @Override
    public long readMonotonicMillis() {
        return base.readMonotonicMillis() + offsetMillis.getAsLong();
    }

    @Override
    public Optional<BootTime> readBootTime() {
        return base.readBootTime();
    }

    @Override
    public Optional<Long> readRawMillis() {
        return base.readRawMillis();
    }
}
