package com.finchpost.protocol.version;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.tree.TreeLayout;
import java.util.ArrayList;
import java.util.List;

/**
 * The note that mirrors apply a version by. Its type line differs from a root's, so no client accepts it. It is
 * untrusted until {@code TrustRoot.verifyManifest} passes.
 *
 * @param previousHash {@link #computeHash} of the previous version's manifest, or {@link #NO_PREVIOUS}
 * @param shardDeltas the digest of each shard's {@link ShardDelta}
 */
public record VersionManifest(
        VersionHeader header,
        Hash previousHash,
        PayloadDigest summary,
        List<PayloadDigest> shardDeltas,
        SignedNote note) {
    public static final Hash NO_PREVIOUS = new Hash(0, 0, 0, 0);

    /** A shard's line has at most 56 bytes. */
    public static final int MAX_BYTES = 32 * 1024;

    private static final String TYPE_LINE = "finchpost manifest 1";
    private static final int FIRST_SHARD_LINE = VersionHeader.LINE_COUNT + 2;

    public VersionManifest {
        shardDeltas = List.copyOf(shardDeltas);
    }

    public static VersionManifest sign(
            VersionHeader header,
            Hash previousHash,
            PayloadDigest summary,
            List<PayloadDigest> shardDeltas,
            SigningKey onlineKey) {
        List<String> lines = new ArrayList<>(header.formatLines(TYPE_LINE));
        lines.add(previousHash.toBase64());
        lines.add(summary.formatLine());
        shardDeltas.forEach(delta -> lines.add(delta.formatLine()));
        return new VersionManifest(header, previousHash, summary, shardDeltas, SignedNote.sign(lines, onlineKey));
    }

    public static VersionManifest decode(byte[] encoded) throws VerificationException {
        SignedNote note = SignedNote.decode(encoded, MAX_BYTES);
        List<String> lines =
                note.readLines(TYPE_LINE, FIRST_SHARD_LINE + 1, FIRST_SHARD_LINE + TreeLayout.MAX_SHARD_COUNT);
        List<PayloadDigest> shardDeltas = new ArrayList<>();
        for (String line : lines.subList(FIRST_SHARD_LINE, lines.size())) {
            shardDeltas.add(PayloadDigest.parseLine(line));
        }
        return new VersionManifest(
                VersionHeader.parseLines(lines),
                NoteFields.parseHash(lines.get(VersionHeader.LINE_COUNT)),
                PayloadDigest.parseLine(lines.get(VersionHeader.LINE_COUNT + 1)),
                shardDeltas,
                note);
    }

    public long getVersion() {
        return header.version();
    }

    public Hash computeHash() {
        return note.hashText();
    }

    public Bytes getEncoded() {
        return note.getEncoded();
    }
}
