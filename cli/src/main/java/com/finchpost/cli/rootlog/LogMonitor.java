package com.finchpost.cli.rootlog;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.rootlog.LogEndpoints;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a network's whole log of roots, and compares it with the checkpoints and roots that nodes and witnesses serve.
 * Not thread-safe.
 */
public final class LogMonitor {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_CHECKPOINT_AGE = Duration.ofMinutes(5);

    /** Bounds the copy of one log from one node in one round. */
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(20);

    /** Each round compares a new sample of a larger fleet. */
    private static final int MAX_MIRROR_COUNT = 48;

    private static final int MAX_PENDING_ROOT_COUNT = 1024;

    private final ClientConfig config;
    private final LogCopy copy;
    private final HttpTransport transport;
    private final long firstKeyEpoch;
    private final List<TrustRoot> chain = new ArrayList<>();

    /** Verified roots that the copied log has not reached yet, and the round that first saw each. */
    private final SequencedMap<SignedRoot, Integer> pendingRoots = new LinkedHashMap<>();

    private int roundCount;
    private @Nullable ForkProof fork;

    /**
     * The outcome of a round.
     *
     * @param checkpoint the newest one of the newest key epoch that has any, or null if no node has served a log
     * @param nodeCount the nodes that served an authentic root
     * @param comparedNodeCount the nodes whose checkpoint was compared with the log of {@code checkpoint}
     * @param isSettled whether the log has reached every root that was served in the first round, and the witnesses
     * @param missingEntryCount how far the copies that grew in this round are behind an origin node or shield
     */
    public record Report(
            @Nullable ForkProof fork,
            @Nullable Checkpoint checkpoint,
            int nodeCount,
            int comparedNodeCount,
            boolean isSettled,
            long missingEntryCount,
            List<String> warnings) {}

    /** One key epoch's result in a round. The maps have the authentic checkpoints by URL. */
    private record LogComparison(
            boolean hasCopied, long size, Map<String, Checkpoint> nodes, Map<String, Checkpoint> witnesses) {}

    /** Ends a round at the first evidence, so that no later step can fail or wait before it is reported. */
    private static final class ForkFoundException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Checks the logs from {@code firstKeyEpoch}. The configured offline keys must have signed its trust root. */
    public LogMonitor(ClientConfig config, long firstKeyEpoch, Path path, HttpTransport transport) {
        this.config = config;
        this.firstKeyEpoch = firstKeyEpoch;
        this.transport = transport;
        copy = new LogCopy(path, transport, this::abortRound);
        if (firstKeyEpoch >= config.decodeTrustRoot().getKeyEpoch()) {
            chain.add(config.decodeTrustRoot());
        }
    }

    /** Throws {@link IOException} if the copy cannot be stored. */
    public Report runRound() throws IOException, InterruptedException {
        if (fork == null) {
            try {
                return checkLogs();
            } catch (ForkFoundException _) {
                // The field fork has the evidence.
            }
        }
        return new Report(fork, null, 0, 0, false, 0, List.of());
    }

    private Report checkLogs() throws IOException, InterruptedException {
        roundCount++;
        List<String> urls = selectNodes();
        Map<String, byte[]> roots = fetchAll(urls, ReadPaths.ROOT, SignedNote.MAX_BYTES);
        List<String> liveUrls = List.copyOf(roots.keySet());
        for (byte[] json :
                fetchAll(liveUrls, ForkProof.PATH, ForkProof.MAX_BYTES).values()) {
            verifyEvidence(json).ifPresent(this::abortRound);
        }
        extendChain(liveUrls);
        int nodeCount = (int) roots.values().stream().filter(this::queueRoot).count();
        List<String> warnings = new ArrayList<>();
        Checkpoint newest = null;
        LogComparison newestComparison = null;
        long missingEntryCount = 0;
        for (TrustRoot trustRoot : chain) {
            if (trustRoot.getKeyEpoch() < firstKeyEpoch) {
                continue;
            }
            LogComparison comparison;
            try {
                comparison = checkLog(trustRoot, liveUrls);
            } catch (VerificationException | NoSuchElementException e) {
                throw new IllegalStateException(
                        "the stored log of key epoch " + trustRoot.getKeyEpoch()
                                + " is damaged or of another network; use a new directory",
                        e);
            }
            missingEntryCount += countMissingEntries(comparison);
            Checkpoint checkpoint = copy.readCheckpoint(trustRoot.getKeyEpoch());
            if (checkpoint == null) {
                warnings.add("no node supplies the whole log of key epoch " + trustRoot.getKeyEpoch());
            } else {
                newest = checkpoint;
                newestComparison = comparison;
            }
        }
        if (newest == null || newestComparison == null) {
            return new Report(null, null, nodeCount, 0, false, missingEntryCount, warnings);
        }
        addComparisonWarnings(newest, newestComparison, warnings);
        addWarnings(newest, warnings);
        long size = newestComparison.size();
        int comparedNodeCount = (int) newestComparison.nodes().values().stream()
                .filter(served -> served.size() <= size)
                .count();
        boolean isSettled = !pendingRoots.containsValue(1)
                && size == newest.size()
                && newestComparison.witnesses().values().stream().allMatch(served -> served.size() <= size);
        return new Report(null, newest, nodeCount, comparedNodeCount, isSettled, missingEntryCount, warnings);
    }

