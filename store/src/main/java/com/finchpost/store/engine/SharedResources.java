package com.finchpost.store.engine;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionOptions;
import org.rocksdb.Filter;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Logger;
import org.rocksdb.MergeOperator;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * Native objects that all stores of a process share, as they share RocksDB's background threads. Native memory is
 * therefore bounded per process, whatever the number of stores.
 */
final class SharedResources {
    static {
        loadNativeLibrary();
    }

    private static final long BLOCK_CACHE_BYTES = 32L << 20;
    private static final int BLOCK_CACHE_SHARD_BITS = 3;
    private static final double INDEX_BLOCK_SHARE = 0.6;
    private static final long WRITE_BUFFER_BYTES = 512L << 20;

    static final Cache BLOCK_CACHE = new LRUCache(BLOCK_CACHE_BYTES, BLOCK_CACHE_SHARD_BITS, false, INDEX_BLOCK_SHARE);

    /** The Java binding requires a cache to charge. A separate, empty one keeps memtables from evicting blocks. */
    static final WriteBufferManager WRITE_BUFFERS =
            new WriteBufferManager(WRITE_BUFFER_BYTES, new LRUCache(WRITE_BUFFER_BYTES));

    static final MergeOperator CONCATENATION = new StringAppendOperator("");
    static final Filter BLOOM_FILTER = new BloomFilter(10);
    static final CompressionOptions FAST_ZSTD =
            new CompressionOptions().setEnabled(true).setLevel(1);
    static final WriteOptions BUFFERED_WRITE = new WriteOptions();
    static final WriteOptions SYNCED_WRITE = new WriteOptions().setSync(true);

    /**
     * Replaces one LOG file and file descriptor per store; a background error is reported by the next write. The level
     * keeps background threads from calling into the JVM, which blocks once it halts, while process exit joins them.
     */
    static final Logger LOGGER = new Logger(InfoLogLevel.HEADER_LEVEL) {
        @Override
        protected void log(InfoLogLevel level, String message) {}
    };

    private SharedResources() {}

    /** Unlinks the extracted library once it is mapped. RocksDB's own loader leaks that file on SIGKILL. */
    private static void loadNativeLibrary() {
        try {
            // zstd-jni resolves its functions in every loaded library, and RocksDB exports another version of them.
            // Binding
            // them first rules out a race that would mix the two.
            var _ = Zstd.compressBound(0);
            Path directory = Files.createTempDirectory("finchpost-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                Directories.deleteRecursively(directory);
            }
        } catch (IOException | ExceptionInInitializerError e) {
            throw (UnsatisfiedLinkError) new UnsatisfiedLinkError(e.getMessage()).initCause(e);
        }
        RocksDB.loadLibrary();
    }
}
