package com.finchpost.mirror.time;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.Replica;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.transport.HttpRequest;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests a shield's grants from the nearest origin node that answers. Thread-safe. */
final class DelegationRenewer {
    /** Short, so that an outage starts with a whole holdover, and a step of cluster time reaches the shield at once. */
    private static final long RENEWAL_INTERVAL_MILLIS = 2_000;

    private final ShieldSigner signer;
    private final Supplier<ShieldSigner.ClockReadings> clocks;
    private final VerifierKey key;
    private final FeedCredential credential;
    private final HolderTable holders;
    private final Replica replica;
    private final Hedger requester;
    private final AtomicBoolean isPending = new AtomicBoolean();
    private volatile long lastRequestMillis;

    DelegationRenewer(
            ShieldSigner signer,
            Supplier<ShieldSigner.ClockReadings> clocks,
            VerifierKey key,
            FeedCredential credential,
            HolderTable holders,
            Replica replica,
            Hedger requester) {
        this.signer = signer;
        this.clocks = clocks;
        this.key = key;
        this.credential = credential;
        this.holders = holders;
        this.replica = replica;
        this.requester = requester;
    }

    void renewIfDue() {
        ShieldSigner.ClockReadings now = clocks.get();
        boolean isDue =
                signer.readTime() == null || now.monotonicMillis() - lastRequestMillis >= RENEWAL_INTERVAL_MILLIS;
        if (isDue && isPending.compareAndSet(false, true)) {
            lastRequestMillis = now.monotonicMillis();
            var _ = requestGrant(TimeRelay.createNonce())
                    .thenAccept(grant -> signer.acceptGrant(grant, now))
                    .whenComplete((_, _) -> isPending.set(false));
        }
    }

    private CompletableFuture<DelegationGrant> requestGrant(Hash nonce) {
        Iterator<Peer> origins = holders.listOrigins().iterator();
        return requester.requestFirst(new Hedger.Plan<DelegationGrant>() {
            @Override
            public @Nullable Peer selectNext(Hedger.Stage stage) {
                return origins.hasNext() ? origins.next() : null;
            }

            @Override
            public HttpRequest createRequest(String baseUrl) {
                return HttpRequest.get(baseUrl + DelegationGrant.PATH + "?nonce="
                                + BinaryParameters.encode(nonce.toByteArray()))
                        .withHeader(FeedCredential.HEADER, credential.formatHeaderValue())
                        .withMaxResponseBytes(DelegationGrant.MAX_ENCODED_BYTES);
            }

            @Override
            public DelegationGrant verifyResponse(byte[] body) throws VerificationException {
                DelegationGrant grant = DelegationGrant.decode(body);
                grant.verify(replica.selectTrustRoot(grant.delegation().keyEpoch()), nonce, key);
                return grant;
            }
        });
    }
}
