package com.finchpost.cli.sync;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Which committed transactions a snapshot contains. Ids have the 32 bits of the replication stream, and wrap around. */
record DatabaseSnapshot(int nextId, Set<Integer> runningIds) {
    /** Returns the snapshot of the connection's transaction, which this query starts if it is the first. */
    static DatabaseSnapshot readSnapshot(Database database) throws SQLException {
        return parse(database.queryTexts("SELECT pg_current_snapshot()::text").getFirst());
    }

    /** Parses {@code xmin:xmax:xip,xip}. */
    static DatabaseSnapshot parse(String text) {
        List<Integer> ids = Splitter.onPattern("[:,]")
                .omitEmptyStrings()
                .splitToStream(text)
                .map(id -> (int) Long.parseUnsignedLong(id))
                .toList();
        return new DatabaseSnapshot(ids.get(1), ids.stream().skip(2).collect(Collectors.toSet()));
    }

    boolean containsTransaction(int id) {
        return id - nextId < 0 && !runningIds.contains(id);
    }
}
