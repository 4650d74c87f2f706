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

    /** More than the lag between honest mirrors when the origin stops. */
    private static final long RESUMED_SIGNING_MILLIS = 5_000;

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
    private long newestTimestampMillis;
    private long fallbackTimestampMillis;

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
        if (proof != null && isProofValid(now)) {
            return proof.computeUpperBound(now);
        }
        long fallbackMillis = newestSigned == null
                ? now.wallMillis()
                : Math.max(now.wallMillis(), newestSigned.advanceMonotonically(now));
        // If the proof or the fallback has ended since isUsableFor, the later of their times errs towards rejection.
        return proof != null && fallbackStart == null
                ? Math.max(fallbackMillis, proof.computeUpperBound(now))
                : fallbackMillis;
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
        boolean isNewEpoch = newestSigned == null || keyEpoch > newestSigned.keyEpoch();
        newestTimestampMillis = isNewEpoch ? timestampMillis : Math.max(newestTimestampMillis, timestampMillis);
        if (isNewEpoch || timestampMillis - fallbackTimestampMillis > RESUMED_SIGNING_MILLIS) {
            // The origin is signing again, so it can prove the time.
            fallbackStart = null;
        }
        if (newestSigned == null
                || isNewEpoch
                || (keyEpoch == newestSigned.keyEpoch() && timestampMillis > newestSigned.advanceMonotonically(now))) {
            newestSigned = new Sample(keyEpoch, timestampMillis, now);
        }
    }

    synchronized void startFallback() {
        fallbackStart = ClockReading.of(clock);
        fallbackTimestampMillis = newestTimestampMillis;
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
