package com.finchpost.protocol.version;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import java.util.List;
import java.util.Optional;

/** The note that clients accept a version by. It is untrusted until {@code TrustRoot.verifyRoot} passes. */
public record SignedRoot(VersionHeader header, SignedNote note) {
    public static final String TYPE_LINE = "finchpost root 1";

    public static SignedRoot sign(VersionHeader header, SigningKey onlineKey) {
        return new SignedRoot(header, SignedNote.sign(header.formatLines(TYPE_LINE), onlineKey));
    }

    public static SignedRoot decode(byte[] encoded) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded);
        return new SignedRoot(
                VersionHeader.parseLines(note.readLines(TYPE_LINE, VersionHeader.LINE_COUNT, VersionHeader.LINE_COUNT)),
                note);
    }

    /** Returns the header of a root's text without signatures, or empty if {@code text} is something else. */
    public static Optional<VersionHeader> parseText(Bytes text) {
        List<String> lines = text.toUtf8().lines().toList();
        try {
            return lines.size() == VersionHeader.LINE_COUNT && lines.getFirst().equals(TYPE_LINE)
                    ? Optional.of(VersionHeader.parseLines(lines))
                    : Optional.empty();
        } catch (VerificationException _) {
            return Optional.empty();
        }
    }

    public long getVersion() {
        return header.version();
    }

    public Bytes getEncoded() {
        return note.getEncoded();
    }
}
