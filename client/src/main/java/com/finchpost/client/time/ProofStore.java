package com.finchpost.client.time;

import com.finchpost.client.selection.BootTime;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.HintStore;
import com.finchpost.protocol.config.ConfigFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Carries the last time proof across restarts, by the boot clock or else by the wall clock. */
record ProofStore(DeviceClock clock, HintStore hints) {
    private static final String KEY = "time";

    /** A file of its own, because release 0.5.0 discards a {@link StoredProof} with another member. */
    private static final String BOOT_KEY = "boot-time";

    private static final int FORMAT = 1;

    record StoredProof(int format, long keyEpoch, long timestampMillis, long wallMillis) {
        StoredProof {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    record BootProof(int format, long keyEpoch, long timestampMillis, StoredReading reading) {
        BootProof {
            ConfigFormat.checkFormat(format, FORMAT);
        }

        boolean hasBootId(@Nullable String bootId) {
            BootTime bootTime = reading.bootTime();
            return bootTime != null && bootTime.bootId().equals(bootId);
        }
    }

    Optional<TimeSample> loadProof() {
        String bootId = clock.readBootTime().map(BootTime::bootId).orElse(null);
        return hints.loadHint(KEY, StoredProof.class)
                .map(stored -> hints.loadHint(BOOT_KEY, BootProof.class)
                        .filter(proof -> proof.hasBootId(bootId) && proof.keyEpoch() >= stored.keyEpoch())
                        .orElse(new BootProof(
                                FORMAT,
                                stored.keyEpoch(),
                                stored.timestampMillis(),
                                new StoredReading(stored.wallMillis(), null))))
                .map(proof -> new TimeSample(
                        proof.keyEpoch(),
                        proof.timestampMillis(),
                        proof.reading().restoreReading(clock)));
    }

    void saveProof(TimeSample proof) {
        StoredReading reading = StoredReading.of(proof.reading(), clock);
        if (reading.bootTime() != null) {
            hints.saveHint(BOOT_KEY, new BootProof(FORMAT, proof.keyEpoch(), proof.timestampMillis(), reading));
        }
        hints.saveHint(
                KEY,
                new StoredProof(
                        FORMAT,
                        proof.keyEpoch(),
                        proof.timestampMillis(),
                        proof.reading().wallMillis()));
    }
}
