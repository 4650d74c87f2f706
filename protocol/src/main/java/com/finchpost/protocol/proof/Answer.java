package com.finchpost.protocol.proof;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import java.util.List;

/** A received answer whose root is decoded but not verified. Clients pass it to {@code AcceptanceRules}. */
public final class Answer {
    static final int FORMAT = 1;

    private final byte[] encoded;
    private final SignedRoot root;
    private final int proofOffset;

    private Answer(byte[] encoded, SignedRoot root, int proofOffset) {
        this.encoded = encoded;
        this.root = root;
        this.proofOffset = proofOffset;
    }

    /** Decodes the root only, so that its signature can be checked before anything is decompressed. */
    public static Answer decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("answer", FORMAT);
        SignedRoot root = SignedRoot.decode(reader.readU16Prefixed().array());
        return new Answer(encoded, root, reader.getPosition());
    }

    public Bytes getEncoded() {
        return Bytes.wrap(encoded);
    }

    public SignedRoot getRoot() {
        return root;
    }

    /** Decodes the proof, without verifying it. */
    public AnswerProof decodeProof(TreeId tree, Query query) throws VerificationException {
        int sizeCap = query.getMaxAnswerBytes();
        if (encoded.length > sizeCap) {
            throw VerificationException.malformed("answer has " + encoded.length + " bytes; the limit is " + sizeCap);
        }
        ByteReader reader = new ByteReader(encoded);
        reader.skipBytes(proofOffset);
        return new AnswerProof(reader, query, root.header().getBucketBits(tree));
    }

    /** Verifies the proof against {@link #getRoot}, whose signature the caller checks, and returns a result per range. */
    public List<RangeResult> verifyProof(TreeId tree, Query query) throws VerificationException {
        return decodeProof(tree, query).verifyAgainst(root.header().getRoot(tree));
    }
}
