package com.finchpost.origin.control;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One trust root, and its online private key as encrypted by {@link ClusterSecret} unless that was discarded. */
public record KeyEpoch(String trustRoot, @Nullable String encryptedOnlineKey) {
    public static KeyEpoch of(TrustRoot trustRoot, SigningKey onlineKey, ClusterSecret secret) {
        checkOnlineKey(trustRoot, onlineKey);
        return new KeyEpoch(trustRoot.getEncoded().toUtf8(), secret.encryptKey(onlineKey));
    }

    /** Throws {@link IllegalArgumentException} unless {@code successor} extends {@code chain} with an unused key. */
    public static void checkSuccessor(List<TrustRoot> chain, TrustRoot successor) {
        try {
            chain.getLast().verifySuccessor(successor);
        } catch (VerificationException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        for (TrustRoot earlier : chain) {
            checkArgument(
                    !earlier.policy()
                            .onlineKey()
                            .publicKey()
                            .equals(successor.policy().onlineKey().publicKey()),
                    "the online key was already used in key epoch %s",
                    earlier.getKeyEpoch());
        }
    }

    static void checkOnlineKey(TrustRoot trustRoot, SigningKey onlineKey) {
        checkArgument(
                trustRoot.policy().onlineKey().equals(onlineKey.getVerifierKey()),
                "the online key is %s, but the trust root names %s",
                onlineKey.getVerifierKey(),
                trustRoot.policy().onlineKey());
    }

    public TrustRoot decodeTrustRoot() {
        return parseTrustRoot(trustRoot);
    }

    /** Parses without verifying signatures, or throws {@link IllegalArgumentException}. */
    public static TrustRoot parseTrustRoot(String trustRoot) {
        try {
            return TrustRoot.decodePartiallySigned(trustRoot.getBytes(UTF_8));
        } catch (VerificationException e) {
            throw new IllegalArgumentException("trust_root: " + e.getMessage(), e);
        }
    }
}
