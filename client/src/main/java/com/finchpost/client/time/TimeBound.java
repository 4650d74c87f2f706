package com.finchpost.client.time;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.version.VersionHeader;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every rule by which a client bounds the present, without I/O. Thread-safe. */
final class TimeBound {
    /** The slew allowance is 30 s at this age. */
    private static final long RENEWAL_AGE_MILLIS = 270_000;

    private static final long MAX_PROOF_AGE_MILLIS = Duration.ofHours(6).toMillis();
    private static final long MAX_DATE_DIFFERENCE_MILLIS = 5_000;
    private static final long DATE_RESOLUTION_MILLIS = 1_000;

    /** More than the lag between honest mirrors when the origin stops. */
    private static final long RESUMED_SIGNING_MILLIS = 5_000;

    private final DeviceClock clock;
    private final Consumer<TimeSample> storeProof;

    // Guarded by this.
    private @Nullable TimeSample proof;

    /** Whether the monotonic clock has covered all time since {@link #proof}. */
    private boolean covered;

    private @Nullable TimeSample newestSigned;

    /** The newest authentic timestamp when a time search last found no signer. */
    private @Nullable TimeSample outage;

    private long recoveryEpoch;

    /** {@code storeProof} receives each sample that replaces the stored proof, and must not block. */
    TimeBound(DeviceClock clock, Consumer<TimeSample> storeProof) {
        this.clock = clock;
        this.storeProof = storeProof;
    }

    /** Takes over a proof that only the wall clock has carried forward. */
    synchronized void restoreProof(TimeSample stored) {
        proof = stored;
        observeTimestamp(stored.keyEpoch(), stored.timestampMillis());
    }

    synchronized void recordProof(TimeSample received) {
        // A request that was overtaken by a key change must not bring the old key's time back.
        if (covered && proof != null && received.keyEpoch() < proof.keyEpoch()) {
            return;
        }
        outage = null;
        newestSigned = null;
        restoreProof(received);
        covered = true;
        storeProof.accept(received);
    }

    /** Voids a proof of an earlier key epoch than {@code keyEpoch}, whose key was stolen. */
    synchronized void observeRecovery(long keyEpoch) {
        recoveryEpoch = Math.max(recoveryEpoch, keyEpoch);
    }

    /** Raises the lower bound on the present to an authentic timestamp. A newer key epoch replaces it. */
    synchronized void observeTimestamp(long keyEpoch, long timestampMillis) {
        ClockReading now = ClockReading.of(clock);
        if (newestSigned == null
                || keyEpoch > newestSigned.keyEpoch()
                || (keyEpoch == newestSigned.keyEpoch() && timestampMillis > newestSigned.computeLowerBound(now))) {
            newestSigned = new TimeSample(keyEpoch, timestampMillis, now);
        }
        if (outage != null
                && (keyEpoch > outage.keyEpoch()
                        || timestampMillis - outage.timestampMillis() > RESUMED_SIGNING_MILLIS)) {
            outage = null;
        }
    }

    /** Records that a time search found no signer while an answer with {@code header} waited. */
    synchronized void recordOutage(VersionHeader header) {
        long timestampMillis =
                Math.max(header.timestampMillis(), newestSigned == null ? 0 : newestSigned.timestampMillis());
        outage = new TimeSample(header.keyEpoch(), timestampMillis, ClockReading.of(clock));
    }

    /** An outage is remembered until a root shows its end, or every root from before it has expired. */
    synchronized boolean isSignerMissing() {
        if (outage != null && !outage.isContinuous(ClockReading.of(clock), Limits.MAX_ROOT_AGE_MILLIS)) {
            outage = null;
        }
        return outage != null;
    }

    synchronized boolean isRenewalDue() {
        return findCoveredProof(RENEWAL_AGE_MILLIS) == null && !isSignerMissing();
    }

    synchronized boolean hasCoveredProof() {
        return findCoveredProof(MAX_PROOF_AGE_MILLIS) != null;
    }

    /** Returns the best available guess of the present. Never use it to accept an answer. */
    synchronized long estimateNowMillis() {
        ClockReading now = ClockReading.of(clock);
        return proof == null ? now.wallMillis() : proof.computeUpperBound(now);
    }

    /** {@code isRenewed} is whether a proof was requested after {@code header} arrived. */
    synchronized Optional<AnswerClock> findProvenClock(VersionHeader header, boolean isRenewed) {
        TimeSample sample = findCoveredProof(MAX_PROOF_AGE_MILLIS);
        if (sample == null || sample.keyEpoch() < header.keyEpoch()) {
            return Optional.empty();
        }
        InstantSource upperBound = () -> Instant.ofEpochMilli(sample.computeUpperBound(ClockReading.of(clock)));
        // An authentic root beyond the bound shows that both clocks have paused, as in a suspended virtual machine.
        if (!isRenewed && header.timestampMillis() - upperBound.millis() > Limits.MAX_ROOT_FUTURE_MILLIS) {
            covered = false;
            return Optional.empty();
        }
        ClockReading now = ClockReading.of(clock);
        long boundMillis = sample.computeUpperBound(now);
        long remainingMillis = header.timestampMillis() + Limits.MAX_ROOT_AGE_MILLIS - boundMillis;
        long allowanceMillis = sample.computeSlewedUpperBound(now) - boundMillis;
        // Only a new proof excludes a slew. The factor leaves the caller half of the root's remaining lifetime.
        if (remainingMillis >= 0 && remainingMillis < 2 * allowanceMillis) {
            return Optional.empty();
        }
        return Optional.of(createProvenClock(sample));
    }

