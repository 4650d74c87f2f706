package com.finchpost.consensus.gate;

import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.peer.RatisTypes;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node whose disk may be old from contradicting replies that it sent before it started.
 *
 * <p>The watermark bounds those replies. It comes from the {@link RestartMarker} or from a {@link ReportQuorum}; until it is known
 * the node takes no part in Raft. The rules are checked by the models in consensus/model. Thread-safe.
 */
public final class VoteGate implements AutoCloseable {
    private final @Nullable RestartMarker marker;
    private volatile @Nullable Watermark watermark;
    private Watermark recorded = Watermark.INITIAL;

    public VoteGate(@Nullable RestartMarker marker) throws IOException {
        this.marker = marker;
        Watermark stored = marker == null ? null : marker.read();
        if (stored != null) {
            recorded = stored;
            watermark = stored;
        }
    }

    @Nullable
    public Watermark getWatermark() {
        return watermark;
    }

    public Watermark requireWatermark() throws IOException {
        Watermark current = watermark;
        if (current == null) {
            throw new IOException("the node is waiting for its peers' log reports");
        }
        return current;
    }

    /** Sets the watermark from a {@link ReportQuorum}. Only an operator's override sets it a second time, to lower it. */
    public synchronized void setWatermark(Watermark reported) throws IOException {
        Watermark previous = watermark;
        boolean acknowledgedBeyondWatermark =
                previous != null && previous.position().isBefore(recorded.position());
        writeMarker(reported.merge(
                acknowledgedBeyondWatermark ? recorded : new Watermark(recorded.term(), LogPosition.INITIAL)));
        watermark = reported;
    }

    /** Extends the watermark to all replies so far. Call before the log is reloaded, which can discard entries. */
    public synchronized void raiseWatermark() {
        if (watermark != null) {
            watermark = recorded;
        }
    }

    /** Applies to this node's own candidacy too, because a candidate counts its own vote. */
    boolean permitsVote(RequestVoteRequestProto request) throws IOException {
        Watermark current = requireWatermark();
        return (request.getPreVote() || request.getCandidateTerm() > current.term())
                && !RatisTypes.toPosition(request.getCandidateLastEntry()).isBefore(current.position());
    }

    /** Call before a vote in {@code term}, or this node's copy of {@code position}, can count toward a majority. */
    synchronized void recordParticipation(long term, LogPosition position) throws IOException {
        Watermark merged = recorded.merge(new Watermark(term, position));
        if (watermark != null && !merged.equals(recorded)) {
            writeMarker(merged);
        }
    }

    private void writeMarker(Watermark watermark) throws IOException {
        if (marker != null) {
            marker.write(watermark);
        }
        recorded = watermark;
    }

    @Override
    public synchronized void close() throws IOException {
        if (marker != null) {
            marker.close();
        }
    }
}
