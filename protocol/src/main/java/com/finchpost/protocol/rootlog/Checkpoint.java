package com.finchpost.protocol.rootlog;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A C2SP checkpoint: the size and hash of one key epoch's log. It is untrusted until {@link #verify} passes. */
public record Checkpoint(String networkId, long keyEpoch, long size, Hash hash, SignedNote note) {
    private static final Pattern ORIGIN_LINE = Pattern.compile("(.+)/log/([0-9]+)");
    private static final int LINE_COUNT = 3;

    /** Keeps every index exact as a JavaScript number. */
    private static final long MAX_SIZE = 1L << 48;

    /** Returns the origin line, by which witnesses identify a log. */
    public static String formatLogName(String networkId, long keyEpoch) {
        return networkId + "/log/" + keyEpoch;
    }

    public static Checkpoint sign(String networkId, long keyEpoch, long size, Hash hash, SigningKey onlineKey) {
        List<String> lines = List.of(formatLogName(networkId, keyEpoch), Long.toString(size), hash.toBase64());
        return new Checkpoint(networkId, keyEpoch, size, hash, SignedNote.sign(lines, onlineKey));
    }

    public static Checkpoint decode(byte[] encoded) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded);
        Matcher origin =
                ORIGIN_LINE.matcher(note.getText().toUtf8().lines().findFirst().orElse(""));
        if (!origin.matches()) {
            throw VerificationException.malformed("expected a checkpoint whose first line is NETWORK/log/EPOCH");
        }
        List<String> lines = note.readLines(origin.group(), LINE_COUNT, LINE_COUNT);
        long size = NoteFields.parseLong(lines.get(1));
        if (size < 1 || size > MAX_SIZE) {
            throw VerificationException.malformed("checkpoint size is " + size + "; expected 1 to " + MAX_SIZE);
        }
        return new Checkpoint(
                NoteFields.parseName(origin.group(1)),
                NoteFields.parseLong(origin.group(2)),
                size,
                NoteFields.parseHash(lines.get(2)),
                note);
    }

    /** Checks the network, the key epoch and the online key's signature, but no cosignature. */
    public void verify(TrustRoot trustRoot) throws VerificationException {
        trustRoot.verifyOnlineSignature(networkId, keyEpoch, note);
    }

    /** Returns whether this is larger than {@code other}, or has the same size and more cosignatures. */
    public boolean supersedes(Checkpoint other) {
        return size > other.size || (size == other.size && countCosignatureLines() > other.countCosignatureLines());
    }

    public Checkpoint withNote(SignedNote newNote) {
        return new Checkpoint(networkId, keyEpoch, size, hash, newNote);
    }

    public Bytes getEncoded() {
        return note.getEncoded();
    }

    /** Returns the number of signature lines besides the online key's. */
    public int countCosignatureLines() {
        return note.getSignatureCount() - 1;
    }
}
