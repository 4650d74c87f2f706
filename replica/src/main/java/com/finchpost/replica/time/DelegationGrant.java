package com.finchpost.replica.time;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.trust.TrustRoot;

/** The body of {@code GET /v1/delegation?nonce=NONCE}: a shield's delegation, and the origin's time proof of the nonce. */
public record DelegationGrant(Delegation delegation, TimeProof proof) {
    public static final String PATH = "/v1/delegation";
    public static final int MAX_ENCODED_BYTES = 5 + SignedNote.MAX_BYTES + TimeProof.MAX_ENCODED_BYTES;

    private static final int FORMAT = 1;

    public static DelegationGrant decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("delegation grant", FORMAT);
        var grant = new DelegationGrant(
                Delegation.decode(reader.readU16Prefixed().array()),
                TimeProof.decode(reader.readU16Prefixed().array()));
        reader.expectEnd();
        return grant;
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeU8(FORMAT)
                .writeU16Prefixed(delegation.getEncoded())
                .writeU16Prefixed(Bytes.wrap(proof.encode()))
                .toByteArray();
    }

    /** Checks that the online key of {@code trustRoot} signed both parts, for {@code nonce} and {@code shieldKey}. */
    public void verify(TrustRoot trustRoot, Hash nonce, VerifierKey shieldKey) throws VerificationException {
        trustRoot.verifyDelegation(delegation);
        trustRoot.verifyTime(proof, nonce);
        if (!delegation.key().equals(shieldKey)) {
            throw VerificationException.badProof(
                    "the delegation is for " + delegation.key() + ", expected " + shieldKey);
        }
    }
}
