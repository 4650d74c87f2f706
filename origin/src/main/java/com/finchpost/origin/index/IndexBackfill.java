package com.finchpost.origin.index;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits all companies in key order, a few in each version, and indexes those that need it. Every company below the
 * cursor is small or completely indexed. From log format 6, it also has no facets of format 5 and no unlisted alias. Part of the log format. Not thread-safe.
 */
public final class IndexBackfill {
    /** The work of one version, in bytes of value: about 2,000 reviews, or as many companies that need nothing. */
    private static final long VERSION_BUDGET_BYTES = 4 << 20;

    private static final long COMPANY_COST_BYTES = 2048;
    private static final Hash FIRST_HASH = new Hash(0, 0, 0, 0);
    /** The value is the cursor and any {@link #reindexKey}, or empty after the last company. A store from before the indexes has none. */
    private static final Bytes KEY = Bytes.ofUtf8("index-backfill");

    private final AliasIndex aliases;
    private @Nullable Hash cursor;

    /** The first review of the cursor's company that this pass has not reindexed. Null if the pass only adds indexes. */
    private @Nullable Bytes reindexKey;

    public IndexBackfill(StoreReader store, AliasIndex aliases) {
        this.aliases = aliases;
        Bytes stored = store.getMetadata(KEY);
        cursor = stored == null ? FIRST_HASH : stored.length() == 0 ? null : Hash.read(stored.array(), 0);
        if (stored != null && stored.length() > Hash.BYTES) {
            reindexKey = Bytes.wrap(Arrays.copyOfRange(stored.array(), Hash.BYTES, stored.length()));
        }
    }

    /** Starts the backfill again, unless the caller knows that every company is indexed. */
    public static void resetCursor(WriteTransaction store, boolean isComplete) {
        writeCursor(store, isComplete ? null : FIRST_HASH, IndexUpdate.FIRST_REVIEW_KEY);
    }

    /** Makes the backfill visit every company again, and reindex it. */
    public void restart() {
        cursor = FIRST_HASH;
        reindexKey = IndexUpdate.FIRST_REVIEW_KEY;
    }

    public boolean isComplete() {
        return cursor == null;
    }

    /** Returns the share of the key space that is done, from 0 to 1. */
    public double getProgress() {
        return cursor == null ? 1 : Math.scalb((double) (cursor.word0() >>> Integer.SIZE), -Integer.SIZE);
    }

    /**
     * Does one version's work.
     *
     * @param previous the last sealed version
     * @param store the next version, whose derived records must be current
     */
    public List<Mutation> deriveMutations(StoreReader previous, StoreReader store, int logFormat) {
        List<Mutation> mutations = new ArrayList<>();
        long remainingBytes = VERSION_BUDGET_BYTES;
        while (cursor != null && remainingBytes > 0) {
            RecordKey firstKey = store.findFirstKey(TreeId.DATA, cursor);
            if (firstKey == null) {
                moveCursor(null);
                break;
            }
            Hash company = firstKey.partitionHash();
            if (!company.equals(cursor)) {
                moveCursor(company);
            }
            CompanyRecords records = new CompanyRecords(store, company);
            IndexSummary summary = records.findSummary();
            if (summary != null || records.needsIndex()) {
                IndexUpdate update = new IndexUpdate(records, summary, logFormat);
                remainingBytes -= update.extendIndex(reindexKey, remainingBytes);
                mutations.addAll(update.finishMutations());
                Bytes resumeKey = update.getResumeKey();
                if (resumeKey != null) {
                    reindexKey = reindexKey == null ? null : resumeKey;
                    break;
                }
            }
            Mutation aliasMutation =
                    logFormat >= LogFormat.ALIAS_SELLERS ? aliases.adoptAlias(records, store, previous) : null;
            if (aliasMutation != null) {
                mutations.add(aliasMutation);
            }
            remainingBytes -= COMPANY_COST_BYTES;
            moveCursor(company.findSuccessor());
        }
        return mutations;
    }

    public void writeCursor(WriteTransaction store) {
        writeCursor(store, cursor, reindexKey);
    }

    /** Makes the backfill visit {@code company}, even if it has passed it. */
    void scheduleCompany(Hash company) {
        if (cursor == null || company.compareTo(cursor) < 0) {
            moveCursor(company);
        }
    }

    private void moveCursor(@Nullable Hash company) {
        cursor = company;
        reindexKey = company == null || reindexKey == null ? null : IndexUpdate.FIRST_REVIEW_KEY;
    }

    private static void writeCursor(WriteTransaction store, @Nullable Hash cursor, @Nullable Bytes reindexKey) {
        store.putMetadata(
                KEY,
                cursor == null
                        ? Bytes.EMPTY
                        : Bytes.wrap(new ByteWriter()
                                .writeHash(cursor)
                                .writeBytes(requireNonNullElse(reindexKey, Bytes.EMPTY)
                                        .array())
                                .toByteArray()));
    }
}
