package com.finchpost.consensus.ratis;

import com.finchpost.consensus.gate.Acknowledgements;
import com.finchpost.consensus.peer.RaftSender;
import com.finchpost.consensus.peer.RatisTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Sends the leader's log to one follower, with heartbeats beside the batches so that a large one causes no election.
 * While the follower's log is known to match, batches are pipelined, and its {@link OrderedAppends} restores their order.
 * After a failure or a mismatch, the pending batches end before the next probe.
 *
 * <p>Unlike Ratis's appenders it lowers the match index of a follower whose log went backward, and lets
 * acknowledgements expire. All fields belong to the appender thread; replies reach it through a queue.
 */
final class FollowerReplicator extends LogAppenderBase {
    private static final long HEARTBEAT_NANOS = Duration.ofMillis(100).toNanos();
    /** The batches in flight exceed this by at most one batch. */
    private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

    private static final int MAX_BATCHES_IN_FLIGHT = 16;
    /**
     * A batch is acknowledged as a whole. If a majority needs a follower that is catching up, a larger one would delay every
     * commit by its transfer time. Only a single entry exceeds it.
     */
    static final int MAX_PIPELINED_BATCH_BYTES = MAX_BYTES_IN_FLIGHT / MAX_BATCHES_IN_FLIGHT;

    /**
     * After a batch that reached the end of the log, so that batches span a wide-area round trip, and stay few and large on
     * a local link.
     */
    private static final long PIPELINE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    private static final int MAX_HEARTBEATS_IN_FLIGHT = 32;

    private final RaftSender sender;
    private final Acknowledgements acknowledgements;
    private final Consumer<Throwable> fatalErrorHandler;
    private final Queue<Runnable> replies = new ConcurrentLinkedQueue<>();
    private final Semaphore wakeups = new Semaphore(0);

    /** The first entry that the follower has not acknowledged. */
    private long nextIndex;
    /** The entry after the last batch in flight. */
    private long pipelineEndIndex;
    /** Whether the follower has yet to confirm the entry before {@link #nextIndex}. */
    private boolean probing = true;
    /** Counts mismatches, so that replies to requests from before the last one are ignored. */
    private long epoch;

    private int consecutiveMismatchCount;
    private int batchesInFlight;
    private long bytesInFlight;
    /** Whether a batch has failed since none was in flight. */
    private boolean batchFailed;

    private int heartbeatsInFlight;
    private long sentCommitIndex;
    private long nextHeartbeatNanos = System.nanoTime();
    private long nextBatchNanos = System.nanoTime();
    private long nextPipelinedBatchNanos = System.nanoTime();

    FollowerReplicator(
            Division division,
            LeaderState leader,
            FollowerInfo follower,
            RaftSender sender,
            Acknowledgements acknowledgements,
            Consumer<Throwable> fatalErrorHandler) {
        super(division, leader, follower);
        this.sender = sender;
        this.acknowledgements = acknowledgements;
        this.fatalErrorHandler = fatalErrorHandler;
        // Ratis starts a joining follower at index 0, and admits it only after a snapshot attempt.
        nextIndex = follower.getNextIndex() > 0
                ? follower.getNextIndex()
                : division.getRaftLog().getNextIndex();
        follower.setAttemptedToInstallSnapshot();
    }

    @Override
    public void run() throws InterruptedException {
        try {
            while (isRunning()) {
                for (Runnable reply = replies.poll(); reply != null; reply = replies.poll()) {
                    reply.run();
                }
                sendDueRequests();
                long waitNanos = Math.min(
                        nextHeartbeatNanos - System.nanoTime(),
                        batchesInFlight > 0 && hasUnsentEntries() ? PIPELINE_INTERVAL_NANOS : Long.MAX_VALUE);
                if (wakeups.tryAcquire(waitNanos, TimeUnit.NANOSECONDS)) {
                    wakeups.drainPermits();
                }
            }
        } catch (IOException | RuntimeException | Error e) {
            if (isRunning()) {
                fatalErrorHandler.accept(e);
            }
        }
    }

