package com.finchpost.cli.sync;

import static com.finchpost.cli.sync.Database.toTextArray;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.origin.admin.RecordApi;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;

/**
 * The connector's own tables. It keeps nothing on its host, so another host can take over. A method's changes are durable
 * only after {@link #commit}. Not thread-safe.
 */
final class SyncState implements AutoCloseable {
    private static final String TABLES = """
            CREATE TABLE IF NOT EXISTS connector (
                id boolean PRIMARY KEY DEFAULT true CHECK (id),
                fingerprint text, -- Of the last complete reconciliation. NULL requests one.
                outbox bytea); -- The transactions whose outcome is not recorded yet.
            ALTER TABLE connector ALTER outbox SET STORAGE EXTERNAL;
            INSERT INTO connector DEFAULT VALUES ON CONFLICT DO NOTHING;
            -- The reviews that the connector has deleted, and may therefore put again.
            CREATE TABLE IF NOT EXISTS unpublished (
                company_hash text, key text, version bigint NOT NULL, PRIMARY KEY (company_hash, key));
            CREATE TABLE IF NOT EXISTS unsent (
                company_hash text, key text, company text NOT NULL, status text NOT NULL, reason text NOT NULL,
                value text, -- Of a held score.
                PRIMARY KEY (company_hash, key));
            CREATE INDEX IF NOT EXISTS unsent_confirmed ON unsent (company_hash, key) WHERE status = 'confirmed'""";

    private static final String KEY_FILTER =
            " WHERE (company_hash, key) IN (SELECT * FROM unnest(?::text[], ?::text[]))";
    private static final String RECONCILING = "reconciling";

    private final Database database;
    private final String name;

    enum Status {
        /** The row breaks a rule, or the origin refused it. */
        INVALID,
        /** The row is published, but a moderator has removed its record. */
        TAKEN_DOWN,
        /** The change is part of a mass removal. */
        HELD,
        /** The change was held, and {@code finchpost sync confirm} has released it. */
        CONFIRMED;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record UnsentChange(RowChange change, Status status, String reason) {}

    /** A line of {@code finchpost sync status}. */
    record UnsentRow(String company, String key, String status, String reason) {}

    SyncState(SyncConfig config) throws SQLException {
        name = config.getName();
        database = Database.connect(config.database());
        try {
            database.getConnection().setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            // The outbox must be durable even if the server's default is not.
            database.execute("SELECT set_config('synchronous_commit', 'local', false)"
                    + " WHERE current_setting('synchronous_commit') = 'off'");
            database.execute("SET search_path = " + Database.quoteIdentifier(name));
            commit();
        } catch (SQLException e) {
            database.close();
            throw e;
        }
    }

    /** Becomes the only connector of this name until {@link #close}, and creates missing tables. */
    boolean tryAcquireLock() throws SQLException {
        boolean isAcquired = database.queryRows(
                        "SELECT pg_try_advisory_lock(hashtextextended(?, 0))", row -> row.getBoolean(1), name)
                .getFirst();
        if (isAcquired) {
            checkState(
                    !database.queryTexts("SELECT nspname FROM pg_namespace WHERE nspname = ?", name)
                            .isEmpty(),
                    "the database has no schema %s; run CREATE SCHEMA %s AUTHORIZATION with the connector's role",
                    name,
                    name);
            database.execute(TABLES);
        }
        commit();
        return isAcquired;
    }

    void requireTables() throws SQLException {
        checkState(
                !database.queryTexts("SELECT 1 WHERE to_regclass('unsent') IS NOT NULL")
                        .isEmpty(),
                "the schema %s has no tables; 'finchpost sync postgres' has not run yet",
                name);
    }

    boolean isReconciled(String fingerprint) throws SQLException {
        return !database.queryTexts("SELECT 1 FROM connector WHERE fingerprint = ?", fingerprint)
                .isEmpty();
    }

    void requestReconciliation() throws SQLException {
        database.execute("UPDATE connector SET fingerprint = NULL");
    }

    void beginReconciliation() throws SQLException {
        database.execute("UPDATE connector SET fingerprint = ?", RECONCILING);
    }

    /** Keeps a request that arrived after {@link #beginReconciliation}. */
    void finishReconciliation(String fingerprint) throws SQLException {
        database.execute("UPDATE connector SET fingerprint = ? WHERE fingerprint = ?", fingerprint, RECONCILING);
    }

    /** Returns false if the slot is absent, or has lost WAL that it needs. */
    boolean hasUsableSlot() throws SQLException {
        return !database.queryTexts(
                        "SELECT 1 FROM pg_replication_slots s WHERE slot_name = ? AND database = current_database()"
                                + " AND wal_status <> 'lost' AND to_jsonb(s) ->> 'invalidation_reason' IS NULL",
                        name)
                .isEmpty();
    }

    /** Ends any replication connection that an earlier attempt has left. The lock shows that it has no connector. */
    void releaseSlot() throws SQLException {
        database.execute(
                "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots"
                        + " WHERE slot_name = ? AND database = current_database() AND active",
                name);
    }

    void dropSlot() throws SQLException {
        database.execute(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                        + " WHERE slot_name = ? AND database = current_database()",
                name);
    }

    /** Returns the content of a new message, which the replication stream delivers at this transaction's commit. */
    String emitMarker() throws SQLException {
        String marker = UUID.randomUUID().toString();
        database.execute("SELECT pg_logical_emit_message(true, ?, ?::text)", ChangeStream.MARKER_PREFIX, marker);
        return marker;
    }

    void writeOutbox(List<Transaction> transactions) throws SQLException {
        database.execute("UPDATE connector SET outbox = ?::bytea", (Object)
                (transactions.isEmpty() ? null : CompressedBlock.encode(Json.encode(transactions))));
    }