    /** Ignores the mirrors, because one with a stolen key can claim any size. */
    private long countMissingEntries(LogComparison comparison) {
        long servedSize = listOperatorUrls().stream()
                .flatMap(url -> Stream.ofNullable(comparison.nodes().get(url)))
                .mapToLong(Checkpoint::size)
                .max()
                .orElse(0);
        return comparison.hasCopied() ? Math.max(0, servedSize - comparison.size()) : 0;
    }

    private List<String> listOperatorUrls() {
        return Stream.concat(config.shields().stream(), config.origins().stream())
                .map(NodeAddress::url)
                .toList();
    }

    private List<String> listWitnessUrls() {
        WitnessPolicy witnesses = config.witnesses();
        return witnesses == null ? List.of() : Lists.transform(witnesses.members(), WitnessPolicy.Member::url);
    }

    /** The order is that in which nodes supply entries, so that the origin comes last. */
    private List<String> selectNodes() {
        List<NodeAddress> mirrors = new ArrayList<>(config.mirrors());
        Collections.shuffle(mirrors);
        return Stream.of(config.shields().stream(), mirrors.stream().limit(MAX_MIRROR_COUNT), config.origins().stream())
                .flatMap(nodes -> nodes.map(NodeAddress::url))
                .toList();
    }

    private void extendChain(List<String> urls) throws InterruptedException {
        int previousLength;
        do {
            previousLength = chain.size();
            long lastEpoch =
                    chain.isEmpty() ? firstKeyEpoch - 1 : chain.getLast().getKeyEpoch();
            for (byte[] body : fetchAll(urls, ReadPaths.TRUST + "?after=" + lastEpoch, TrustChain.MAX_ENCODED_BYTES)
                    .values()) {
                try {
                    for (TrustRoot next : TrustChain.decode(body).roots()) {
                        addTrustRoot(next);
                    }
                } catch (VerificationException _) {
                    // Another node can have the chain.
                }
            }
        } while (chain.size() - previousLength >= TrustChain.MAX_ENCODED_ROOTS);
    }

    private void addTrustRoot(TrustRoot next) throws VerificationException {
        if (chain.isEmpty() && next.getKeyEpoch() == firstKeyEpoch) {
            chain.add(TrustChain.verifyEndorsed(List.of(next.getEncoded().toUtf8()), config.decodeTrustRoot()));
        } else if (!chain.isEmpty() && next.getKeyEpoch() > chain.getLast().getKeyEpoch()) {
            chain.getLast().verifySuccessor(next);
            chain.add(next);
        }
    }

    /** Returns whether {@code encoded} is an authentic root. */
    private boolean queueRoot(byte[] encoded) {
        try {
            SignedRoot root = SignedRoot.decode(encoded);
            for (TrustRoot trustRoot : chain) {
                if (trustRoot.getKeyEpoch() == root.header().keyEpoch() && trustRoot.getKeyEpoch() >= firstKeyEpoch) {
                    trustRoot.verifyRoot(root);
                    pendingRoots.putIfAbsent(trustRoot.stripForeignSignatures(root), roundCount);
                    if (pendingRoots.size() > MAX_PENDING_ROOT_COUNT) {
                        pendingRoots.pollFirstEntry();
                    }
                    return true;
                }
            }
        } catch (VerificationException _) {
            // What the online key has not signed is no evidence against the origin.
        }
        return false;
    }