    private void sendDueRequests() throws IOException {
        long now = System.nanoTime();
        if (batchesInFlight == 0) {
            if (batchFailed) {
                // Probes are empty, so no batch is read again and again for a dead follower.
                restartProbing(nextIndex);
                batchFailed = false;
            }
            pipelineEndIndex = nextIndex;
        }
        if ((batchesInFlight == 0 || canExtendPipeline())
                && now - nextBatchNanos >= 0
                && (probing || hasUnsentEntries())) {
            sendBatch();
            if (canExtendPipeline() && hasUnsentEntries()) {
                notifyLogAppender();
            }
        }
        long commitIndex = probing ? 0 : Math.min(getRaftLog().getLastCommittedIndex(), nextIndex - 1);
        if (now - nextHeartbeatNanos >= 0 || commitIndex > sentCommitIndex) {
            nextHeartbeatNanos = now + HEARTBEAT_NANOS;
            sentCommitIndex = commitIndex;
            if (heartbeatsInFlight < MAX_HEARTBEATS_IN_FLIGHT) {
                heartbeatsInFlight++;
                sendRequest(probing ? null : findPrevious(nextIndex), List.of(), false, () -> heartbeatsInFlight--);
            }
        }
    }

    private boolean hasUnsentEntries() {
        return pipelineEndIndex < getRaftLog().getNextIndex();
    }

    private boolean canExtendPipeline() {
        return !probing
                && System.nanoTime() - nextPipelinedBatchNanos >= 0
                && !batchFailed
                && batchesInFlight < MAX_BATCHES_IN_FLIGHT
                && bytesInFlight < MAX_BYTES_IN_FLIGHT
                && supportsPipelining();
    }

    private boolean supportsPipelining() {
        return sender.supportsPipelining(getFollowerId().toString());
    }

    private void sendBatch() throws IOException {
        TermIndex previous = findPrevious(pipelineEndIndex);
        if (previous == null) {
            sender.offerCheckpoint(
                    getFollowerId().toString(),
                    getServer().getInfo().getCurrentTerm(),
                    getRaftLog().getStartIndex());
            restartProbing(getRaftLog().getNextIndex());
            consecutiveMismatchCount = 0;
            delayNextBatch();
            return;
        }
        List<LogEntryProto> entries = probing && epoch > 0 ? List.of() : readBatch();
        long byteCount =
                entries.stream().mapToLong(LogEntryProto::getSerializedSize).sum();
        boolean isPipelined = batchesInFlight > 0;
        batchesInFlight++;
        bytesInFlight += byteCount;
        pipelineEndIndex += entries.size();
        nextPipelinedBatchNanos = System.nanoTime() + (hasUnsentEntries() ? 0 : PIPELINE_INTERVAL_NANOS);
        sendRequest(previous, entries, isPipelined, () -> {
            batchesInFlight--;
            bytesInFlight -= byteCount;
        });
    }

    /** Returns the position before {@code index}, or null if the log cannot continue from there. */
    private @Nullable TermIndex findPrevious(long index) {
        if (index < getRaftLog().getStartIndex()) {
            return null;
        }
        return index == 1 ? TermIndex.valueOf(0, 0) : getPrevious(index);
    }

