package com.finchpost.protocol.version;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.tree.TreeId;
import java.util.List;

/** The fields that a version's signed root and its manifest share. */
public record VersionHeader(
        String networkId,
        long keyEpoch,
        long version,
        long timestampMillis,
        int bucketBits,
        Hash dataRoot,
        Hash directoryRoot) {
    /** Lines of note text that a header occupies, the type line included. */
    static final int LINE_COUNT = 5;

    public Hash getRoot(TreeId tree) {
        return tree == TreeId.DATA ? dataRoot : directoryRoot;
    }

    public int getBucketBits(TreeId tree) {
        return tree == TreeId.DATA ? bucketBits : 0;
    }

    List<String> formatLines(String typeLine) {
        return List.of(
                typeLine,
                networkId,
                keyEpoch + " " + version + " " + timestampMillis + " " + bucketBits,
                dataRoot.toBase64(),
                directoryRoot.toBase64());
    }

    static VersionHeader parseLines(List<String> lines) throws VerificationException {
        List<String> numbers = NoteFields.splitLine(lines.get(2), 4);
        return new VersionHeader(
                NoteFields.parseName(lines.get(1)),
                NoteFields.parseLong(numbers.get(0)),
                NoteFields.parseLong(numbers.get(1)),
                NoteFields.parseLong(numbers.get(2)),
                NoteFields.parseInt(numbers.get(3), Limits.MAX_BUCKET_BITS),
                NoteFields.parseHash(lines.get(3)),
                NoteFields.parseHash(lines.get(4)));
    }
}
