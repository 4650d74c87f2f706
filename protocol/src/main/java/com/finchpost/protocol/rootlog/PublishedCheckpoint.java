package com.finchpost.protocol.rootlog;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustRoot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint with exactly the cosignatures that the origin collected. Mirrors do not know the witnesses, so {@code
 * endorsement} signs the hash of the whole note, which keeps an upstream from removing or replacing signature lines.
 */
public record PublishedCheckpoint(Checkpoint checkpoint, SignedNote endorsement) {
    private static final String TYPE_LINE = "finchpost checkpoint 1";

    /** {@code onlineKey} is that of the checkpoint's key epoch, or of a later one. */
    public static PublishedCheckpoint sign(Checkpoint checkpoint, SigningKey onlineKey) {
        return new PublishedCheckpoint(
                checkpoint, SignedNote.sign(List.of(TYPE_LINE, hashNote(checkpoint)), onlineKey));
    }

    public static PublishedCheckpoint read(ByteReader reader) throws VerificationException {
        return new PublishedCheckpoint(
                Checkpoint.decode(reader.readU16Prefixed().array()),
                SignedNote.decode(reader.readU16Prefixed().array()));
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeU16Prefixed(checkpoint.getEncoded()).writeU16Prefixed(endorsement.getEncoded());
    }

    /** Checks the endorsement alone. */
    public void verifyEndorsement(List<TrustRoot> trustRoots) throws VerificationException {
        if (!endorsement.readLines(TYPE_LINE, 2, 2).getLast().equals(hashNote(checkpoint))
                || endorsement.getSignatureCount() != 1) {
            throw VerificationException.badProof(
                    "the checkpoint or its endorsement has other signature lines than the origin's");
        }
        endorsement.verifySignatures(
                trustRoots.stream()
                        .filter(root -> root.getKeyEpoch() >= checkpoint.keyEpoch())
                        .map(root -> root.policy().onlineKey())
                        .toList(),
                1);
    }

    public boolean supersedes(@Nullable PublishedCheckpoint other) {
        return other == null || checkpoint.supersedes(other.checkpoint);
    }

    private static String hashNote(Checkpoint checkpoint) {
        return Hash.digest(checkpoint.getEncoded().array()).toBase64();
    }
}
