package com.finchpost.origin.index;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits all companies in key order, a few in each version, and indexes those that need it. Every company below the
 * cursor is small or completely indexed. Part of the log format. Not thread-safe.
 */
public final class IndexBackfill {
    /** The work of one version, in bytes of value: about 2,000 reviews, or as many companies that need nothing. */
    private static final long VERSION_BUDGET_BYTES = 4 << 20;

    private static final long COMPANY_COST_BYTES = 2048;
    private static final Hash FIRST_HASH = new Hash(0, 0, 0, 0);
    /** The value is the cursor, or empty after the last company. A store from before the indexes has none. */
    private static final Bytes KEY = Bytes.ofUtf8("index-backfill");

    private @Nullable Hash cursor;

    public IndexBackfill(StoreReader store) {
        Bytes stored = store.getMetadata(KEY);
        cursor = stored == null ? FIRST_HASH : stored.length() == 0 ? null : Hash.read(stored.array(), 0);
    }

    /** Starts the backfill again, unless the caller knows that every company is indexed. */
    public static void resetCursor(WriteTransaction store, boolean isComplete) {
        writeCursor(store, isComplete ? null : FIRST_HASH);
    }

    public boolean isComplete() {
        return cursor == null;
    }

    /** Returns the share of the key space that is done, from 0 to 1. */
    public double getProgress() {
        return cursor == null ? 1 : Math.scalb((double) (cursor.word0() >>> Integer.SIZE), -Integer.SIZE);
    }

    /** Does one version's work. The derived records in {@code store} must be current. */
    public List<Mutation> deriveMutations(StoreReader store) {
        List<Mutation> mutations = new ArrayList<>();
        long remainingBytes = VERSION_BUDGET_BYTES;
        while (cursor != null && remainingBytes > 0) {
            RecordKey firstKey = store.findFirstKey(TreeId.DATA, cursor);
            if (firstKey == null) {
                cursor = null;
                break;
            }
            cursor = firstKey.partitionHash();
            CompanyRecords records = new CompanyRecords(store, cursor);
            IndexSummary summary = records.findSummary();
            if (summary == null ? records.needsIndex() : !summary.isComplete()) {
                IndexUpdate update = new IndexUpdate(records, summary);
                remainingBytes -= update.extendIndex(remainingBytes);
                mutations.addAll(update.finishMutations());
                if (!update.isComplete()) {
                    break;
                }
            }
            remainingBytes -= COMPANY_COST_BYTES;
            cursor = findSuccessor(cursor);
        }
        return mutations;
    }

    public void writeCursor(WriteTransaction store) {
        writeCursor(store, cursor);
    }

    /** Makes the backfill visit {@code company}, even if it has passed it. */
    void scheduleCompany(Hash company) {
        if (cursor == null || company.compareTo(cursor) < 0) {
            cursor = company;
        }
    }

    private static void writeCursor(WriteTransaction store, @Nullable Hash cursor) {
        store.putMetadata(KEY, cursor == null ? Bytes.EMPTY : Bytes.wrap(cursor.toByteArray()));
    }

    private static @Nullable Hash findSuccessor(Hash hash) {
        byte[] bytes = hash.toByteArray();
        for (int index = bytes.length - 1; index >= 0; index--) {
            if (++bytes[index] != 0) {
                return Hash.read(bytes, 0);
            }
        }
        return null;
    }
}
