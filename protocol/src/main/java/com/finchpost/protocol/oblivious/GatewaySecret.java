package com.finchpost.protocol.oblivious;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.note.SigningKey;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;

/** A gateway's HPKE key pair. Immutable. */
public final class GatewaySecret {
    private static final int KEY_ID = 1;

    final AsymmetricCipherKeyPair keyPair;
    private final GatewayKey key;

    GatewaySecret(AsymmetricCipherKeyPair keyPair) {
        this.keyPair = keyPair;
        key = new GatewayKey(
                KEY_ID, Bytes.wrap(ObliviousExchange.createHpke().serializePublicKey(keyPair.getPublic())));
    }

    /** Derives the pair from a mirror's key, so that a volunteer keeps only one secret. */
    public static GatewaySecret derive(SigningKey mirrorKey) {
        return new GatewaySecret(
                ObliviousExchange.createHpke().deriveKeyPair(mirrorKey.deriveSecret("finchpost gateway 1")));
    }

    public GatewayKey getKey() {
        return key;
    }
}
