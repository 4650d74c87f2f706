package com.finchpost.consensus.ratis;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.RaftHandler;
import com.finchpost.consensus.peer.RatisTypes;
import com.google.common.util.concurrent.Monitor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Restores the order of a leader's pipelined appends, and merges consecutive ones so that they share an fsync.
 *
 * <p>This is no guard, and precedes them all. To them it is a network that delays calls: a merged request is one that the
 * leader could have sent in place of its last part, and its success acknowledges every part.
 */
final class OrderedAppends implements RaftHandler {
    /** An append whose predecessor has not arrived by then goes on to be rejected. */
    private static final Duration GAP_TIMEOUT = Duration.ofSeconds(3);

    /** Compared by identity, not by its entries. */
    private static final class Append {
        final AppendEntriesRequestProto request;
        final CompletableFuture<AppendEntriesReplyProto> reply = new CompletableFuture<>();

        Append(AppendEntriesRequestProto request) {
            this.request = request;
        }
    }

    private final RaftHandler delegate;
    private final Monitor monitor = new Monitor();
    private final List<Append> waitingAppends = new ArrayList<>();
    private boolean appending;

    /** The log matches that of the leader of this term through {@link #matchIndex}. Only then does that leader pipeline. */
    private long matchTerm = -1;

    private long matchIndex;

    OrderedAppends(RaftHandler delegate) {
        this.delegate = delegate;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return delegate.requestVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return forwardAppend(request);
        }
        Append append = new Append(request);
        List<Append> run = takeRun(append);
        if (run.isEmpty()) {
            return Futures.awaitResult(append.reply);
        }
        try {
            AppendEntriesReplyProto reply = forwardAppend(mergeRequests(run));
            run.forEach(part -> part.reply.complete(reply));
            return reply;
        } catch (Throwable e) {
            run.forEach(part -> part.reply.completeExceptionally(e));
            throw e;
        } finally {
            monitor.enter();
            appending = false;
            monitor.leave();
        }
    }

    /** Waits for the turn of {@code first}, and returns it with its successors. Returns none if another run has taken it. */
    private List<Append> takeRun(Append first) {
        monitor.enter();
        try {
            waitingAppends.add(first);
            var _ = monitor.waitForUninterruptibly(
                    monitor.newGuard(() -> !isWaiting(first) || (!appending && !followsGap(first.request))),
                    GAP_TIMEOUT);
            // After the timeout, the predecessor may still be waiting for a slow disk.
            monitor.waitForUninterruptibly(monitor.newGuard(() -> !isWaiting(first)
                    || (!appending
                            && (!followsGap(first.request)
                                    || waitingAppends.stream().allMatch(other -> followsGap(other.request))))));
            List<Append> run = new ArrayList<>();
            for (Optional<Append> next = Optional.of(first).filter(this::isWaiting);
                    next.isPresent();
                    next = findSuccessor(run.getLast().request)) {
                waitingAppends.remove(next.get());
                run.add(next.get());
                appending = true;
            }
            return run;
        } finally {
            monitor.leave();
        }
    }

    private boolean isWaiting(Append append) {
        return waitingAppends.contains(append);
    }

    private boolean followsGap(AppendEntriesRequestProto request) {
        return request.getLeaderTerm() == matchTerm && request.getPreviousLog().getIndex() > matchIndex;
    }

    private Optional<Append> findSuccessor(AppendEntriesRequestProto request) {
        LogPosition end = RatisTypes.getAcknowledgedPosition(request);
        return waitingAppends.stream()
                .filter(next -> next.request.getLeaderTerm() == request.getLeaderTerm()
                        && RatisTypes.toPosition(next.request.getPreviousLog()).equals(end))
                .findFirst();
    }

    private static AppendEntriesRequestProto mergeRequests(List<Append> run) {
        if (run.size() == 1) {
            return run.getFirst().request;
        }
        AppendEntriesRequestProto.Builder merged = run.getLast().request.toBuilder()
                .setPreviousLog(run.getFirst().request.getPreviousLog())
                .clearEntries();
        run.forEach(part -> merged.addAllEntries(part.request.getEntriesList()));
        return merged.build();
    }

    private AppendEntriesReplyProto forwardAppend(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = delegate.appendEntries(request);
        if (reply.getResult() == AppendResult.SUCCESS && request.hasPreviousLog()) {
            recordMatch(
                    request.getLeaderTerm(),
                    RatisTypes.getAcknowledgedPosition(request).index());
        }
        return reply;
    }

    private void recordMatch(long term, long index) {
        monitor.enter();
        try {
            if (term > matchTerm || (term == matchTerm && index > matchIndex)) {
                matchTerm = term;
                matchIndex = index;
            }
        } finally {
            monitor.leave();
        }
    }
}
