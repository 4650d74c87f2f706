package com.finchpost.consensus.ratis;

import com.finchpost.consensus.peer.RaftSender;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/**
 * Makes a follower start an election at once. Ratis's own transfer refuses proposals for ever if it fails at its start
 * (RATIS-2834), and keeps to one follower even if that has stopped. Thread-safe.
 */
final class LeadershipTransfer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final Division division;
    private final RaftSender sender;
    private final AtomicBoolean active = new AtomicBoolean();

    LeadershipTransfer(Division division, RaftSender sender) {
        this.division = division;
        this.sender = sender;
    }

    /** While this is true, the leader must append nothing, so that a follower can reach the end of its log. */
    boolean isActive() {
        return active.get();
    }

    /**
     * Returns once another node leads.
     *
     * @param timeout until a follower must have begun its election, which is then awaited for one round
     */
    void transferLeadership(Duration timeout) throws IOException, InterruptedException {
        if (active.getAndSet(true)) {
            throw new IOException("another transfer is in progress");
        }
        try {
            Stopwatch stopwatch = Stopwatch.createStarted();
            while (division.getInfo().isLeader() && !tryStartElection(stopwatch.elapsed())) {
                sleepBeforeDeadline(stopwatch, timeout, "no follower has begun an election");
            }
            stopwatch.reset().start();
            while (!knowsSuccessor()) {
                sleepBeforeDeadline(stopwatch, ElectionBackoff.MIN_ROUND_DURATION, "no follower was elected");
            }
        } finally {
            active.set(false);
        }
    }

    private boolean knowsSuccessor() {
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        return leaderId != null && !leaderId.equals(division.getId());
    }

    private static void sleepBeforeDeadline(Stopwatch stopwatch, Duration timeout, String failure)
            throws IOException, InterruptedException {
        if (stopwatch.elapsed().compareTo(timeout) > 0) {
            throw new IOException(failure + " within " + timeout.toMillis() + " ms");
        }
        Thread.sleep(POLL_INTERVAL);
    }

    private boolean tryStartElection(Duration maxSilence) {
        try {
            Optional<StartLeaderElectionRequestProto> request = createRequest(maxSilence);
            return request.isPresent()
                    && sender.startElection(request.get()).getServerReply().getSuccess();
        } catch (IOException _) {
            // Another follower will have replied more recently.
            return false;
        }
    }

    /** Selects, of the followers that have the whole log and have replied within {@code maxSilence}, the last to reply. */
    private Optional<StartLeaderElectionRequestProto> createRequest(Duration maxSilence) {
        // Both lists are in the order of the leader's appenders, which change under this lock.
        synchronized (division) {
            List<ServerRpcProto> followers =
                    division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
            long[] matchIndexes = division.getInfo().getFollowerMatchIndices();
            TermIndex last = division.getRaftLog().getLastEntryTermIndex();
            return followers.stream()
                    .filter(follower -> matchIndexes[followers.indexOf(follower)] >= last.getIndex()
                            && follower.getLastRpcElapsedTimeMs() < maxSilence.toMillis())
                    .min(Comparator.comparingLong(ServerRpcProto::getLastRpcElapsedTimeMs))
                    .map(follower -> StartLeaderElectionRequestProto.newBuilder()
                            .setServerRequest(RaftRpcRequestProto.newBuilder()
                                    .setRequestorId(division.getId().toByteString())
                                    .setReplyId(follower.getId().getId())
                                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                            division.getMemberId().getGroupId())))
                            .setLeaderLastEntry(last.toProto())
                            .build());
        }
    }
}
