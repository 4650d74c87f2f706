package com.finchpost.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/fork-evidence}: two signed notes, each a root or a manifest, that no single history
 * contains. It is untrusted until {@link #verifyConflict} passes.
 */
public record ForkEvidence(int format, String firstNote, String secondNote) {
    public static final String PATH = "/v1/fork-evidence";

    /** Two notes, with JSON escapes. */
    public static final int MAX_BYTES = 4 * VersionManifest.MAX_BYTES;

    private static final int FORMAT = 1;

    /** {@code manifest} is null if the note is a root. */
    private record VerifiedNote(
            VersionHeader header, @Nullable VersionManifest manifest) {}

    public ForkEvidence {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    public static ForkEvidence of(String firstNote, String secondNote) {
        return new ForkEvidence(FORMAT, firstNote, secondNote);
    }

    /**
     * Returns the header of {@code firstNote}. Throws unless both notes are authentic, and {@code secondNote} has another
     * header for the same version or is a manifest of the next version with another previous hash.
     */
    VersionHeader verifyConflict(TrustHistory history) throws VerificationException {
        VerifiedNote first = verifyNote(firstNote, history);
        VerifiedNote second = verifyNote(secondNote, history);
        boolean isConflicting = first.header().version() == second.header().version()
                ? !first.header().equals(second.header())
                : first.manifest() != null
                        && second.manifest() != null
                        && isDiscontinuous(first.manifest(), second.manifest());
        if (!isConflicting) {
            throw VerificationException.badProof("first_note and second_note do not conflict");
        }
        return first.header();
    }

    static boolean isDiscontinuous(VersionManifest previous, VersionManifest next) {
        return next.getVersion() == previous.getVersion() + 1
                && !next.previousHash().equals(previous.computeHash());
    }

    private static VerifiedNote verifyNote(String note, TrustHistory history) throws VerificationException {
        if (note.startsWith(SignedRoot.TYPE_LINE)) {
            SignedRoot root = SignedRoot.decode(note.getBytes(UTF_8));
            history.verifyRoot(root);
            return new VerifiedNote(root.header(), null);
        }
        VersionManifest manifest = VersionManifest.decode(note.getBytes(UTF_8));
        history.selectRoot(manifest.header().keyEpoch()).verifyManifest(manifest);
        return new VerifiedNote(manifest.header(), manifest);
    }
}
