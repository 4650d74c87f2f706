package com.finchpost.client.state;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.TrustState;
import org.jspecify.annotations.Nullable;

/**
 * A client's trust state at one instant.
 *
 * @param recoveryEpoch the newest recovery that is known, or 0. It voids what the keys of earlier epochs signed
 * @param requiredRoot the later of the configured and the stored trust root, while no chain has linked them. {@code
 *     state} then has the earlier one, which verifies only chains
 */
public record TrustSnapshot(
        TrustState state, long recoveryEpoch, @Nullable TrustRoot requiredRoot) {
    public TrustSnapshot {
        recoveryEpoch = Math.max(recoveryEpoch, Math.max(findRecovery(state.trustRoot()), findRecovery(requiredRoot)));
        state = state.applyRecovery(recoveryEpoch);
    }

    public long getKeyEpoch() {
        return state.trustRoot().getKeyEpoch();
    }

    /** Rejects a key epoch that this snapshot's trust root or {@link #requiredRoot} has retired. */
    public void checkNotRetired(long keyEpoch) throws VerificationException {
        long minEpoch = requiredRoot == null ? getKeyEpoch() : requiredRoot.getKeyEpoch();
        if (keyEpoch < minEpoch) {
            throw new VerificationException(
                    RejectionReason.OLD_EPOCH, "key epoch is " + keyEpoch + ", expected at least " + minEpoch);
        }
    }

    /** Verifies the roots of {@code chain} that are later than this snapshot's, and returns the snapshot at its end. */
    public TrustSnapshot followChain(TrustChain chain) throws VerificationException {
        TrustChain successors = chain.skipThrough(getKeyEpoch());
        TrustState followed = state.followChain(successors);
        TrustRoot remaining = requiredRoot;
        for (TrustRoot root : successors.roots()) {
            if (remaining != null && root.getKeyEpoch() == remaining.getKeyEpoch()) {
                if (!root.policy().equals(remaining.policy())) {
                    throw new VerificationException(
                            RejectionReason.BAD_TRUST_CHAIN,
                            "trust root " + root.getKeyEpoch() + " is not the configured or stored one");
                }
                remaining = null;
            }
        }
        return new TrustSnapshot(followed, Math.max(recoveryEpoch, successors.findRecoveryEpoch()), remaining);
    }

    TrustSnapshot withState(TrustState newState) {
        return new TrustSnapshot(newState, recoveryEpoch, requiredRoot);
    }

    private static long findRecovery(@Nullable TrustRoot root) {
        return root != null && root.policy().recovery() ? root.getKeyEpoch() : 0;
    }
}
