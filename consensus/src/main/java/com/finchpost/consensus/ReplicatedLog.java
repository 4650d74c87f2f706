package com.finchpost.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node of a Raft group. Thread-safe. See docs/design/consensus.md. */
public interface ReplicatedLog extends AutoCloseable {
    /** The size limit of an entry, a reply and a peer request. */
    int MAX_ENTRY_BYTES = 16 << 20;

    /** An entry of this size is the last of its segment, on every node. Only whole segments are purged. */
    int MAX_SEGMENT_BYTES = 8 << 20;

    Duration APPEND_TIMEOUT = Duration.ofSeconds(10);

    /**
     * Proposes an entry through the leader, from any node, and never retries it. Concurrent appends are unordered.
     *
     * @return the reply of the leader's state machine, once a majority has fsynced the entry (this node may apply it
     *     later); fails with {@link AppendException} only, and within {@link #APPEND_TIMEOUT} of its arrival at the
     *     leader, plus 1 s per 256 KiB for an entry of 1 MiB or more
     */
    CompletableFuture<byte[]> append(byte[] entry);

    /**
     * Blocks until this node has applied every entry that was committed before the call.
     *
     * @throws IOException without a majority, or if applying takes over {@link #APPEND_TIMEOUT}
     */
    void awaitCommittedEntries() throws IOException, InterruptedException;

    /** Whether this node leads and has applied every entry of earlier terms. Not a lease: it can be 2 s out of date. */
    boolean isLeader();

    /** Whether this node is, or has just heard from, a leader that is in contact with a majority. */
    boolean hasQuorum();

    /**
     * Whether the state machine has applied everything that was committed before this node started. It stays true when
     * the quorum is lost, and is false again while a checkpoint is fetched.
     */
    boolean isCaughtUp();

    /** Whether this node has proven that its log holds every entry that it acknowledged before it started. */
    boolean isDiskCurrent();

    LogStatus getStatus();

    /** Returns the id that {@code ReplicatedLogs.format} drew, or null until this node has its first checkpoint. */
    @Nullable
    UUID getHistoryId();

    /**
     * Returns empty if the entry at {@code index} has been compacted, or this node does not know it to be committed.
     *
     * @throws IOException also while the node awaits its peers or a checkpoint
     */
    Optional<CommittedEntry> readCommittedEntry(long index) throws IOException;

    /**
     * Makes this node delete the segments that end at or before {@code index} as soon as its state includes them, whatever
     * the retention. A member that lacks those entries must then copy a checkpoint.
     */
    void requestPurge(long index);

    /** Returns the index through which this node's disk holds no entry, or -1 while it holds a checkpoint in transit. */
    long getPurgedIndex() throws IOException;

    /** Calls {@link StateMachine#handlePeerRequest} on a member, which may be this node. */
    CompletableFuture<byte[]> sendRequest(String memberId, byte[] request, Duration timeout);

    /**
     * Uploads {@code byteCount} random bytes to the other members, behind all other calls. They enter no log.
     *
     * @return true once a majority has them, or false if too many members are unreachable or of release 0.6.0; fails with
     *     a {@link java.util.concurrent.TimeoutException} after {@code timeout}
     */
    CompletableFuture<Boolean> probeLinks(int byteCount, Duration timeout);

    /** Replaces the membership, from any node. Added nodes must be running, with {@code members} in their config. */
    default CompletableFuture<Void> changeMembers(List<Member> members) {
        return changeMembers(members, null);
    }

    /** With {@code expectedMembers}, fails if the leader has other members. */
    CompletableFuture<Void> changeMembers(List<Member> members, @Nullable List<Member> expectedMembers);

    /**
     * If this node leads, makes another member the leader, so that a following {@link #close} costs no election timeout.
     * Best effort. Appends are refused meanwhile: for up to 2 s until a follower begins its election, and 4 s until it wins.
     */
    void transferLeadership();

    /**
     * Operator override: stops waiting for absent peers and trusts the reachable ones. If this node's disk is old,
     * entries that only the absent peers hold are lost.
     *
     * @throws IllegalStateException while the node awaits a checkpoint
     */
    void overrideGate();

    @Override
    void close();
}
