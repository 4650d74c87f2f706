package com.finchpost.client.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.version.SignedRoot;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The contents of a state file.
 *
 * @param recoveryEpoch the newest recovery that was adopted, or 0; floors from earlier epochs are void
 * @param floor the highest signed root that was accepted
 * @param selection unused; release 0.6.0 refuses a file without it
 */
record StoredState(
        int format,
        String trustRoot,
        long recoveryEpoch,
        @Nullable String floor,
        ObjectNode selection) {
    private static final int FORMAT = 1;
    private static final ObjectNode EMPTY_SELECTION = Json.decode(
            "{\"region_expires_at\":0,\"preferred_urls\":[],\"latency_millis\":45,\"penalties\":[]}".getBytes(UTF_8),
            ObjectNode.class);

    StoredState {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    static StoredState of(TrustState trust, long recoveryEpoch) {
        SignedRoot floor = trust.floor();
        return new StoredState(
                FORMAT,
                trust.trustRoot().getEncoded().toUtf8(),
                recoveryEpoch,
                floor == null ? null : floor.getEncoded().toUtf8(),
                EMPTY_SELECTION);
    }

    /** Verifies every signature whose key the file names, so that a damaged floor is refused and not lowered. */
    TrustState decodeTrustState() throws VerificationException {
        TrustRoot root = TrustRoot.decode(trustRoot.getBytes(UTF_8));
        SignedRoot signedFloor = floor == null ? null : SignedRoot.decode(floor.getBytes(UTF_8));
        long floorEpoch =
                signedFloor == null ? root.getKeyEpoch() : signedFloor.header().keyEpoch();
        if (floorEpoch < Math.max(1, recoveryEpoch) || floorEpoch > root.getKeyEpoch()) {
            throw VerificationException.malformed(
                    "the key epochs of the recovery (%s), the floor (%s) and the trust root (%s) are out of order"
                            .formatted(recoveryEpoch, floorEpoch, root.getKeyEpoch()));
        }
        if (signedFloor != null && floorEpoch == root.getKeyEpoch()) {
            root.verifyRoot(signedFloor);
            signedFloor = root.stripForeignSignatures(signedFloor);
        }
        return new TrustState(root, signedFloor);
    }
}
