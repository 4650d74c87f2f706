package com.finchpost.consensus.ratis;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.checkpoint.ExclusiveState;
import com.finchpost.consensus.gate.CommitMarker;
import com.finchpost.consensus.peer.RatisTypes;
import com.finchpost.consensus.storage.DirectorySync;
import com.finchpost.consensus.storage.LogRetention;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Presents a StateMachine to Ratis. The state at start-up counts as a snapshot, so the initial state occupies
 * index 0 and the log begins at index 1 (which also avoids RATIS-2906, where entry 0 completes before its flush).
 */
public final class StateMachineAdapter extends BaseStateMachine {
    /** The first byte of an entry is its type. A barrier changes nothing; its reply is its index. */
    public static final ByteString BARRIER = ByteString.copyFrom(new byte[] {0});

    public static final ByteString DATA_PREFIX = ByteString.copyFrom(new byte[] {1});

    private final ExclusiveState state;
    private final DirectorySync directorySync;
    private final LogRetention retention;
    private final CommitMarker commitMarker;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile LogPosition snapshot;
    private long purgedIndex;

    StateMachineAdapter(
            ExclusiveState state,
            LogPosition applied,
            DirectorySync directorySync,
            LogRetention retention,
            CommitMarker commitMarker,
            Consumer<Throwable> fatalErrorHandler) {
        this.state = state;
        this.directorySync = directorySync;
        this.retention = retention;
        this.commitMarker = commitMarker;
        this.fatalErrorHandler = fatalErrorHandler;
        snapshot = applied;
        setLastAppliedTermIndex(TermIndex.valueOf(applied.term(), applied.index()));
    }

    /** Synchronous, so nothing can overtake an entry that is being applied (RATIS-2872). */
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        try {
            commitMarker.writePosition(RatisTypes.toPosition(entry));
            byte[] reply = applyEntry(
                    RatisTypes.toPosition(entry),
                    entry.getStateMachineLogEntry().getLogData());
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            boolean isRequested = state.getRequestedPurgeIndex() > purgedIndex;
            if ((retention.countEntry(entry.getSerializedSize()) || isRequested) && !state.isCompactionSuspended()) {
                compactLog(entry.getIndex());
            }
            return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(reply)));
        } catch (IOException | RuntimeException | Error e) {
            fatalErrorHandler.accept(e);
            // Unlike a failed future, an exception keeps Ratis from applying the next entry.
            throw new IllegalStateException("applying index " + entry.getIndex() + " failed", e);
        }
    }

    /** See {@link com.finchpost.consensus.ReplicatedLog#readCommittedEntry}. */
    public static Optional<CommittedEntry> readCommittedEntry(RaftLog log, long index) throws IOException {
        LogEntryProto entry = index < 1 || index > log.getLastCommittedIndex() ? null : log.get(index);
        return Optional.ofNullable(entry)
                .map(found -> new CommittedEntry(RatisTypes.toPosition(found), extractContent(found)));
    }

    /** Returns null unless {@code entry} is for the state machine. */
    public static byte @Nullable [] extractContent(LogEntryProto entry) {
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        return data.startsWith(DATA_PREFIX) ? data.substring(1).toByteArray() : null;
    }

    private RaftLog getRaftLog() throws IOException {
        return getDivision().getRaftLog();
    }

    private Division getDivision() throws IOException {
        return getServer().join().getDivision(getGroupId());
    }

    private byte[] applyEntry(LogPosition position, ByteString data) {
        if (data.equals(BARRIER)) {
            return Longs.toByteArray(position.index());
        }
        checkState(data.startsWith(DATA_PREFIX), "entry %s has an unknown type", position);
        return state.apply(position, data.substring(1).toByteArray());
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        LogPosition position = snapshot;
        return new FileListSnapshotInfo(List.of(), position.term(), position.index());
    }

    /** Replaces Ratis's snapshot trigger, which ignores bytes and counts from zero after every restart. */
    private void compactLog(long appliedIndex) throws IOException {
        LogPosition durable = state.makeDurable();
        // The membership file must be durable before the entry that it copies is purged.
        directorySync.syncRenames();
        if (snapshot.isBefore(durable)) {
            snapshot = durable;
        }
        long purgeIndex = Math.min(
                durable.index(),
                Math.max(
                        retention.computePurgeIndex(appliedIndex, state.getArchivedIndex()),
                        state.getRequestedPurgeIndex()));
        var _ = getRaftLog().purge(purgeIndex);
        purgedIndex = Math.max(purgedIndex, purgeIndex);
    }

    /** Called by the log writer before each flush, on leaders and followers. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            directorySync.syncOpenSegment();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Called under the log's lock, before the files change. An exception keeps Ratis from changing them. */
    @Override
    public CompletableFuture<Void> truncate(long index) {
        try {
            Division division = getDivision();
            long commitIndex = division.getRaftLog().getLastCommittedIndex();
            checkState(
                    index > commitIndex && !division.getInfo().isLeader(),
                    "refusing to truncate the log from index %s as %s with commit index %s",
                    index,
                    division.getInfo().getCurrentRole(),
                    commitIndex);
        } catch (IOException | IllegalStateException e) {
            fatalErrorHandler.accept(e);
            throw new IllegalStateException(e.getMessage(), e);
        }
        directorySync.noteTruncation();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        fatalErrorHandler.accept(cause);
    }
}
