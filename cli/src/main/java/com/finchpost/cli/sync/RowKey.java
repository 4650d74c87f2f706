package com.finchpost.cli.sync;

import org.jspecify.annotations.Nullable;

/** The key columns of a row before or after a change, as PostgreSQL prints them. SQL's NULL is the empty string. */
sealed interface RowKey {
    /** The value by which a review refers to its company. */
    String companyId();

    /** Returns whether a company appeared under a host name or left one, which moves its reviews. */
    default boolean affectsReviews() {
        return false;
    }

    record Company(String companyId, String host, boolean affectsReviews) implements RowKey {}

    /** {@code createdAt} is null unless the configuration names that column. */
    record Review(String companyId, String id, @Nullable String createdAt) implements RowKey {}
}