    private LogComparison checkLog(TrustRoot trustRoot, List<String> urls)
            throws IOException, InterruptedException, VerificationException {
        long keyEpoch = trustRoot.getKeyEpoch();
        // Before the copy, which then has the entries of these checkpoints.
        Map<String, Checkpoint> nodes =
                fetchCheckpoints(urls, LogEndpoints.formatLogPath(keyEpoch) + "checkpoint", trustRoot);
        // A thief who extends the log at the witnesses stops them at that size, which the copy reaches in a later
        // round.
        Map<String, Checkpoint> witnesses = fetchCheckpoints(
                listWitnessUrls(),
                WitnessRequest.formatCheckpointPath(trustRoot.policy().networkId(), keyEpoch),
                trustRoot);
        List<Checkpoint> checkpoints = new ArrayList<>(nodes.values());
        checkpoints.addAll(witnesses.values());
        boolean hasCopied = false;
        for (Map.Entry<String, Checkpoint> node : nodes.entrySet()) {
            Checkpoint copied = copy.readCheckpoint(keyEpoch);
            if (copied == null || node.getValue().supersedes(copied)) {
                hasCopied |= copyEntries(node.getKey(), node.getValue());
            }
        }
        return new LogComparison(hasCopied, compareWithCopy(trustRoot, checkpoints), nodes, witnesses);
    }

