package com.finchpost.client.time;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.version.VersionHeader;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/** The present as one client may assume it, from time proofs or else the fallback. No I/O. Thread-safe. */
final class TimeBound implements InstantSource {
    private static final long RENEWAL_AGE_MILLIS = Duration.ofHours(1).toMillis();

    /** Limits the error from the drift of the device's oscillator: 1.1 s at 50 ppm. */
    private static final long MAX_PROOF_AGE_MILLIS = Duration.ofHours(6).toMillis();

    /** How long a failed time search counts as evidence that no proof can be had. */
    private static final long FALLBACK_LIFETIME_MILLIS = 30_000;

    private static final long FALLBACK_RENEWAL_MILLIS = 15_000;

    /** A signed {@code timestampMillis} and the device's clocks at that time or, for a proof, before it. */
    record Sample(long keyEpoch, long timestampMillis, ClockReading reading) {
        long computeUpperBound(ClockReading now) {
            return timestampMillis + now.measureMillisSince(reading);
        }

        long advanceMonotonically(ClockReading now) {
            return timestampMillis + now.monotonicMillis() - reading.monotonicMillis();
        }
    }

    private final DeviceClock clock;

    // Guarded by this.
    private @Nullable Sample proof;
    private @Nullable Sample newestSigned;
    private @Nullable ClockReading fallbackStart;

    TimeBound(DeviceClock clock) {
        this.clock = clock;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public synchronized long millis() {
        ClockReading now = ClockReading.of(clock);
        // A proof that became invalid after isUsableFor still errs towards rejection, which the wall clock may not.
        if (proof != null && (isProofValid(now) || fallbackStart == null)) {
            return proof.computeUpperBound(now);
        }
        return newestSigned == null
                ? now.wallMillis()
                : Math.max(now.wallMillis(), newestSigned.advanceMonotonically(now));
    }

    /** Returns whether the freshness of {@code header} can be judged without another time search. */
    synchronized boolean isUsableFor(VersionHeader header) {
        ClockReading now = ClockReading.of(clock);
        // An authentic root beyond the bound shows that both clocks have paused, as in a suspended virtual machine.
        boolean proven = proof != null
                && isProofValid(now)
                && header.timestampMillis() - proof.computeUpperBound(now) <= Limits.MAX_ROOT_FUTURE_MILLIS;
        return proven || isFallbackYoungerThan(FALLBACK_LIFETIME_MILLIS, now);
    }

    synchronized boolean isRenewalDue() {
        ClockReading now = ClockReading.of(clock);
        boolean hasRecentProof =
                proof != null && isProofValid(now) && now.measureMillisSince(proof.reading()) <= RENEWAL_AGE_MILLIS;
        return !hasRecentProof && !isFallbackYoungerThan(FALLBACK_RENEWAL_MILLIS, now);
    }

    synchronized void recordProof(Sample newProof) {
        proof = newProof;
        fallbackStart = null;
        recordSignedTimestamp(newProof.keyEpoch(), newProof.timestampMillis());
    }

    /** Raises the fallback's lower bound. A newer epoch replaces it, because the older key may have been stolen. */
    synchronized void recordSignedTimestamp(long keyEpoch, long timestampMillis) {
        ClockReading now = ClockReading.of(clock);
        if (newestSigned == null
                || keyEpoch > newestSigned.keyEpoch()
                || (keyEpoch == newestSigned.keyEpoch() && timestampMillis > newestSigned.advanceMonotonically(now))) {
            newestSigned = new Sample(keyEpoch, timestampMillis, now);
        }
    }

    synchronized void startFallback() {
        fallbackStart = ClockReading.of(clock);
    }

    private boolean isProofValid(ClockReading now) {
        return proof != null
                && (newestSigned == null || proof.keyEpoch() >= newestSigned.keyEpoch())
                && !now.hasDivergedSince(proof.reading())
                && now.measureMillisSince(proof.reading()) <= MAX_PROOF_AGE_MILLIS;
    }

    private boolean isFallbackYoungerThan(long ageMillis, ClockReading now) {
        return fallbackStart != null && now.measureMillisSince(fallbackStart) < ageMillis;
    }
}
