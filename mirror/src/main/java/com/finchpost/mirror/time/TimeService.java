package com.finchpost.mirror.time;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.Replica;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.TimeSource;
import com.finchpost.replica.time.TimeSourceSelector;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Response;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.RawClock;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's sources of time proofs. Requests that accept delegated proofs and those that do not have separate batches
 * and routes, because the first keep their signer in an origin outage. Thread-safe.
 */
public final class TimeService implements TimeSourceSelector {
    public static final Duration RENEWAL_CHECK_INTERVAL = Duration.ofMillis(500);
    public static final String SIGNING_METRIC = "finchpost_shield_signing";
    public static final String REMAINING_METRIC = "finchpost_shield_holdover_remaining_seconds";

    private final PeerTable peers;
    private final Replica replica;
    private final TimeRouter originRouter;
    private final TimeRouter delegatedRouter;
    private final ShieldSigner signer;
    private final DelegationRenewer renewer;

    public TimeService(
            SigningKey key,
            List<NodeAddress> configuredOrigins,
            InstantSource wallClock,
            PeerTable peers,
            HolderTable holders,
            Replica replica,
            HttpTransport transport,
            Metrics metrics) {
        this.peers = peers;
        this.replica = replica;
        originRouter = new TimeRouter(
                new TimeRelay(AcceptedProofs.ORIGIN, peers, holders, replica, transport, metrics), transport);
        delegatedRouter = new TimeRouter(
                new TimeRelay(AcceptedProofs.ORIGIN_OR_DELEGATED, peers, holders, replica, transport, metrics),
                transport);
        Supplier<ShieldSigner.ClockReadings> clocks = () -> new ShieldSigner.ClockReadings(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), wallClock.millis(), RawClock.readMillis());
        signer = new ShieldSigner(key, clocks, keyEpoch -> isCurrentEpoch(replica, keyEpoch), metrics);
        renewer = new DelegationRenewer(
                signer,
                clocks,
                key.getVerifierKey(),
                FeedCredential.sign(
                        replica.getTrustRoot().policy().networkId(),
                        peers.getOwnId(),
                        FeedCredential.ORIGIN_AUDIENCE,
                        key),
                configuredOrigins.stream()
                        .map(origin -> peers.createPeer(origin, /* isOrigin= */ true))
                        .toList(),
                replica,
                new Hedger("delegation", transport, peers.getScheduler(), metrics));
        metrics.registerGauge(
                SIGNING_METRIC,
                "1 if this shield signs time proofs, 0 if it cannot; NaN on other mirrors.",
                () -> findShieldStatus()
                        .map(status -> status.signing() ? 1.0 : 0.0)
                        .orElse(Double.NaN));
        metrics.registerGauge(
                REMAINING_METRIC,
                "For how long this shield signs without a renewal; NaN on other mirrors.",
                () -> findShieldStatus()
                        .map(status -> (double) status.remainingSeconds())
                        .orElse(Double.NaN));
    }

    @Override
    public TimeSource selectSource(AcceptedProofs accepted, boolean isRelayed) {
        boolean acceptsDelegated = accepted == AcceptedProofs.ORIGIN_OR_DELEGATED;
        if (acceptsDelegated && readSignableTime() != null) {
            return signer;
        }
        if (isRelayed && (acceptsDelegated || !peers.hasShieldRole() || !originRouter.hasDirectRoute())) {
            throw new HttpException(503, "no signer: this node can neither sign the time nor relay it to the origin");
        }
        return acceptsDelegated && !peers.getShields().isEmpty() ? delegatedRouter : originRouter;
    }

    /** Answers the key-epoch check, if the origin has lately confirmed the epoch of the served root by a delegation. */
    public Response serveConfirmedRoot() {
        ShieldSigner.SignableTime time = readSignableTime();
        SignedRoot root = replica.getServedRoot();
        if (time == null
                || root == null
                || root.header().keyEpoch() != time.delegation().keyEpoch()) {
            throw new HttpException(503, "this node is no shield whose key epoch the origin has confirmed");
        }
        return Response.ofText(200, root.getEncoded().toUtf8());
    }

    /** Call every few seconds with the ids of the feed's upstreams. */
    public void probeRoutes(List<String> upstreamIds) {
        originRouter.probeRoutes(upstreamIds);
        if (!peers.getShields().isEmpty()) {
            delegatedRouter.probeRoutes(upstreamIds);
        }
    }

    /** Call at {@link #RENEWAL_CHECK_INTERVAL}. Does nothing on a volunteer's mirror. */
    public void renewDelegation() {
        if (peers.hasShieldRole()) {
            renewer.renewIfDue();
        }
    }

    /** Empty unless the directory lists this mirror as a shield. */
    public Optional<ShieldStatus> findShieldStatus() {
        DirectoryEntry entry = peers.getOwnEntry();
        if (entry == null || !entry.isShield()) {
            return Optional.empty();
        }
        ShieldSigner.SignableTime time = readSignableTime();
        return Optional.of(
                time == null
                        ? new ShieldStatus(false, 0, null)
                        : new ShieldStatus(
                                true,
                                time.computeRemainingMillis() / 1000,
                                time.delegation().notAfterMillis()));
    }

    private ShieldSigner.@Nullable SignableTime readSignableTime() {
        return peers.hasShieldRole() ? signer.readTime() : null;
    }

    /** False once a root of a later epoch is served, or a recovery has voided {@code keyEpoch}. */
    static boolean isCurrentEpoch(Replica replica, long keyEpoch) {
        SignedRoot root = replica.getActiveRoot();
        return (root == null || root.header().keyEpoch() <= keyEpoch)
                && replica.selectTrustRoot(keyEpoch).getKeyEpoch() == keyEpoch;
    }
}
