package com.finchpost.chaos.driver;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The clocks of a device, as offsets from this machine's. It outlives the device's client instances. Thread-safe. */
public final class SimulatedClock {
    private final LongSupplier timeJumpMillis;
    private final boolean hasBootClock;
    private final AtomicLong monotonicOffsetMillis = new AtomicLong();
    private volatile long errorMillis;

    /** {@code timeJumpMillis} is the true time minus this machine's. */
    public SimulatedClock(LongSupplier timeJumpMillis) {
        this(timeJumpMillis, false);
    }

    /** With {@code hasBootClock}, the device also has a clock that counts sleep, and it never reboots. */
    public SimulatedClock(LongSupplier timeJumpMillis, boolean hasBootClock) {
        this.timeJumpMillis = timeJumpMillis;
        this.hasBootClock = hasBootClock;
    }

    public boolean hasBootClock() {
        return hasBootClock;
    }

    public long getErrorMillis() {
        return errorMillis;
    }

    public void setErrorMillis(long newErrorMillis) {
        errorMillis = newErrorMillis;
    }

    /** Makes a time jump pass for a device that is awake. Without this call, it sleeps through the jump. */
    public void advanceMonotonicClock(long millis) {
        monotonicOffsetMillis.addAndGet(millis);
    }

    long getWallOffsetMillis() {
        return timeJumpMillis.getAsLong() + errorMillis;
    }

    long getBootOffsetMillis() {
        return timeJumpMillis.getAsLong();
    }

    long getMonotonicOffsetMillis() {
        return monotonicOffsetMillis.get();
    }
}
