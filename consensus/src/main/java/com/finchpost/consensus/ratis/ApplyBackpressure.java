package com.finchpost.consensus.ratis;

import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RatisTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Delays a follower's appends while it has too much to apply, because Ratis keeps each entry on the heap until then.
 * Uncommitted entries do not count: their commit can depend on a later append.
 */
final class ApplyBackpressure implements RaftHandler {
    static final long MAX_BACKLOG_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** Below the leader's timeout for the call, after which it sends the entries again. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(1);

    private final RaftHandler delegate;
    private final RatisServer server;
    private final NavigableMap<Long, Integer> byteCountByLastIndex = new TreeMap<>();

    ApplyBackpressure(RaftHandler delegate, RatisServer server) {
        this.delegate = delegate;
        this.server = server;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return delegate.requestVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return delegate.appendEntries(request);
        }
        long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
        while (countBacklogBytes() > MAX_BACKLOG_BYTES) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("over " + MAX_BACKLOG_BYTES + " bytes of committed entries are not applied yet");
            }
            LockSupport.parkNanos(5_000_000);
        }
        AppendEntriesReplyProto reply = delegate.appendEntries(request);
        if (reply.getResult() == AppendResult.SUCCESS) {
            recordBatch(request);
        }
        return reply;
    }

    private synchronized void recordBatch(AppendEntriesRequestProto request) {
        byteCountByLastIndex.put(RatisTypes.getAcknowledgedPosition(request).index(), request.getSerializedSize());
    }

    private synchronized long countBacklogBytes() {
        byteCountByLastIndex.headMap(server.getAppliedPosition().index(), true).clear();
        return byteCountByLastIndex.headMap(server.getCommitIndex(), true).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }
}
