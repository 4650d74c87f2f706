package com.finchpost.client.fetch;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP requests of docs/protocol.md. Each method blocks, is cancelled by an interrupt, and returns only what a
 * trusted key signed. Freshness and the final floor check are left to the caller. Thread-safe.
 */
public final class NodeFetcher {
    private static final Base64.Encoder BASE64URL = Base64.getUrlEncoder().withoutPadding();
    private static final int MAX_QUOTED_LENGTH = 200;
    private static final int STATUS_OK = 200;
    private static final int STATUS_BEHIND = 409;

    /** Nodes of release 0.4.0 send 503. */
    private static final Set<Integer> BUSY_STATUSES = Set.of(429, 503);

    /** After this time, every healthy mirror has a root that one mirror has shown. */
    private static final long ROOT_PROPAGATION_NANOS = Duration.ofSeconds(10).toNanos();

    private interface Decoder<T> {
        T decode(byte[] body) throws VerificationException;
    }

    /** The node that first showed the newest root, and when. */
    private record RootSource(String url, long receiveNanos) {}

    /** An answer, the {@code Date} header of its response, and the time that the response proves for the nonce. */
    public record FetchedAnswer(
            VerifiedAnswer answer,
            @Nullable String dateHeader,
            @Nullable SignedTime provenTime) {}

    private final HttpTransport transport;
    private final TrustStore trust;
    private volatile @Nullable RootSource newestRootSource;

    public NodeFetcher(HttpTransport transport, TrustStore trust) {
        this.transport = transport;
        this.trust = trust;
    }

