package com.finchpost.protocol.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.util.List;

/** Deterministic keys and trust roots for tests: one key epoch of a network with 2-of-3 offline keys. */
public record TestNetwork(TrustRoot trustRoot, SigningKey onlineKey) {
    public static final String NETWORK_ID = "test";
    public static final List<SigningKey> OFFLINE_KEYS =
            List.of(deriveKey("offline-a"), deriveKey("offline-b"), deriveKey("offline-c"));

    public static TestNetwork create() {
        return createEpoch(1, false);
    }

    public static TestNetwork createEpoch(long keyEpoch, boolean recovery) {
        SigningKey onlineKey = deriveKey("online-" + keyEpoch);
        var policy = new TrustPolicy(
                NETWORK_ID,
                keyEpoch,
                recovery,
                2,
                onlineKey.getVerifierKey(),
                OFFLINE_KEYS.stream().map(SigningKey::getVerifierKey).toList());
        return new TestNetwork(TrustRoot.sign(policy, OFFLINE_KEYS.subList(0, 2)), onlineKey);
    }

    public static SigningKey deriveKey(String name) {
        return SigningKey.fromSeed(name, Hash.digest(name.getBytes(UTF_8)).toByteArray());
    }

    /** Signs a version of {@code data} with an empty directory. */
    public SignedRoot signRoot(long version, long timestampMillis, ReferenceTree data) {
        return signRoot(version, timestampMillis, data, TreeHashes.EMPTY_BUCKET);
    }

    public SignedRoot signRoot(long version, long timestampMillis, ReferenceTree data, Hash directoryRoot) {
        return SignedRoot.sign(
                new VersionHeader(
                        NETWORK_ID,
                        trustRoot.getKeyEpoch(),
                        version,
                        timestampMillis,
                        data.getBucketBits(),
                        data.getRoot(),
                        directoryRoot),
                onlineKey);
    }
}
