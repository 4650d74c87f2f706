package com.finchpost.origin.index;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.ParallelTasks;
import com.finchpost.store.StoreReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The reviews that the next version changes, from which its seal derives the index mutations. Companies are processed in
 * parallel, and each summary is written once. Part of the log format. Not thread-safe.
 */
public final class ReviewChanges {
    private static final int MAX_ENTRIES_PER_REVIEW = 3;
    private static final int MIN_PARALLEL_COMPANIES = 128;
    /** One put can cause the entries of 20 reviews. This bounds a version's size; the backfill takes any further companies. */
    private static final int MAX_NEW_INDEXES = 2000;

    private final Map<Hash, CompanyChanges> changesByCompany = new LinkedHashMap<>();

    /** Records an applied mutation, and returns an estimate of the bytes that it adds to the version's derived ones. */
    public int addMutation(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put put -> addKey(put.key());
            case Mutation.Delete delete -> addKey(delete.key());
            case Mutation.DeletePartition _ -> {
                // This deletes the summary too, so later puts of this version start a new index.
                changesByCompany.remove(mutation.partitionHash());
                yield 0;
            }
        };
    }

    /**
     * Returns the mutations that make the derived records of {@code current} agree with its reviews, and forgets the changes.
     *
     * @param previous the last sealed version
     * @param current that version with every recorded mutation applied
     */
    public List<Mutation> deriveMutations(
            StoreReader previous, StoreReader current, IndexBackfill backfill, int logFormat) {
        List<CompanyChanges> companies = List.copyOf(changesByCompany.values());
        changesByCompany.clear();
        ParallelTasks.processItems(
                companies, MIN_PARALLEL_COMPANIES, company -> company.updateIndex(previous, current, logFormat));
        List<CompanyChanges> grown = new ArrayList<>();
        for (CompanyChanges company : companies) {
            if (company.needsNewIndex && grown.size() < MAX_NEW_INDEXES) {
                grown.add(company);
            } else if (company.needsNewIndex) {
                backfill.scheduleCompany(company.hash);
            }
        }
        ParallelTasks.processItems(grown, MIN_PARALLEL_COMPANIES, company -> company.createIndex(current, logFormat));
        return companies.stream().flatMap(company -> company.mutations.stream()).toList();
    }

    private int addKey(RecordKey key) {
        if (!IndexKeys.isReview(key.sortKey())) {
            return 0;
        }
        changesByCompany
                .computeIfAbsent(key.partitionHash(), CompanyChanges::new)
                .reviewKeys
                .add(key);
        return MAX_ENTRIES_PER_REVIEW * (Hash.BYTES + key.sortKey().length());
    }

    private static final class CompanyChanges {
        final Hash hash;
        final Set<RecordKey> reviewKeys = new LinkedHashSet<>(2);
        List<Mutation> mutations = List.of();
        boolean needsNewIndex;

        CompanyChanges(Hash hash) {
            this.hash = hash;
        }

        void updateIndex(StoreReader previous, StoreReader current, int logFormat) {
            CompanyRecords records = new CompanyRecords(current, hash);
            IndexSummary summary = records.findSummary();
            if (summary == null) {
                // A company with more reviews than these changes explain was large before, and awaits the backfill.
                needsNewIndex = records.needsIndex()
                        && records.listReviews().size() < reviewKeys.size() + IndexSummary.SCAN_LIMIT;
                return;
            }
            CompanyRecords previousRecords = new CompanyRecords(previous, hash);
            IndexUpdate update = new IndexUpdate(records, summary, logFormat);
            for (RecordKey key : reviewKeys) {
                if (summary.coversReview(key.sortKey())) {
                    update.replaceReview(key, previousRecords.findValue(key), records.findValue(key));
                }
            }
            mutations = update.finishMutations();
        }

        void createIndex(StoreReader current, int logFormat) {
            IndexUpdate update = new IndexUpdate(new CompanyRecords(current, hash), null, logFormat);
            var _ = update.extendIndex(/* reindexKey= */ null, Long.MAX_VALUE);
            mutations = update.finishMutations();
        }
    }
}
