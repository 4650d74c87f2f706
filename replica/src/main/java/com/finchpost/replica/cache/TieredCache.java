package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Hash;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The most frequently read entries on the heap, and optionally the next ones in a {@link FileCache}. A key has one entry,
 * so a new state of a subtree replaces the old one and nothing expires. Thread-safe and non-blocking.
 */
public final class TieredCache {
    /** Offering an entry to the memory tier costs as much as reading it, and most offers are rejected. */
    private static final int FILE_READS_PER_PROMOTION = 16;

    private final SlabCache memory;
    private final @Nullable FileCache file;

    public TieredCache(long maxMemoryBytes, @Nullable FileCache file) {
        this.file = file;
        memory = new SlabCache(
                new HeapStorage(maxMemoryBytes), maxMemoryBytes, file == null ? (_, _) -> {} : file::offerEntry);
    }

    /** Returns the entry of {@code key} if {@code filter} accepts its source hash. */
    public @Nullable CacheEntry findEntry(Hash key, Predicate<Hash> filter) {
        CacheEntry entry = memory.findEntry(key, filter);
        if (entry != null) {
            return entry;
        }
        entry = file == null ? null : file.findEntry(key, filter);
        if (entry != null && ThreadLocalRandom.current().nextInt(FILE_READS_PER_PROMOTION) == 0) {
            putEntry(key, entry);
        }
        return entry;
    }

    public void putEntry(Hash key, CacheEntry entry) {
        if (file != null) {
            file.removeEntry(key);
        }
        memory.putEntry(key, entry);
    }

    public long getMemoryBytes() {
        return memory.getEntryBytes();
    }

    public long getFileBytes() {
        return file == null ? 0 : file.getFileBytes();
    }
}
