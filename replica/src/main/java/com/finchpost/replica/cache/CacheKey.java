package com.finchpost.replica.cache;

/**
 * Identifies an entry of an {@link EntryCache}, which creates it.
 *
 * @param id a salted hash of {@code name}; two names can share one
 */
@SuppressWarnings("ArrayRecordComponent")
public record CacheKey(long id, byte[] name) {}
