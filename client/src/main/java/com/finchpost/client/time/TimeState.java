package com.finchpost.client.time;

import static com.finchpost.protocol.Limits.MAX_ROOT_AGE_MILLIS;
import static com.finchpost.protocol.Limits.MAX_ROOT_FUTURE_MILLIS;

import com.finchpost.client.time.Verdict.Bounded;
import com.finchpost.client.time.Verdict.NeedsProof;
import com.finchpost.client.time.Verdict.Refused;
import com.finchpost.protocol.time.AcceptedProofs;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows about the present, and every rule by which it bounds it. All methods are pure, and expect a state
 * that {@link #advanceTo} has returned for their {@code now}. Shared vectors: test-vectors/time-states.json.
 *
 * @param originProof the device's evidence, and the only member that is stored on disk
 * @param isCovered whether a monotonic clock has covered all time since {@code originProof}
 * @param delegatedProof a shield's proof, for as long as a monotonic clock has covered all time since
 * @param newestSigned a lower bound on the present: the newest timestamp of the online key
 * @param staleNodeUrl the node whose root was last stale by {@code delegatedProof}, until a root is fresh
 */
record TimeState(
        @Nullable TimeSample originProof,
        boolean isCovered,
        @Nullable TimeSample delegatedProof,
        @Nullable TimeSample newestSigned,
        @Nullable Outage outage,
        long recoveryEpoch,
        @Nullable String staleNodeUrl) {
    static final TimeState INITIAL = new TimeState(null, false, null, null, null, 0, null);

    /** The slew allowance is 30 s at this age. */
    private static final long RENEWAL_AGE_MILLIS = 270_000;

    private static final long MAX_PROOF_AGE_MILLIS = Duration.ofHours(6).toMillis();

    /** More than the lag between honest mirrors when the origin stops. */
    private static final long RESUMED_SIGNING_MILLIS = 5_000;

    private static final Verdict NEEDS_ANY_PROOF = new NeedsProof(AcceptedProofs.ORIGIN_OR_DELEGATED);
    private static final Verdict NEEDS_ORIGIN_PROOF = new NeedsProof(AcceptedProofs.ORIGIN);

    /** A search for {@code missing} found no signer when {@code newest} was the newest authentic timestamp. */
    record Outage(TimeSample newest, AcceptedProofs missing) {}

    record RootTime(long keyEpoch, long timestampMillis) {
        long computeRemainingMillis(long nowMillis) {
            return MAX_ROOT_AGE_MILLIS - (nowMillis - timestampMillis);
        }

        boolean isFreshAt(long nowMillis) {
            return computeRemainingMillis(nowMillis) >= 0;
        }
    }

    record Judgement(TimeState state, Verdict verdict) {}

    /** Drops what a recovery, sleep, a clock step or age has voided. */
    TimeState advanceTo(ClockReading now) {
        TimeSample origin = originProof != null && originProof.keyEpoch() >= recoveryEpoch ? originProof : null;
        boolean staysCovered = isCovered && origin != null && origin.isContinuous(now, MAX_PROOF_AGE_MILLIS);
        if (origin != null && now.hasDivergedSince(origin.reading())) {
            // Restarted from now, so that no later step can hide this one.
            origin = new TimeSample(origin.keyEpoch(), origin.computeUpperBound(now), now);
        }
        boolean keepsDelegated = delegatedProof != null
                && delegatedProof.keyEpoch() >= recoveryEpoch
                && delegatedProof.isContinuous(now, MAX_PROOF_AGE_MILLIS);
        // After that time, every root from before the outage has expired.
        boolean keepsOutage = outage != null && outage.newest().isContinuous(now, MAX_ROOT_AGE_MILLIS);
        return withProofs(origin, staysCovered, keepsDelegated ? delegatedProof : null)
                .withObservations(newestSigned, keepsOutage ? outage : null);
    }

    /** Takes over a proof of the origin that only the wall clock has carried forward. */
    TimeState restoreProof(TimeSample stored, ClockReading now) {
        return withProofs(stored, false, delegatedProof).observeRoot(stored.toRootTime(), now);
    }

    TimeState recordOriginProof(TimeSample received, ClockReading now) {
        if (isOvertaken(received)) {
            return this;
        }
        return new TimeState(received, true, null, null, null, recoveryEpoch, null)
                .observeRoot(received.toRootTime(), now);
    }

    /** A shield's proof changes no evidence, and does not show that the origin is reachable. */
    TimeState recordDelegatedProof(TimeSample received) {
        if (isOvertaken(received)) {
            return this;
        }
        // A time beyond the origin's bound shows that both clocks have paused since that proof.
        boolean staysCovered = isCovered
                && originProof != null
                && received.timestampMillis() - originProof.computeSlewedUpperBound(received.reading())
                        <= ClockReading.MAX_DIVERGENCE_MILLIS;
        return withProofs(originProof, staysCovered, received)
                .withObservations(
                        newestSigned, outage == null ? null : new Outage(outage.newest(), AcceptedProofs.ORIGIN));
    }

    /** Voids the proofs of an earlier key epoch than {@code keyEpoch}, whose key was stolen. */
    TimeState observeRecovery(long keyEpoch) {
        long newEpoch = Math.max(recoveryEpoch, keyEpoch);
        return new TimeState(originProof, isCovered, delegatedProof, newestSigned, outage, newEpoch, staleNodeUrl);
    }

    /** Raises the lower bound on the present to an authentic timestamp. A newer key epoch replaces it. */
    TimeState observeRoot(RootTime root, ClockReading now) {
        boolean isNewest = newestSigned == null
                || root.keyEpoch() > newestSigned.keyEpoch()
                || (root.keyEpoch() == newestSigned.keyEpoch()
                        && root.timestampMillis() > newestSigned.computeLowerBound(now));
        boolean endsOutage = outage != null
                && (root.keyEpoch() > outage.newest().keyEpoch()
                        || root.timestampMillis() - outage.newest().timestampMillis() > RESUMED_SIGNING_MILLIS);
        return withObservations(
                isNewest ? new TimeSample(root.keyEpoch(), root.timestampMillis(), now) : newestSigned,
                endsOutage ? null : outage);
    }

    /** Records that a search for {@code missing} found no signer while an answer with {@code root} waited. */
    TimeState recordOutage(RootTime root, AcceptedProofs missing, ClockReading now) {
        long timestampMillis =
                Math.max(root.timestampMillis(), newestSigned == null ? 0 : newestSigned.timestampMillis());
        return withObservations(
                newestSigned, new Outage(new TimeSample(root.keyEpoch(), timestampMillis, now), missing));
    }

    /** Makes the proofs {@code millis} older without moving the present, as if the client had idled before now. */
    TimeState backdateProofs(long millis) {
        return withProofs(
                originProof == null ? null : originProof.backdate(millis),
                isCovered,
                delegatedProof == null ? null : delegatedProof.backdate(millis));
    }

    boolean isSignerMissing(AcceptedProofs accepted) {
        return outage != null && (accepted == AcceptedProofs.ORIGIN || accepted == outage.missing());
    }

    boolean hasCoveredProof() {
        return isCovered || delegatedProof != null;
    }

    boolean isRenewalDue(AcceptedProofs accepted, ClockReading now) {
        TimeSample newest = delegatedProof == null ? findCoveredOriginProof() : delegatedProof;
        return (newest == null || !newest.isContinuous(now, RENEWAL_AGE_MILLIS)) && !isSignerMissing(accepted);
    }

    /** Returns the best available guess of the present. Never use it to accept an answer. */
    long estimateNowMillis(ClockReading now) {
        return isCovered || delegatedProof == null ? carryOriginProof(now) : delegatedProof.computeUpperBound(now);
    }

    /**
     * Returns a bound by a proof, or the proof to get first. The origin's proof decides alone. A shield's decides only
     * together with the device's evidence. {@code isRenewed} is whether a proof was requested after {@code root} arrived.
     */
    Judgement judgeRoot(RootTime root, String nodeUrl, boolean isRenewed, ClockReading now) {
        TimeSample origin = findCoveredOriginProof();
        if (origin != null && origin.keyEpoch() >= root.keyEpoch()) {
            // An authentic root beyond the bound shows that both clocks have paused, as in a suspended virtual machine.
            if (!isRenewed && isBeyond(root, origin, now)) {
                return new Judgement(withProofs(origin, false, null), NEEDS_ANY_PROOF);
            }
            if (!dependsOnSlew(origin, root, now)) {
                return new Judgement(this, boundByOrigin(origin));
            }
        }
        TimeSample delegated = delegatedProof;
        if (delegated == null || delegated.keyEpoch() < root.keyEpoch()) {
            return new Judgement(this, NEEDS_ANY_PROOF);
        }
        if (isBeyond(root, delegated, now)) {
            // Either both clocks have paused, which a new proof corrects, or its signer is wrong.
            return isRenewed
                    ? new Judgement(this, NEEDS_ORIGIN_PROOF)
                    : new Judgement(withProofs(originProof, isCovered, null), NEEDS_ANY_PROOF);
        }
        boolean isFresh = root.isFreshAt(delegated.computeUpperBound(now));
        if (isFresh != root.isFreshAt(computeEvidence(now))) {
            return new Judgement(this, NEEDS_ORIGIN_PROOF);
        }
        if (isFresh) {
            return new Judgement(
                    withStaleNode(null),
                    dependsOnSlew(delegated, root, now) ? NEEDS_ANY_PROOF : boundByDelegate(delegated));
        }
        // One stale mirror is common. With a second, the shield and the device may both be ahead.
        boolean isSecondNode = staleNodeUrl != null && !staleNodeUrl.equals(nodeUrl);
        return isSecondNode && !isSignerMissing(AcceptedProofs.ORIGIN)
                ? new Judgement(this, NEEDS_ORIGIN_PROOF)
                : new Judgement(withStaleNode(nodeUrl), boundByDelegate(delegated));
    }

    /**
     * Returns the bound for {@code root} while the proof that it needs has no signer, or the reason why there is none.
     *
     * @param date the header of the answering node
     * @param operatorDates one header per operator
     */
    Verdict findFallback(
            RootTime root,
            @Nullable ServerDate date,
            List<ServerDate> operatorDates,
            TimeSource minSource,
            ClockReading now) {
        TimeSample majority = findMajorityDate(operatorDates, root.keyEpoch(), now);
        long unprovenMillis = Math.max(now.wallMillis(), computeMajorityBound(majority, now));
        // A slewed bound needs no signer. It applies if an unproven time exceeds it, or minSource excludes the
        // fallback.
        boolean allowsFallback = minSource.compareTo(TimeSource.STORED_PROOF) <= 0;
        TimeSample origin = findCoveredOriginProof();
        if (origin != null && origin.keyEpoch() >= root.keyEpoch()) {
            long slewedMillis = origin.computeSlewedUpperBound(now);
            if (root.isFreshAt(slewedMillis) && (slewedMillis < unprovenMillis || !allowsFallback)) {
                return boundByOrigin(origin);
            }
        }
        if (delegatedProof != null && delegatedProof.keyEpoch() >= root.keyEpoch()) {
            long delegatedMillis = delegatedProof.computeUpperBound(now);
            long evidenceMillis = computeEvidence(now);
            if (isBeyond(root, delegatedProof, now)) {
                return new Refused("the shield's time is behind a signed root");
            }
            if (!root.isFreshAt(Math.max(delegatedMillis, evidenceMillis))) {
                return new Refused("the device clock is " + Verdict.describeLead(evidenceMillis - delegatedMillis)
                        + " the shield's time");
            }
            if (root.isFreshAt(delegatedProof.computeSlewedUpperBound(now))) {
                return boundByDelegate(delegatedProof);
            }
        }
        return boundByDeviceClock(root, date, majority, minSource, now);
    }

    private Verdict boundByDeviceClock(
            RootTime root,
            @Nullable ServerDate date,
            @Nullable TimeSample majority,
            TimeSource minSource,
            ClockReading now) {
        TimeSource source = originProof == null ? TimeSource.DEVICE_CLOCK : TimeSource.STORED_PROOF;
        if (source.compareTo(minSource) < 0) {
            return new Refused("the device clock may not be used without one");
        }
        TimeSample sample;
        if (originProof != null) {
            sample = originProof;
        } else if (date == null) {
            return new Refused("the node sent no Date header to confirm the device clock");
        } else if (!date.confirmsDeviceClock()) {
            return new Refused("the device clock is " + Verdict.describeLead(date.computeLeadMillis())
                    + " the node's Date header");
        } else {
            sample = date.toSample(root.keyEpoch());
        }
        ToLongFunction<ClockReading> deviceBound =
                reading -> Math.max(reading.wallMillis(), sample.computeUpperBound(reading));
        long nowMillis = deviceBound.applyAsLong(now);
        long lagMillis = newestSigned == null ? 0 : newestSigned.computeLowerBound(now) - nowMillis;
        if (lagMillis > ClockReading.MAX_DIVERGENCE_MILLIS) {
            return new Refused("the device clock is at least " + Verdict.formatSeconds(lagMillis) + " slow");
        }
        if (!root.isFreshAt(nowMillis) && (date == null || root.isFreshAt(date.dateMillis()))) {
            return new Refused("the device clock, which may be fast, makes the root "
                    + Verdict.formatSeconds(nowMillis - root.timestampMillis()) + " old");
        }
        long majorityMillis = computeMajorityBound(majority, now);
        if (majority != null && root.isFreshAt(nowMillis) && !root.isFreshAt(majorityMillis)) {
            return new Refused("the device clock may be slow: most operators' Date headers make the root "
                    + Verdict.formatSeconds(majorityMillis - root.timestampMillis()) + " old");
        }
        return new Bounded(
                source, reading -> Math.max(deviceBound.applyAsLong(reading), computeMajorityBound(majority, reading)));
    }

    /** Returns the latest time that over half of {@code dates} have reached. One clock does not outvote the device's. */
    private static @Nullable TimeSample findMajorityDate(List<ServerDate> dates, long keyEpoch, ClockReading now) {
        return dates.size() < 2
                ? null
                : dates.stream()
                        .map(date -> date.toSample(keyEpoch))
                        .sorted(Comparator.comparingLong(sample -> sample.computeSlewedUpperBound(now)))
                        .toList()
                        .get((dates.size() - 1) / 2);
    }

    /** Returns whether {@code root} has expired by exactly half of {@code dates}. */
    static boolean areDatesTied(List<ServerDate> dates, RootTime root, ClockReading now) {
        long expiredCount = dates.stream()
                .filter(date -> !root.isFreshAt(date.toSample(root.keyEpoch()).computeSlewedUpperBound(now)))
                .count();
        return 2 * expiredCount == dates.size();
    }

    private static long computeMajorityBound(@Nullable TimeSample majority, ClockReading now) {
        return majority == null ? 0 : majority.computeSlewedUpperBound(now);
    }

    /** Returns whether {@code verdict} accepts {@code root} by a device clock that may have fallen behind unobserved. */
    static boolean needsOperatorDates(Verdict verdict, RootTime root, ClockReading now) {
        return verdict instanceof Bounded(TimeSource source, var upperBound)
                && source.compareTo(TimeSource.STORED_PROOF) <= 0
                && root.isFreshAt(upperBound.applyAsLong(now));
    }

    private static Verdict boundByOrigin(TimeSample origin) {
        return new Bounded(TimeSource.PROOF, origin::computeSlewedUpperBound);
    }

    /** The maximum, so that neither a stolen shield key nor a slow clock can lower the bound alone. */
    private Verdict boundByDelegate(TimeSample delegated) {
        return new Bounded(
                TimeSource.DELEGATED_PROOF,
                reading -> Math.max(delegated.computeSlewedUpperBound(reading), computeEvidence(reading)));
    }

    /** Returns the present by what no shield has influenced. */
    private long computeEvidence(ClockReading now) {
        long carriedMillis = carryOriginProof(now);
        return newestSigned == null ? carriedMillis : Math.max(carriedMillis, newestSigned.computeLowerBound(now));
    }

    private long carryOriginProof(ClockReading now) {
        return originProof == null ? now.wallMillis() : originProof.computeUpperBound(now);
    }

    private static boolean isBeyond(RootTime root, TimeSample proof, ClockReading now) {
        return root.timestampMillis() - proof.computeUpperBound(now) > MAX_ROOT_FUTURE_MILLIS;
    }

    /** Only a new proof excludes a slew. The factor leaves the caller half of the root's remaining lifetime. */
    private static boolean dependsOnSlew(TimeSample proof, RootTime root, ClockReading now) {
        long boundMillis = proof.computeUpperBound(now);
        long allowanceMillis = proof.computeSlewedUpperBound(now) - boundMillis;
        return root.isFreshAt(boundMillis) && root.computeRemainingMillis(boundMillis) < 2 * allowanceMillis;
    }

    /** A request that was overtaken by a key change must not bring the old key's time back. */
    private boolean isOvertaken(TimeSample received) {
        TimeSample origin = findCoveredOriginProof();
        return (origin != null && received.keyEpoch() < origin.keyEpoch())
                || (delegatedProof != null && received.keyEpoch() < delegatedProof.keyEpoch());
    }

    private @Nullable TimeSample findCoveredOriginProof() {
        return isCovered ? originProof : null;
    }

    private TimeState withProofs(@Nullable TimeSample origin, boolean isOriginCovered, @Nullable TimeSample delegated) {
        return new TimeState(origin, isOriginCovered, delegated, newestSigned, outage, recoveryEpoch, staleNodeUrl);
    }

    private TimeState withObservations(@Nullable TimeSample newest, @Nullable Outage newOutage) {
        return new TimeState(originProof, isCovered, delegatedProof, newest, newOutage, recoveryEpoch, staleNodeUrl);
    }

    private TimeState withStaleNode(@Nullable String nodeUrl) {
        return new TimeState(originProof, isCovered, delegatedProof, newestSigned, outage, recoveryEpoch, nodeUrl);
    }
}