    List<Transaction> readOutbox() throws SQLException {
        List<byte[]> blocks =
                database.queryRows("SELECT outbox FROM connector WHERE outbox IS NOT NULL", row -> row.getBytes(1));
        try {
            return blocks.isEmpty()
                    ? List.of()
                    : List.of(Json.decode(
                            CompressedBlock.decode(blocks.getFirst(), Integer.MAX_VALUE), Transaction[].class));
        } catch (VerificationException e) {
            throw new IllegalStateException("the outbox in " + name + ".connector is malformed", e);
        }
    }

    /** Records the review operations that the origin has acknowledged, each with its version. */
    void recordOperations(Map<Operation, Long> versionsByOperation) throws SQLException {
        executeForKeys("DELETE FROM unpublished", toKeys(List.copyOf(versionsByOperation.keySet())));
        List<Operation> deletes = versionsByOperation.keySet().stream()
                .filter(operation -> operation.op() == Operation.Kind.DELETE)
                .toList();
        List<RecordApi.CompanyKey> keys = toKeys(deletes);
        database.execute(
                "INSERT INTO unpublished SELECT * FROM unnest(?::text[], ?::text[], ?::text[]::bigint[])",
                toTextArray(keys, RecordApi.CompanyKey::company),
                toTextArray(keys, RecordApi.CompanyKey::key),
                toTextArray(deletes, delete -> String.valueOf(versionsByOperation.get(delete))));
    }

    /** Returns the version in which the connector deleted each of {@code keys}, unless it has put it since. */
    Map<RecordApi.CompanyKey, Long> readUnpublishedVersions(List<RecordApi.CompanyKey> keys) throws SQLException {
        Map<RecordApi.CompanyKey, Long> versions = new HashMap<>();
        database.queryRows(
                        "SELECT company_hash, key, version FROM unpublished" + KEY_FILTER,
                        row -> Map.entry(new RecordApi.CompanyKey(row.getString(1), row.getString(2)), row.getLong(3)),
                        toTextArray(keys, RecordApi.CompanyKey::company),
                        toTextArray(keys, RecordApi.CompanyKey::key))
                .forEach(entry -> versions.put(entry.getKey(), entry.getValue()));
        return versions;
    }

    void clearUnsent() throws SQLException {
        database.execute("DELETE FROM unsent");
    }

    void removeUnsent(List<RecordApi.CompanyKey> keys) throws SQLException {
        executeForKeys("DELETE FROM unsent", keys);
    }

    void addUnsent(List<UnsentChange> changes) throws SQLException {
        database.execute(
                "INSERT INTO unsent SELECT * FROM unnest(?::text[], ?::text[], ?::text[], ?::text[], ?::text[], ?::text[])"
                        + " ON CONFLICT DO NOTHING",
                toTextArray(
                        changes, unsent -> unsent.change().address().company().formatHash()),
                toTextArray(changes, unsent -> unsent.change().address().key()),
                toTextArray(
                        changes, unsent -> unsent.change().address().company().toString()),
                toTextArray(changes, unsent -> unsent.status().getLabel()),
                toTextArray(changes, UnsentChange::reason),
                toTextArray(
                        changes,
                        unsent ->
                                unsent.status() == Status.HELD ? unsent.change().value() : null));
    }

    /** Returns up to {@code maxCount} confirmed changes, ordered by company, with its score last. */
    List<RowChange> readConfirmed(int maxCount) throws SQLException {
        return database.queryRows(
                "SELECT company, key, value FROM unsent WHERE status = 'confirmed' ORDER BY company_hash, key LIMIT ?",
                row -> new RowChange(
                        new RecordAddress(CompanyId.parse(row.getString(1)), row.getString(2), null),
                        row.getString(3),
                        null),
                maxCount);
    }

    Map<Status, Long> countUnsent() throws SQLException {
        Map<Status, Long> counts = new HashMap<>();
        database.queryRows(
                        "SELECT upper(status), count(*) FROM unsent GROUP BY 1",
                        row -> Map.entry(Status.valueOf(row.getString(1)), row.getLong(2)))
                .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
        return counts;
    }

    List<UnsentRow> listUnsent(int maxCount) throws SQLException {
        return database.queryRows(
                "SELECT company, key, status, reason FROM unsent ORDER BY status DESC, company, key LIMIT ?",
                row -> new UnsentRow(row.getString(1), row.getString(2), row.getString(3), row.getString(4)),
                maxCount);
    }

    /** Starts the snapshot of {@link #confirmHeld}. */
    long countHeldRemovals() throws SQLException {
        database.getConnection().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        return database.queryRows(
                        "SELECT count(*) FROM unsent WHERE status = 'held' AND value IS NULL", row -> row.getLong(1))
                .getFirst();
    }

    /** Changes that were held after {@link #countHeldRemovals} stay held. */
    void confirmHeld() throws SQLException {
        database.execute("UPDATE unsent SET status = 'confirmed' WHERE status = 'held'");
    }

    void commit() throws SQLException {
        database.commit();
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    private void executeForKeys(String statement, List<RecordApi.CompanyKey> keys) throws SQLException {
        database.execute(
                statement + KEY_FILTER,
                toTextArray(keys, RecordApi.CompanyKey::company),
                toTextArray(keys, RecordApi.CompanyKey::key));
    }

    private static List<RecordApi.CompanyKey> toKeys(List<Operation> operations) {
        return operations.stream()
                .map(operation -> new RecordApi.CompanyKey(
                        CompanyId.parse(operation.company()).formatHash(), String.valueOf(operation.key())))
                .toList();
    }
}
