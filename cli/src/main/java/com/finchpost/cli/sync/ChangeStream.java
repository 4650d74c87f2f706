package com.finchpost.cli.sync;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationConnection;
import org.postgresql.replication.PGReplicationStream;

/** The replication slot, and the keys that it has delivered but no round has taken yet. Not thread-safe. */
final class ChangeStream implements AutoCloseable {
    static final String MARKER_PREFIX = "finchpost";

    private static final int POLL_INTERVAL_MILLIS = 5;

    private final SyncConfig config;
    private final EventDecoder decoder;
    private final Database database;
    private final PGReplicationConnection replication;

    /** In commit order. Only those with a changed row. */
    private final List<SourceTransaction> pendingTransactions = new ArrayList<>();

    private @Nullable PGReplicationStream stream;
    private @Nullable SourceTransaction openTransaction;
    private long pendingRowCount;
    private long lastCommitLsn;
    private String lastMarker = "";

    /** @param previousLsn the position from which the slot delivers this transaction again */
    record SourceTransaction(int id, long commitMillis, long previousLsn, Set<RowKey> rows) {}

    /** The stream cannot say which rows have changed, so only a reconciliation can continue. */
    static final class GapException extends Exception {
        GapException(String reason) {
            super(reason);
        }
    }

    ChangeStream(SyncConfig config, SourceSchema schema) throws SQLException {
        this.config = config;
        decoder = new EventDecoder(schema);
        database = Database.connectForReplication(config.database());
        replication = database.getConnection().unwrap(PGConnection.class).getReplicationAPI();
    }

    /** Returns the name of the snapshot that the new slot's stream follows. It can be imported until that is read. */
    String createSlot() throws SQLException {
        return requireNonNull(replication
                .createReplicationSlot()
                .logical()
                .withSlotName(config.getName())
                .withOutputPlugin("pgoutput")
                .make()
                .getSnapshotName());
    }

    /** Returns once a row has changed, or after {@code timeout}. */
    void waitForChange(Duration timeout) throws SQLException, InterruptedException, GapException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        do {
            readMessage();
        } while (pendingTransactions.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    }

    /**
     * Returns the transactions that {@code snapshot} contains, and that no earlier call has returned. The stream can
     * deliver a transaction before snapshots contain it; that one waits for a later call.
     *
     * @param marker the content of a message that was committed after {@code snapshot} was taken
     */
    List<SourceTransaction> takeTransactions(DatabaseSnapshot snapshot, String marker)
            throws SQLException, InterruptedException, GapException {
        while (!lastMarker.equals(marker) || openTransaction != null) {
            readMessage();
        }
        List<SourceTransaction> visibleTransactions = pendingTransactions.stream()
                .filter(transaction -> snapshot.containsTransaction(transaction.id()))
                .toList();
        pendingTransactions.removeIf(transaction -> snapshot.containsTransaction(transaction.id()));
        visibleTransactions.forEach(
                transaction -> pendingRowCount -= transaction.rows().size());
        return visibleTransactions;
    }

    /** Lets the slot forget the transactions that were taken. Call it only after their edits were acknowledged. */
    void confirmPosition() throws SQLException {
        LogSequenceNumber position = LogSequenceNumber.valueOf(
                pendingTransactions.isEmpty()
                        ? lastCommitLsn
                        : pendingTransactions.getFirst().previousLsn());
        PGReplicationStream openStream = requireNonNull(stream);
        openStream.setFlushedLSN(position);
        openStream.setAppliedLSN(position);
        openStream.forceUpdateStatus();
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    private void readMessage() throws SQLException, InterruptedException, GapException {
        if (stream == null) {
            stream = openStream();
        }
        ByteBuffer message = stream.readPending();
        if (message == null) {
            if (stream.isClosed()) {
                throw new SQLException("the database has ended the replication stream");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            return;
        }
        switch (decoder.decodeMessage(message)) {
            case null -> {}
            case EventDecoder.Begin begin ->
                openTransaction = new SourceTransaction(
                        begin.transactionId(), begin.commitMillis(), lastCommitLsn, new HashSet<>());
            case EventDecoder.Rows rows -> addRows(rows.keys());
            case EventDecoder.Message marker -> lastMarker = marker.content();
            case EventDecoder.Gap gap -> throw new GapException(gap.reason());
            case EventDecoder.Commit commit -> {
                if (!requireNonNull(openTransaction).rows().isEmpty()) {
                    pendingTransactions.add(openTransaction);
                }
                openTransaction = null;
                lastCommitLsn = commit.endLsn();
            }
        }
    }

    private void addRows(List<RowKey> keys) throws GapException {
        for (RowKey key : keys) {
            pendingRowCount += requireNonNull(openTransaction).rows().add(key) ? 1 : 0;
        }
        if (pendingRowCount > config.getMaxPendingRows()) {
            throw new GapException("over " + config.getMaxPendingRows() + " rows have changed (max_pending_rows)");
        }
    }

    private PGReplicationStream openStream() throws SQLException {
        return replication
                .replicationStream()
                .logical()
                .withSlotName(config.getName())
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", config.getName())
                .withSlotOption("messages", true)
                .withStatusInterval(1, TimeUnit.SECONDS)
                // The driver would otherwise confirm positions by itself.
                .withAutomaticFlush(false)
                .start();
    }
}
