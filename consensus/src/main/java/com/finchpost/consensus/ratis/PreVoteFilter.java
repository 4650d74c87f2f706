package com.finchpost.consensus.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the pre-votes that would spoil another election, which is always safe. Thread-safe.
 *
 * <ul>
 *   <li>Two nodes whose pre-vote requests cross would grant each other's and split the vote, so one of them refuses.
 *   <li>A new term discards the votes that slow disks are still storing. Their voters and their candidate refuse, and
 *       the other nodes of that election are no majority.
 * </ul>
 */
final class PreVoteFilter {
    /** Longer than a wide-area round trip, and well below the interval between a node's attempts. */
    private static final long WINDOW_NANOS = Duration.ofMillis(200).toNanos();

    private record Attempt(RequestVoteRequestProto request, long sentNanos) {}

    private final AtomicInteger pendingVoteCount = new AtomicInteger();
    private volatile long lastVoteNanos = System.nanoTime() - WINDOW_NANOS;
    private volatile @Nullable Attempt lastAttempt;

    void recordOwnRequest(RequestVoteRequestProto request) {
        lastAttempt = new Attempt(request, System.nanoTime());
    }

    /** Runs a call that requests or stores a vote. */
    RequestVoteReplyProto trackVote(CheckedSupplier<RequestVoteReplyProto, IOException> call) throws IOException {
        pendingVoteCount.incrementAndGet();
        try {
            RequestVoteReplyProto reply = call.get();
            if (reply.getServerReply().getSuccess()) {
                lastVoteNanos = System.nanoTime();
            }
            return reply;
        } finally {
            pendingVoteCount.decrementAndGet();
        }
    }

    boolean refusesRequest(RequestVoteRequestProto request) {
        return request.getPreVote() && (pendingVoteCount.get() > 0 || isRecent(lastVoteNanos) || losesTie(request));
    }

    private boolean losesTie(RequestVoteRequestProto request) {
        Attempt own = lastAttempt;
        return own != null
                && isRecent(own.sentNanos())
                && request.getCandidateLastEntry().equals(own.request().getCandidateLastEntry())
                && getCandidateId(request).compareTo(getCandidateId(own.request())) > 0;
    }

    private static boolean isRecent(long nanos) {
        return System.nanoTime() - nanos < WINDOW_NANOS;
    }

    private static String getCandidateId(RequestVoteRequestProto request) {
        return request.getServerRequest().getRequestorId().toStringUtf8();
    }
}
