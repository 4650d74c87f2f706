package com.finchpost.mirror.time;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.Replica;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.transport.HttpRequest;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests a shield's grants from the nearest origin node of its configuration. Those of the directory would not do,
 * because a thief of the online key signs it too, and could then hide a recovery from the shield. Thread-safe.
 */
final class DelegationRenewer {
    /** Short, so that an outage starts with a whole holdover, and a step of cluster time reaches the shield at once. */
    private static final long RENEWAL_INTERVAL_MILLIS = 2_000;

    private final ShieldSigner signer;
    private final Supplier<ShieldSigner.ClockReadings> clocks;
    private final VerifierKey key;
    private final FeedCredential credential;
    private final List<Peer> configuredOrigins;
    private final Replica replica;
    private final Hedger requester;
    private final AtomicBoolean isPending = new AtomicBoolean();
    private volatile long lastRequestMillis;

    DelegationRenewer(
            ShieldSigner signer,
            Supplier<ShieldSigner.ClockReadings> clocks,
            VerifierKey key,
            FeedCredential credential,
            List<Peer> configuredOrigins,
            Replica replica,
            Hedger requester) {
        this.signer = signer;
        this.clocks = clocks;
        this.key = key;
        this.credential = credential;
        this.configuredOrigins = configuredOrigins;
        this.replica = replica;
        this.requester = requester;
    }

    void renewIfDue() {
        ShieldSigner.ClockReadings now = clocks.get();
        boolean isDue =
                signer.readTime() == null || now.monotonicMillis() - lastRequestMillis >= RENEWAL_INTERVAL_MILLIS;
        if (isDue && isPending.compareAndSet(false, true)) {
            lastRequestMillis = now.monotonicMillis();

            var _ = requester
                    .requestFirst(new GrantPlan())
                    .thenAccept(grant -> signer.acceptGrant(grant, now))
                    .whenComplete((_, _) -> isPending.set(false));
        }
    }

    private final class GrantPlan implements Hedger.Plan<DelegationGrant> {
        private final Hash nonce = TimeRelay.createNonce();
        private final Iterator<Peer> origins = HolderTable.sortByLatency(
                        configuredOrigins, origin -> origin.acceptsRequests(Service.LOOKUP))
                .iterator();

        @Override
        public @Nullable Peer selectNext(Hedger.Stage stage) {
            return origins.hasNext() ? origins.next() : null;
        }

        @Override
        public HttpRequest createRequest(String baseUrl) {
            return HttpRequest.get(
                            baseUrl + DelegationGrant.PATH + "?nonce=" + BinaryParameters.encode(nonce.toByteArray()))
                    .withHeader(FeedCredential.HEADER, credential.formatHeaderValue())
                    .withMaxResponseBytes(DelegationGrant.MAX_ENCODED_BYTES);
        }

        @Override
        public DelegationGrant verifyResponse(byte[] body) throws VerificationException {
            DelegationGrant grant = DelegationGrant.decode(body);
            long keyEpoch = grant.delegation().keyEpoch();
            if (keyEpoch > replica.getTrustRoot().getKeyEpoch()) {
                // The feed has not delivered that epoch, so it may come from a thief of the earlier key.
                signer.discardGrant();
            }
            grant.verify(replica.selectTrustRoot(keyEpoch), nonce, key);
            return grant;
        }
    }
}
