package com.finchpost.mirror.time;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.Replica;
import com.finchpost.replica.time.TimeSource;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import java.security.SecureRandom;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Has each nonce batch signed by the nearest responsive origin node, and verifies the proof. Thread-safe. */
public final class TimeRelay implements TimeSource {
    /** The most batches that all mirrors together send, however many clients start at once. */
    private static final double FLEET_BATCHES_PER_SECOND = 20_000;

    private static final double MAX_BATCHES_PER_SECOND = 200;
    private static final int MAX_BATCH_DEPTH = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final PeerTable peers;
    private final HolderTable holders;
    private final Replica replica;
    private final Hedger requester;

    public TimeRelay(PeerTable peers, HolderTable holders, Replica replica, HttpTransport transport, Metrics metrics) {

        this.peers = peers;
        this.holders = holders;
        this.replica = replica;
        this.requester = new Hedger("time", transport, peers.getScheduler(), metrics);
    }

    @Override
    public double getMaxBatchesPerSecond() {
        return Math.min(
                MAX_BATCHES_PER_SECOND,
                FLEET_BATCHES_PER_SECOND / (peers.getMirrors().size() + 1));
    }

    @Override
    public CompletableFuture<TimeProof> prove(Hash batchRoot) {
        Iterator<Peer> origins = holders.listOrigins().iterator();
        return requester.requestFirst(new Hedger.Plan<TimeProof>() {
            @Override
            public @Nullable Peer selectNext(Hedger.Stage stage) {
                return origins.hasNext() ? origins.next() : null;
            }

            @Override
            public HttpRequest createRequest(String baseUrl) {
                return TimeRelay.createRequest(baseUrl, batchRoot);
            }

            @Override
            public TimeProof verifyResponse(byte[] body) throws VerificationException {
                return verifyProof(body, batchRoot);
            }
        });
    }

    boolean hasResponsiveOrigin() {
        return holders.listOrigins().stream().anyMatch(holders::isResponsive);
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

    static HttpRequest createRequest(String baseUrl, Hash batchRoot) {
        return HttpRequest.get(baseUrl + ReadPaths.TIME + "?nonce=" + BinaryParameters.encode(batchRoot.toByteArray()))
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
        replica.selectTrustRoot(proof.time().keyEpoch()).verifyTime(proof, batchRoot);
        return proof;
    }

    private static TimeProof checkRelayable(TimeProof proof) throws VerificationException {
        // Anyone can append signature lines, and the proof is copied into a response header.
        if (proof.time().note().getSignatureCount() != 1) {
            throw VerificationException.malformed("the time proof has more than one signature");
        }
        if (proof.steps().size() > TimeProof.MAX_STEPS - MAX_BATCH_DEPTH) {
            throw VerificationException.malformed(
                    "the time proof has " + proof.steps().size() + " steps");
        }
        return proof;
    }
}
