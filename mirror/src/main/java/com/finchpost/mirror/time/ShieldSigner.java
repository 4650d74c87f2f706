package com.finchpost.mirror.time;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.replica.time.Holdover;
import com.finchpost.replica.time.TimeSource;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs a shield's upper bound on cluster time: the origin's last timestamp, plus all time since that was requested.
 * The shield's own wall clock never decides the time, and can only end the holdover. Thread-safe; no I/O.
 */
final class ShieldSigner implements TimeSource {
    private final SigningKey key;
    private final Supplier<ClockReadings> clocks;
    private final LongPredicate isCurrentEpoch;
    private final LongAdder signatureCount;

    @GuardedBy("this")
    private @Nullable Grant grant;

    @GuardedBy("this")
    private @Nullable ShownEpoch shownEpoch;

    /** This machine's clocks at one moment. */
    record ClockReadings(long monotonicMillis, long wallMillis, long rawMillis) {}

    private record Grant(Delegation delegation, Holdover holdover) {}

    private record ShownEpoch(long keyEpoch, long monotonicMillis) {}

    /** A time that the delegation allows to be signed now. */
    record SignableTime(Delegation delegation, long timeMillis) {
        /** The holdover starts with the delegation. */
        long computeRemainingMillis() {
            return Math.max(0, delegation.notBeforeMillis() + Holdover.MAX_MILLIS - timeMillis);
        }
    }

    /** {@code isCurrentEpoch} tells whether clients that have this shield's root accept proofs of a key epoch. */
    ShieldSigner(SigningKey key, Supplier<ClockReadings> clocks, LongPredicate isCurrentEpoch, Metrics metrics) {
        this.key = key;
        this.clocks = clocks;
        this.isCurrentEpoch = isCurrentEpoch;
        signatureCount = metrics.registerCounter(
                "finchpost_shield_signatures_total", "Nonce batches signed under a delegation.");
    }

    /** Replaces the delegation and the time. {@code requestedAt} must precede the request for {@code verified}. */
    synchronized void acceptGrant(DelegationGrant verified, ClockReadings requestedAt) {
        if (shownEpoch != null
                && verified.delegation().keyEpoch() < shownEpoch.keyEpoch()
                && requestedAt.monotonicMillis() - shownEpoch.monotonicMillis() <= Holdover.MAX_MILLIS) {
            return;
        }
        grant = new Grant(
                verified.delegation(),
                new Holdover(
                        verified.proof().time().timestampMillis(),
                        requestedAt.monotonicMillis(),
                        requestedAt.wallMillis(),
                        requestedAt.rawMillis()));
    }

    /**
     * Discards the grant, and ignores those of an epoch before {@code keyEpoch}, which a compromised origin node can
     * still issue. That lasts only one holdover, because {@code keyEpoch} is unverified.
     */
    synchronized void observeLaterEpoch(long keyEpoch) {
        grant = null;
        shownEpoch = new ShownEpoch(keyEpoch, clocks.get().monotonicMillis());
    }

    /** Returns null if the shield must not sign. That lasts until the next grant, even if its clocks agree again. */
    synchronized @Nullable SignableTime readTime() {
        if (grant == null) {
            return null;
        }
        ClockReadings now = clocks.get();
        OptionalLong upperBound =
                grant.holdover().computeUpperBound(now.monotonicMillis(), now.wallMillis(), now.rawMillis());
        Delegation delegation = grant.delegation();
        if (upperBound.isEmpty()
                || !delegation.containsTime(upperBound.getAsLong())
                || !isCurrentEpoch.test(delegation.keyEpoch())) {
            grant = null;
            return null;
        }
        return new SignableTime(delegation, upperBound.getAsLong());
    }

    @Override
    public CompletableFuture<TimeProof> prove(Hash batchRoot) {
        SignableTime time = readTime();
        if (time == null) {
            return CompletableFuture.failedFuture(
                    new HttpException(503, "no signer: this shield has no current delegation"));
        }
        signatureCount.increment();
        return CompletableFuture.completedFuture(time.delegation().signTime(time.timeMillis(), batchRoot, key));
    }
}
