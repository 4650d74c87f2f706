package com.finchpost.client.selection;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The time since the boot {@code bootId}, including sleep. It cannot be set. */
public record BootTime(String bootId, long uptimeMillis) {
    /** Returns Linux's {@code CLOCK_BOOTTIME}, or empty on other systems. */
    static Optional<BootTime> readSystem() {
        try {
            String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
            double seconds =
                    Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);
            return Optional.of(new BootTime(bootId.strip(), Math.round(seconds * 1000)));
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }
}
