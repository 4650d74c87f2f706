package com.finchpost.protocol.time;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import java.util.List;

/** The origin's statement that it received {@code batchRoot} no later than {@code timestampMillis}. */
public record SignedTime(String networkId, long keyEpoch, long timestampMillis, Hash batchRoot, SignedNote note) {
    private static final String TYPE_LINE = "finchpost time 1";

    public static SignedTime sign(
            String networkId, long keyEpoch, long timestampMillis, Hash batchRoot, SigningKey onlineKey) {
        List<String> lines = List.of(TYPE_LINE, networkId, keyEpoch + " " + timestampMillis, batchRoot.toBase64());
        return new SignedTime(networkId, keyEpoch, timestampMillis, batchRoot, SignedNote.sign(lines, onlineKey));
    }

    static SignedTime decode(byte[] encoded) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded);
        List<String> lines = note.readLines(TYPE_LINE, 4, 4);
        List<String> numbers = NoteFields.splitLine(lines.get(2), 2);
        return new SignedTime(
                NoteFields.parseName(lines.get(1)),
                NoteFields.parseLong(numbers.get(0)),
                NoteFields.parseLong(numbers.get(1)),
                NoteFields.parseHash(lines.get(3)),
                note);
    }
}
