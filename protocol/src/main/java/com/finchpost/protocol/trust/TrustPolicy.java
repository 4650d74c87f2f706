package com.finchpost.protocol.trust;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.VerifierKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The text of a trust root: which keys are trusted in one key epoch.
 *
 * @param recovery whether adopting this epoch voids version floors from earlier epochs
 */
public record TrustPolicy(
        String networkId,
        long keyEpoch,
        boolean recovery,
        int threshold,
        VerifierKey onlineKey,
        List<VerifierKey> offlineKeys) {
    private static final String TYPE_LINE = "finchpost trust 1";
    private static final String ROTATION = "rotation";
    private static final String RECOVERY = "recovery";
    private static final int MAX_OFFLINE_KEYS = 8;
    private static final int FIRST_OFFLINE_KEY_LINE = 4;

    public TrustPolicy {
        offlineKeys = List.copyOf(offlineKeys);
        checkArgument(
                NoteFields.isName(networkId),
                "network id '%s' must be up to 64 of a-z, 0-9, '.', '/' and '-'",
                networkId);
        checkArgument(keyEpoch >= 1, "key epoch is %s; the first is 1", keyEpoch);
        checkArgument(
                offlineKeys.size() <= MAX_OFFLINE_KEYS,
                "%s offline keys; the limit is %s",
                offlineKeys.size(),
                MAX_OFFLINE_KEYS);
        checkArgument(
                threshold >= 1 && threshold <= offlineKeys.size(),
                "threshold is %s; expected 1 to %s",
                threshold,
                offlineKeys.size());
        long distinctKeyCount = Stream.concat(Stream.of(onlineKey), offlineKeys.stream())
                .map(VerifierKey::publicKey)
                .distinct()
                .count();
        checkArgument(
                distinctKeyCount == offlineKeys.size() + 1L, "the online and offline public keys must be distinct");
    }

    List<String> formatLines() {
        List<String> lines = new ArrayList<>(List.of(
                TYPE_LINE,
                networkId,
                keyEpoch + " " + (recovery ? RECOVERY : ROTATION) + " " + threshold,
                onlineKey.toString()));
        offlineKeys.forEach(key -> lines.add(key.toString()));
        return lines;
    }

    static TrustPolicy parseNote(SignedNote note) throws VerificationException {
        List<String> lines =
                note.readLines(TYPE_LINE, FIRST_OFFLINE_KEY_LINE + 1, FIRST_OFFLINE_KEY_LINE + MAX_OFFLINE_KEYS);
        List<String> fields = NoteFields.splitLine(lines.get(2), 3);
        List<VerifierKey> offlineKeys = new ArrayList<>();
        for (String line : lines.subList(FIRST_OFFLINE_KEY_LINE, lines.size())) {
            offlineKeys.add(VerifierKey.parse(line));
        }
        try {
            String kind = fields.get(1);
            checkArgument(kind.equals(ROTATION) || kind.equals(RECOVERY), "kind must be rotation or recovery");
            return new TrustPolicy(
                    lines.get(1),
                    NoteFields.parseLong(fields.get(0)),
                    kind.equals(RECOVERY),
                    NoteFields.parseInt(fields.get(2), MAX_OFFLINE_KEYS),
                    VerifierKey.parse(lines.get(3)),
                    offlineKeys);
        } catch (IllegalArgumentException e) {
            throw VerificationException.malformed("invalid trust root: " + e.getMessage());
        }
    }
}
