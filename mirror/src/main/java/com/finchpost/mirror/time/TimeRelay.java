package com.finchpost.mirror.time;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.Replica;
import com.finchpost.replica.time.TimeSource;
import com.finchpost.replica.time.TimeSourceSelector;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has each nonce batch signed by the nearest shield or, if no shield can, by the nearest responsive origin node, and
 * verifies the proof. Thread-safe.
 */
public final class TimeRelay implements TimeSource {
    /** The most batches that all mirrors together send to the origin or to each shield, however many clients start at once. */
    private static final double FLEET_BATCHES_PER_SECOND = 20_000;

    /** The most batches that all shields together send to the origin. */
    private static final double SHIELD_BATCHES_PER_SECOND = 300;

    private static final double MAX_BATCHES_PER_SECOND = 200;
    private static final int MAX_SHIELD_REQUESTS = 3;
    private static final int MAX_BATCH_DEPTH = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final AcceptedProofs accepted;
    private final PeerTable peers;
    private final HolderTable holders;
    private final Replica replica;
    private final Hedger requester;

    /** A shield can have data and no time, and needs a further round trip for the origin's proof, so these are separate. */
    private final Map<String, Peer> shieldsByUrl = new ConcurrentHashMap<>();

    private volatile int reachableShieldCount;

    public TimeRelay(
            AcceptedProofs accepted,
            PeerTable peers,
            HolderTable holders,
            Replica replica,
            HttpTransport transport,
            Metrics metrics) {
        this.accepted = accepted;
        this.peers = peers;
        this.holders = holders;
        this.replica = replica;
        this.requester = new Hedger("time", transport, peers.getScheduler(), metrics);
    }

    @Override
    public double getMaxBatchesPerSecond() {
        return Math.min(
                MAX_BATCHES_PER_SECOND,
                isLastRelay()
                        ? SHIELD_BATCHES_PER_SECOND / (peers.getShields().size() + 1)
                        : FLEET_BATCHES_PER_SECOND
                                * Math.max(1, reachableShieldCount)
                                / (peers.getMirrors().size() + 1));
    }

    @Override
    public CompletableFuture<TimeProof> prove(Hash batchRoot) {
        return requester.requestFirst(new ProofPlan(batchRoot, listShields()));
    }

    boolean hasResponsiveSigner() {
        return listShields().stream().anyMatch(holders::isResponsive)
                || holders.listOrigins().stream().anyMatch(holders::isResponsive);
    }

    /** Whether this is a shield's relay to the origin, which another shield would only lengthen. */
    private boolean isLastRelay() {
        return accepted == AcceptedProofs.ORIGIN && peers.hasShieldRole();
    }

    private List<Peer> listShields() {
        List<Peer> shields = isLastRelay()
                ? List.of()
                : holders.listShields().stream()
                        .map(entry -> shieldsByUrl.computeIfAbsent(entry.url(), _ -> peers.createPeer(entry)))
                        .filter(shield -> !shield.isBanned())
                        .toList();
        reachableShieldCount = shields.size();
        return shields;
    }

    /** Asks shields, then origin nodes, and then the shields that failed recently. */
    private final class ProofPlan implements Hedger.Plan<TimeProof> {
        private final Hash batchRoot;
        private final List<Peer> remainingShields;
        private int shieldRequestCount;
        private @Nullable Iterator<Peer> origins;

        ProofPlan(Hash batchRoot, List<Peer> shields) {
            this.batchRoot = batchRoot;
            remainingShields = new ArrayList<>(shields);
        }

        @Override
        public @Nullable Peer selectNext(Hedger.Stage stage) {
            Peer shield = stage == Hedger.Stage.LAST_RESORT
                    ? null
                    : takeShield(candidate -> candidate.acceptsRequests(Service.LOOKUP));
            // A fleet's hedges alone would overload the origin.
            if (shield != null || (stage == Hedger.Stage.HEDGE && origins == null)) {
                return shield;
            }
            if (origins == null) {
                origins = holders.listOrigins().iterator();
            }
            return origins.hasNext() ? origins.next() : takeShield(_ -> true);
        }

