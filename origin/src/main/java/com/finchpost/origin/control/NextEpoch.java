package com.finchpost.origin.control;

import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import java.util.List;

/** A fully signed trust root and the private key that it names. */
public record NextEpoch(TrustRoot trustRoot, SigningKey onlineKey) {
    /** The check also ensures that an offline key that is passed by mistake is never sent to a node. */
    public NextEpoch {
        KeyEpoch.checkOnlineKey(trustRoot, onlineKey);
    }

    /** Generates an online key, and keeps the offline keys and threshold of {@code current}. */
    public static NextEpoch generate(TrustRoot current, List<SigningKey> offlineKeys, boolean recovery) {
        TrustPolicy policy = current.policy();
        SigningKey onlineKey = SigningKey.generate(policy.networkId());
        TrustPolicy next = new TrustPolicy(
                policy.networkId(),
                policy.keyEpoch() + 1,
                recovery,
                policy.threshold(),
                onlineKey.getVerifierKey(),
                policy.offlineKeys());
        return new NextEpoch(TrustRoot.sign(next, offlineKeys), onlineKey);
    }
}
