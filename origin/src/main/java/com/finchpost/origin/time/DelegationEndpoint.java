package com.finchpost.origin.time;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.replica.time.Holdover;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** {@code GET /v1/delegation}: gives a shield the time, and permission to sign it for the length of one holdover. */
public final class DelegationEndpoint {
    /** A holdover, and a fifth more for what a shield adds to it against slow clocks. */
    static final long INTERVAL_MILLIS = Holdover.MAX_MILLIS * 6 / 5;

    /** A node whose newest version is older may have missed a revocation or a key rotation, and needs a barrier. */
    static final long MAX_SEAL_AGE_MILLIS = 3_000;

    private final Supplier<ControlState> currentControl;
    private final LongSupplier clusterMillis;
    private final Supplier<OnlineSigner> signerSupplier;
    private final LongSupplier sealTimestampMillis;
    private final Supplier<CompletableFuture<Boolean>> barrier;

    /**
     * The first three suppliers throw status 503 while this node lacks a value, so an isolated node renews nothing.
     *
     * @param barrier completes with whether this node has applied every entry that was committed before the call
     */
    public DelegationEndpoint(
            Supplier<ControlState> currentControl,
            LongSupplier clusterMillis,
            Supplier<OnlineSigner> signerSupplier,
            LongSupplier sealTimestampMillis,
            Supplier<CompletableFuture<Boolean>> barrier) {
        this.currentControl = currentControl;
        this.clusterMillis = clusterMillis;
        this.signerSupplier = signerSupplier;
        this.sealTimestampMillis = sealTimestampMillis;
        this.barrier = barrier;
    }

    public void registerRoutes(Router router) {
        router.get(DelegationGrant.PATH, TrafficClass.SYNC, this::handleRequest);
    }

    CompletableFuture<Response> handleRequest(Request request) throws VerificationException {
        FeedCredential credential = FeedCredential.parseRequest(request);
        Hash nonce = BinaryParameters.requireHash(request, "nonce");
        if (clusterMillis.getAsLong() - sealTimestampMillis.getAsLong() <= MAX_SEAL_AGE_MILLIS) {
            return Response.ofBinary(createGrant(credential, nonce).encode()).toFuture();
        }
        // Only a shield may wait, and it is authorized again afterwards.
        var _ = authorizeShield(credential, signerSupplier.get().networkId());
        return barrier.get()
                .thenCompose(isCurrent -> Handler.callAsync(Runnable::run, () -> {
                    if (!isCurrent) {
                        throw new HttpException(503, "this origin node may be behind");
                    }
                    return Response.ofBinary(createGrant(credential, nonce).encode());
                }));
    }

    private DelegationGrant createGrant(FeedCredential credential, Hash nonce) throws VerificationException {
        OnlineSigner signer = signerSupplier.get();
        VerifierKey shieldKey = VerifierKey.parse(
                authorizeShield(credential, signer.networkId()).key());
        long nowMillis = clusterMillis.getAsLong();
        return new DelegationGrant(
                Delegation.sign(
                        signer.networkId(),
                        signer.keyEpoch(),
                        nowMillis,
                        nowMillis + INTERVAL_MILLIS,
                        shieldKey,
                        signer.key()),
                signer.signTime(nowMillis, nonce));
    }

    private DirectoryEntry authorizeShield(FeedCredential credential, String networkId) {
        MirrorRecord mirror = currentControl.get().mirrors().get(credential.mirrorId());
        if (mirror == null
                || !mirror.entry().isShield()
                || mirror.entry().status() == DirectoryEntry.Status.DELISTED
                || !credential.isSignedBy(mirror.entry().key(), networkId, FeedCredential.ORIGIN_AUDIENCE)) {
            throw new HttpException(
                    403,
                    "the directory does not list shield " + credential.mirrorId()
                            + " with this key, or has delisted it");
        }
        return mirror.entry();
    }
}
