package com.finchpost.mirror.rootlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.LogTree;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.HttpException;
import com.finchpost.server.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a witness has cosigned, and the rules of c2sp.org/tlog-witness for the next checkpoint. A checkpoint is durable
 * before its cosignature is returned. Thread-safe.
 */
final class WitnessState {
    private static final int FORMAT = 1;

    private final Path file;
    private final SigningKey key;
    private final NavigableMap<Long, TrustRoot> trustRoots = new TreeMap<>();
    private final NavigableMap<Long, Checkpoint> checkpoints = new TreeMap<>();

    record StateFile(int format, List<String> trustRoots, List<String> checkpoints) {
        StateFile {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    /** Reads {@code file}, which {@link #createFile} has written. */
    WitnessState(Path file, SigningKey key) throws IOException {
        this.file = file;
        this.key = key;
        StateFile stored = JsonFiles.readFile(file, StateFile.class);
        try {
            for (String note : stored.trustRoots()) {
                TrustRoot root = TrustRoot.decode(note.getBytes(UTF_8));
                trustRoots.put(root.getKeyEpoch(), root);
            }
            for (String note : stored.checkpoints()) {
                Checkpoint checkpoint = Checkpoint.decode(note.getBytes(UTF_8));
                checkpoints.put(checkpoint.keyEpoch(), checkpoint);
            }
        } catch (VerificationException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    static void createFile(Path file, TrustRoot trustRoot) throws IOException {
        JsonFiles.writeFile(
                file, new StateFile(FORMAT, List.of(trustRoot.getEncoded().toUtf8()), List.of()));
    }

    synchronized TrustRoot getNewestTrustRoot() {
        return trustRoots.lastEntry().getValue();
    }

    /** Adds the successors in {@code chain}. The next cosignature stores them. */
    synchronized void extendChain(TrustChain chain) throws VerificationException {
        for (TrustRoot next : chain.skipThrough(trustRoots.lastKey()).roots()) {
            getNewestTrustRoot().verifySuccessor(next);
            trustRoots.put(next.getKeyEpoch(), next);
        }
    }

    /** Returns the last cosigned checkpoint of each key epoch, oldest first. */
    synchronized List<Checkpoint> listCheckpoints() {
        return List.copyOf(checkpoints.values());
    }

    synchronized Response addCheckpoint(WitnessRequest request, long nowSeconds) throws IOException {
        Checkpoint checkpoint = request.checkpoint();
        TrustRoot trustRoot = trustRoots.get(checkpoint.keyEpoch());
        if (trustRoot == null || !trustRoot.policy().networkId().equals(checkpoint.networkId())) {
            return refuseRequest(404, "this witness does not know the log");
        }
        try {
            checkpoint.verify(trustRoot);
        } catch (VerificationException e) {
            return refuseRequest(403, e.getMessage());
        }
        if (checkpoints.higherKey(checkpoint.keyEpoch()) != null) {
            // Otherwise the thief of a retired key could extend its log, which nobody follows any more.
            return refuseRequest(403, "key epoch " + checkpoint.keyEpoch() + " has been replaced");
        }
        if (request.oldSize() > checkpoint.size()) {
            return refuseRequest(
                    400, "old size " + request.oldSize() + " exceeds the checkpoint's size " + checkpoint.size());
        }
        Checkpoint previous = checkpoints.get(checkpoint.keyEpoch());
        long previousSize = previous == null ? 0 : previous.size();
        if (request.oldSize() != previousSize) {
            return Response.of(409, "text/x.tlog.size", (previousSize + "\n").getBytes(UTF_8));
        }
        try {
            if (previous != null) {
                LogTree.verifyConsistency(previous, checkpoint, request.proof());
            } else if (!request.proof().isEmpty()) {
                return refuseRequest(422, "the proof from size 0 must be empty");
            }
        } catch (VerificationException e) {
            return refuseRequest(422, e.getMessage());
        }
        SignedNote.Signature cosignature = WitnessKey.cosign(checkpoint, key, nowSeconds);
        if (checkpoint.size() > previousSize) {
            SignedNote note = checkpoint
                    .note()
                    .retainSignature(trustRoot.policy().onlineKey())
                    .addSignature(cosignature);
            saveCheckpoint(checkpoint.withNote(note));
        }
        return Response.ofText(200, cosignature.formatLine());
    }

    private void saveCheckpoint(Checkpoint checkpoint) throws IOException {
        NavigableMap<Long, Checkpoint> next = new TreeMap<>(checkpoints);
        next.put(checkpoint.keyEpoch(), checkpoint);
        JsonFiles.writeFile(
                file,
                new StateFile(
                        FORMAT,
                        trustRoots.values().stream()
                                .map(root -> root.getEncoded().toUtf8())
                                .toList(),
                        next.values().stream()
                                .map(each -> each.getEncoded().toUtf8())
                                .toList()));
        checkpoints.putAll(next);
    }

    private static Response refuseRequest(int status, @Nullable String reason) {
        return new HttpException(status, reason).toResponse();
    }
}
