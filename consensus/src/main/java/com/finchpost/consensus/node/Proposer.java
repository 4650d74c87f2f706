package com.finchpost.consensus.node;

import com.finchpost.consensus.AppendException;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.ratis.RatisServer;
import com.finchpost.protocol.codec.Json;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Routes proposals to the leader, at most one hop, and classifies their failures. Thread-safe. */
public final class Proposer {
    /** Includes the time that added nodes need to replay the log after their checkpoint. */
    private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(10);

    /** On a slower link, an entry is appended before its upload has ended. */
    private static final int MIN_STAGING_BYTES_PER_SECOND = 256 << 10;

    public record Membership(List<Member> members, @Nullable List<Member> expectedMembers) {}

    private record ForwardedCall(String leaderId, CompletableFuture<byte[]> reply) {}

    private final String nodeId;
    private final PeerClient peers;
    private final Executor executor;
    private final Supplier<Optional<RatisServer>> runningServer;
    private final Set<ForwardedCall> forwardedCalls = ConcurrentHashMap.newKeySet();

    Proposer(String nodeId, PeerClient peers, Executor executor, Supplier<Optional<RatisServer>> runningServer) {
        this.nodeId = nodeId;
        this.peers = peers;
        this.executor = executor;
        this.runningServer = runningServer;
    }

    /** @param method PROPOSE_ENTRY or PROPOSE_MEMBERS */
    CompletableFuture<byte[]> propose(PeerMethod method, byte[] proposal) {
        try {
            String leaderId = requireQuorum().getLeaderId();
            return classifyFailure(
                    leaderId == null || leaderId.equals(nodeId)
                            ? submitAsLeader(method, proposal)
                            : forwardToLeader(leaderId, method, proposal));
        } catch (AppendException.Refused e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    CompletableFuture<byte[]> submitAsLeader(PeerMethod method, byte[] proposal) throws AppendException.Refused {
        RatisServer server = requireQuorum();
        if (!server.isLeader()) {
            throw new AppendException.Refused("node " + nodeId + " is not an established leader");
        }
        if (!isStaged(method, proposal)) {
            return submitWithTimeout(server, method, proposal);
        }
        return CompletableFuture.completedFuture(proposal)
                .thenComposeAsync(entry -> stageEntry(server, entry), executor)
                .completeOnTimeout(
                        false, computeStagingTimeout(method, proposal).toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(_ -> submitWithTimeout(server, method, proposal));
    }

    /** The log commits in order, so a large entry enters it only once a majority has its bytes. */
    private CompletableFuture<Boolean> stageEntry(RatisServer server, byte[] entry) {
        List<String> peerIds = listPeerIds(server);
        return peers.stageEntry(entry, peerIds, Math.ceilDiv(peerIds.size(), 2));
    }

    /** Implements {@link ReplicatedLog#probeLinks}. */
    CompletableFuture<Boolean> probeLinks(int byteCount, Duration timeout) {
        return runningServer
                .get()
                .map(this::listPeerIds)
                .map(peerIds -> peers.probeLinks(byteCount, peerIds, Math.ceilDiv(peerIds.size(), 2), timeout))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    /** Half of these, rounded up, form a majority with this node. */
    private List<String> listPeerIds(RatisServer server) {
        return server.getMembers().stream()
                .map(Member::id)
                .filter(id -> !id.equals(nodeId))
                .toList();
    }

    private static boolean isStaged(PeerMethod method, byte[] proposal) {
        return method == PeerMethod.PROPOSE_ENTRY && proposal.length >= PeerClient.MIN_STAGED_BYTES;
    }

    private static Duration computeStagingTimeout(PeerMethod method, byte[] proposal) {
        return Duration.ofSeconds(isStaged(method, proposal) ? proposal.length / MIN_STAGING_BYTES_PER_SECOND : 0);
    }

    private CompletableFuture<byte[]> submitWithTimeout(RatisServer server, PeerMethod method, byte[] proposal) {
        // Ratis blocks the caller, and forever if the server closes before its executor has taken the request.
        return CompletableFuture.completedFuture(proposal)
                .thenComposeAsync(bytes -> submitToRatis(server, method, bytes), executor)
                .orTimeout(getTimeout(method).toMillis(), TimeUnit.MILLISECONDS);
    }

    private static CompletableFuture<byte[]> submitToRatis(RatisServer server, PeerMethod method, byte[] proposal) {
        try {
            if (method == PeerMethod.PROPOSE_ENTRY) {
                return server.submitEntry(UnsafeByteOperations.unsafeWrap(proposal));
            }
            Membership membership = Json.decode(proposal, Membership.class);
            return server.submitMembers(membership.members(), membership.expectedMembers());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<byte[]> forwardToLeader(String leaderId, PeerMethod method, byte[] proposal)
            throws AppendException.Refused {
        if (!peers.isConnected(leaderId)) {
            throw new AppendException.Refused("node " + nodeId + " has no connection to leader " + leaderId);
        }
        Duration timeout = getTimeout(method).plus(computeStagingTimeout(method, proposal));
        ForwardedCall call = new ForwardedCall(leaderId, peers.call(leaderId, method, proposal, timeout));
        forwardedCalls.add(call);
        return call.reply().whenComplete((_, _) -> forwardedCalls.remove(call));
    }

    /** Ends calls to a replaced leader, which would otherwise hold their callers until the timeout if it is silent. */
    void abandonCallsToFormerLeaders() {
        runningServer
                .get()
                .map(RatisServer::getLeaderId)
                .ifPresent(leaderId -> forwardedCalls.forEach(call -> {
                    if (!call.leaderId().equals(leaderId)) {
                        call.reply()
                                .completeExceptionally(
                                        new IOException("leader " + call.leaderId() + " was replaced by " + leaderId));
                    }
                }));
    }

    private RatisServer requireQuorum() throws AppendException.Refused {
        return runningServer
                .get()
                .filter(RatisServer::hasQuorum)
                .orElseThrow(() -> new AppendException.Refused("node " + nodeId + " knows no leader with a majority"));
    }

    /** Completes on the executor, so that callers' callbacks never run on a Ratis thread. */
    private CompletableFuture<byte[]> classifyFailure(CompletableFuture<byte[]> attempt) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        var _ = attempt.whenCompleteAsync(
                (reply, failure) -> {
                    if (failure == null) {
                        result.complete(reply);
                        return;
                    }
                    Throwable cause = Throwables.getRootCause(failure);
                    result.completeExceptionally(
                            PeerClient.isRefusal(failure)
                                    ? new AppendException.Refused("the leader is unavailable: " + cause.getMessage())
                                    : new AppendException.OutcomeUnknown(
                                            "the proposal was not confirmed: " + cause, failure));
                },
                executor);
        return result;
    }

    private static Duration getTimeout(PeerMethod method) {
        return method == PeerMethod.PROPOSE_ENTRY ? ReplicatedLog.APPEND_TIMEOUT : MEMBERSHIP_TIMEOUT;
    }
}
