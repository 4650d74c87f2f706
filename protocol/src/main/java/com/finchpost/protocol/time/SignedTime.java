package com.finchpost.protocol.time;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import java.util.List;

/** A signer's statement that it received {@code batchRoot} no later than {@code timestampMillis}. */
public record SignedTime(String networkId, long keyEpoch, long timestampMillis, Hash batchRoot, SignedNote note) {
    private static final String TYPE_LINE = "finchpost time 1";
    private static final String DELEGATED_TYPE_LINE = "finchpost delegated time 1";

    public static SignedTime sign(
            String networkId, long keyEpoch, long timestampMillis, Hash batchRoot, SigningKey onlineKey) {
        return sign(TYPE_LINE, networkId, keyEpoch, timestampMillis, batchRoot, onlineKey);
    }

    /** Does not check that a delegation allows it, as {@link Delegation#signTime} does. */
    public static SignedTime signDelegated(
            String networkId, long keyEpoch, long timestampMillis, Hash batchRoot, SigningKey delegatedKey) {
        return sign(DELEGATED_TYPE_LINE, networkId, keyEpoch, timestampMillis, batchRoot, delegatedKey);
    }

    private static SignedTime sign(
            String typeLine, String networkId, long keyEpoch, long timestampMillis, Hash batchRoot, SigningKey key) {
        List<String> lines = List.of(typeLine, networkId, keyEpoch + " " + timestampMillis, batchRoot.toBase64());
        return new SignedTime(networkId, keyEpoch, timestampMillis, batchRoot, SignedNote.sign(lines, key));
    }

    static SignedTime decode(byte[] encoded, boolean isDelegated) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded);
        List<String> lines = note.readLines(isDelegated ? DELEGATED_TYPE_LINE : TYPE_LINE, 4, 4);
        List<String> numbers = NoteFields.splitLine(lines.get(2), 2);
        return new SignedTime(
                NoteFields.parseName(lines.get(1)),
                NoteFields.parseLong(numbers.get(0)),
                NoteFields.parseLong(numbers.get(1)),
                NoteFields.parseHash(lines.get(3)),
                note);
    }
}
