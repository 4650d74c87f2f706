package com.finchpost.origin.log;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;

/**
 * Which entries the log may hold, and how they apply. It is replicated state, so all nodes change at the same entry, and
 * it never goes back.
 */
public final class LogFormat {
    public static final int INITIAL = 1;

    /** Adds annotations, names, purges, viewers and the outcome journal. */
    public static final int MODERATION = 2;

    /** Adds shard splits. */
    public static final int SPLITS = 3;

    /** The same format adds the {@code RemovalJournal}, and records each key of a deleted company as removed. */
    public static final int REMOVAL_JOURNAL = SPLITS;

    /** Adds transaction guards, the {@code CommandLedger}, and bounds on the records that company deletions remove. */
    public static final int GUARDS = 4;

    /** That of release 0.6.0. Below it, a node proposes only seals and format upgrades, but still applies older entries. */
    public static final int MIN_WRITABLE = GUARDS;

    /** Adds the archiver's credential. */
    public static final int ARCHIVE = 5;

    /** From this format, the takedown of a text id also holds for its converted form, and the reverse. */
    public static final int TEXT_ID_FORMS = ARCHIVE;

    /** From this format, each edit's version is recorded, and a transaction can require that its records have no later one. */
    public static final int EDIT_VERSIONS = ARCHIVE;

    /** From this format, an invitation can admit shields. */
    public static final int SHIELDS = ARCHIVE;

    /** The same format adds the command that locates a region. */
    public static final int REGIONS = ARCHIVE;

    /** From this format, a split may lead to over 128 shards. */
    public static final int MANY_SHARDS = ARCHIVE;

    /** From this format, each version derives the review indexes, and the backfill runs. */
    public static final int REVIEW_INDEXES = ARCHIVE;

    /** From this format, a mirror's statement and directory entry can have a gateway key. */
    public static final int GATEWAY_KEYS = ARCHIVE;

    /** From this format, the {@code AliasIndex} is maintained, and refuses transactions. */
    public static final int ALIASES = ARCHIVE;

    /** From this format, each seal appends its root to the public log of roots. */
    public static final int ROOT_LOG = ARCHIVE;

    /** That of release 0.7.0; see docs/formats/records.md. */
    public static final int TAKEDOWN_RECORDS = 6;

    /** From this format, an alias has no sellers, and the backfill adopts the aliases that release 0.6.0 stored. */
    public static final int ALIAS_SELLERS = TAKEDOWN_RECORDS;

    /** From this format, quoted and wrapped ratings are indexed, and deprecated language codes as their replacements. */
    public static final int CANONICAL_FACETS = TAKEDOWN_RECORDS;

    /** From this format, a mirror's weight starts small and grows with its uptime. */
    public static final int SLOW_START = TAKEDOWN_RECORDS;

    /** The format of a new or restored network. */
    public static final int LATEST = TAKEDOWN_RECORDS;

    private static final Bytes KEY = Bytes.ofUtf8("log-format");

    private LogFormat() {}

    public static int read(StoreReader store) {
        Bytes stored = store.getMetadata(KEY);
        int format = stored == null ? INITIAL : stored.array()[0];
        checkState(format <= LATEST, "the store has log format %s; this release applies up to %s", format, LATEST);
        return format;
    }

    public static void write(WriteTransaction store, int format) {
        store.putMetadata(KEY, Bytes.wrap(new byte[] {(byte) format}));
    }
}
