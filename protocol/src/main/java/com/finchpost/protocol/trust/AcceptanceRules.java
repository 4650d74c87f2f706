package com.finchpost.protocol.trust;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.time.InstantSource;

/**
 * Every rule by which a client accepts an answer, without I/O. Thread-safe. A rejection changes no state.
 *
 * <p>{@link #verifyAnswer} needs no clock, so it can overlap the wait for a time proof. {@link #acceptRoot} must follow
 * it, and the state that it returns must be durable before the answer is used.
 */
public final class AcceptanceRules {
    private final InstantSource clock;
    private volatile TrustState state;

    /** Creates rules whose {@code clock} returns an upper bound on the present. */
    public AcceptanceRules(TrustState state, InstantSource clock) {
        this.state = state;
        this.clock = clock;
    }

    public TrustState getState() {
        return state;
    }

    /** Checks the network id, key epoch and signature, then the proof against the caller's own {@code query}. */
    public VerifiedAnswer verifyAnswer(TreeId tree, Query query, Answer answer) throws VerificationException {
        SignedRoot root = answer.getRoot();
        TrustState current = state;
        if (root.equals(current.floor())) {
            // The floor's signature was verified when it was accepted.
            current.trustRoot().checkKeyEpoch(root.header().keyEpoch());
        } else {
            current.trustRoot().verifyRoot(root);
        }
        return new VerifiedAnswer(
                current.trustRoot().stripForeignSignatures(root), answer.verifyProof(tree, query), answer.getEncoded());
    }

    /** Checks freshness and the version floor, raises the floor, and returns the state to persist. */
    public synchronized TrustState acceptRoot(VerifiedAnswer answer) throws VerificationException {
        SignedRoot root = answer.root();
        // A recovery may have been adopted since verifyAnswer; a forged version must not return as the floor.
        state.trustRoot().checkKeyEpoch(root.header().keyEpoch());
        checkFreshness(root.header(), clock.millis());
        if (root.getVersion() < state.getFloorVersion()) {
            throw new VerificationException(
                    RejectionReason.ROLLBACK,
                    "version " + root.getVersion() + " is below the floor " + state.getFloorVersion());
        }
        if (state.floor() == null || root.getVersion() > state.getFloorVersion()) {
            state = new TrustState(state.trustRoot(), root);
        }
        return state;
    }

    /**
     * Moves to the key epoch of {@code root}, if {@code chain} leads there and that epoch signed {@code root}. Roots of
     * later epochs are ignored: they may not have signed anything yet.
     */
    public synchronized TrustState adoptChain(TrustChain chain, SignedRoot root) throws VerificationException {
        TrustChain required = new TrustChain(chain.skipThrough(state.trustRoot().getKeyEpoch()).roots().stream()
                .takeWhile(next -> next.getKeyEpoch() <= root.header().keyEpoch())
                .toList());
        TrustState adopted = state.followChain(required);
        adopted.trustRoot().verifyRoot(root);
        state = adopted;
        return state;
    }

    /** Rejects a version that is too old or future-dated at {@code nowMillis}. */
    public static void checkFreshness(VersionHeader header, long nowMillis) throws VerificationException {
        long ageMillis = nowMillis - header.timestampMillis();
        if (ageMillis > Limits.MAX_ROOT_AGE_MILLIS) {
            throw new VerificationException(
                    RejectionReason.STALE,
                    "root is " + ageMillis + " ms old; the limit is " + Limits.MAX_ROOT_AGE_MILLIS);
        }
        if (-ageMillis > Limits.MAX_ROOT_FUTURE_MILLIS) {
            throw new VerificationException(
                    RejectionReason.FUTURE,
                    "root is dated " + -ageMillis + " ms in the future; the limit is " + Limits.MAX_ROOT_FUTURE_MILLIS);
        }
    }
}
