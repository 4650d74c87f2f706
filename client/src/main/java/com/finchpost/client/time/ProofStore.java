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

    /** A file of its own, because release 0.6.0 discards a {@link StoredProof} with another member. */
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

    /**
     * Returns the stored proof, and stores it with a reading of the current boot if it has none. A boot proof of a key
     * epoch before {@code recoveryEpoch} is ignored.
     */
    Optional<TimeSample> loadProof(long recoveryEpoch) {
        return hints.loadHint(KEY, StoredProof.class).map(stored -> selectProof(stored, recoveryEpoch));
    }

    private TimeSample selectProof(StoredProof stored, long recoveryEpoch) {
        String bootId = clock.readBootTime().map(BootTime::bootId).orElse(null);
        TimeSample bootProof = hints.loadHint(BOOT_KEY, BootProof.class)
                .filter(proof -> proof.hasBootId(bootId) && proof.keyEpoch() >= recoveryEpoch)
                .map(proof -> new TimeSample(
                        proof.keyEpoch(),
                        proof.timestampMillis(),
                        proof.reading().restoreReading(clock)))
                .orElse(null);
        var lastProof = new TimeSample(
                stored.keyEpoch(),
                stored.timestampMillis(),
                new StoredReading(stored.wallMillis(), null, null).restoreReading(clock));
        if (bootProof == null || overridesBootProof(lastProof, bootProof)) {
            saveBootProof(lastProof);
            return lastProof;
        }
        // A bound that is at least that of lastProof stays valid until a recovery voids lastProof too.
        return new TimeSample(
                Math.max(bootProof.keyEpoch(), lastProof.keyEpoch()), bootProof.timestampMillis(), bootProof.reading());
    }

    /** If the two proofs differ, either can have missed a clock step, so the larger upper bound applies. */
    private boolean overridesBootProof(TimeSample lastProof, TimeSample bootProof) {
        ClockReading now = ClockReading.of(clock);
        return lastProof.keyEpoch() >= bootProof.keyEpoch()
                && lastProof.timestampMillis() != bootProof.timestampMillis()
                && lastProof.computeUpperBound(now) > bootProof.computeUpperBound(now);
    }

    private void saveBootProof(TimeSample proof) {
        StoredReading reading = StoredReading.of(proof.reading(), clock);
        if (reading.bootTime() != null) {
            hints.saveHint(BOOT_KEY, new BootProof(FORMAT, proof.keyEpoch(), proof.timestampMillis(), reading));
        }
    }

    void saveProof(TimeSample proof) {
        saveBootProof(proof);
        hints.saveHint(
                KEY,
                new StoredProof(
                        FORMAT,
                        proof.keyEpoch(),
                        proof.timestampMillis(),
                        proof.reading().wallMillis()));
    }
}