    /**
     * Copies until {@link #COPY_TIMEOUT}, and at most one batch beyond {@code served}, which allows for a newer
     * checkpoint. Returns whether the node supplied a batch.
     */
    private boolean copyEntries(String url, Checkpoint served) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + COPY_TIMEOUT.toNanos();
        boolean hasCopied = false;
        while (System.nanoTime() - deadlineNanos < 0) {
            LogProof proof = copy.copyBatch(url, chain, served.keyEpoch());
            if (proof == null) {
                break;
            }
            hasCopied = true;
            if (LogCopy.computeStoredSize(proof) >= Math.min(proof.checkpoint().size(), served.size() + Tile.WIDTH)) {
                break;
            }
        }
        return hasCopied;
    }

    private Map<String, Checkpoint> fetchCheckpoints(List<String> urls, String target, TrustRoot trustRoot)
            throws InterruptedException {
        Map<String, Checkpoint> checkpoints = new LinkedHashMap<>();
        fetchAll(urls, target, SignedNote.MAX_BYTES)
                .forEach((url, body) ->
                        verifyCheckpoint(body, trustRoot).ifPresent(checkpoint -> checkpoints.put(url, checkpoint)));
        return checkpoints;
    }

    /** Compares the pending roots and the {@code checkpoints} that the copy covers, and returns its size. */
    private long compareWithCopy(TrustRoot trustRoot, List<Checkpoint> checkpoints) throws VerificationException {
        long keyEpoch = trustRoot.getKeyEpoch();
        List<TrustRoot> signers = chain.subList(0, chain.indexOf(trustRoot) + 1);
        LogProof lastProof = copy.readLastProof(keyEpoch);
        long size = lastProof == null ? 0 : LogCopy.computeStoredSize(lastProof);
        if (lastProof != null) {
            lastProof.verify(trustRoot);
            ForkProof.find(signers, List.of(), List.of(lastProof)).ifPresent(this::abortRound);
            for (Checkpoint other : checkpoints) {
                if (other.size() <= size) {
                    LogProof prefix = copy.proveEntries(lastProof, List.of(copy.readEntry(keyEpoch, other.size() - 1)));
                    prefix.verify(trustRoot);
                    ForkProof.find(signers, List.of(), List.of(LogProof.of(other), prefix))
                            .ifPresent(this::abortRound);
                }
            }
        }
        List<SignedRoot> roots = pendingRoots.keySet().stream()
                .filter(root -> root.header().keyEpoch() == keyEpoch)
                .toList();
        for (List<SignedRoot> batch : Lists.partition(roots, LogQuery.MAX_ITEM_COUNT)) {
            // The first keyEpoch entries are trust roots.
            if (lastProof == null || size <= keyEpoch) {
                ForkProof.find(signers, batch, List.of()).ifPresent(this::abortRound);
            } else {
                LogProof proof = copy.proveRoots(lastProof, batch);
                proof.verify(trustRoot);
                ForkProof.find(signers, batch, List.of(proof)).ifPresent(this::abortRound);
                long lastVersion = proof.listHeaders().getLast().version();
                // The log of an earlier key epoch does not grow, and a restore can have lost its end.
                boolean isFinal = !trustRoot.equals(chain.getLast())
                        && size == lastProof.checkpoint().size();
                batch.stream()
                        .filter(root -> root.getVersion() <= lastVersion || isFinal)
                        .forEach(pendingRoots::remove);
            }
        }
        return size;
    }

    /** Reports {@code json} from now on, if it is valid evidence in a monitored key epoch. */
    void checkEvidence(byte[] json) {
        verifyEvidence(json).ifPresent(evidence -> fork = evidence);
    }

    private Optional<ForkProof> verifyEvidence(byte[] json) {
        try {
            ForkProof evidence = Json.decode(json, ForkProof.class);
            var _ = evidence.verify(config.decodeTrustRoot());
            return evidence.readKeyEpoch() >= firstKeyEpoch ? Optional.of(evidence) : Optional.empty();
        } catch (VerificationException | IllegalArgumentException _) {
            // Any mirror can serve invalid evidence.
            return Optional.empty();
        }
    }

    /** Names what was not compared with the log of {@code newest}, except the mirrors that serve no checkpoint. */
    private void addComparisonWarnings(Checkpoint newest, LogComparison comparison, List<String> warnings) {
        long size = comparison.size();
        comparison.nodes().forEach((url, served) -> {
            // A restore can have lost the end of an earlier key epoch's log.
            boolean isSuspect = newest.keyEpoch() == chain.getLast().getKeyEpoch();
            if (served.size() > size) {
                warnings.add("%s has a signed checkpoint of %d entries, but no node supplies more than %d%s"
                        .formatted(
                                url,
                                served.size(),
                                size,
                                isSuspect ? "; if this persists, the online key may be stolen" : ""));
            }
        });
        for (String url : listOperatorUrls()) {
            if (!comparison.nodes().containsKey(url)) {
                warnings.add("node %s was not compared: it serves no valid checkpoint of key epoch %d"
                        .formatted(url, newest.keyEpoch()));
            }
        }
        for (String url : listWitnessUrls()) {
            Checkpoint served = comparison.witnesses().get(url);
            if (served == null) {
                warnings.add("witness %s was not compared: it serves no valid checkpoint of key epoch %d"
                        .formatted(url, newest.keyEpoch()));
            } else if (served.size() > size) {
                warnings.add("witness %s was not compared: its checkpoint has %d entries, and the copy has %d"
                        .formatted(url, served.size(), size));
            }
        }
    }

    private void addWarnings(Checkpoint newest, List<String> warnings) {
        WitnessPolicy witnesses = config.witnesses();
        if (witnesses == null) {
            warnings.add("the configuration lists no witnesses");
        } else if (!witnesses.hasQuorum(newest)) {
            warnings.add("the checkpoint has %d cosignatures, and the quorum is %d"
                    .formatted(witnesses.listCosigners(newest).size(), witnesses.quorum()));
        }
        SignedRoot.parseText(
                        copy.readEntry(newest.keyEpoch(), newest.size() - 1).text())
                .map(header -> Instant.ofEpochMilli(header.timestampMillis()))
                .filter(signedAt -> signedAt.plus(MAX_CHECKPOINT_AGE).isBefore(Instant.now()))
                .ifPresent(signedAt -> warnings.add("the log has not grown since " + signedAt));
    }

    private static Optional<Checkpoint> verifyCheckpoint(byte[] encoded, TrustRoot trustRoot) {
        try {
            Checkpoint checkpoint = Checkpoint.decode(encoded);
            checkpoint.verify(trustRoot);
            return Optional.of(checkpoint);
        } catch (VerificationException _) {
            return Optional.empty();
        }
    }

    /** Requests {@code target} from all {@code urls} at once, and returns the bodies of status 200 in that order. */
    private Map<String, byte[]> fetchAll(List<String> urls, String target, int maxBytes) throws InterruptedException {
        Map<String, CompletableFuture<HttpResponse>> requests = Maps.toMap(
                urls,
                url -> transport.send(HttpRequest.get(url + target)
                        .withTimeout(REQUEST_TIMEOUT)
                        .withMaxResponseBytes(maxBytes)));
        Map<String, byte[]> bodies = new LinkedHashMap<>();
        for (Map.Entry<String, CompletableFuture<HttpResponse>> request : requests.entrySet()) {
            try {
                HttpResponse response = request.getValue().get();
                if (response.status() == 200) {
                    bodies.put(request.getKey(), response.body());
                }
            } catch (ExecutionException _) {
                // Volunteers are often offline.
            }
        }
        return bodies;
    }

    private void abortRound(ForkProof evidence) {
        fork = evidence;
        throw new ForkFoundException();
    }
}
