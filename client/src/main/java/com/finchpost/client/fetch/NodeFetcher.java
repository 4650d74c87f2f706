package com.finchpost.client.fetch;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.state.TrustSnapshot;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.QueueTime;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.ProgressListener;
import com.finchpost.transport.TransportException;
import com.google.common.base.Ascii;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP requests of docs/formats/protocol.md. Each method blocks, is cancelled by an interrupt, and returns only
 * what a trusted key signed. Freshness and the final floor check are left to the caller. Thread-safe.
 */
public final class NodeFetcher {
    private static final Base64.Encoder BASE64URL = Base64.getUrlEncoder().withoutPadding();
    public static final TrustChain EMPTY_CHAIN = new TrustChain(List.of());
    private static final int MAX_QUOTED_LENGTH = 200;
    private static final int STATUS_OK = 200;
    private static final int STATUS_BEHIND = 409;

    /** Asks the node to close the connection after its response, as a browser cannot. */
    private static final String CLOSE_PARAMETER = "close=1";

    /** Nodes of release 0.4.0 send 503. */
    private static final Set<Integer> BUSY_STATUSES = Set.of(429, 503);

    /** After this time, every healthy mirror has a root that one mirror has shown. */
    private static final long ROOT_PROPAGATION_NANOS = Duration.ofSeconds(10).toNanos();

    public record TimeRequest(Hash nonce, AcceptedProofs accepted) {
        String formatParameters() {
            return "nonce=" + BASE64URL.encodeToString(nonce.toByteArray()) + accepted.formatQuerySuffix();
        }
    }

    private interface Decoder<T> {
        T decode(byte[] body) throws VerificationException;
    }

    /** The node that first showed the newest root, and when. */
    private record RootSource(String url, long receiveNanos) {}

    /** A snapshot, and the trust roots that lead to it but are not adopted yet. */
    private record CandidateTrust(TrustSnapshot snapshot, TrustChain chain) {
        TrustRoot getTrustRoot() {
            return snapshot.state().trustRoot();
        }
    }

    /**
     * An answer, the unadopted trust roots up to its key epoch, the {@code Date} header of its response, and the time
     * that the response proves for the nonce.
     */
    public record FetchedAnswer(
            VerifiedAnswer answer,
            TrustChain chain,
            @Nullable String dateHeader,
            long queueMillis,
            @Nullable TimeProof provenTime) {}

    private final HttpTransport transport;
    private final TrustStore trust;
    private volatile @Nullable RootSource newestRootSource;

    public NodeFetcher(HttpTransport transport, TrustStore trust) {
        this.transport = transport;
        this.trust = trust;
    }

