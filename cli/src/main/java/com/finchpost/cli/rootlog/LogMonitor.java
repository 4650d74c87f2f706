package com.finchpost.cli.rootlog;

import static java.util.Objects.requireNonNullElse;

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
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.rootlog.WitnessRequest;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.rootlog.LogEndpoints;
import com.finchpost.replica.rootlog.LogFollower;
import com.finchpost.replica.rootlog.RootLogDirectory;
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

    /** Each round compares a new sample of a larger fleet. */
    private static final int MAX_MIRROR_COUNT = 48;

    private static final int MAX_PENDING_ROOT_COUNT = 1024;

    private final ClientConfig config;
    private final RootLogDirectory directory;
    private final LogFollower follower;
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
     * @param isSettled whether the log has reached every root that was served in the first round
     */
    public record Report(
            @Nullable ForkProof fork,
            @Nullable Checkpoint checkpoint,
            int nodeCount,
            boolean isSettled,
            List<String> warnings) {}

    /** Checks the logs from {@code firstKeyEpoch}. The configured offline keys must have signed its trust root. */
    public LogMonitor(ClientConfig config, long firstKeyEpoch, Path path, HttpTransport transport) {
        this.config = config;
        this.firstKeyEpoch = firstKeyEpoch;
        this.transport = transport;
        directory = new RootLogDirectory(path);
        follower = new LogFollower(directory, transport, this::recordFork);
        if (firstKeyEpoch >= config.decodeTrustRoot().getKeyEpoch()) {
            chain.add(config.decodeTrustRoot());
        }
    }

    public Report runRound() throws InterruptedException {
        roundCount++;
        List<String> urls = selectNodes();
        Map<String, byte[]> roots = fetchAll(urls, ReadPaths.ROOT, SignedNote.MAX_BYTES);
        List<String> liveUrls = List.copyOf(roots.keySet());
        extendChain(liveUrls);
        int nodeCount = (int) roots.values().stream().filter(this::queueRoot).count();
        List<String> warnings = new ArrayList<>();
        Checkpoint newest = null;
        for (TrustRoot trustRoot : chain) {
            if (trustRoot.getKeyEpoch() >= firstKeyEpoch) {
                checkLog(trustRoot, liveUrls, warnings);
                PublishedCheckpoint published = directory.readCheckpoint(trustRoot.getKeyEpoch());
                newest = published == null ? newest : published.checkpoint();
            }
        }
        fetchAll(liveUrls, ForkProof.PATH, ForkProof.MAX_BYTES).values().forEach(this::checkEvidence);
        if (newest != null) {
            addWarnings(newest, warnings);
        }
        return new Report(fork, newest, nodeCount, newest != null && !pendingRoots.containsValue(1), warnings);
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

    private void checkLog(TrustRoot trustRoot, List<String> urls, List<String> warnings) throws InterruptedException {
        long keyEpoch = trustRoot.getKeyEpoch();
        // Before the copy, which then has the entries of these checkpoints.
        Map<String, Checkpoint> served = new LinkedHashMap<>();
        fetchAll(urls, LogEndpoints.formatLogPath(keyEpoch) + "checkpoint", SignedNote.MAX_BYTES)
                .forEach((url, body) ->
                        verifyCheckpoint(body, trustRoot).ifPresent(checkpoint -> served.put(url, checkpoint)));
        List<Checkpoint> checkpoints = new ArrayList<>(served.values());
        checkpoints.addAll(fetchWitnessCheckpoints(trustRoot));
        for (Map.Entry<String, Checkpoint> node : served.entrySet()) {
            PublishedCheckpoint copied = directory.readCheckpoint(keyEpoch);
            if (copied == null || node.getValue().supersedes(copied.checkpoint())) {
                try {
                    follower.copyLog(node.getKey(), chain, keyEpoch, LogFollower.Retention.ALL);
                } catch (IOException | VerificationException _) {
                    // Another node can have the entries. The follower has reported any fork.
                }
            }
        }
        PublishedCheckpoint copied = directory.readCheckpoint(keyEpoch);
        // A restore can have lost the end of an earlier key epoch's log.
        if (copied != null && trustRoot.equals(chain.getLast())) {
            long copiedSize = copied.checkpoint().size();
            served.entrySet().stream()
                    .filter(node -> node.getValue().size() > copiedSize)
                    .findFirst()
                    .ifPresent(node -> warnings.add(
                            "%s has a signed checkpoint of %d entries, but no node supplies more than %d; if this persists, the online key may be stolen"
                                    .formatted(node.getKey(), node.getValue().size(), copiedSize)));
        }
        try {
            compareWithCopy(trustRoot, checkpoints);
        } catch (VerificationException | NoSuchElementException e) {
            throw new IllegalStateException(
                    "the stored log of key epoch " + keyEpoch
                            + " is damaged or of another network; use a new directory",
                    e);
        }
    }

    /** A thief who extends the log at the witnesses stops them at that size, which the copy reaches in a later round. */
    private List<Checkpoint> fetchWitnessCheckpoints(TrustRoot trustRoot) throws InterruptedException {
        List<WitnessPolicy.Member> members =
                config.witnesses() == null ? List.of() : config.witnesses().members();
        Map<String, byte[]> bodies = fetchAll(
                Lists.transform(members, WitnessPolicy.Member::url),
                WitnessRequest.formatCheckpointPath(trustRoot.policy().networkId(), trustRoot.getKeyEpoch()),
                SignedNote.MAX_BYTES);
        List<Checkpoint> checkpoints = new ArrayList<>();
        bodies.values().forEach(body -> verifyCheckpoint(body, trustRoot).ifPresent(checkpoints::add));
        return checkpoints;
    }

    private void compareWithCopy(TrustRoot trustRoot, List<Checkpoint> checkpoints) throws VerificationException {
        long keyEpoch = trustRoot.getKeyEpoch();
        List<TrustRoot> signers = chain.subList(0, chain.indexOf(trustRoot) + 1);
        List<SignedRoot> roots = pendingRoots.keySet().stream()
                .filter(root -> root.header().keyEpoch() == keyEpoch)
                .toList();
        PublishedCheckpoint copied = directory.readCheckpoint(keyEpoch);
        if (copied == null) {
            for (List<SignedRoot> batch : Lists.partition(roots, LogQuery.MAX_ITEM_COUNT)) {
                ForkProof.find(signers, batch, List.of()).ifPresent(this::recordFork);
            }
            return;
        }
        Checkpoint own = copied.checkpoint();
        for (Checkpoint other : checkpoints) {
            if (other.size() <= own.size()) {
                LogProof prefix = directory.openLog(keyEpoch).proveRange(own, other.size() - 1, other.size());
                prefix.verify(trustRoot);
                ForkProof.find(signers, List.of(), List.of(LogProof.of(other), prefix))
                        .ifPresent(this::recordFork);
            }
        }
        for (List<SignedRoot> batch : Lists.partition(roots, LogQuery.MAX_ITEM_COUNT)) {
            LogProof proof = directory.proveVersions(own, LogQuery.of(batch)).withTextsOf(batch);
            proof.verify(trustRoot);
            ForkProof.find(signers, batch, List.of(proof)).ifPresent(this::recordFork);
            long lastVersion = proof.listHeaders().stream()
                    .mapToLong(VersionHeader::version)
                    .max()
                    .orElse(0);
            // The log of an earlier key epoch does not grow, and a restore can have lost its end.
            batch.stream()
                    .filter(root -> root.getVersion() <= lastVersion || !trustRoot.equals(chain.getLast()))
                    .forEach(pendingRoots::remove);
        }
    }

    /** Reports {@code json} from now on, if it is valid evidence in a monitored key epoch. */
    void checkEvidence(byte[] json) {
        try {
            ForkProof evidence = Json.decode(json, ForkProof.class);
            var _ = evidence.verify(config.decodeTrustRoot());
            if (evidence.readKeyEpoch() >= firstKeyEpoch) {
                recordFork(evidence);
            }
        } catch (VerificationException | IllegalArgumentException _) {
            // Any mirror can serve invalid evidence.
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
        SignedRoot.parseText(directory.openLog(newest.keyEpoch()).readEntry(newest.size() - 1))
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

    private void recordFork(ForkProof evidence) {
        fork = requireNonNullElse(fork, evidence);
    }
}