        @Override
        public HttpRequest createRequest(String baseUrl) {
            return TimeRelay.this.createRequest(baseUrl, batchRoot, shieldsByUrl.containsKey(baseUrl));
        }

        @Override
        public TimeProof verifyResponse(byte[] body) throws VerificationException {
            return verifyProof(body, batchRoot);
        }

        private @Nullable Peer takeShield(Predicate<Peer> filter) {
            Peer shield = remainingShields.stream().filter(filter).findFirst().orElse(null);
            if (shield == null || shieldRequestCount == MAX_SHIELD_REQUESTS) {
                return null;
            }
            remainingShields.remove(shield);
            shieldRequestCount++;
            return shield;
        }
    }

    List<String> findMirrorUrls(List<String> mirrorIds) {
        return peers.getMirrors().stream()
                .filter(entry -> mirrorIds.contains(entry.id()))
                .map(DirectoryEntry::url)
                .toList();
    }

    static Hash createNonce() {
        return new Hash(RANDOM.nextLong(), RANDOM.nextLong(), RANDOM.nextLong(), RANDOM.nextLong());
    }

    HttpRequest createRequest(String baseUrl, Hash batchRoot, boolean isRelayed) {
        return HttpRequest.get(baseUrl + ReadPaths.TIME + "?nonce=" + BinaryParameters.encode(batchRoot.toByteArray())
                        + accepted.formatQuerySuffix()
                        + (isRelayed ? "&" + TimeSourceSelector.RELAYED_PARAMETER + "=1" : ""))
                .withMaxResponseBytes(TimeProof.MAX_ENCODED_BYTES);
    }

    /** Also rejects a path to which this mirror could not add its own batch, because clients would blame it. */
    TimeProof verifyProof(byte[] body, Hash batchRoot) throws VerificationException {
        return checkRelayable(decodeAuthenticProof(body, batchRoot));
    }

    /** Like {@link #verifyProof}, and bans the mirror at {@code url} for a forgery. An honest relay's path can be too long. */
    TimeProof verifyUpstreamProof(String url, byte[] body, Hash batchRoot) throws VerificationException {
        TimeProof proof;
        try {
            proof = decodeAuthenticProof(body, batchRoot);
        } catch (VerificationException e) {
            if (e.getReason().provesMisbehavior()) {
                peers.getMirrors().stream()
                        .filter(entry -> entry.url().equals(url))
                        .forEach(entry -> peers.getPeer(entry)
                                .recordOutcome(Service.LOOKUP, PeerOutcome.INVALID, e.getMessage()));
            }
            throw e;
        }
        return checkRelayable(proof);
    }

    private TimeProof decodeAuthenticProof(byte[] body, Hash batchRoot) throws VerificationException {
        TimeProof proof = TimeProof.decode(body);
        replica.selectTrustRoot(proof.time().keyEpoch()).verifyTime(proof, batchRoot, accepted);
        // A signer that missed a rotation proves nothing about this mirror's answers.
        if (!TimeService.isCurrentEpoch(replica, proof.time().keyEpoch())) {
            throw new VerificationException(
                    RejectionReason.OLD_EPOCH,
                    "the time proof is of the retired key epoch " + proof.time().keyEpoch());
        }
        return proof;
    }

    private static TimeProof checkRelayable(TimeProof proof) throws VerificationException {
        // Anyone can append signature lines, and the proof is copied into a response header.
        Delegation delegation = proof.delegation();
        if (proof.time().note().getSignatureCount() != 1
                || (delegation != null && delegation.note().getSignatureCount() != 1)) {
            throw VerificationException.malformed("the time proof has more than one signature");
        }
        if (proof.steps().size() > TimeProof.MAX_STEPS - MAX_BATCH_DEPTH) {
            throw VerificationException.malformed(
                    "the time proof has " + proof.steps().size() + " steps");
        }
        return proof;
    }
}