    /** Returns an authentic, complete answer that was not below the floor when it was requested. */
    public FetchedAnswer fetchAnswer(
            NodeAddress node,
            TreeId tree,
            Query query,
            @Nullable TimeRequest timeRequest,
            Duration timeout,
            ProgressListener progress)
            throws AttemptException, InterruptedException {
        boolean sendsRoot = mayLackFloorRoot(node);
        TrustChain chain = EMPTY_CHAIN;
        try {
            // Each repetition voids the floor or sets sendsRoot, so the node cannot prolong the loop.
            while (true) {
                TrustState requested = trust.getSnapshot().followChain(chain).state();
                SignedRoot floor = requested.floor();
                HttpResponse response =
                        sendRequest(buildQueryRequest(node, tree, query, requested, sendsRoot, timeRequest)
                                .withTimeout(timeout)
                                .withProgress(progress));
                if (response.status() != STATUS_BEHIND || floor == null) {
                    Answer answer = decodeRoot(Answer::decode, requireBody(response));
                    CandidateTrust signer =
                            resolveSigner(node, chain, answer.getRoot().header().keyEpoch(), timeout);
                    TrustState state = signer.snapshot().state();
                    VerifiedAnswer verified =
                            new AcceptanceRules(state, InstantSource.system()).verifyAnswer(tree, query, answer);
                    return new FetchedAnswer(
                            checkVersion(node, verified, floor, state.getFloorVersion()),
                            signer.chain(),
                            response.getHeader("date"),
                            QueueTime.parseMillis(response.getHeader(QueueTime.HEADER_NAME)),
                            verifyAttachedProof(response, timeRequest, signer));
                }
                SignedRoot served = decodeRoot(SignedRoot::decode, response.body());
                CandidateTrust candidate =
                        extendChain(node, chain, served.header().keyEpoch(), timeout);
                chain = candidate.chain();
                boolean floorWasVoided = candidate.snapshot().state().getFloorVersion() < floor.getVersion();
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

    /**
     * Like {@link #fetchAnswer}, for a {@code response} with a gateway's answer. The relay supplies any trust roots.
     *
     * @param requestedVersion the floor when the request was sent
     * @throws VerificationException if the answer itself is unacceptable
     */
    public FetchedAnswer verifyRelayedAnswer(
            NodeAddress relay, Query query, HttpResponse response, long requestedVersion, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        Answer answer = Answer.decode(response.body());
        CandidateTrust signer;
        try {
            signer = resolveSigner(relay, EMPTY_CHAIN, answer.getRoot().header().keyEpoch(), timeout);
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
        TrustState state = signer.snapshot().state();
        VerifiedAnswer verified =
                new AcceptanceRules(state, InstantSource.system()).verifyAnswer(TreeId.DATA, query, answer);
        long minVersion = Math.min(requestedVersion, state.getFloorVersion());
        if (verified.root().getVersion() < minVersion) {
            throw new VerificationException(
                    RejectionReason.ROLLBACK,
                    "version " + verified.root().getVersion() + " is below the floor " + minVersion);
        }
        return new FetchedAnswer(
                verified,
                signer.chain(),
                response.getHeader("date"),
                QueueTime.parseMillis(response.getHeader(QueueTime.HEADER_NAME)),
                null);
    }

    /** Returns a verified proof of the nonce of {@code timeRequest}, of no key epoch that {@code chain} retires. */
    public TimeProof fetchTime(
            NodeAddress node, TimeRequest timeRequest, TrustChain chain, boolean closesConnection, Duration timeout)
            throws AttemptException, InterruptedException {
        try {
            String target = ReadPaths.TIME + "?" + timeRequest.formatParameters()
                    + (closesConnection ? "&" + CLOSE_PARAMETER : "");
            TimeProof proof;
            try {
                proof = TimeProof.decode(fetchBody(node, target, TimeProof.MAX_ENCODED_BYTES, timeout));
            } catch (VerificationException e) {
                throw describeForeignResponse(e);
            }
            return verifyTime(
                    proof, timeRequest, resolveSigner(node, chain, proof.time().keyEpoch(), timeout));
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    /** Moves to the key epoch of the root that {@code node} serves at {@code path}, or throws if it is not authentic. */
    public void adoptServedKeyEpoch(NodeAddress node, String path, boolean closesConnection, Duration timeout)
            throws AttemptException, InterruptedException {
        try {
            String target = path + (closesConnection ? "?" + CLOSE_PARAMETER : "");
            SignedRoot root = SignedRoot.decode(fetchBody(node, target, SignedNote.MAX_BYTES, timeout));
            CandidateTrust signer =
                    resolveSigner(node, EMPTY_CHAIN, root.header().keyEpoch(), timeout);
            signer.getTrustRoot().verifyRoot(root);
            trust.adoptChain(signer.chain());
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    /** Returns once {@code node} has responded to a request for the root, with any status. */
    public void sendPreflight(NodeAddress node, Duration timeout) throws AttemptException, InterruptedException {
        try {
            var _ = sendRequest(HttpRequest.get(node.url() + ReadPaths.ROOT)
                    .withMaxResponseBytes(SignedNote.MAX_BYTES)
                    .withTimeout(timeout));
        } catch (VerificationException e) {
            throw describeForeignResponse(e);
        }
    }

    public boolean isConnected(NodeAddress node) {
        return transport.isConnected(node.url());
    }

    /** Ignores an invalid proof, which may be of an adjacent key epoch. The time search then asks the same node. */
    private @Nullable TimeProof verifyAttachedProof(
            HttpResponse response, @Nullable TimeRequest timeRequest, CandidateTrust signer) {
        String header = response.getHeader(TimeProof.HEADER_NAME);
        if (timeRequest == null || header == null) {
            return null;
        }
        try {
            return verifyTime(TimeProof.decode(Base64.getUrlDecoder().decode(header)), timeRequest, signer);
        } catch (VerificationException | IllegalArgumentException _) {
            return null;
        }
    }

    /** A proof by a recovery's key retires the stolen key, whose roots it would otherwise show to be fresh. */
    private TimeProof verifyTime(TimeProof proof, TimeRequest timeRequest, CandidateTrust signer)
            throws VerificationException {
        signer.getTrustRoot().verifyTime(proof, timeRequest.nonce(), timeRequest.accepted());
        trust.adoptRecovery(signer.chain());
        return proof;
    }

    private boolean mayLackFloorRoot(NodeAddress node) {
        RootSource source = newestRootSource;
        return source != null
                && !source.url().equals(node.url())
                && System.nanoTime() - source.receiveNanos() < ROOT_PROPAGATION_NANOS;
    }

    private VerifiedAnswer checkVersion(
            NodeAddress node, VerifiedAnswer answer, @Nullable SignedRoot requestedFloor, long floorVersion)
            throws VerificationException {
        long version = answer.root().getVersion();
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

    /** Returns the trust by which to verify a document of {@code keyEpoch}, without adopting it. */
    private CandidateTrust resolveSigner(NodeAddress node, TrustChain known, long keyEpoch, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        CandidateTrust signer = extendChain(node, known, keyEpoch, timeout);
        if (signer.snapshot().requiredRoot() != null) {
            signer.snapshot().checkNotRetired(keyEpoch);
        }
        return signer;
    }

    /** Verifies each page before requesting the next, so only the offline keys can make the chain long. */
    private CandidateTrust extendChain(NodeAddress node, TrustChain known, long keyEpoch, Duration timeout)
            throws VerificationException, AttemptException, InterruptedException {
        TrustSnapshot current = trust.getSnapshot();
        List<TrustRoot> roots =
                new ArrayList<>(known.skipThrough(current.getKeyEpoch()).roots());
        TrustSnapshot last = current.followChain(known);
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
            if (page.getFirst().getKeyEpoch() <= last.getKeyEpoch()) {
                throw new VerificationException(
                        RejectionReason.BAD_TRUST_CHAIN,
                        "trust root " + page.getFirst().getKeyEpoch() + " does not follow " + last.getKeyEpoch());
            }
            last = last.followChain(new TrustChain(page));
            roots.addAll(page);
        }
        return new CandidateTrust(last, new TrustChain(roots));
    }

    private static HttpRequest buildQueryRequest(
            NodeAddress node,
            TreeId tree,
            Query query,
            TrustState state,
            boolean sendsRoot,
            @Nullable TimeRequest timeRequest) {
        SignedRoot floor = state.floor();
        String parameters = "q=" + BASE64URL.encodeToString(query.encode());
        if (floor != null) {
            parameters += "&min_version=" + floor.getVersion();
            // A stored floor of another key epoch is unverified, and may still have a mirror's signature lines.
            if (sendsRoot && floor.header().keyEpoch() == state.trustRoot().getKeyEpoch()) {
                parameters +=
                        "&root=" + BASE64URL.encodeToString(floor.getEncoded().array());
            }
        }
        if (timeRequest != null) {
            parameters += "&" + timeRequest.formatParameters();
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

    /** Returns the response, whatever its status. */
    public HttpResponse sendRequest(HttpRequest request)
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

    /** Throws unless the status is 200. */
    public static byte[] requireBody(HttpResponse response) throws AttemptException {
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
