package com.finchpost.cli.sync;

import com.finchpost.cli.sync.ChangeStream.GapException;
import com.finchpost.cli.sync.ChangeStream.SourceTransaction;
import com.finchpost.cli.sync.SourceReader.Candidate;
import com.finchpost.origin.admin.RecordClient;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs rounds on one set of connections; see the package's introduction. After an exception, the caller starts another
 * connector, which needs only the slot and the {@link SyncState}.
 *
 * @param source the connection whose transactions are the rounds' snapshots
 * @param state holds the lock
 */
record Connector(
        SyncConfig config,
        Database source,
        SyncState state,
        RecordClient records,
        ChangeWriter writer,
        SyncMetrics metrics,
        Consumer<String> log) {
    /** A round without changes shows that the connector is current, and lets the slot release WAL. */
    private static final Duration IDLE_ROUND_INTERVAL = Duration.ofSeconds(1);

    /** Limits the rate of rounds that send nothing, and so do not wait for a version. */
    private static final Duration MIN_ROUND_PAUSE = Duration.ofMillis(50);

    private static final int CANDIDATES_PER_QUERY = 2000;
    private static final int CONFIRMED_CHANGES_PER_ROUND = 10_000;

    /** Counting the unsent rows scans their table, so it is repeated only after this many times its own duration. */
    private static final int COUNT_INTERVAL_FACTOR = 100;

    void followDatabase() throws SQLException, IOException, InterruptedException {
        writer.resendOutbox();
        String reconciliationReason = null;
        while (true) {
            SourceSchema schema = SourceSchema.inspectSchema(source, config);
            source.commit();
            state.releaseSlot();
            if (reconciliationReason == null && !state.hasUsableSlot()) {
                reconciliationReason = "the replication slot " + config.getName() + " is absent or invalidated";
            }
            state.commit();
            try (ChangeStream stream = new ChangeStream(config, schema)) {
                SourceReader reader = new SourceReader(source, config, schema);
                if (reconciliationReason != null) {
                    log.accept("reconciling, because " + reconciliationReason);
                    reconcileRecords(stream, reader, schema);
                }
                runRounds(stream, reader, schema);
            } catch (GapException e) {
                source.commit();
                reconciliationReason = e.getMessage();
            }
        }
    }

    private void reconcileRecords(ChangeStream stream, SourceReader reader, SourceSchema schema)
            throws SQLException, IOException, InterruptedException {
        long startNanos = System.nanoTime();
        String fingerprint = fetchFingerprint(schema);
        // From here on, a connector that starts after a failure reconciles too.
        state.beginReconciliation();
        state.clearUnsent();
        state.commit();
        state.dropSlot();
        state.commit();
        source.execute("SET TRANSACTION SNAPSHOT " + Database.quoteLiteral(stream.createSlot()));
        new Reconciliation(reader, records, writer, config.getMaxRemovals()).reconcileRecords();
        source.commit();
        state.finishReconciliation(fingerprint);
        metrics.recordUnsent(state.countUnsent());
        state.commit();
        metrics.recordSnapshot(startNanos);
        metrics.recordReconciliation();
        log.accept("reconciled in "
                + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + " s");
    }

    private void runRounds(ChangeStream stream, SourceReader reader, SourceSchema schema)
            throws SQLException, IOException, InterruptedException, GapException {
        checkFingerprint(schema);
        state.commit();
        source.commit();
        log.accept("following the changes of " + schema.companies().name() + " and "
                + schema.reviews().name());
        long nextCountNanos = System.nanoTime();
        while (true) {
            Thread.sleep(MIN_ROUND_PAUSE);
            stream.waitForChange(IDLE_ROUND_INTERVAL);
            runRound(stream, reader, schema);
            long countStartNanos = System.nanoTime();
            if (countStartNanos - nextCountNanos >= 0) {
                metrics.recordUnsent(state.countUnsent());
                nextCountNanos = countStartNanos + COUNT_INTERVAL_FACTOR * (System.nanoTime() - countStartNanos);
            }
            state.commit();
        }
    }

    private void runRound(ChangeStream stream, SourceReader reader, SourceSchema schema)
            throws SQLException, IOException, InterruptedException, GapException {
        long startNanos = System.nanoTime();
        DatabaseSnapshot snapshot = DatabaseSnapshot.readSnapshot(source);
        String marker = state.emitMarker();
        state.commit();
        checkFingerprint(schema);
        state.commit();
        List<SourceTransaction> transactions = stream.takeTransactions(snapshot, marker);
        writeChanges(reader, transactions);
        source.commit();
        writer.flush();
        stream.confirmPosition();
        transactions.forEach(transaction -> metrics.recordTransaction(transaction.commitMillis()));
        metrics.recordSnapshot(startNanos);
        // An event has by now replaced any confirmed change of its record.
        for (RowChange change : state.readConfirmed(CONFIRMED_CHANGES_PER_ROUND)) {
            writer.addChange(change, false);
        }
        writer.flush();
    }

    private void writeChanges(SourceReader reader, List<SourceTransaction> transactions)
            throws SQLException, IOException, InterruptedException {
        Set<RowKey> rows = new HashSet<>();
        transactions.forEach(transaction -> rows.addAll(transaction.rows()));
        SetMultimap<String, String> hostsById = reader.readHosts(rows);
        Set<RecordAddress> heldAddresses = new HashSet<>();
        for (SourceTransaction transaction : transactions) {
            if (transaction.rows().size() > config.getMaxRemovals()
                    || transaction.rows().stream().anyMatch(RowKey::affectsReviews)) {
                heldAddresses.addAll(selectMassRemoval(reader, reader.listCandidates(transaction.rows(), hostsById)));
            }
        }
        for (List<Candidate> part : partitionCandidates(reader.listCandidates(rows, hostsById))) {
            for (RowChange change : reader.readChanges(part)) {
                writer.addChange(change, heldAddresses.contains(change.address()));
            }
        }
    }

    /** Returns the records that the {@code candidates} of one transaction remove, if they exceed the threshold. */
    private List<RecordAddress> selectMassRemoval(SourceReader reader, List<Candidate> candidates)
            throws SQLException, IOException, InterruptedException {
        List<RecordAddress> removals = new ArrayList<>();
        if (candidates.size() > config.getMaxRemovals()) {
            for (List<Candidate> part : partitionCandidates(candidates)) {
                removals.addAll(writer.selectRemovals(reader.readChanges(part)));
            }
        }
        return removals.size() > config.getMaxRemovals() ? removals : List.of();
    }

    /** Keeps the candidates of one address together, since any of their rows can have its value. */
    private static List<List<Candidate>> partitionCandidates(List<Candidate> candidates) {
        List<List<Candidate>> parts = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (parts.isEmpty()
                    || (parts.getLast().size() >= CANDIDATES_PER_QUERY
                            && !parts.getLast().getLast().address().equals(candidate.address()))) {
                parts.add(new ArrayList<>());
            }
            parts.getLast().add(candidate);
        }
        return parts;
    }

    private void checkFingerprint(SourceSchema schema)
            throws SQLException, IOException, InterruptedException, GapException {
        if (!SourceSchema.inspectSchema(source, config).equals(schema)) {
            throw new GapException("the tables or the publication have changed");
        }
        if (!state.isReconciled(fetchFingerprint(schema))) {
            throw new GapException("it was requested or interrupted, or the configuration, the tables"
                    + " or the origin's key epoch have changed");
        }
    }

    /** A restore of the origin can lose acknowledged edits, and always starts a key epoch. */
    private String fetchFingerprint(SourceSchema schema) throws IOException, InterruptedException {
        return schema.fingerprint() + "/" + records.fetchRecordStates(List.of()).keyEpoch();
    }
}
