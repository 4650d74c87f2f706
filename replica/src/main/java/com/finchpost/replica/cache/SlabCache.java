package com.finchpost.replica.cache;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.replica.cache.SlabAllocator.Slot;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One tier: entries' bytes in a {@link SlabStorage}, and an index on the heap that evicts by frequency. Thread-safe.
 *
 * <p>Reads take no lock. A slot that was reused before or during a read fails its checksum, as a damaged one does.
 */
final class SlabCache {
    /** A smaller storage has too few slabs per slot size. Such a cache keeps every entry in its index. */
    static final long MIN_STORAGE_BYTES = 16L << 20;

    /** With {@link #RESERVE_BYTES}, this leaves free slots in most sizes, so that slabs rarely change size. */
    private static final double MAX_FILL = 0.98;

    private static final long RESERVE_BYTES = 4L << 20;

    /** The key, the {@link IndexEntry} and Caffeine's nodes. */
    private static final int INDEX_ENTRY_BYTES = 224;

    /** Keeps the index below a quarter of the cache's size. */
    private static final int MIN_SLOT_WEIGHT = 4 * INDEX_ENTRY_BYTES;

    /** Keeps the index below 28 MiB. */
    private static final int MAX_ENTRY_COUNT = 128 * 1024;

    private final SlabStorage storage;
    private final long maxBytes;
    private final SlabAllocator allocator;
    private final Cache<Hash, IndexEntry> index;

    interface EvictionListener {
        /** Must not block. {@code entry} is valid only during the call. */
        void onEviction(Hash key, Supplier<@Nullable CacheEntry> entry);
    }

    private sealed interface IndexEntry {
        Hash sourceHash();
    }

    private record SlotEntry(
            Hash sourceHash, Slot slot, int headerLength, int bodyLength, int checksum, long createdNanos)
            implements IndexEntry {}

    /** An entry that no slot fits. */
    private record InlineEntry(Hash sourceHash, CacheEntry entry) implements IndexEntry {}

    SlabCache(SlabStorage storage, long maxBytes, EvictionListener listener) {
        this.storage = storage;
        this.maxBytes = maxBytes;
        allocator = new SlabAllocator(maxBytes);
        index = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes < MIN_STORAGE_BYTES ? maxBytes : (long) (MAX_FILL * maxBytes) - RESERVE_BYTES)
                .weigher((Hash _, IndexEntry indexed) -> computeWeight(indexed))
                .removalListener((key, removed, cause) -> {
                    IndexEntry indexed = requireNonNull(removed);
                    if (cause.wasEvicted()) {
                        listener.onEviction(requireNonNull(key), () -> readEntry(indexed));
                    }
                    if (indexed instanceof SlotEntry stored) {
                        allocator.freeSlot(stored.slot());
                    }
                })
                .build();
    }

    /** Returns the entry of {@code key} if it is intact and {@code filter} accepts its source hash. Does not block. */
    @Nullable
    CacheEntry findEntry(Hash key, Predicate<Hash> filter) {
        IndexEntry indexed = index.getIfPresent(key);
        if (indexed == null || !filter.test(indexed.sourceHash())) {
            return null;
        }
        CacheEntry entry = readEntry(indexed);
        if (entry == null) {
            index.asMap().remove(key, indexed);
        }
        return entry;
    }

    /** Blocks if the storage does. */
    void putEntry(Hash key, CacheEntry entry) {
        if (maxBytes < MIN_STORAGE_BYTES || entry.getLength() > SlabAllocator.MAX_SLOT_BYTES) {
            index.put(key, new InlineEntry(entry.sourceHash(), entry));
            return;
        }
        Slot slot = allocator.allocateSlot(entry.getLength());
        storage.writeBytes(slot.offset(), Bytes.concat(entry.header(), entry.body()));
        index.put(
                key,
                new SlotEntry(
                        entry.sourceHash(),
                        slot,
                        entry.header().length,
                        entry.body().length,
                        entry.computeChecksum(),
                        entry.createdNanos()));
    }

    void removeEntry(Hash key) {
        index.invalidate(key);
    }

    long getMaxBytes() {
        return maxBytes;
    }

    long getEntryBytes() {
        return index.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    long getStorageBytes() {
        return allocator.getAllocatedBytes();
    }

    private @Nullable CacheEntry readEntry(IndexEntry indexed) {
        return switch (indexed) {
            case InlineEntry inline -> inline.entry();
            case SlotEntry stored -> readSlot(stored);
        };
    }

    private @Nullable CacheEntry readSlot(SlotEntry stored) {
        ByteBuffer bytes = storage.tryRead(stored.slot().offset(), stored.headerLength() + stored.bodyLength());
        if (bytes == null) {
            return null;
        }
        var entry = new CacheEntry(
                stored.sourceHash(),
                copyBytes(bytes, 0, stored.headerLength()),
                copyBytes(bytes, stored.headerLength(), stored.bodyLength()),
                stored.createdNanos());
        return entry.computeChecksum() == stored.checksum() ? entry : null;
    }

    /** Copies {@code length} bytes that start {@code offset} bytes after the position of {@code source}. */
    private static byte[] copyBytes(ByteBuffer source, int offset, int length) {
        if (source.hasArray()) {
            // Unlike an allocation followed by ByteBuffer.get, this does not zero the new array first.
            int start = source.arrayOffset() + source.position() + offset;
            return Arrays.copyOfRange(source.array(), start, start + length);
        }
        byte[] copy = new byte[length];
        source.get(source.position() + offset, copy);
        return copy;
    }

    private int computeWeight(IndexEntry indexed) {
        return switch (indexed) {
            case InlineEntry inline -> INDEX_ENTRY_BYTES + inline.entry().getLength();
            case SlotEntry stored ->
                Ints.max(stored.slot().getCapacity(), MIN_SLOT_WEIGHT, (int) (maxBytes / MAX_ENTRY_COUNT));
        };
    }
}
