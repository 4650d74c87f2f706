package com.finchpost.client.time;

import com.finchpost.client.selection.BootTime;
import com.finchpost.client.selection.DeviceClock;
import org.jspecify.annotations.Nullable;

/** A {@link ClockReading} for another process, in which the boot clock stands in for the monotonic one. */
record StoredReading(
        long wallMillis,
        @Nullable BootTime bootTime,
        @Nullable Long rawMillis) {
    static StoredReading of(ClockReading reading, DeviceClock clock) {
        BootTime now = clock.readBootTime().orElse(null);
        long elapsedMillis = ClockReading.of(clock).measureMillisSince(reading);
        return new StoredReading(
                reading.wallMillis(),
                now == null ? null : new BootTime(now.bootId(), now.uptimeMillis() - elapsedMillis),
                reading.rawMillis());
    }

    /** After a reboot, or without a boot clock, only the wall clock tells the time since. */
    ClockReading restoreReading(DeviceClock clock) {
        ClockReading now = ClockReading.of(clock);
        BootTime bootNow = clock.readBootTime().orElse(null);
        long elapsedMillis = now.wallMillis() - wallMillis;
        Long startRawMillis = null;
        if (bootTime != null && bootNow != null && bootTime.bootId().equals(bootNow.bootId())) {
            elapsedMillis = bootNow.uptimeMillis() - bootTime.uptimeMillis();
            startRawMillis = rawMillis;
        }
        if (startRawMillis == null && now.rawMillis() != null) {
            startRawMillis = now.rawMillis() - elapsedMillis;
        }
        return new ClockReading(wallMillis, now.monotonicMillis() - elapsedMillis, startRawMillis);
    }
}
