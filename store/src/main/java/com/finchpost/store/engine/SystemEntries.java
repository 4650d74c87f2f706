package com.finchpost.store.engine;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.store.Durability;
import com.finchpost.store.IncompatibleStoreException;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The entries of {@link Column#METADATA} that the store keeps for itself. Their keys start with a zero byte. */
public final class SystemEntries {
    private static final int FORMAT_VERSION = 1;

    /** Format 1 plus leaf logs. */
    private static final int LEAF_LOG_FORMAT_VERSION = 2;

    private static final byte[] FORMAT_KEY = {0, 0};
    private static final byte[] PURGE_TIME_KEY = {0, 1};
    private static final byte[] PURGED_VERSION_KEY = {0, 2};

    private SystemEntries() {}

    /** Records the format version and {@code bucketBits} in a new store, or compares them in an existing one. */
    public static void checkFormat(Engine engine, int bucketBits) {
        byte[] format = readEntry(engine, FORMAT_KEY);
        if (format == null) {
            writeEntry(engine, FORMAT_KEY, new byte[] {FORMAT_VERSION, (byte) bucketBits});
        } else if (format[0] != FORMAT_VERSION && format[0] != LEAF_LOG_FORMAT_VERSION) {
            throw new IncompatibleStoreException("store " + engine.directory + " has format " + format[0]
                    + ", expected " + FORMAT_VERSION + " or " + LEAF_LOG_FORMAT_VERSION);
        } else if (format[1] != bucketBits) {
            throw new IncompatibleStoreException(
                    "store " + engine.directory + " has bucket_bits " + format[1] + ", expected " + bucketBits);
        }
    }

    /** Makes releases that cannot read leaf logs refuse the store. */
    public static void writeLeafLogFormat(Engine engine, int bucketBits) {
        byte[] format = {LEAF_LOG_FORMAT_VERSION, (byte) bucketBits};
        if (!Arrays.equals(format, readEntry(engine, FORMAT_KEY))) {
            writeEntry(engine, FORMAT_KEY, format);
        }
    }

    /** Returns the start of the last completed purge, in milliseconds since 1970. */
    public static @Nullable Long readPurgeTime(Engine engine) {
        return readLong(engine, PURGE_TIME_KEY);
    }

    public static void writePurgeTime(Engine engine, long timeMillis) {
        writeEntry(engine, PURGE_TIME_KEY, Longs.toByteArray(timeMillis));
    }

    /** Returns the version whose deletions the completed purges have erased, or 0. */
    public static long readPurgedVersion(Engine engine) {
        return requireNonNullElse(readLong(engine, PURGED_VERSION_KEY), 0L);
    }

    public static void writePurgedVersion(Engine engine, long version) {
        writeEntry(engine, PURGED_VERSION_KEY, Longs.toByteArray(version));
    }

    private static @Nullable Long readLong(Engine engine, byte[] key) {
        byte[] entry = readEntry(engine, key);
        return entry == null ? null : Longs.fromByteArray(entry);
    }

    private static byte @Nullable [] readEntry(Engine engine, byte[] key) {
        return engine.call(database -> database.get(engine.getHandle(Column.METADATA), key));
    }

    private static void writeEntry(Engine engine, byte[] key, byte[] value) {
        engine.getWriter().writeBatch(Durability.BUFFERED, batch -> batch.put(Column.METADATA, key, value));
    }
}
