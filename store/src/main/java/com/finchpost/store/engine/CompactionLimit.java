package com.finchpost.store.engine;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;

/**
 * Makes RocksDB start a compaction only if all table files, plus a copy of the input of that and every running
 * compaction, fit in a limit. This counts replaced files that an iterator or another job still references. RocksDB
 * retries a refused automatic compaction each second. Thread-safe.
 */
final class CompactionLimit implements AutoCloseable {
    /** A flush above RocksDB's own maximum would fail the database, so the limit is set as a distance from it. */
    private static final long UNREACHABLE_BYTES = 1L << 60;

    private final SstFileManager files;

    @GuardedBy("this")
    private long maxTableBytes;

    @GuardedBy("this")
    private boolean suspended;

    /** The limit starts at 0. */
    CompactionLimit(DBOptions options) throws RocksDBException {
        files = new SstFileManager(Env.getDefault());
        files.setMaxAllowedSpaceUsage(UNREACHABLE_BYTES);
        files.setCompactionBufferSize(UNREACHABLE_BYTES);
        options.setSstFileManager(files);
    }

    /** The Java binding has no status code for CompactionTooLarge. */
    static boolean isRefusal(RocksDBException failure) {
        return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Undefined;
    }

    synchronized void setMaxTableBytes(long byteCount) {
        maxTableBytes = Math.min(byteCount, UNREACHABLE_BYTES);
        files.setCompactionBufferSize(suspended ? 0 : UNREACHABLE_BYTES - maxTableBytes);
    }

    synchronized void setSuspended(boolean suspend) {
        suspended = suspend;
        setMaxTableBytes(maxTableBytes);
    }

    synchronized boolean isSuspended() {
        return suspended;
    }

    /** Returns the size of the table files, including the replaced ones that are not yet deleted. */
    long getTableBytes() {
        return files.getTotalSize();
    }

    @Override
    public void close() {
        files.close();
    }
}
