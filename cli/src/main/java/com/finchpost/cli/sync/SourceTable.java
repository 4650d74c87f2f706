package com.finchpost.cli.sync;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the catalogue says about one configured table.
 *
 * @param name the quoted name, with its schema
 * @param keyColumns the columns that determine a row's record key, which each event must carry
 */
record SourceTable(long oid, String name, List<String> keyColumns, Map<String, String> typesByColumn) {
    private static final String TABLE_QUERY = """
            SELECT c.oid, format('%I.%I', nspname, relname), relkind
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass(?)""";

    private static final String COLUMN_QUERY = """
            SELECT attname, format_type(atttypid, atttypmod), attgenerated = '' AND (relreplident = 'f' OR EXISTS (
                SELECT FROM pg_index WHERE indexrelid = pg_get_replica_identity_index(c.oid)
                    AND attnum = ANY (indkey[0:indnkeyatts - 1])))
            FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
            WHERE c.oid = ?::oid AND attnum > 0 AND NOT attisdropped""";

    private record Relation(long oid, String name, String kind) {}

    private record Column(String name, String type, boolean isInReplicaIdentity) {}

    /** Throws {@link IllegalArgumentException} if the table lacks a column, or its events would lack a key column. */
    static SourceTable inspectTable(
            Database database, String configuredName, List<String> keyColumns, List<String> valueColumns)
            throws SQLException {
        List<Relation> relations = database.queryRows(
                TABLE_QUERY, row -> new Relation(row.getLong(1), row.getString(2), row.getString(3)), configuredName);
        checkArgument(!relations.isEmpty(), "the database has no table %s", configuredName);
        Relation relation = relations.getFirst();
        checkArgument(
                relation.kind().equals("r"),
                "%s is a view, or a partitioned or foreign table; expected an ordinary table",
                relation.name());
        Map<String, Column> columns = new TreeMap<>();
        database.queryRows(
                        COLUMN_QUERY,
                        row -> new Column(row.getString(1), row.getString(2), row.getBoolean(3)),
                        relation.oid())
                .forEach(column -> columns.put(column.name(), column));
        Map<String, String> types = new TreeMap<>();
        for (String name : Iterables.concat(keyColumns, valueColumns)) {
            Column column = columns.get(name);
            checkArgument(column != null, "%s has no column '%s'; it has %s", relation.name(), name, columns.keySet());
            if (keyColumns.contains(name) && !column.isInReplicaIdentity()) {
                throw new IllegalArgumentException(
                        ("the replica identity of %s lacks the column '%s', which must not be generated; run"
                                        + " ALTER TABLE %1$s REPLICA IDENTITY FULL, or USING INDEX with a unique index on (%s)")
                                .formatted(
                                        relation.name(),
                                        name,
                                        keyColumns.stream().distinct().collect(joining(", "))));
            }
            types.put(name, column.type());
        }
        return new SourceTable(relation.oid(), relation.name(), keyColumns, types);
    }

    String getType(String column) {
        return requireNonNull(typesByColumn.get(column));
    }
}
