package com.finchpost.cli.sync;

import static com.finchpost.cli.sync.Database.quoteIdentifier;
import static com.finchpost.cli.sync.Database.quoteLiteral;
import static com.finchpost.cli.sync.Database.toTextArray;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.finchpost.protocol.Limits;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads rows as records, in the snapshot of its connection's transaction. */
final class SourceReader {
    private static final int KEYS_PER_QUERY = 5000;

    private final Database database;
    private final boolean hasCompanyIds;
    private final boolean hasCreatedAt;

    /** Both select a host, a value, and the three members of a {@link RowKey.Review}, which are NULL for a score. */
    private final String scoreQuery;

    private final String reviewQuery;
    private final String companyFilter;
    private final String reviewFilter;
    private final String hostQuery;
    private final String reviewKeyQuery;

    /** A record that may have changed, and a row that has or had its address. */
    record Candidate(RecordAddress address, RowKey row) {}

    SourceReader(Database database, SyncConfig config, SourceSchema schema) {
        this.database = database;
        SyncConfig.Companies companies = config.companies();
        SyncConfig.Reviews reviews = config.reviews();
        hasCompanyIds = companies.id() != null;
        hasCreatedAt = reviews.createdAt() != null;
        String companyTable = "ONLY " + schema.companies().name() + " c";
        String reviewTable = "ONLY " + schema.reviews().name() + " r";
        String companyId = "c." + quoteIdentifier(companies.getIdColumn());
        String host = "c." + quoteIdentifier(companies.host());
        String reviewCompany = "r." + quoteIdentifier(reviews.company());
        String reviewId = "r." + quoteIdentifier(reviews.id());
        String reviewKey = Stream.of(
                        reviewCompany,
                        reviewId,
                        reviews.createdAt() == null ? "''" : "r." + quoteIdentifier(reviews.createdAt()))
                .map(SourceReader::formatText)
                .collect(joining(", "));
        String reviewCompanies = formatArray(schema.reviews(), reviews.company());
        scoreQuery = "SELECT %s, %s, NULL, NULL, NULL FROM %s WHERE c.%s IS NOT NULL"
                .formatted(
                        formatText(host),
                        formatValue("c.", companies.columns(), schema.companies()),
                        companyTable,
                        quoteIdentifier(requireNonNull(companies.columns().get("rating"))));
        reviewQuery = "SELECT %s, %s, %s FROM %s WHERE (%s)"
                .formatted(
                        formatText(hasCompanyIds ? host : reviewCompany),
                        formatValue("r.", reviews.columns(), schema.reviews()),
                        reviewKey,
                        reviewTable
                                + (hasCompanyIds
                                        ? " JOIN " + companyTable + " ON " + companyId + " = " + reviewCompany
                                        : ""),
                        reviews.published() == null ? "true" : formatCondition(reviews.published()));
        companyFilter = companyId + " = ANY (" + formatArray(schema.companies(), companies.getIdColumn()) + ")";
        reviewFilter = "(%s, %s) IN (SELECT * FROM unnest(%s, %s))"
                .formatted(reviewCompany, reviewId, reviewCompanies, formatArray(schema.reviews(), reviews.id()));
        hostQuery = "SELECT %s, %s FROM %s WHERE %s"
                .formatted(formatText(companyId), formatText(host), companyTable, companyFilter);
        reviewKeyQuery = "SELECT %s FROM %s WHERE %s = ANY (%s)"
                .formatted(reviewKey, reviewTable, reviewCompany, reviewCompanies);
    }

    /** Returns every published row, for {@link #readChange}. */
    ResultSet openAllRows() throws SQLException {
        return database.openCursor(reviewQuery + " UNION ALL " + scoreQuery);
    }

    RowChange readChange(ResultSet row) throws SQLException {
        String host = row.getString(1);
        return RowChange.ofRow(
                row.getString(3) == null
                        ? RecordAddress.ofScore(host)
                        : RecordAddress.ofReview(host, readReviewKey(row, 3)),
                row.getString(2));
    }

    /** Returns each host name that the companies of {@code rows} have, or had before one of {@code rows} changed. */
    SetMultimap<String, String> readHosts(Collection<RowKey> rows) throws SQLException {
        SetMultimap<String, String> hostsById = HashMultimap.create();
        Set<String> companyIds = new HashSet<>();
        for (RowKey row : rows) {
            companyIds.add(row.companyId());
            if (row instanceof RowKey.Company company) {
                hostsById.put(row.companyId(), company.host());
            } else if (!hasCompanyIds) {
                hostsById.put(row.companyId(), row.companyId());
            }
        }
        if (hasCompanyIds) {
            for (List<String> ids : Iterables.partition(companyIds, KEYS_PER_QUERY)) {
                database.queryRows(hostQuery, row -> Map.entry(row.getString(1), row.getString(2)), toKeyArray(ids))
                        .forEach(entry -> hostsById.put(entry.getKey(), entry.getValue()));
            }
        }
        return hostsById;
    }

