package com.finchpost.protocol.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/** The body of {@code add-checkpoint}, as c2sp.org/tlog-witness defines it. */
public record WitnessRequest(long oldSize, List<Hash> proof, Checkpoint checkpoint) {
    public static final String PATH = "/add-checkpoint";
    public static final int MAX_BYTES = 4096 + SignedNote.MAX_BYTES;

    private static final String OLD_SIZE_PREFIX = "old ";
    private static final int MAX_PROOF_LENGTH = 63;

    /** Returns the path at which a witness serves the last checkpoint that it has cosigned. */
    public static String formatCheckpointPath(String networkId, long keyEpoch) {
        return "/" + Hash.digest(Checkpoint.formatLogName(networkId, keyEpoch).getBytes(UTF_8)) + "/checkpoint";
    }

    /** Returns whether {@code encoded} has a checkpoint, in any format, whose origin line is not one of {@code networkId}. */
    public static boolean namesOtherLog(byte[] encoded, String networkId) {
        List<String> parts = splitBody(encoded);
        return parts.size() == 2 && !parts.getLast().startsWith(networkId + "/log/");
    }

    public static WitnessRequest decode(byte[] encoded) throws VerificationException {
        List<String> parts = splitBody(encoded);
        List<String> lines = Splitter.on('\n').splitToList(parts.getFirst());
        if (parts.size() != 2 || !lines.getFirst().startsWith(OLD_SIZE_PREFIX) || lines.size() > 1 + MAX_PROOF_LENGTH) {
            throw VerificationException.malformed(
                    "expected 'old SIZE', up to " + MAX_PROOF_LENGTH + " hashes, an empty line and a checkpoint");
        }
        List<Hash> proof = new ArrayList<>();
        for (String line : lines.subList(1, lines.size())) {
            proof.add(NoteFields.parseHash(line));
        }
        return new WitnessRequest(
                NoteFields.parseLong(lines.getFirst().substring(OLD_SIZE_PREFIX.length())),
                proof,
                Checkpoint.decode(parts.getLast().getBytes(UTF_8)));
    }

    public byte[] encode() {
        StringBuilder text = new StringBuilder(OLD_SIZE_PREFIX + oldSize + "\n");
        proof.forEach(hash -> text.append(hash.toBase64()).append('\n'));
        return (text + "\n" + checkpoint.getEncoded().toUtf8()).getBytes(UTF_8);
    }

    private static List<String> splitBody(byte[] encoded) {
        return Splitter.on("\n\n").limit(2).splitToList(new String(encoded, UTF_8));
    }
}
