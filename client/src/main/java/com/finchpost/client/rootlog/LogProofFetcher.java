package com.finchpost.client.rootlog;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests the log's entries for accepted roots. Methods block. Thread-safe. */
public final class LogProofFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogProofFetcher.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_RESPONSE_BYTES = 128 << 10;
    private static final int OTHER_MIRROR_COUNT = 3;

    /** Covers a checkpoint's interval, and its spread through a large fleet. */
    private static final Duration RECEIPT_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration RECEIPT_POLL_INTERVAL = Duration.ofSeconds(2);

    /** A receipt's source is asked alone in this many rounds between those in which other nodes are asked too. */
    private static final int RECEIPT_SOURCE_ROUND_COUNT = 8;

    private final ClientConfig config;
    private final HttpTransport transport;
    private final int otherMirrorCount;

    /** A private client asks no random mirror, because its gateway would recognise a version that it has served. */
    public LogProofFetcher(ClientConfig config, HttpTransport transport, boolean isPrivate) {
        otherMirrorCount = isPrivate ? 0 : OTHER_MIRROR_COUNT;
        this.config = config;
        this.transport = transport;
    }

    /** Waits until the log has {@code root}, with the configured quorum of witnesses, and returns its proof. */
    public LogProof awaitProof(SignedRoot root, TrustRoot trustRoot, String sourceUrl)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RECEIPT_TIMEOUT.toNanos();
        String cause = "no node has it in its log of roots; the network may run an earlier release";
        for (int round = 1; System.nanoTime() - deadlineNanos < 0; round++) {
            List<String> urls = new ArrayList<>(List.of(sourceUrl));
            if (round % RECEIPT_SOURCE_ROUND_COUNT == 0) {
                urls.addAll(selectOtherNodes(sourceUrl));
            }
            for (String url : urls) {
                LogProof proof = fetchProof(url, trustRoot, List.of(root)).orElse(null);
                if (proof != null && proof.containsRoot(root)) {
                    if (config.witnesses() == null || config.witnesses().hasQuorum(proof.checkpoint())) {
                        return proof;
                    }
                    cause = "it is logged, but fewer than " + config.witnesses().quorum()
                            + " witnesses have cosigned it";
                } else if (proof != null
                        && findFork(trustRoot, List.of(root), proof).isPresent()) {
                    throw new IOException(
                            "version " + root.getVersion() + " conflicts with the public log; run 'finchpost monitor'");
                }
            }
            Thread.sleep(RECEIPT_POLL_INTERVAL);
        }
        throw new IOException("no receipt for version " + root.getVersion() + " after " + RECEIPT_TIMEOUT.toSeconds()
                + " s: " + cause);
    }

    /** Returns the trust roots from the configured one to that of {@code keyEpoch}. */
    public List<TrustRoot> fetchTrustRoots(long keyEpoch, String url) throws IOException, InterruptedException {
        List<TrustRoot> roots = new ArrayList<>(List.of(config.decodeTrustRoot()));
        try {
            while (roots.getLast().getKeyEpoch() < keyEpoch) {
                var page = new TrustChain(TrustChain.decode(fetchBody(
                                url + ReadPaths.TRUST + "?after="
                                        + roots.getLast().getKeyEpoch(),
                                TrustChain.MAX_ENCODED_BYTES))
                        .roots()
                        .stream()
                        .filter(root -> root.getKeyEpoch() <= keyEpoch)
                        .toList());
                if (page.verifyFrom(roots.getLast()).equals(roots.getLast())) {
                    throw VerificationException.malformed(
                            "it ends at key epoch " + roots.getLast().getKeyEpoch());
                }
                roots.addAll(page.roots());
            }
        } catch (VerificationException e) {
            throw new IOException("the trust chain of " + url + " is invalid: " + e.getMessage(), e);
        }
        return roots;
    }

    /** Returns a verified proof with one entry for each of {@code roots}, or empty if the node gives none. */
    Optional<LogProof> fetchProof(String url, TrustRoot trustRoot, List<SignedRoot> roots) throws InterruptedException {
        try {
            LogProof proof = LogProof.decode(fetchBody(url + LogQuery.of(roots).formatTarget(), MAX_RESPONSE_BYTES))
                    .withTextsOf(roots);
            proof.verify(trustRoot);
            return Optional.of(proof);
        } catch (IOException | VerificationException e) {
            LOGGER.debug("No log proof from {}: {}", url, e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns random mirrors and then a shield. They come from the configuration, because the origin signs the directory. */
    List<String> selectOtherNodes(String sourceUrl) {
        return Stream.concat(
                        sampleUrls(config.mirrors(), sourceUrl, otherMirrorCount),
                        sampleUrls(config.shields(), sourceUrl, 1))
                .toList();
    }

    /** Returns the evidence if the verified {@code proof} conflicts with {@code roots}. */
    static Optional<ForkProof> findFork(TrustRoot trustRoot, List<SignedRoot> roots, LogProof proof) {
        try {
            return ForkProof.find(List.of(trustRoot), roots, List.of(proof));
        } catch (VerificationException e) {
            throw new IllegalArgumentException("the proof is not verified", e);
        }
    }

    private static Stream<String> sampleUrls(List<NodeAddress> nodes, String excludedUrl, int count) {
        List<String> urls = new ArrayList<>(Lists.transform(nodes, NodeAddress::url));
        urls.remove(excludedUrl);
        Collections.shuffle(urls);
        return urls.stream().limit(count);
    }

    private byte[] fetchBody(String url, int maxBytes) throws IOException, InterruptedException {
        HttpResponse response = transport.fetchResponse(
                HttpRequest.get(url).withTimeout(REQUEST_TIMEOUT).withMaxResponseBytes(maxBytes));
        if (response.status() != 200) {
            throw new IOException("HTTP " + response.status());
        }
        return response.body();
    }
}
