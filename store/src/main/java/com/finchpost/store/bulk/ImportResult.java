package com.finchpost.store.bulk;

/**
 * What an import stored.
 *
 * @param recordCount distinct keys, without derived records
 * @param duplicateCount lines that were replaced by a later line with the same company and key
 * @param valueBytes uncompressed size of the stored values
 * @param unindexedCount stored reviews whose rating or language cannot be indexed
 */
public record ImportResult(
        int bucketBits, long recordCount, long duplicateCount, long valueBytes, long unindexedCount) {}
