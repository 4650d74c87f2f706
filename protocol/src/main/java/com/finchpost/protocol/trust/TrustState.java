package com.finchpost.protocol.trust;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.SignedRoot;
import org.jspecify.annotations.Nullable;

/** What a client must persist. {@code floor} is the highest root that it has accepted, or null before the first. */
public record TrustState(TrustRoot trustRoot, @Nullable SignedRoot floor) {
    public long getFloorVersion() {
        return floor == null ? 0 : floor.getVersion();
    }

    /** Verifies {@code chain}, which starts at the next key epoch, and returns the state at its last trust root. */
    public TrustState followChain(TrustChain chain) throws VerificationException {
        return new TrustState(chain.verifyFrom(trustRoot), floor).applyRecovery(chain.findRecoveryEpoch());
    }

    /** Returns the state without a floor that a key epoch before {@code recoveryEpoch} signed. */
    public TrustState applyRecovery(long recoveryEpoch) {
        return floor != null && floor.header().keyEpoch() < recoveryEpoch ? new TrustState(trustRoot, null) : this;
    }
}
