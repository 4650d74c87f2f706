package com.finchpost.replica.cache;

import com.finchpost.protocol.codec.Hash;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One tier: a circular log of encoded entries, with CLOCK eviction. Once all segments are used, it moves the next
 * one's entries that have been read to its start, evicts the others, and appends in the rest. Thread-safe.
 *
 * <p>Reads take no lock. An entry that is overwritten before or during a read fails its checksum, as a damaged one does.
 */
final class LogCache {
    /** Bounds the work of one append. The last of these segments is emptied, whatever its entries' frequencies. */
    private static final int MAX_COMPACTIONS_PER_APPEND = 16;

    private final SegmentStorage storage;
    private final SegmentLayout layout;
    private final EvictionListener listener;
    private final CacheIndex index;

    // Guarded by this.
    private final int[] usedBytesBySegment;
    private int segmentCount;
    private int currentSegment;
    private int nextReusedSegment;
    private byte[] compactionBuffer = {};

    private volatile long storageBytes;
    private volatile boolean full;
    private volatile boolean everFull;

    interface EvictionListener {
        /** Must not block. The encoded entry in {@code segment} is valid only during the call. */
        void onEviction(byte[] segment, int offset, int length, boolean wasRead);
    }

    LogCache(SegmentStorage storage, SegmentLayout layout, EvictionListener listener) {
        this.storage = storage;
        this.layout = layout;
        this.listener = listener;
        index = new CacheIndex(layout.getCapacityBytes());
        segmentCount = layout.segmentCount();
        usedBytesBySegment = new int[segmentCount];
    }

    /** Returns the entry of {@code key} if it is intact and {@code filter} accepts its source hash. Does not block. */
    @Nullable
    CacheEntry findEntry(Hash key, Predicate<Hash> filter) {
        long location = index.recordRead(key);
        ByteBuffer encoded = location == 0
                ? null
                : storage.tryRead(CacheIndex.getPosition(location), CacheIndex.getLength(location));
        return encoded == null ? null : EntryCodec.decodeEntry(encoded, key, filter);
    }

    /** Replaces the entry with the same key, unless {@code encoded} exceeds a segment. Blocks if the storage does. */
    synchronized void appendEntry(byte[] encoded, boolean wasRead) {
        if (encoded.length > layout.segmentBytes() || segmentCount == 0) {
            return;
        }
        for (int count = 1; usedBytesBySegment[currentSegment] + encoded.length > layout.segmentBytes(); count++) {
            int usedSegmentCount = countUsedSegments();
            full = usedSegmentCount == segmentCount;
            currentSegment = full ? nextReusedSegment % segmentCount : usedSegmentCount;
            if (full) {
                everFull = true;
                nextReusedSegment = currentSegment + 1;
                compactSegment(count < MAX_COMPACTIONS_PER_APPEND);
            }
        }
        Hash key = EntryCodec.readKey(encoded, 0);
        long position = getSegmentPosition() + usedBytesBySegment[currentSegment];
        storage.writeBytes(position, encoded, encoded.length);
        int frequency = wasRead || index.findLocation(key) != 0 ? CacheIndex.IDLE : CacheIndex.UNREAD;
        index.putLocation(key, position, encoded.length, frequency);
        usedBytesBySegment[currentSegment] += encoded.length;
        storageBytes = Math.max(storageBytes, position + encoded.length);
    }

    /** Returns whether {@code key} had an entry. Does not block. */
    boolean removeEntry(Hash key) {
        return index.removeLocation(key);
    }

    /** Uses only the start of the storage from now on, and returns its used size. The caller discards the rest. */
    synchronized long limitStorage(long maxBytes) {
        segmentCount = (int) Math.min(maxBytes / layout.segmentBytes(), layout.segmentCount());
        Arrays.fill(usedBytesBySegment, segmentCount, usedBytesBySegment.length, 0);
        currentSegment = currentSegment < segmentCount ? currentSegment : 0;
        storageBytes = Math.min(storageBytes, (long) segmentCount * layout.segmentBytes());
        full = full && countUsedSegments() == segmentCount;
        return storageBytes;
    }

    /** Returns whether the log is reusing segments, so that appending evicts entries. */
    boolean isFull() {
        return full;
    }

    boolean hasBeenFull() {
        return everFull;
    }

    long getStorageBytes() {
        return storageBytes;
    }

    private int countUsedSegments() {
        return (int) Math.ceilDiv(storageBytes, layout.segmentBytes());
    }

    private long getSegmentPosition() {
        return (long) currentSegment * layout.segmentBytes();
    }

    /** A damaged length ends the scan. The later entries stay in the index, and their reads fail once overwritten. */
    private void compactSegment(boolean retainsEntries) {
        if (compactionBuffer.length == 0) {
            compactionBuffer = new byte[layout.segmentBytes()];
        }
        byte[] segment = compactionBuffer;
        long segmentPosition = getSegmentPosition();
        int usedBytes = usedBytesBySegment[currentSegment];
        storage.readBytes(segmentPosition, segment, usedBytes);
        int retainedBytes = 0;
        int length;
        for (int offset = 0; (length = EntryCodec.readLength(segment, offset, usedBytes)) > 0; offset += length) {
            Hash key = EntryCodec.readKey(segment, offset);
            long location = index.findLocation(key);
            if (location == 0 || CacheIndex.getPosition(location) != segmentPosition + offset) {
                continue;
            }
            int frequency = CacheIndex.getFrequency(location);
            if (retainsEntries && frequency > CacheIndex.IDLE) {
                System.arraycopy(segment, offset, segment, retainedBytes, length);
                index.putLocation(key, segmentPosition + retainedBytes, length, frequency - 1);
                retainedBytes += length;
            } else if (index.removeLocation(key)) {
                listener.onEviction(segment, offset, length, frequency != CacheIndex.UNREAD);
            }
        }
        storage.writeBytes(segmentPosition, segment, retainedBytes);
        usedBytesBySegment[currentSegment] = retainedBytes;
    }
}
