package com.finchpost.client.state;

import com.finchpost.protocol.trust.TrustState;
import java.io.IOException;
import java.util.Optional;

/**
 * Detects damage to a floor from before a key rotation, whose signature the stored trust root cannot verify. It has a file
 * of its own, because release 0.6.0 refuses a state file with another member.
 */
record FloorCopy(String text, String signatureLines) {
    private static final String SUFFIX = ".floor-copy";

    static void writeIfUnverifiable(StateFile stateFile, TrustState state) throws IOException {
        Optional<FloorCopy> copy = copyIfUnverifiable(state);
        if (copy.isPresent()) {
            stateFile.resolveSibling(SUFFIX).writeValue(copy.get());
        }
    }

    /** A copy that is missing or has another signature is of another floor, and shows nothing. */
    static void checkFloor(StateFile stateFile, TrustState state) throws IOException {
        FloorCopy actual = copyIfUnverifiable(state).orElse(null);
        if (actual != null
                && stateFile
                        .resolveSibling(SUFFIX)
                        .readValue(FloorCopy.class)
                        .filter(copy ->
                                copy.signatureLines.equals(actual.signatureLines) && !copy.text.equals(actual.text))
                        .isPresent()) {
            throw stateFile.createInvalidException("its floor differs from the copy with the suffix " + SUFFIX);
        }
    }

    private static Optional<FloorCopy> copyIfUnverifiable(TrustState state) {
        return Optional.ofNullable(state.floor())
                .filter(floor -> floor.header().keyEpoch() < state.trustRoot().getKeyEpoch())
                .map(floor -> floor.getEncoded().toUtf8().split("\n\n", 2))
                .map(parts -> new FloorCopy(parts[0], parts[1]));
    }
}
