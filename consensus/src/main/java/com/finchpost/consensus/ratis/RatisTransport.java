package com.finchpost.consensus.ratis;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.gate.Acknowledgements;
import com.finchpost.consensus.gate.Election;
import com.finchpost.consensus.peer.RaftSender;
import com.finchpost.consensus.peer.RatisTypes;
import com.finchpost.consensus.storage.DirectorySync;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** Plugs a {@link RaftSender} and {@link FollowerReplicator} into Ratis's transport extension point. */
final class RatisTransport implements ServerFactory, RaftServerRpc {
    private static final String PARAMETER_KEY = RatisTransport.class.getName();

    /** Ratis instantiates this class by name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER_KEY, RatisTransport.class);
        }
    }

    private final RaftSender sender;
    private final DirectorySync directorySync;
    private final PreVoteFilter preVoteFilter;
    private final Consumer<Throwable> fatalErrorHandler;
    private final Acknowledgements acknowledgements = new Acknowledgements();
    private @Nullable RaftServer server;
    private @Nullable Election election;
    private long votedTerm;
    private int voteCount;
    private long electedTerm;

    RatisTransport(
            RaftSender sender,
            DirectorySync directorySync,
            PreVoteFilter preVoteFilter,
            Consumer<Throwable> fatalErrorHandler) {
        this.sender = sender;
        this.directorySync = directorySync;
        this.preVoteFilter = preVoteFilter;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    Parameters toParameters() {
        Parameters parameters = new Parameters();
        parameters.put(PARAMETER_KEY, this, RatisTransport.class);
        return parameters;
    }

    @Override
    public LogAppender newLogAppender(Division division, LeaderState leader, FollowerInfo follower) {
        checkElected(division);
        return new FollowerReplicator(division, leader, follower, sender, acknowledgements, fatalErrorHandler);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote()) {
            preVoteFilter.recordOwnRequest(request);
            return sender.requestVote(request);
        }
        return preVoteFilter.trackVote(() -> requestUnexpiredVote(request));
    }

    private RequestVoteReplyProto requestUnexpiredVote(RequestVoteRequestProto request) throws IOException {
        // The candidate's vote for itself must be durable before it can win.
        directorySync.syncRenames();
        Election current = getElection(request);
        long sentNanos = System.nanoTime();
        RequestVoteReplyProto reply = null;
        try {
            reply = sender.requestVote(request);
        } finally {
            current.recordResult(reply != null && reply.getServerReply().getSuccess());
        }
        if (!reply.getServerReply().getSuccess()) {
            return reply;
        }
        long windowStartNanos = current.awaitWindowStartNanos();
        if (sentNanos - windowStartNanos < 0) {
            reply = sender.requestVote(request);
        }
        if (acknowledgements.isExpired(windowStartNanos)) {
            throw new IOException("the election of term " + request.getCandidateTerm() + " has expired");
        }
        if (reply.getServerReply().getSuccess()) {
            countVote(request.getCandidateTerm());
        }
        return reply;
    }

    private Election getElection(RequestVoteRequestProto request) throws IOException {
        long term = request.getCandidateTerm();
        int memberCount = requireNonNull(server)
                .getDivision(ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId()))
                .getRaftConf()
                .getCurrentPeers()
                .size();
        synchronized (this) {
            if (election == null || election.getTerm() < term) {
                election = new Election(term, memberCount - 1, acknowledgements);
            }
            if (election.getTerm() > term) {
                throw new IOException("the election of term " + term + " has ended");
            }
            return election;
        }
    }

    private synchronized void countVote(long term) {
        if (term > votedTerm) {
            votedTerm = term;
            voteCount = 0;
        }
        if (term == votedTerm) {
            voteCount++;
        }
    }

    /**
     * Ratis promotes an election's winner without rechecking the term, so an election thread that stalls for longer
     * than an election timeout can make the node the leader of a later term.
     */
    private synchronized void checkElected(Division division) {
        long term = division.getInfo().getCurrentTerm();
        int requiredCount = division.getRaftConf().getCurrentPeers().size() / 2;
        if (term != electedTerm && (term == votedTerm ? voteCount : 0) < requiredCount) {
            IllegalStateException failure =
                    new IllegalStateException("became leader of term " + term + " without a majority of votes");
            fatalErrorHandler.accept(failure);
            throw failure;
        }
        electedTerm = term;
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        sender.addMembers(RatisTypes.toMembers(peers));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("FollowerReplicator sends entries asynchronously");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("followers fetch checkpoints outside Ratis");
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return sender.startElection(request);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer newServer) {
        server = newServer;
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    /** Ratis uses this only to describe a node that is not yet a member. PeerServer owns the socket. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(0);
    }

    @Override
    public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
