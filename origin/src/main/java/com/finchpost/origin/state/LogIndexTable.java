package com.finchpost.origin.state;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;

/** Relates some log indexes to versions, to tell through which version a node's log has been purged. */
public final class LogIndexTable {
    private static final int VERSIONS_PER_ROW = 64;
    private static final Bytes PREFIX = Bytes.ofUtf8("log-index/");
    private static final Bytes PURGE_INDEX_KEY = Bytes.ofUtf8("purge-index");

    private LogIndexTable() {}

    /** Returns a version such that it and all earlier ones have no entry after {@code index}, or 0. */
    public static long findVersionThrough(StoreReader store, long index) {
        if (index < 0) {
            return 0;
        }
        return store.scanMetadata(PREFIX, createKey(index), 1).values().stream()
                .mapToLong(version -> Longs.fromByteArray(version.array()))
                .findFirst()
                .orElse(0);
    }

    /** Returns the index of the latest {@code LogEntry.Purge}, or 0. */
    public static long readPurgeIndex(StoreReader store) {
        Bytes index = store.getMetadata(PURGE_INDEX_KEY);
        return index == null ? 0 : Longs.fromByteArray(index.array());
    }

    public static void recordSeal(WriteTransaction store, long index, long version) {
        if (version % VERSIONS_PER_ROW == 0) {
            store.putMetadata(createKey(index), encodeLong(version));
        }
    }

    public static void recordPurgeRequest(WriteTransaction store, long index, long sealedVersion) {
        store.putMetadata(createKey(index), encodeLong(sealedVersion));
        store.putMetadata(PURGE_INDEX_KEY, encodeLong(index));
    }

    /** A restored network starts a new log, which has no entry of {@code version} or an earlier one. */
    static void clear(WriteTransaction store, long version) {
        store.deleteMetadataPrefix(PREFIX);
        store.deleteMetadata(PURGE_INDEX_KEY);
        store.putMetadata(createKey(0), encodeLong(version));
    }

    /** Keys descend with the index, so that a scan finds the nearest earlier row. */
    private static Bytes createKey(long index) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(PREFIX.array())
                .writeLong(Long.MAX_VALUE - index)
                .toByteArray());
    }

    private static Bytes encodeLong(long value) {
        return Bytes.wrap(Longs.toByteArray(value));
    }
}
