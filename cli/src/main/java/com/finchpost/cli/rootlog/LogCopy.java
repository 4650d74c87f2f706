package com.finchpost.cli.rootlog;

import static java.util.Objects.requireNonNull;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.LogTree;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Subtree;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.rootlog.LogFollower;
import com.finchpost.replica.rootlog.RootLogDirectory;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The monitor's stored logs, which grow by one batch at a time. A copy can end before its signed checkpoint, since a
 * node can withhold the rest. The proof of the last batch has the hashes of that rest, so every stored entry remains
 * provable. Not thread-safe.
 */
final class LogCopy {
    private static final String LAST_PROOF_FILE = "last-proof";

    private final Path path;
    private final RootLogDirectory directory;
    private final HttpTransport transport;
    private final Consumer<ForkProof> forkListener;

    /** {@code forkListener} runs before the conflicting batch is stored, and can throw to prevent that. */
    LogCopy(Path path, HttpTransport transport, Consumer<ForkProof> forkListener) {
        this.path = path;
        this.transport = transport;
        this.forkListener = forkListener;
        directory = new RootLogDirectory(path);
    }

    /**
     * Stores the next batch of the node at {@code url}, and returns its proof, or null if the node supplies none.
     *
     * @throws IOException only if the directory cannot be written
     */
    @Nullable
    LogProof copyBatch(String url, List<TrustRoot> chain, long keyEpoch) throws IOException, InterruptedException {
        var batchTransport = new SingleBatchTransport();
        try {
            if (!new LogFollower(directory, batchTransport, forkListener)
                    .copyLog(url, chain, keyEpoch, LogFollower.Retention.ALL)) {
                return null;
            }
            LogProof proof = batchTransport.decodeProof();
            DurableFiles.writeFile(resolveLastProof(keyEpoch), proof.encode());
            return proof;
        } catch (TransportException | VerificationException _) {
            return null;
        } catch (IOException e) {
            // The follower has deleted a damaged copy, which the next batch starts again.
            if (e.getCause() instanceof NoSuchElementException) {
                return null;
            }
            throw new IOException("cannot store the log in " + path + ": " + e, e);
        }
    }

    /** Returns the newest checkpoint whose entries are all stored, or null. */
    @Nullable
    Checkpoint readCheckpoint(long keyEpoch) {
        PublishedCheckpoint published = directory.readCheckpoint(keyEpoch);
        return published == null ? null : published.checkpoint();
    }

    /** Returns an unverified proof that ends with the last stored entry, or null if there is none. */
    @Nullable
    LogProof readLastProof(long keyEpoch) {
        Checkpoint checkpoint = readCheckpoint(keyEpoch);
        try {
            LogProof proof = LogProof.decode(Files.readAllBytes(resolveLastProof(keyEpoch)));
            if (!proof.entries().isEmpty() && (checkpoint == null || computeStoredSize(proof) > checkpoint.size())) {
                return proof;
            }
        } catch (IOException | VerificationException _) {
            // The next batch writes the file again.
        }
        return checkpoint == null
                ? null
                : directory.openLog(keyEpoch).proveRange(checkpoint, checkpoint.size() - 1, checkpoint.size());
    }

    static long computeStoredSize(LogProof lastProof) {
        return lastProof.entries().getLast().index() + 1;
    }

    LogProof.Entry readEntry(long keyEpoch, long index) {
        return new LogProof.Entry(index, directory.openLog(keyEpoch).readEntry(index));
    }

    /** Proves the entry of each root's version, or the nearest one. The last stored entry must be a root. */
    LogProof proveRoots(LogProof lastProof, List<SignedRoot> roots) throws VerificationException {
        return proveEntries(
                lastProof,
                directory
                        .proveVersions(truncateCheckpoint(lastProof), LogQuery.of(roots))
                        .withTextsOf(roots)
                        .entries());
    }

    /** Proves {@code entries} and the last stored entry against the checkpoint of {@code lastProof}. */
    LogProof proveEntries(LogProof lastProof, List<LogProof.Entry> entries) {
        Checkpoint checkpoint = lastProof.checkpoint();
        List<LogProof.Entry> provenEntries = new ArrayList<>(entries);
        provenEntries.add(lastProof.entries().getLast());
        // The tiles have the subtrees before the last entry, and lastProof has those after it.
        LogProof storedProof =
                directory.openLog(checkpoint.keyEpoch()).proveEntries(truncateCheckpoint(lastProof), provenEntries);
        Map<Subtree, Hash> hashes = new HashMap<>();
        for (LogProof proof : List.of(lastProof, storedProof)) {
            List<Subtree> subtrees = listSubtrees(proof.checkpoint(), proof.entries());
            for (int index = 0; index < subtrees.size(); index++) {
                hashes.put(subtrees.get(index), proof.hashes().get(index));
            }
        }
        return new LogProof(
                checkpoint,
                provenEntries,
                listSubtrees(checkpoint, provenEntries).stream()
                        .map(subtree -> requireNonNull(hashes.get(subtree)))
                        .toList());
    }

    /** Returns a checkpoint with the stored size, only for selecting tiles: its hash and signature do not match. */
    private static Checkpoint truncateCheckpoint(LogProof lastProof) {
        Checkpoint signed = lastProof.checkpoint();
        return new Checkpoint(
                signed.networkId(), signed.keyEpoch(), computeStoredSize(lastProof), signed.hash(), signed.note());
    }

    private static List<Subtree> listSubtrees(Checkpoint checkpoint, List<LogProof.Entry> entries) {
        return LogTree.listInclusionSubtrees(
                checkpoint.size(), new TreeSet<>(Lists.transform(entries, LogProof.Entry::index)));
    }

    /** The file is in the log's own directory, so it is deleted with the log. */
    private Path resolveLastProof(long keyEpoch) {
        return path.resolve(Long.toString(keyEpoch)).resolve(LAST_PROOF_FILE);
    }

    /** Sends a follower's first request. Later requests and HTTP errors get status 204, which ends its copy. */
    private final class SingleBatchTransport implements HttpTransport {
        private static final HttpResponse NO_CONTENT = new HttpResponse(204, Map.of(), new byte[0]);

        private @Nullable CompletableFuture<HttpResponse> firstResponse;

        @Override
        public CompletableFuture<HttpResponse> send(HttpRequest request) {
            if (firstResponse != null) {
                return CompletableFuture.completedFuture(NO_CONTENT);
            }
            firstResponse = transport.send(request);
            return firstResponse.thenApply(response -> response.status() == 200 ? response : NO_CONTENT);
        }

        /** Returns the proof that follows the endorsement in the first response, which the follower has verified. */
        LogProof decodeProof() throws VerificationException {
            var reader = new ByteReader(requireNonNull(firstResponse).join().body());
            var _ = reader.readU16Prefixed();
            return LogProof.read(reader);
        }

        @Override
        public boolean isConnected(String url) {
            return transport.isConnected(url);
        }

        @Override
        public void close() {}
    }
}
