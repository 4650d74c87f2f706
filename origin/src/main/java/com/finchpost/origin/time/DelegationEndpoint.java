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
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** {@code GET /v1/delegation}: gives a shield the time, and permission to sign it for the length of one holdover. */
public final class DelegationEndpoint {
    /** A holdover, and a fifth more for what a shield adds to it against slow clocks. */
    static final long INTERVAL_MILLIS = Holdover.MAX_MILLIS * 6 / 5;

    private final Supplier<ControlState> currentControl;
    private final LongSupplier clusterMillis;
    private final Supplier<OnlineSigner> signerSupplier;

    /** Each supplier throws status 503 while this node lacks a current value, so an isolated node renews nothing. */
    public DelegationEndpoint(
            Supplier<ControlState> currentControl, LongSupplier clusterMillis, Supplier<OnlineSigner> signerSupplier) {
        this.currentControl = currentControl;
        this.clusterMillis = clusterMillis;
        this.signerSupplier = signerSupplier;
    }

    public void registerRoutes(Router router) {
        router.get(
                DelegationGrant.PATH,
                TrafficClass.SYNC,
                Handler.ofImmediate(request -> Response.ofBinary(createGrant(
                                FeedCredential.parseRequest(request), BinaryParameters.requireHash(request, "nonce"))
                        .encode())));
    }

    DelegationGrant createGrant(FeedCredential credential, Hash nonce) throws VerificationException {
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
