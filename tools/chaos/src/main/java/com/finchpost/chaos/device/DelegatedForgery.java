package com.finchpost.chaos.device;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.version.VersionHeader;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The delegated time proofs of replaying mirrors, which claim that the recorded root is new.
 *
 * @param delegation first read in the step that uses it
 * @param isStolen whether the origin issued {@code delegation} for {@code key}
 */
public record DelegatedForgery(Supplier<Delegation> delegation, SigningKey key, boolean isStolen) {
    @Nullable
    Long findEarliestSignableMillis() {
        return isStolen ? delegation.get().notBeforeMillis() : null;
    }

    TimeProof forgeProof(VersionHeader recorded, Hash nonce) {
        SignedTime time = SignedTime.signDelegated(
                recorded.networkId(), recorded.keyEpoch(), recorded.timestampMillis(), nonce, key);
        return new TimeProof(time, List.of(), delegation.get());
    }
}
