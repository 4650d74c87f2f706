package com.finchpost.protocol.trust;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** An offline-signed {@link TrustPolicy}, and the checks of everything that its keys sign. */
public record TrustRoot(TrustPolicy policy, SignedNote note) {
    /** The latest roots with a valid signature, indexed by version. Raced mirrors and concurrent clients repeat them. */
    private static final AtomicReferenceArray<VerifiedRoot> VERIFIED_ROOTS = new AtomicReferenceArray<>(16);

    private record VerifiedRoot(TrustPolicy policy, SignedRoot root) {}

    /** Signs {@code policy} with each of {@code offlineKeys}. More signatures can be added later, on other machines. */
    public static TrustRoot sign(TrustPolicy policy, List<SigningKey> offlineKeys) {
        TrustRoot root = new TrustRoot(policy, SignedNote.sign(policy.formatLines(), offlineKeys.getFirst()));
        for (SigningKey key : offlineKeys.subList(1, offlineKeys.size())) {
            root = root.addSignature(key);
        }
        return root;
    }

    /** Decodes a trust root that meets its own threshold. It is trusted only as configuration or as a successor. */
    public static TrustRoot decode(byte[] encoded) throws VerificationException {
        TrustRoot root = decodePartiallySigned(encoded);
        root.verifyOfflineSignatures(root.note);
        return root;
    }

    /** Decodes a trust root that is still collecting signatures. */
    public static TrustRoot decodePartiallySigned(byte[] encoded) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded);
        return new TrustRoot(TrustPolicy.parseNote(note), note);
    }

    public TrustRoot addSignature(SigningKey offlineKey) {
        return new TrustRoot(policy, note.addSignature(offlineKey));
    }

    public long getKeyEpoch() {
        return policy.keyEpoch();
    }

    public Bytes getEncoded() {
        return note.getEncoded();
    }

    /** Checks that {@code next} is the next epoch of this network and meets both offline thresholds. */
    public void verifySuccessor(TrustRoot next) throws VerificationException {
        if (!next.policy.networkId().equals(policy.networkId()) || next.getKeyEpoch() - 1 != getKeyEpoch()) {
            throw new VerificationException(
                    RejectionReason.BAD_TRUST_CHAIN,
                    "trust root %s of %s does not follow %s of %s"
                            .formatted(next.getKeyEpoch(), next.policy.networkId(), getKeyEpoch(), policy.networkId()));
        }
        try {
            verifyOfflineSignatures(next.note);
            next.verifyOfflineSignatures(next.note);
        } catch (VerificationException e) {
            throw new VerificationException(
                    RejectionReason.BAD_TRUST_CHAIN, "trust root " + next.getKeyEpoch() + ": " + e.getMessage());
        }
    }

    public void verifyRoot(SignedRoot root) throws VerificationException {
        int index = Math.floorMod(root.getVersion(), VERIFIED_ROOTS.length());
        var candidate = new VerifiedRoot(policy, root);
        if (!candidate.equals(VERIFIED_ROOTS.get(index))) {
            verifyOnlineSignature(root.header().networkId(), root.header().keyEpoch(), root.note());
            VERIFIED_ROOTS.set(index, candidate);
        }
    }

    /**
     * Returns {@code root}, which has passed {@link #verifyRoot}, as the origin encoded it. Anyone can append signature
     * lines, so the received bytes must not be stored or passed on.
     */
    public SignedRoot stripForeignSignatures(SignedRoot root) {
        return root.note().getSignatureCount() == 1
                ? root
                : new SignedRoot(root.header(), root.note().retainSignature(policy.onlineKey()));
    }

    /** Returns whether this epoch's threshold of offline keys signed {@code other}, whatever epochs lie between. */
    public boolean hasEndorsed(TrustRoot other) {
        try {
            verifyOfflineSignatures(other.note);
            return true;
        } catch (VerificationException _) {
            return false;
        }
    }

    public void verifyManifest(VersionManifest manifest) throws VerificationException {
        verifyOnlineSignature(manifest.header().networkId(), manifest.header().keyEpoch(), manifest.note());
    }

    /** Returns the timestamp that the origin signed after it received {@code nonce}. Rejects a delegated proof. */
    public long verifyTime(TimeProof proof, Hash nonce) throws VerificationException {
        return verifyTime(proof, nonce, AcceptedProofs.ORIGIN);
    }

    /** Returns the timestamp that an {@code accepted} signer signed after it received {@code nonce}. */
    public long verifyTime(TimeProof proof, Hash nonce, AcceptedProofs accepted) throws VerificationException {
        if (!accepted.accepts(proof)) {
            throw VerificationException.malformed("the time proof is delegated, but the origin's was requested");
        }
        SignedTime time = proof.time();
        Delegation delegation = proof.delegation();
        if (delegation == null) {
            verifyOnlineSignature(time.networkId(), time.keyEpoch(), time.note());
        } else {
            checkScope(time.networkId(), time.keyEpoch());
            verifyDelegation(delegation);
            delegation.verifyTime(time);
        }
        proof.verifyPath(nonce);
        return time.timestampMillis();
    }

    public void verifyDelegation(Delegation delegation) throws VerificationException {
        verifyOnlineSignature(delegation.networkId(), delegation.keyEpoch(), delegation.note());
    }

    void checkKeyEpoch(long keyEpoch) throws VerificationException {
        if (keyEpoch != getKeyEpoch()) {
            throw new VerificationException(
                    keyEpoch > getKeyEpoch() ? RejectionReason.UNKNOWN_EPOCH : RejectionReason.OLD_EPOCH,
                    "key epoch is " + keyEpoch + ", expected " + getKeyEpoch());
        }
    }

    /** Checks that {@code signed}, which names {@code networkId} and {@code keyEpoch}, is by this epoch's online key. */
    public void verifyOnlineSignature(String networkId, long keyEpoch, SignedNote signed) throws VerificationException {
        checkScope(networkId, keyEpoch);
        signed.verifySignatures(List.of(policy.onlineKey()), 1);
    }

    private void checkScope(String networkId, long keyEpoch) throws VerificationException {
        if (!networkId.equals(policy.networkId())) {
            throw new VerificationException(
                    RejectionReason.WRONG_NETWORK, "network id is " + networkId + ", expected " + policy.networkId());
        }
        checkKeyEpoch(keyEpoch);
    }

    private void verifyOfflineSignatures(SignedNote signed) throws VerificationException {
        signed.verifySignatures(policy.offlineKeys(), policy.threshold());
    }
}
