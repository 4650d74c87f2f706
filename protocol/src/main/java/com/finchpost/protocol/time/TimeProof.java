package com.finchpost.protocol.time;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash path from a nonce to a signed batch root. It is untrusted until {@code TrustRoot.verifyTime} passes.
 *
 * @param delegation names the key that signed {@code time}, or is null if the online key did
 */
public record TimeProof(
        SignedTime time, List<Step> steps, @Nullable Delegation delegation) {
    /** The response header that has the proof of a lookup's nonce, in base64url. */
    public static final String HEADER_NAME = "time-proof";

    public static final int MAX_STEPS = 64;
    public static final int MAX_ENCODED_BYTES = 6 + 2 * SignedNote.MAX_BYTES + MAX_STEPS * (1 + Hash.BYTES);

    private static final int ORIGIN_FORMAT = 1;
    private static final int DELEGATED_FORMAT = 2;

    public record Step(boolean siblingIsRight, Hash sibling) {}

    public TimeProof {
        steps = List.copyOf(steps);
    }

    /** Creates a proof of the online key. */
    public TimeProof(SignedTime time, List<Step> steps) {
        this(time, steps, null);
    }

    public boolean isDelegated() {
        return delegation != null;
    }

    public static TimeProof decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        boolean isDelegated = encoded.length > 0 && encoded[0] == DELEGATED_FORMAT;
        reader.expectFormat("time proof", isDelegated ? DELEGATED_FORMAT : ORIGIN_FORMAT);
        Delegation delegation =
                isDelegated ? Delegation.decode(reader.readU16Prefixed().array()) : null;
        SignedTime time = SignedTime.decode(reader.readU16Prefixed().array(), isDelegated);
        List<Step> steps = new ArrayList<>();
        for (int remaining = reader.readVarint(MAX_STEPS); remaining > 0; remaining--) {
            steps.add(new Step(reader.readVarint(1) == 1, reader.readHash()));
        }
        reader.expectEnd();
        return new TimeProof(time, steps, delegation);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        if (delegation == null) {
            writer.writeU8(ORIGIN_FORMAT);
        } else {
            writer.writeU8(DELEGATED_FORMAT).writeU16Prefixed(delegation.getEncoded());
        }
        writer.writeU16Prefixed(time.note().getEncoded()).writeU8(steps.size());
        steps.forEach(step -> writer.writeU8(step.siblingIsRight() ? 1 : 0).writeHash(step.sibling()));
        return writer.toByteArray();
    }

    /** Checks that the steps lead from {@code nonce} to the batch root. */
    public void verifyPath(Hash nonce) throws VerificationException {
        Hash hash = nonce;
        for (Step step : steps) {
            hash = step.siblingIsRight()
                    ? TreeHashes.hashNonceNode(hash, step.sibling())
                    : TreeHashes.hashNonceNode(step.sibling(), hash);
        }
        if (!hash.equals(time.batchRoot())) {
            throw VerificationException.badProof("the time proof is for another nonce");
        }
    }
}
