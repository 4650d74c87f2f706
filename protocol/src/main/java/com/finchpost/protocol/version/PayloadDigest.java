package com.finchpost.protocol.version;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import java.util.List;

/**
 * Names an uncompressed summary or shard delta. Compressed bytes are never hashed, because origin nodes with different
 * zstd releases must sign the same manifest.
 */
public record PayloadDigest(Hash hash, int length) {
    public static PayloadDigest of(byte[] payload) {
        return new PayloadDigest(Hash.digest(payload), payload.length);
    }

    public void verifyPayload(byte[] payload) throws VerificationException {
        PayloadDigest actual = of(payload);
        if (!equals(actual)) {
            throw VerificationException.badProof("payload is " + actual + ", but the manifest names " + this);
        }
    }

    String formatLine() {
        return hash.toBase64() + " " + length;
    }

    static PayloadDigest parseLine(String line) throws VerificationException {
        List<String> fields = NoteFields.splitLine(line, 2);
        return new PayloadDigest(
                NoteFields.parseHash(fields.get(0)), NoteFields.parseInt(fields.get(1), Integer.MAX_VALUE));
    }
}
