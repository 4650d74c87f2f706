package com.finchpost.consensus.ratis;

import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Prevents most split votes. Two nodes whose pre-vote requests cross would grant each other's and both start an
 * election; here the one with the lower id refuses. Refusing a pre-vote is always safe. Thread-safe.
 */
final class PreVoteTieBreaker {
    /** Longer than a wide-area round trip, and well below the interval between a node's attempts. */
    private static final long WINDOW_NANOS = Duration.ofMillis(200).toNanos();

    private record Attempt(RequestVoteRequestProto request, long sentNanos) {}

    private volatile @Nullable Attempt lastAttempt;

    void recordOwnRequest(RequestVoteRequestProto request) {
        lastAttempt = new Attempt(request, System.nanoTime());
    }

    boolean losesTie(RequestVoteRequestProto request) {
        Attempt own = lastAttempt;
        return request.getPreVote()
                && own != null
                && System.nanoTime() - own.sentNanos() < WINDOW_NANOS
                && request.getCandidateLastEntry().equals(own.request().getCandidateLastEntry())
                && getCandidateId(request).compareTo(getCandidateId(own.request())) > 0;
    }

    private static String getCandidateId(RequestVoteRequestProto request) {
        return request.getServerRequest().getRequestorId().toStringUtf8();
    }
}