    /** Returns an authentic, complete answer that was not below the floor when it was requested. */
    public FetchedAnswer fetchAnswer(NodeAddress node, TreeId tree, Query query, @Nullable Hash nonce, Duration timeout)
            throws AttemptException, InterruptedException {
        boolean sendsRoot = mayLackFloorRoot(node);
        try {
            // Each repetition adopts a newer key epoch or sets sendsRoot, so the node cannot prolong the loop.
            while (true) {
                SignedRoot floor = trust.getState().floor();
                HttpResponse response = sendRequest(buildQueryRequest(node, tree, query, floor, sendsRoot, nonce)
                        .withTimeout(timeout));
                if (response.status() != STATUS_BEHIND || floor == null) {
                    Answer answer = decodeRoot(Answer::decode, requireBody(response));
                    adoptKeyEpoch(node, answer.getRoot(), timeout);
                    return new FetchedAnswer(
                            checkVersion(node, trust.verifyAnswer(tree, query, answer), floor),
                            response.getHeader("date"),
                            verifyAttachedProof(response, nonce));
                }
                SignedRoot served = decodeRoot(SignedRoot::decode, response.body());
                adoptKeyEpoch(node, served, timeout);
                boolean floorWasVoided = trust.getState().getFloorVersion() < floor.getVersion();
                if (sendsRoot && !floorWasVoided) {
                    throw AttemptException.ofBehind("behind: serves version " + served.getVersion()
                            + ", below the floor " + floor.getVersion());
                }
                sendsRoot = true;
            }
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    /** Returns a time that the origin signed after it received {@code nonce}. */
    public SignedTime fetchTime(NodeAddress node, Hash nonce, Duration timeout)
            throws AttemptException, InterruptedException {
        try {
            String target = ReadPaths.TIME + "?nonce=" + BASE64URL.encodeToString(nonce.toByteArray());
            TimeProof proof;
            try {
                proof = TimeProof.decode(fetchBody(node, target, TimeProof.MAX_ENCODED_BYTES, timeout));
            } catch (VerificationException e) {
                throw describeForeignResponse(e);
            }
            resolveTrustRoot(node, proof.time().keyEpoch(), timeout).verifyTime(proof, nonce);
            return proof.time();
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    /** Moves to the key epoch of the root that {@code node} serves, or throws if that root is not authentic. */
    public void adoptServedKeyEpoch(NodeAddress node, Duration timeout) throws AttemptException, InterruptedException {
        try {
            SignedRoot root = SignedRoot.decode(fetchBody(node, ReadPaths.ROOT, SignedNote.MAX_BYTES, timeout));
            adoptKeyEpoch(node, root, timeout);
            trust.getState().trustRoot().verifyRoot(root);
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    /** Requests the root, and ignores the outcome: the late attempt on the same connection reports any failure. */
    public void sendTailProbe(NodeAddress node, Duration timeout) {
        try {
            var _ = fetchBody(node, ReadPaths.ROOT, SignedNote.MAX_BYTES, timeout);
        } catch (VerificationException | AttemptException _) {
            // Only the request's packets matter.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    public boolean isConnected(NodeAddress node) {
        return transport.isConnected(node.url());
    }

    /** Ignores an invalid proof, which may be of an adjacent key epoch. The time search then asks the same node. */
    private @Nullable SignedTime verifyAttachedProof(HttpResponse response, @Nullable Hash nonce) {
        String header = response.getHeader(TimeProof.HEADER_NAME);
        if (nonce == null || header == null) {
            return null;
        }
        try {
            TimeProof proof = TimeProof.decode(Base64.getUrlDecoder().decode(header));
            trust.getState().trustRoot().verifyTime(proof, nonce);
            return proof.time();
        } catch (VerificationException | IllegalArgumentException _) {
            return null;
        }
    }

    private boolean mayLackFloorRoot(NodeAddress node) {
        RootSource source = newestRootSource;
        return source != null
                && !source.url().equals(node.url())
                && System.nanoTime() - source.receiveNanos() < ROOT_PROPAGATION_NANOS;
    }

    private VerifiedAnswer checkVersion(NodeAddress node, VerifiedAnswer answer, @Nullable SignedRoot requestedFloor)
            throws VerificationException {
        long version = answer.root().getVersion();
        long floorVersion = trust.getState().getFloorVersion();
        if (requestedFloor != null && version < Math.min(requestedFloor.getVersion(), floorVersion)) {
            throw new VerificationException(
                    RejectionReason.ROLLBACK,
                    "version " + version + " is below min_version " + requestedFloor.getVersion());
        }
        if (version > floorVersion) {
            newestRootSource = new RootSource(node.url(), System.nanoTime());
        }
        return answer;
    }

    private void adoptKeyEpoch(NodeAddress node, SignedRoot root, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        TrustRoot trusted = trust.getState().trustRoot();
        if (root.header().keyEpoch() > trusted.getKeyEpoch()) {
            trust.adoptChain(fetchChain(node, trusted, root.header().keyEpoch(), timeout), root);
        }
    }

    /** Returns the trust root of {@code keyEpoch} without adopting it, or the client's own if that is not older. */
    private TrustRoot resolveTrustRoot(NodeAddress node, long keyEpoch, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        TrustRoot trusted = trust.getState().trustRoot();
        return keyEpoch > trusted.getKeyEpoch()
                ? fetchChain(node, trusted, keyEpoch, timeout).roots().getLast()
                : trusted;
    }

    /** Verifies each page before requesting the next, so only the offline keys can make the chain long. */
    private TrustChain fetchChain(NodeAddress node, TrustRoot trusted, long keyEpoch, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        List<TrustRoot> roots = new ArrayList<>();
        TrustRoot last = trusted;
        while (last.getKeyEpoch() < keyEpoch) {
            byte[] body = fetchBody(
                    node, ReadPaths.TRUST + "?after=" + last.getKeyEpoch(), TrustChain.MAX_ENCODED_BYTES, timeout);
            List<TrustRoot> page = TrustChain.decode(body).roots().stream()
                    .limit(keyEpoch - last.getKeyEpoch())
                    .toList();
            if (page.isEmpty()) {
                throw new VerificationException(
                        RejectionReason.UNKNOWN_EPOCH,
                        "key epoch is " + keyEpoch + ", but the trust chain ends at " + last.getKeyEpoch());
            }
            last = new TrustChain(page).verifyFrom(last);
            roots.addAll(page);
        }
        return new TrustChain(roots);
    }

    private static HttpRequest buildQueryRequest(
            NodeAddress node,
            TreeId tree,
            Query query,
            @Nullable SignedRoot floor,
            boolean sendsRoot,
            @Nullable Hash nonce) {
        String parameters = "q=" + BASE64URL.encodeToString(query.encode());
        if (floor != null) {
            parameters += "&min_version=" + floor.getVersion();
            if (sendsRoot) {
                parameters +=
                        "&root=" + BASE64URL.encodeToString(floor.getEncoded().array());
            }
        }
        if (nonce != null) {
            parameters += "&nonce=" + BASE64URL.encodeToString(nonce.toByteArray());
        }
        String url = node.url() + (tree == TreeId.DATA ? ReadPaths.LOOKUP : ReadPaths.DIRECTORY);
        return HttpRequest.ofParameters(url, parameters).withMaxResponseBytes(query.getMaxAnswerBytes());
    }

    private byte[] fetchBody(NodeAddress node, String target, int maxBytes, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        return requireBody(sendRequest(HttpRequest.get(node.url() + target)
                .withMaxResponseBytes(maxBytes)
                .withTimeout(timeout)));
    }

    private HttpResponse sendRequest(HttpRequest request)
            throws VerificationException, AttemptException, InterruptedException {
        try {
            return transport.fetchResponse(request);
        } catch (TransportException failure) {
            String message = String.valueOf(failure.getMessage());
            if (failure.getReason() == TransportException.Reason.RESPONSE_TOO_LARGE) {
                throw VerificationException.malformed(message);
            }
            throw AttemptException.ofUnavailable(message);
        }
    }

    private static byte[] requireBody(HttpResponse response) throws AttemptException {
        if (response.status() == STATUS_OK) {
            return response.body();
        }
        String message = "HTTP " + response.status() + ": "
                + Ascii.truncate(response.getBodyText().strip(), MAX_QUOTED_LENGTH, "...");
        throw BUSY_STATUSES.contains(response.status())
                ? AttemptException.ofBusy(message, response.getRetryAfter().orElse(Duration.ZERO))
                : AttemptException.ofUnavailable(message);
    }

    private static <T> T decodeRoot(Decoder<T> decoder, byte[] body) throws AttemptException {
        try {
            return decoder.decode(body);
        } catch (VerificationException e) {
            throw describeForeignResponse(e);
        }
    }

    /** A body without a signed note may be a proxy's block page, so it is no evidence against the node. */
    private static AttemptException describeForeignResponse(VerificationException cause) {
        return AttemptException.ofUnavailable(
                "the response has no signed note, and may be from a proxy: " + cause.getMessage());
    }
}
