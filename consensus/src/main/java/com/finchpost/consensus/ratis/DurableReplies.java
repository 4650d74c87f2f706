package com.finchpost.consensus.ratis;

import com.finchpost.consensus.peer.PeerRaftSender;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RatisTypes;
import com.finchpost.consensus.storage.DirectorySync;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.function.CheckedRunnable;

/** Holds back each vote and acknowledgement until what it states would survive a power loss. */
final class DurableReplies implements RaftHandler {
    private final RaftHandler delegate;
    private final Division division;
    private final DirectorySync directorySync;
    private final PreVoteFilter preVoteFilter;
    private final Consumer<Throwable> fatalErrorHandler;
    /** Serialises appends: the flush index means nothing while another append's truncation is queued. */
    private final Object appendLock = new Object();

    DurableReplies(
            RaftHandler delegate,
            Division division,
            DirectorySync directorySync,
            PreVoteFilter preVoteFilter,
            Consumer<Throwable> fatalErrorHandler) {
        this.preVoteFilter = preVoteFilter;
        this.delegate = delegate;
        this.division = division;
        this.directorySync = directorySync;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return request.getPreVote() ? delegate.requestVote(request) : preVoteFilter.trackVote(() -> storeVote(request));
    }

    private RequestVoteReplyProto storeVote(RequestVoteRequestProto request) throws IOException {
        RequestVoteReplyProto reply = delegate.requestVote(request);
        long storedTerm = division.getRaftLog().loadMetadata().getTerm();
        syncOrStop(() -> directorySync.syncVote(storedTerm));
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return appendAndFlush(request);
        }
        synchronized (appendLock) {
            AppendEntriesReplyProto reply = appendAndFlush(request);
            syncOrStop(directorySync::syncTruncation);
            return reply;
        }
    }

    private AppendEntriesReplyProto appendAndFlush(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = delegate.appendEntries(request);
        if (reply.getResult() == AppendResult.SUCCESS) {
            // After a failed write of the term file, Ratis carries on with the term in memory only (RATIS-2645).
            if (division.getRaftLog().loadMetadata().getTerm() < request.getLeaderTerm()) {
                throw new IOException("term " + request.getLeaderTerm() + " is not stored");
            }
            awaitFlush(RatisTypes.getAcknowledgedPosition(request).index());
            syncOrStop(() -> directorySync.syncTerm(request.getLeaderTerm()));
        }
        return reply;
    }

    /** Ratis replies before the flush for a resent entry, and for the first entries after a truncation. */
    private void awaitFlush(long index) throws IOException {
        awaitFlush(division.getRaftLog(), index, PeerRaftSender.BATCH_TIMEOUT);
    }

    static void awaitFlush(RaftLog log, long index, Duration timeout) throws IOException {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (log.getFlushIndex() < index) {
            if (!log.isOpened() || System.nanoTime() - deadline > 0) {
                throw new IOException("log index " + index + " was not flushed");
            }
            LockSupport.parkNanos(200_000);
        }
    }

    /** A failed fsync is never retried: the kernel may have dropped the data and would then report success. */
    private void syncOrStop(CheckedRunnable<IOException> sync) throws IOException {
        try {
            sync.run();
        } catch (IOException e) {
            fatalErrorHandler.accept(e);
            throw e;
        }
    }
}
