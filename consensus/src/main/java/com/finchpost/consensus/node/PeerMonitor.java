package com.finchpost.consensus.node;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.node.LeaderStallDetector.Indexes;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.ratis.RatisServer;
import com.finchpost.protocol.codec.Json;
import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges pings, which keep connections open and detect a dead one before an election needs it. A ping has the sender's
 * address, for a node that missed its admission. The reply has the receiver's progress, by which a leader with a stalled
 * disk notices that, and suspends its appends so that the others elect a successor. Uses neither the disk nor a lock
 * that is held during a write.
 */
final class PeerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
    private static final int POLLS_PER_PING = 10;

    record PingReply(Indexes indexes, Set<String> reachableIds) {}

    private final LogConfig config;
    private final PeerClient peers;
    private final Supplier<Optional<RatisServer>> runningServer;
    private final byte[] ping;
    private final LeaderStallDetector stallDetector = new LeaderStallDetector();
    private long pollCount;

    PeerMonitor(LogConfig config, PeerClient peers, Supplier<Optional<RatisServer>> runningServer) {
        this.config = config;
        this.peers = peers;
        this.runningServer = runningServer;
        ping = Json.encode(config.members().stream()
                .filter(member -> member.id().equals(config.nodeId()))
                .findFirst()
                .orElseThrow());
    }

    /** Call every 50 ms, from one thread. */
    void pollPeers() {
        Optional<RatisServer> server = runningServer.get();
        List<String> memberIds = server.map(RatisServer::getMembers).orElse(config.members()).stream()
                .map(Member::id)
                .toList();
        Optional<RatisServer> leader =
                server.filter(running -> running.getDivision().getInfo().isLeader());
        if (++pollCount % POLLS_PER_PING == 0) {
            memberIds.stream()
                    .filter(id -> !id.equals(config.nodeId()))
                    .forEach(id ->
                            sendPing(id, leader.isPresent() && peers.needsPathProbe(id) ? createPaddedPing() : ping));
        }
        boolean wasStalled = stallDetector.isStalled();
        long sentIndex = peers.takeHighestSentIndex();
        leader.map(PeerMonitor::getIndexes)
                .ifPresentOrElse(
                        own -> {
                            stallDetector.checkProgress(own, memberIds);
                            stallDetector.checkFlushDuration(sentIndex, own.flushed(), memberIds);
                        },
                        stallDetector::reset);
        peers.setAppendsSuspended(stallDetector.isStalled());
        if (stallDetector.isStalled() && !wasStalled) {
            LOG.warn("Node {} gives up leadership: its log or store has stalled behind a majority", config.nodeId());
        }
    }

    /** The reply is empty while the Raft server is not running. */
    byte[] handlePing(byte[] request) {
        if (request.length > 0) {
            peers.addUnknownMember(Json.decode(request, Member.class));
        }
        return runningServer
                .get()
                .map(server -> new PingReply(getIndexes(server), stallDetector.getReachableIds()))
                .map(Json::encode)
                .orElse(new byte[0]);
    }

    /** On a path that drops large packets, the padding blocks the heartbeats too, so the peer elects another leader. */
    private byte[] createPaddedPing() {
        return Bytes.concat(ping, " ".repeat(PeerClient.PATH_PROBE_BYTES).getBytes(StandardCharsets.US_ASCII));
    }

    private void sendPing(String peerId, byte[] request) {
        var _ = peers.callInline(peerId, PeerMethod.PING, request, PING_TIMEOUT).whenComplete((reply, failure) -> {
            if (failure == null && reply.length > 0) {
                peers.openSpareConnections(peerId);
                PingReply decoded = Json.decode(reply, PingReply.class);
                stallDetector.recordPeer(peerId, decoded.indexes());
                stallDetector.recordPeerLinks(peerId, decoded.reachableIds());
            } else {
                stallDetector.removePeer(peerId);
            }
        });
    }

    private static Indexes getIndexes(RatisServer server) {
        return new Indexes(
                server.getDivision().getRaftLog().getFlushIndex(),
                server.getAppliedPosition().index());
    }
}
