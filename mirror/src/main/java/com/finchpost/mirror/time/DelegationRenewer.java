package com.finchpost.mirror.time;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.Replica;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.transport.HttpRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests a shield's grants from the origin nodes of its configuration in turn. A thief of the online key also signs
 * the directory, and may control the nearest node, so either of those could hide a recovery. Thread-safe.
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
    private final AtomicInteger requestCount = new AtomicInteger();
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

            List<Peer> order = new ArrayList<>(configuredOrigins);
            Collections.rotate(order, requestCount.getAndIncrement());
            var _ = requester
                    .requestFirst(new GrantPlan(order.iterator()))
                    .thenAccept(grant -> signer.acceptGrant(grant, now))
                    .whenComplete((_, _) -> isPending.set(false));
        }
    }

    private final class GrantPlan implements Hedger.Plan<DelegationGrant> {
        private final Hash nonce = TimeRelay.createNonce();
        private final Iterator<Peer> origins;

        GrantPlan(Iterator<Peer> origins) {
            this.origins = origins;
        }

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
                signer.observeLaterEpoch(keyEpoch);
            }
            grant.verify(replica.selectTrustRoot(keyEpoch), nonce, key);
            return grant;
        }
    }
}
