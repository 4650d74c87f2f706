package com.finchpost.cli.sync;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The configured tables, as checked against the catalogue.
 *
 * @param fingerprint changes whenever records can have changed without an event
 */
record SourceSchema(SourceTable companies, SourceTable reviews, String fingerprint) {
    /** Lists the publication's entries for the two tables. A table that is removed and added again gets another. */
    private static final String PUBLICATION_QUERY = """
            SELECT p.oid || '/' || r.oid FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
            WHERE pubname = ? AND prrelid IN (?::oid, ?::oid) AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
                AND to_jsonb(r) ->> 'prqual' IS NULL AND to_jsonb(r) ->> 'prattrs' IS NULL
            ORDER BY 1""";

    /** Throws {@link IllegalArgumentException} naming what the database lacks, and the statement that adds it. */
    static SourceSchema inspectSchema(Database database, SyncConfig config) throws SQLException {
        String walLevel =
                database.queryTexts("SELECT current_setting('wal_level')").getFirst();
        checkArgument(
                walLevel.equals("logical"),
                "wal_level is %s; run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL",
                walLevel);
        SourceTable companies = SourceTable.inspectTable(
                database,
                config.companies().table(),
                List.of(config.companies().getIdColumn(), config.companies().host()),
                List.copyOf(config.companies().columns().values()));
        SourceTable reviews = inspectReviews(database, config.reviews());
        List<String> publicationEntries =
                database.queryTexts(PUBLICATION_QUERY, config.getName(), companies.oid(), reviews.oid());
        checkArgument(
                publicationEntries.size() == 2,
                "no publication %s lists both tables without a filter; run CREATE PUBLICATION %s FOR TABLE %s, %s",
                config.getName(),
                config.getName(),
                companies.name(),
                reviews.name());
        String description =
                Json.encodeLine(List.of(config.companies(), config.reviews(), companies, reviews, publicationEntries));
        return new SourceSchema(
                companies, reviews, Hash.digest(description.getBytes(UTF_8)).toString());
    }

    private static SourceTable inspectReviews(Database database, SyncConfig.Reviews config) throws SQLException {
        List<String> keyColumns = new ArrayList<>(List.of(config.company(), config.id()));
        List<String> valueColumns = new ArrayList<>(config.columns().values());
        String createdAt = config.createdAt();
        if (createdAt != null) {
            keyColumns.add(createdAt);
        }
        if (config.published() != null) {
            valueColumns.add(config.published().column());
        }
        SourceTable table = SourceTable.inspectTable(database, config.table(), keyColumns, valueColumns);
        if (createdAt == null) {
            checkArgument(
                    !table.getType(config.id()).equals("uuid"),
                    "a uuid does not order the reviews; set reviews.created_at to the column with their creation time");
        } else {
            checkArgument(
                    table.getType(createdAt).matches("timestamp.*|date"),
                    "column '%s' has the type %s; expected a timestamp or a date",
                    createdAt,
                    table.getType(createdAt));
        }
        return table;
    }
}