    private AnswerClock createProvenClock(TimeSample sample) {
        return new AnswerClock(
                TimeSource.PROOF, () -> Instant.ofEpochMilli(sample.computeSlewedUpperBound(ClockReading.of(clock))));
    }

    /** Returns the clock for {@code header} while no signer is reachable, or throws the reason why there is none. */
    synchronized AnswerClock requireFallbackClock(VersionHeader header, @Nullable ServerDate date, TimeSource minSource)
            throws AttemptException {
        if (!isSignerMissing()) {
            throw AttemptException.ofClock("the device clock or the newest root changed during each search for one");
        }
        ClockReading now = ClockReading.of(clock);
        TimeSample coveredProof = findCoveredProof(MAX_PROOF_AGE_MILLIS);
        if (coveredProof != null && coveredProof.keyEpoch() >= header.keyEpoch()) {
            // The slewed bound needs no signer. It applies if the wall clock exceeds it, or minSource excludes the
            // fallback.
            long slewedMillis = coveredProof.computeSlewedUpperBound(now);
            if (slewedMillis - header.timestampMillis() <= Limits.MAX_ROOT_AGE_MILLIS
                    && (slewedMillis < now.wallMillis() || minSource == TimeSource.PROOF)) {
                return createProvenClock(coveredProof);
            }
        }
        TimeSample stored = updateProof(now);
        TimeSource source = stored == null ? TimeSource.DEVICE_CLOCK : TimeSource.STORED_PROOF;
        if (source.compareTo(minSource) < 0) {
            throw AttemptException.ofClock("the device clock may not be used without one");
        }
        TimeSample sample = stored == null ? confirmDeviceClock(header, date) : stored;
        InstantSource upperBound = () -> {
            ClockReading reading = ClockReading.of(clock);
            return Instant.ofEpochMilli(Math.max(reading.wallMillis(), sample.computeUpperBound(reading)));
        };
        long nowMillis = upperBound.millis();
        long lagMillis = newestSigned == null ? 0 : newestSigned.computeLowerBound(now) - nowMillis;
        if (lagMillis > ClockReading.MAX_DIVERGENCE_MILLIS) {
            throw AttemptException.ofClock("the device clock is at least " + formatSeconds(lagMillis) + " slow");
        }
        long ageMillis = nowMillis - header.timestampMillis();
        boolean isStaleByDate =
                date != null && date.dateMillis() - header.timestampMillis() > Limits.MAX_ROOT_AGE_MILLIS;
        if (ageMillis > Limits.MAX_ROOT_AGE_MILLIS && !isStaleByDate) {
            throw AttemptException.ofClock(
                    "the device clock, which may be fast, makes the root " + formatSeconds(ageMillis) + " old");
        }
        return new AnswerClock(source, upperBound);
    }

    private @Nullable TimeSample findCoveredProof(long maxAgeMillis) {
        ClockReading now = ClockReading.of(clock);
        TimeSample sample = updateProof(now);
        return covered && sample != null && sample.isContinuous(now, maxAgeMillis) ? sample : null;
    }

    /** After sleep or a clock step, restarts the proof from {@code now}, so that no later step can hide it. */
    private @Nullable TimeSample updateProof(ClockReading now) {
        if (proof != null && proof.keyEpoch() < recoveryEpoch) {
            proof = null;
        }
        if (proof != null && now.hasDivergedSince(proof.reading())) {
            proof = new TimeSample(proof.keyEpoch(), proof.computeUpperBound(now), now);
            covered = false;
            storeProof.accept(proof);
        }
        return proof;
    }

    private static TimeSample confirmDeviceClock(VersionHeader header, @Nullable ServerDate date)
            throws AttemptException {
        if (date == null) {
            throw AttemptException.ofClock("the node sent no Date header to confirm the device clock");
        }
        long timestampMillis = date.dateMillis() + DATE_RESOLUTION_MILLIS;
        long leadMillis = date.sent().wallMillis() - timestampMillis;
        long lagMillis = date.dateMillis() - date.received().wallMillis();
        if (Math.max(leadMillis, lagMillis) > MAX_DATE_DIFFERENCE_MILLIS) {
            String difference =
                    leadMillis > 0 ? formatSeconds(leadMillis) + " ahead of" : formatSeconds(lagMillis) + " behind";
            throw AttemptException.ofClock("the device clock is " + difference + " the node's Date header");
        }
        return new TimeSample(header.keyEpoch(), timestampMillis, date.sent());
    }

    private static String formatSeconds(long durationMillis) {
        return Math.round(durationMillis / 1000.0) + " s";
    }
}
