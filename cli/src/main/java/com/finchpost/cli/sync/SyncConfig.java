package com.finchpost.cli.sync;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.store.bulk.ValueForms;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code sync.json}; docs/database.md describes each member.
 *
 * @param credential the path of a credential file, relative to this file
 * @param name the name of the replication slot, the publication and the connector's schema
 */
record SyncConfig(
        String database,
        String credential,
        Companies companies,
        Reviews reviews,
        @Nullable String name,
        @Nullable Integer maxRemovals,
        @Nullable Integer maxPendingRows,
        @Nullable String metricsListen) {
    private static final int DEFAULT_MAX_PENDING_ROWS = 1_000_000;

    /** @param id the column that {@link Reviews#company} refers to, if that is not {@code host} */
    record Companies(String table, @Nullable String id, String host, Map<String, String> columns) {
        Companies {
            ValueForms.checkScoreMemberNames(columns.keySet());
            checkArgument(columns.containsKey("rating"), "columns has no rating");
        }

        String getIdColumn() {
            return requireNonNullElse(id, host);
        }
    }

    /** @param createdAt the column that orders the reviews, if {@code id} does not grow over time */
    record Reviews(
            String table,
            String id,
            String company,
            @Nullable String createdAt,
            @Nullable Condition published,
            Map<String, String> columns) {
        Reviews {
            ValueForms.checkReviewMemberNames(columns.keySet());
            checkArgument(
                    columns.containsKey("rating") || columns.containsKey("text"),
                    "columns has neither rating nor text");
        }
    }

    /** Holds if {@code column} equals one of {@code values}. A null among them matches SQL's NULL. */
    record Condition(String column, List<@Nullable Object> values) {
        Condition {
            checkArgument(!values.isEmpty(), "values is empty");
        }
    }

    SyncConfig {
        checkArgument(
                name == null || name.matches("[a-z][a-z0-9_]{0,62}"),
                "name must be a lower-case letter and up to 62 lower-case letters, digits and underscores");
        checkArgument(maxRemovals == null || maxRemovals >= 0, "max_removals must be at least 0");
        checkArgument(maxPendingRows == null || maxPendingRows > 0, "max_pending_rows must be at least 1");
    }

    String getName() {
        return requireNonNullElse(name, "finchpost_sync");
    }

    int getMaxRemovals() {
        return requireNonNullElse(maxRemovals, TakedownOptions.MAX_UNCONFIRMED_RECORD_COUNT);
    }

    int getMaxPendingRows() {
        return requireNonNullElse(maxPendingRows, DEFAULT_MAX_PENDING_ROWS);
    }

    /** Omits {@code database}, which can hold a password. */
    @Override
    public String toString() {
        return "SyncConfig[" + getName() + "]";
    }
}
