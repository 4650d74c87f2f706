package com.finchpost.origin.moderation;

import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.store.StoreReader;
import java.util.List;
import java.util.function.Supplier;

/**
 * Bounds the memory of company deletions, which the size of their log entry does not. The values decide outcomes and where
 * versions end, so they are part of {@code LogFormat#GUARDS}.
 */
public final class DeletionLimits {
    /** The limit of {@link #estimateHeapBytes} for one transaction. A single company never exceeds it. */
    public static final long MAX_TRANSACTION_HEAP_BYTES = 64 << 20;

    /** The keys of a larger company are replaced by {@link RemovedKeys#createWildcardKey}. */
    public static final int MAX_JOURNALED_KEY_COUNT = 2_000_000;

    /** The copies of a key's digest. */
    private static final long BYTES_PER_RECORD = 32;

    /** The store deletes the values of a company with fewer records one by one. */
    private static final int SMALL_COMPANY_RECORD_COUNT = 1024;

    private static final long BYTES_PER_DELETED_VALUE = 512;

    private DeletionLimits() {}

    public static long estimateHeapBytes(List<Mutation> mutations, Supplier<StoreReader> records) {
        return mutations.stream()
                .filter(Mutation.DeletePartition.class::isInstance)
                .map(Mutation::partitionHash)
                .distinct()
                .mapToLong(company -> new CompanyRecords(records.get(), company).countWrittenRecords())
                .map(count -> Math.min(
                        MAX_TRANSACTION_HEAP_BYTES,
                        BYTES_PER_RECORD * count
                                + BYTES_PER_DELETED_VALUE * Math.min(count, SMALL_COMPANY_RECORD_COUNT)))
                .sum();
    }
}