    /** Returns the records that changes of {@code rows} can affect, ordered by company, with its score last. */
    List<Candidate> listCandidates(Collection<RowKey> rows, SetMultimap<String, String> hostsById) throws SQLException {
        Set<RowKey> affectedRows = new HashSet<>(rows);
        List<String> movedIds = rows.stream()
                .filter(row -> hasCompanyIds && row.affectsReviews())
                .map(RowKey::companyId)
                .toList();
        for (List<String> ids : Iterables.partition(movedIds, KEYS_PER_QUERY)) {
            affectedRows.addAll(database.queryRows(reviewKeyQuery, row -> readReviewKey(row, 1), toKeyArray(ids)));
        }
        List<Candidate> candidates = new ArrayList<>();
        for (RowKey row : affectedRows) {
            for (String host : hostsById.get(row.companyId())) {
                candidates.add(new Candidate(
                        row instanceof RowKey.Review review
                                ? RecordAddress.ofReview(host, review)
                                : RecordAddress.ofScore(host),
                        row));
            }
        }
        candidates.sort(Comparator.comparing(
                Candidate::address,
                Comparator.comparing(
                                (RecordAddress address) -> address.company().partitionHash())
                        .thenComparing(RecordAddress::key)));
        return candidates;
    }

    /** Returns one change per address of {@code candidates}, in their order. */
    List<RowChange> readChanges(List<Candidate> candidates) throws SQLException {
        List<String> companyIds = new ArrayList<>();
        List<RowKey.Review> reviews = new ArrayList<>();
        for (Candidate candidate : candidates) {
            switch (candidate.row()) {
                case RowKey.Company company -> companyIds.add(company.companyId());
                case RowKey.Review review -> reviews.add(review);
            }
        }
        Map<RecordAddress, RowChange> changes = new HashMap<>();
        for (RowChange change : Iterables.concat(
                database.queryRows(scoreQuery + " AND " + companyFilter, this::readChange, toKeyArray(companyIds)),
                database.queryRows(
                        reviewQuery + " AND " + reviewFilter,
                        this::readChange,
                        toKeyArray(reviews.stream().map(RowKey::companyId).toList()),
                        toKeyArray(reviews.stream().map(RowKey.Review::id).toList())))) {
            changes.merge(
                    change.address(),
                    change,
                    (first, second) -> first.equals(second)
                            ? first
                            : new RowChange(first.address(), null, RowChange.CONFLICT_ERROR));
        }
        return candidates.stream()
                .map(Candidate::address)
                .distinct()
                .map(address -> changes.getOrDefault(address, RowChange.ofAbsence(address)))
                .toList();
    }

    private RowKey.Review readReviewKey(ResultSet row, int firstIndex) throws SQLException {
        return new RowKey.Review(
                row.getString(firstIndex),
                row.getString(firstIndex + 1),
                hasCreatedAt ? row.getString(firstIndex + 2) : null);
    }

    /** The empty string of a {@link RowKey} becomes NULL again, which is valid for every type and matches no row. */
    private static Object toKeyArray(List<String> keys) {
        return toTextArray(keys, key -> key.isEmpty() ? null : key);
    }

    /** Unlike a cast, {@code concat} prints a value as the replication stream does, and NULL as the empty string. */
    private static String formatText(String column) {
        return "concat(" + column + ")";
    }

    private static String formatArray(SourceTable table, String column) {
        return "?::text[]::" + table.getType(column) + "[]";
    }

    /** A value is cut off just past the limit, so that an oversized row costs no more memory than a valid one. */
    private static String formatValue(String alias, Map<String, String> columnsByMember, SourceTable table) {
        List<String> arguments = new ArrayList<>();
        new TreeMap<>(columnsByMember)
                .forEach((member, column) -> arguments.add(quoteLiteral(member) + ", " + alias + quoteIdentifier(column)
                        + (table.getType(column).startsWith("timestamp") ? "::date" : "")));
        return "left(json_strip_nulls(json_build_object(%s))::text, %s)"
                .formatted(String.join(", ", arguments), Limits.MAX_VALUE_BYTES + 1);
    }

    private static String formatCondition(SyncConfig.Condition condition) {
        String column = "r." + quoteIdentifier(condition.column());
        return condition.values().stream()
                .map(value -> column + (value == null ? " IS NULL" : " = " + quoteLiteral(value.toString())))
                .collect(joining(" OR "));
    }
}
