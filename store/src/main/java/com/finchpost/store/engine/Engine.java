package com.finchpost.store.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.files.DiskUsage;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.engine.EngineOptions.Compaction;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * One RocksDB database. Thread-safe. Every native call holds a read lock that {@link #close} excludes, so a use after
 * closing throws {@link StoreException} instead of dereferencing freed memory.
 */
public final class Engine implements AutoCloseable {
    /** Target size of a table file, and so the amount of data that one corrupt block invalidates. */
    public static final long TABLE_FILE_BYTES = 16L << 20;

    interface NativeCall<T extends @Nullable Object> {
        T call(RocksDB database) throws RocksDBException;
    }

    interface NativeAction {
        void run(RocksDB database) throws RocksDBException;
    }

    final Path directory;
    final EngineOptions options;
    final @Nullable SpaceReservations reservations;
    /** Null in an engine that was never open. */
    private final @Nullable RocksDB rocksDb;

    private final EngineWriter writer = new EngineWriter(this);
    private final Map<Column, ColumnFamilyHandle> handles = new EnumMap<>(Column.class);
    private final Set<EngineSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
    private final Set<Bytes> corruptKeys = ConcurrentHashMap.newKeySet();
    private volatile boolean corruptionDetected;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** Opens the database in {@code directory}, creating both if necessary. */
    public static Engine open(Path directory, long writeBufferBytes) {
        return new Engine(directory, writeBufferBytes, null, Compaction.EAGER);
    }

    public static Engine open(Path directory, StoreOptions options) {
        return new Engine(
                directory,
                options.writeBufferBytes(),
                options.quota(),
                options.minimizesWrites() ? Compaction.DEFERRED : Compaction.EAGER);
    }

    /** Like {@link #open}, but existing table files are never read or replaced in the background. */
    public static Engine openWithoutCompaction(Path directory, long writeBufferBytes) {
        return new Engine(directory, writeBufferBytes, null, Compaction.DISABLED);
    }

    /** Returns a snapshot of an engine that is closed from the start. It stands in for one that cannot be opened yet. */
    public static EngineSnapshot createClosedSnapshot(Path directory) {
        return new EngineSnapshot(new Engine(directory), null);
    }

    /** Throws {@link UnsatisfiedLinkError} if RocksDB cannot be loaded. The process cannot recover from that. */
    public static void loadNativeLibrary() {
        Reflection.initialize(SharedResources.class);
    }

    private Engine(Path directory) {
        this.directory = directory;
        options = new EngineOptions(TABLE_FILE_BYTES, null, Compaction.DISABLED);
        options.close();
        reservations = null;
        rocksDb = null;
        closed.set(true);
    }

    private Engine(Path directory, long writeBufferBytes, @Nullable DiskQuota quota, Compaction compaction) {
        this.directory = directory;
        Directories.createDirectory(directory);
        options = new EngineOptions(writeBufferBytes, quota, compaction);
        List<ColumnFamilyDescriptor> descriptors = Arrays.stream(Column.values())
                .map(column -> new ColumnFamilyDescriptor(
                        column.familyName.getBytes(US_ASCII), options.getColumnOptions(column)))
                .toList();
        List<ColumnFamilyHandle> openedHandles = new ArrayList<>();
        CompactionLimit limit = null;
        try {
            limit = quota == null ? null : new CompactionLimit(options.getDatabaseOptions());
            rocksDb = RocksDB.open(options.getDatabaseOptions(), directory.toString(), descriptors, openedHandles);
        } catch (RocksDBException e) {
            closeOptions(limit);
            throw translateException(e);
        }
        Iterator<ColumnFamilyHandle> handleIterator = openedHandles.iterator();
        for (Column column : Column.values()) {
            handles.put(column, handleIterator.next());
        }
        reservations = quota == null ? null : new SpaceReservations(this, quota, Objects.requireNonNull(limit));
    }

    public EngineSnapshot openSnapshot() {
        return call(database -> {
            EngineSnapshot snapshot = new EngineSnapshot(this, database.getSnapshot());
            openSnapshots.add(snapshot);
            return snapshot;
        });
    }

    void releaseSnapshot(EngineSnapshot snapshot) {
        closeLock.readLock().lock();
        try {
            if (openSnapshots.remove(snapshot)) {
                snapshot.freeNativeObjects(Objects.requireNonNull(rocksDb));
            }
        } finally {
            closeLock.readLock().unlock();
        }
    }

    /** Returns the sequence number through which no open snapshot keeps a deleted or overwritten entry. */
    public long getOldestSnapshotSequence() {
        return openSnapshots.stream()
                .mapToLong(EngineSnapshot::getSequence)
                .min()
                .orElse(-1);
    }

    /** Rewrites a column, dropping all entries that neither the current state nor an open snapshot contains. */
    public void purgeDeletedEntries(Column column) {
        if (reservations == null) {
            writer.purgeColumn(column);
        } else {
            new IncrementalPurge(this, reservations).purgeColumn(column);
        }
    }

    public EngineWriter getWriter() {
        return writer;
    }

    /** Approximate bytes in table files, and optionally memtables, from {@code fromKey} up to but excluding {@code toKey}. */
    public long estimateBytes(Column column, byte[] fromKey, byte[] toKey, boolean includeMemtables) {
        return call(database -> {
            try (Slice from = new Slice(fromKey);
                    Slice to = new Slice(toKey)) {
                return database.getApproximateSizes(
                                getHandle(column),
                                List.of(new Range(from, to)),
                                SizeApproximationFlag.INCLUDE_FILES,
                                includeMemtables
                                        ? SizeApproximationFlag.INCLUDE_MEMTABLES
                                        : SizeApproximationFlag.NONE)[0];
            }
        });
    }

    /** Returns the size of the values that releases up to 0.6.0 left in blob files, which {@link #estimateBytes} omits. */
    public long getBlobBytes() {
        return call(database -> database.getLongProperty(getHandle(Column.VALUES), "rocksdb.live-blob-file-size"));
    }

    public long getDiskUsageBytes() {
        return DiskUsage.measureBytes(directory);
    }

    public long getReservedBytes() {
        return reservations == null ? 0 : reservations.getReservedBytes();
    }

    public boolean isClosed() {
        return closed.get();
    }

    ColumnFamilyHandle getHandle(Column column) {
        return Objects.requireNonNull(handles.get(column));
    }

    <T extends @Nullable Object> T call(NativeCall<T> nativeCall) {
        closeLock.readLock().lock();
        try {
            if (closed.get()) {
                throw new StoreException("store " + directory + " is closed");
            }
            return nativeCall.call(Objects.requireNonNull(rocksDb));
        } catch (RocksDBException e) {
            throw translateException(e);
        } finally {
            closeLock.readLock().unlock();
        }
    }

    void run(NativeAction action) {
        call(database -> {
            action.run(database);
            return true;
        });
    }

    /** Records an entry that the caller found missing or wrong although no checksum failed. */
    public StoreCorruptionException reportCorruptEntry(byte[] key, String cause) {
        corruptKeys.add(Bytes.wrap(key));
        corruptionDetected = true;
        return new StoreCorruptionException("store " + directory + " is corrupt: " + cause);
    }

    public List<Bytes> listCorruptKeys() {
        return List.copyOf(corruptKeys);
    }

    public boolean isCorruptionDetected() {
        return corruptionDetected;
    }

    /** RocksDB reports some missing files, such as the manifest that CURRENT names, as mere I/O errors. */
    private static boolean indicatesCorruption(RocksDBException cause) {
        Status status = cause.getStatus();
        return status != null
                && switch (status.getCode()) {
                    case Corruption, NotFound -> true;
                    case IOError -> String.valueOf(cause.getMessage()).contains("No such file or directory");
                    default -> false;
                };
    }

    private StoreException translateException(RocksDBException cause) {
        if (!indicatesCorruption(cause)) {
            return new StoreException("store " + directory + " failed: " + cause.getMessage(), cause);
        }
        corruptionDetected = true;
        return new StoreCorruptionException("store " + directory + " is corrupt: " + cause.getMessage(), cause);
    }

    /** Aborts compactions, waits for calls in progress and invalidates all snapshots. */
    @Override
    public void close() {
        if (rocksDb == null || closed.getAndSet(true)) {
            return;
        }
        rocksDb.cancelAllBackgroundWork(false);
        closeLock.writeLock().lock();
        try {
            List.copyOf(openSnapshots).forEach(this::releaseSnapshot);
            rocksDb.close();
            closeOptions(reservations == null ? null : reservations.getCompactionLimit());
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    private void closeOptions(@Nullable CompactionLimit limit) {
        options.close();
        if (limit != null) {
            limit.close();
        }
    }
}