    private List<LogEntryProto> readBatch() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        int maxBytes = supportsPipelining() ? MAX_PIPELINED_BATCH_BYTES : MAX_BYTES_IN_FLIGHT;
        long byteCount = 0;
        while (true) {
            LogEntryProto entry = findEntry(pipelineEndIndex + entries.size());
            if (entry == null || (!entries.isEmpty() && byteCount + entry.getSerializedSize() > maxBytes)) {
                return entries;
            }
            byteCount += entry.getSerializedSize();
            entries.add(entry);
        }
    }

    private @Nullable LogEntryProto findEntry(long index) throws IOException {
        try {
            return getRaftLog().get(index);
        } catch (IOException e) {
            // Ratis opens a segment outside the log's lock, so a compaction can delete it first.
            if (index < getRaftLog().getStartIndex()) {
                return null;
            }
            throw e;
        }
    }

    private void sendRequest(
            @Nullable TermIndex previous, List<LogEntryProto> entries, boolean isPipelined, Runnable onCompletion) {
        AppendEntriesRequestProto request = getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
        if (!isRunning()) {
            // The entries or the commit index may already be a newer leader's.
            return;
        }
        long sentNanos = System.nanoTime();
        long sentEpoch = epoch;
        sentCommitIndex = Math.max(sentCommitIndex, request.getLeaderCommit());
        getFollower().updateLastRpcSendTime(entries.isEmpty());
        var _ = sender.appendEntries(request).whenComplete((reply, failure) -> {
            replies.add(() -> {
                onCompletion.run();
                // The rejection of a pipelined batch may only mean that its predecessor is late.
                if (failure != null || (isPipelined && reply.getResult() == AppendResult.INCONSISTENCY)) {
                    handleFailure(request);
                } else {
                    handleReply(request, reply, sentNanos, sentEpoch);
                }
            });
            notifyLogAppender();
        });
    }

    private void handleFailure(AppendEntriesRequestProto request) {
        delayNextBatch();
        batchFailed |= request.getEntriesCount() > 0;
    }

    private void handleReply(
            AppendEntriesRequestProto request, AppendEntriesReplyProto reply, long sentNanos, long sentEpoch) {
        if (reply.getResult() == AppendResult.NOT_LEADER) {
            onFollowerTerm(reply.getTerm());
            delayNextBatch();
            return;
        }
        getFollower().updateLastRpcResponseTime();
        if (sentEpoch != epoch || !request.hasPreviousLog()) {
            return;
        }
        if (reply.getResult() == AppendResult.SUCCESS) {
            handleMatch(RatisTypes.getAcknowledgedPosition(request).index(), sentNanos);
        } else {
            handleMismatch(reply);
        }
    }

    private void handleMatch(long matchIndex, long sentNanos) {
        probing = false;
        consecutiveMismatchCount = 0;
        nextIndex = Math.max(nextIndex, matchIndex + 1);
        boolean advanced;
        // Ratis reads the match indexes under this lock.
        synchronized (getServer()) {
            // A reply renews the acknowledgement only if it covers the whole match index.
            advanced = isRunning()
                    && matchIndex >= getFollower().getMatchIndex()
                    && acknowledgements.confirmReply(
                            getFollowerId().toString(),
                            sentNanos,
                            getRaftLog().getLastCommittedIndex(),
                            this::limitMatchIndex)
                    && getFollower().updateMatchIndex(matchIndex);
            getFollower().updateNextIndex(nextIndex);
        }
        if (advanced) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private void handleMismatch(AppendEntriesReplyProto reply) {
        synchronized (getServer()) {
            limitMatchIndex(reply.getFollowerCommit());
        }
        // First assume that the follower's log is only short, then fall back to its committed prefix, which matches.
        long afterCommitted = reply.getFollowerCommit() + 1;
        long candidate =
                consecutiveMismatchCount == 0 ? Math.max(reply.getNextIndex(), afterCommitted) : afterCommitted;
        restartProbing(Math.min(candidate, getRaftLog().getNextIndex()));
        if (++consecutiveMismatchCount > 2) {
            delayNextBatch();
        }
    }

    private void limitMatchIndex(long limit) {
        if (getFollower().getMatchIndex() > limit) {
            // The only FollowerInfo method that can lower the match index.
            getFollower().setSnapshotIndex(limit);
        }
    }

    private void restartProbing(long index) {
        nextIndex = index;
        probing = true;
        sentCommitIndex = 0;
        epoch++;
    }

    private void delayNextBatch() {
        nextBatchNanos = nextHeartbeatNanos;
    }

    /**
     * Does not wait for the thread: a resigning leader awaits this future under the division's lock, which the thread
     * may be about to take. A stopped replicator has no further effect.
     */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        var _ = super.stopAsync();
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public void notifyLogAppender() {
        wakeups.release();
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }
}
