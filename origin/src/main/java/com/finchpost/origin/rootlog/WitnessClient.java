package com.finchpost.origin.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log's side of c2sp.org/tlog-witness, for one witness. One thread at a time submits checkpoints. */
final class WitnessClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessClient.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_RESPONSE_BYTES = 32 << 10;

    private final WitnessKey key;
    private final String url;
    private final HttpTransport transport;
    private final OriginLogStore store;

    /** The size that the witness is assumed to have cosigned, by key epoch. */
    private final Map<Long, Long> knownSizes = new HashMap<>();

    /** The closed logs whose last checkpoint the witness has cosigned or refused. */
    private final Set<Long> settledEpochs = new HashSet<>();

    private volatile boolean hasConflict;
    private boolean isFailing;

    WitnessClient(WitnessPolicy.Member member, HttpTransport transport, OriginLogStore store) {
        key = member.decodeKey();
        url = member.url() + WitnessRequest.PATH;
        this.transport = transport;
        this.store = store;
    }

    WitnessKey getKey() {
        return key;
    }

    /** Returns whether the witness has shown, since its last cosignature, a history that this origin did not produce. */
    boolean hasConflict() {
        return hasConflict;
    }

    /** Returns the witness's cosignature, or empty if it gives none. {@code isClosed} says that the key epoch has ended. */
    Optional<SignedNote.Signature> requestCosignature(Checkpoint checkpoint, boolean isClosed)
            throws InterruptedException {
        long keyEpoch = checkpoint.keyEpoch();
        if (settledEpochs.contains(keyEpoch) || key.findCosignature(checkpoint).isPresent()) {
            return Optional.empty();
        }
        try {
            HttpResponse response =
                    submitCheckpoint(checkpoint, Math.min(checkpoint.size(), knownSizes.getOrDefault(keyEpoch, 0L)));
            long witnessSize = parseConflictSize(response);
            if (witnessSize >= 0 && witnessSize <= checkpoint.size()) {
                response = submitCheckpoint(checkpoint, witnessSize);
            }
            if (isClosed && response.status() < 429) {
                settledEpochs.add(keyEpoch);
            }
            if (response.status() == 200) {
                return Optional.of(acceptCosignature(checkpoint, response.getBodyText()));
            }
            // After a restore, the witness can be ahead in a closed log.
            if (!isClosed && !hasConflict && (response.status() == 422 || exceedsLog(keyEpoch, witnessSize))) {
                hasConflict = true;
                LOGGER.error(
                        "Witness {} has cosigned another history of key epoch {}; run 'finchpost monitor'",
                        key.name(),
                        keyEpoch);
            }
            throw new IOException("HTTP " + response.status());
        } catch (IOException | VerificationException e) {
            if (!isFailing && !isClosed) {
                LOGGER.warn("Witness {} does not cosign: {}", key.name(), e.getMessage());
                isFailing = true;
            }
            return Optional.empty();
        }
    }

    private HttpResponse submitCheckpoint(Checkpoint checkpoint, long oldSize)
            throws IOException, InterruptedException {
        List<Hash> proof = store.openLog(checkpoint.keyEpoch()).proveConsistency(oldSize, checkpoint.size());
        return transport.fetchResponse(HttpRequest.post(url, new WitnessRequest(oldSize, proof, checkpoint).encode())
                .withTimeout(REQUEST_TIMEOUT)
                .withMaxResponseBytes(MAX_RESPONSE_BYTES));
    }

    /** The response can also have signatures by other keys. */
    private SignedNote.Signature acceptCosignature(Checkpoint checkpoint, String signatureLines)
            throws VerificationException {
        byte[] note = (checkpoint.note().getText().toUtf8() + "\n" + signatureLines).getBytes(UTF_8);
        SignedNote.Signature cosignature = key.findCosignature(
                        checkpoint.withNote(SignedNote.decode(note, 2 * MAX_RESPONSE_BYTES)))
                .orElseThrow(() -> VerificationException.badProof("the response has no valid cosignature by " + key));
        knownSizes.put(checkpoint.keyEpoch(), checkpoint.size());
        hasConflict = false;
        isFailing = false;
        return cosignature;
    }

    /** Another leader can have submitted a later checkpoint, so a barrier precedes the comparison. */
    private boolean exceedsLog(long keyEpoch, long witnessSize) throws IOException, InterruptedException {
        if (witnessSize <= store.readSize(keyEpoch)) {
            return false;
        }
        store.state().log().awaitCommittedEntries();
        return witnessSize > store.readSize(keyEpoch);
    }

    /** Returns the size in a response of status 409, or -1. */
    private static long parseConflictSize(HttpResponse response) {
        return response.status() == 409
                ? requireNonNullElse(Longs.tryParse(response.getBodyText().strip()), -1L)
                : -1;
    }
}
