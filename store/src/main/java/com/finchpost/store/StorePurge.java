package com.finchpost.store;

import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;

/**
 * Erases deleted and overwritten records from a store's files. The pages of a bucket with a leaf log still hold the short
 * values that its logged leaves replaced, so every log is merged into its pages before those are compacted.
 */
record StorePurge(MerkleStore store, Engine engine) implements Runnable {
    /** Keeps other writers waiting for a few milliseconds. */
    private static final int BUCKETS_PER_COMMIT = 32;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A minute of consecutive refusals, which outlasts a backlog of compactions. */
    private static final int MAX_REFUSAL_COUNT = 300;

    @Override
    public void run() {
        // Values first, because they free the most space.
        engine.purgeDeletedEntries(Column.VALUES);
        engine.purgeDeletedEntries(Column.METADATA);
        // Deleted records must not depend on the wait below, which lasts as long as an origin outage.
        engine.purgeDeletedEntries(Column.PAGES);
        mergeLeafLogs();
        // Older snapshots hold the replaced pages, although they do not show the overwritten values.
        long mergeSequence = engine.getWriter().getLogMergeSequence();
        while (!engine.isClosed() && engine.getOldestSnapshotSequence() < mergeSequence) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        if (mergeSequence > 0) {
            engine.purgeDeletedEntries(Column.PAGES);
        }
    }

    void mergeLeafLogs() {
        int refusalCount = 0;
        List<Integer> buckets = listLoggedBuckets(0);
        while (!buckets.isEmpty() && !engine.isClosed()) {
            try (WriteTransaction transaction = store.beginTransaction()) {
                buckets.forEach(transaction::mergeLeafLog);
                transaction.commit(Durability.BUFFERED);
                refusalCount = 0;
                buckets = listLoggedBuckets(buckets.getLast() + 1);
            } catch (DiskQuota.ExceededException e) {
                if (++refusalCount > MAX_REFUSAL_COUNT) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    private List<Integer> listLoggedBuckets(int fromBucket) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            return snapshot.getTree(TreeId.DATA).listLoggedBuckets(fromBucket, BUCKETS_PER_COMMIT);
        }
    }
}
