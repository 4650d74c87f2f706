package com.finchpost.protocol.time;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import java.util.List;

/**
 * The online key's statement that {@code key} may sign the times from {@code notBeforeMillis} to {@code notAfterMillis},
 * inclusive, and nothing else. It is untrusted until {@code TrustRoot.verifyDelegation} passes.
 */
public record Delegation(
        String networkId, long keyEpoch, long notBeforeMillis, long notAfterMillis, VerifierKey key, SignedNote note) {
    private static final String TYPE_LINE = "finchpost time delegation 1";

    public static Delegation sign(
            String networkId,
            long keyEpoch,
            long notBeforeMillis,
            long notAfterMillis,
            VerifierKey key,
            SigningKey onlineKey) {
        List<String> lines =
                List.of(TYPE_LINE, networkId, keyEpoch + " " + notBeforeMillis + " " + notAfterMillis, key.toString());
        return new Delegation(
                networkId, keyEpoch, notBeforeMillis, notAfterMillis, key, SignedNote.sign(lines, onlineKey));
    }

    public static Delegation decode(byte[] encoded) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded);
        List<String> lines = note.readLines(TYPE_LINE, 4, 4);
        List<String> numbers = NoteFields.splitLine(lines.get(2), 3);
        return new Delegation(
                NoteFields.parseName(lines.get(1)),
                NoteFields.parseLong(numbers.get(0)),
                NoteFields.parseLong(numbers.get(1)),
                NoteFields.parseLong(numbers.get(2)),
                VerifierKey.parse(lines.get(3)),
                note);
    }

    public Bytes getEncoded() {
        return note.getEncoded();
    }

    public boolean containsTime(long timestampMillis) {
        return notBeforeMillis <= timestampMillis && timestampMillis <= notAfterMillis;
    }

    /** Returns a proof for {@code batchRoot}. {@code timestampMillis} must be an upper bound on cluster time. */
    public TimeProof signTime(long timestampMillis, Hash batchRoot, SigningKey delegatedKey) {
        checkArgument(delegatedKey.getVerifierKey().equals(key), "delegatedKey is %s, expected %s", delegatedKey, key);
        checkArgument(
                containsTime(timestampMillis),
                "timestampMillis is %s, expected %s to %s",
                timestampMillis,
                notBeforeMillis,
                notAfterMillis);
        return new TimeProof(
                SignedTime.signDelegated(networkId, keyEpoch, timestampMillis, batchRoot, delegatedKey),
                List.of(),
                this);
    }

    /** Checks that {@link #key} signed {@code time}, and was allowed to. */
    public void verifyTime(SignedTime time) throws VerificationException {
        time.note().verifySignatures(List.of(key), 1);
        if (!containsTime(time.timestampMillis())) {
            throw VerificationException.badProof("the timestamp is %s, but the delegation is for %s to %s"
                    .formatted(time.timestampMillis(), notBeforeMillis, notAfterMillis));
        }
    }
}
