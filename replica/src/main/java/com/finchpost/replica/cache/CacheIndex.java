package com.finchpost.replica.cache;

import static com.finchpost.replica.cache.EntryCodec.ALIGNMENT;

import com.finchpost.protocol.codec.Hash;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A set-associative table from keys to locations in a {@link SegmentStorage}. A search reads 64 adjacent bytes, and the
 * collector has no reference to trace. It is lossy: a full set drops an entry, and two keys can share a slot, so the
 * caller compares the stored key. Any thread may search, record a read or remove; one at a time may put or move.
 *
 * <pre>
 * location = 16 bits tag || 30 bits position || 15 bits length || 3 bits frequency; 0 in an empty slot
 * </pre>
 */
final class CacheIndex {
    /** The frequency of an entry whose key has never been read. */
    static final int UNREAD = 0;

    /** The frequency of an entry whose reads are used up. Each step above it defers the eviction by one log cycle. */
    static final int IDLE = 1;

    private static final int LENGTH_SHIFT = 3;
    private static final int POSITION_SHIFT = 18;
    private static final int TAG_SHIFT = 48;
    private static final int MAX_FREQUENCY = (1 << LENGTH_SHIFT) - 1;

    static final long MAX_STORAGE_BYTES = (long) ALIGNMENT << (TAG_SHIFT - POSITION_SHIFT);

    private static final int SLOTS_PER_SET = 8;

    /** About the smallest entry, a forwarded score. */
    private static final int STORAGE_BYTES_PER_SLOT = 384;

    /** Limits the table to 4 MiB. */
    private static final int MAX_SET_COUNT = 1 << 16;

    /** Secret, so that a client cannot choose queries that displace a popular one. */
    private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

    private final int setCount;
    private final AtomicLongArray locations;

    CacheIndex(long storageBytes) {
        setCount = Math.clamp(storageBytes / (STORAGE_BYTES_PER_SLOT * SLOTS_PER_SET), 1, MAX_SET_COUNT);
        locations = new AtomicLongArray(setCount * SLOTS_PER_SET);
    }

    static long getPosition(long location) {
        return ALIGNMENT * getField(location, POSITION_SHIFT, TAG_SHIFT);
    }

    static int getLength(long location) {
        return ALIGNMENT * (int) getField(location, LENGTH_SHIFT, POSITION_SHIFT);
    }

    static int getFrequency(long location) {
        return (int) getField(location, 0, LENGTH_SHIFT);
    }

    /** Returns the location of {@code key}, or 0. */
    long findLocation(Hash key) {
        int slot = findSlot(hashKey(key));
        return slot < 0 ? 0 : locations.get(slot);
    }

    /** Like {@link #findLocation}, and raises the frequency. */
    long recordRead(Hash key) {
        int slot = findSlot(hashKey(key));
        long location = slot < 0 ? 0 : locations.get(slot);
        int frequency = getFrequency(location);
        if (location != 0 && frequency < MAX_FREQUENCY) {
            locations.compareAndSet(slot, location, location - frequency + Math.max(frequency, IDLE) + 1);
        }
        return location;
    }

    /** Uses the slot of {@code key}, else an empty one, else the least frequently read one of its set. */
    void putLocation(Hash key, long position, int length, int frequency) {
        long keyHash = hashKey(key);
        int slot = findSlot(keyHash);
        locations.set(
                slot < 0 ? selectSlot(keyHash) : slot,
                (keyHash << TAG_SHIFT)
                        | ((position / ALIGNMENT) << POSITION_SHIFT)
                        | ((long) (length / ALIGNMENT) << LENGTH_SHIFT)
                        | frequency);
    }

    /** Returns whether {@code key} had a location. */
    boolean removeLocation(Hash key) {
        int slot = findSlot(hashKey(key));
        return slot >= 0 && locations.getAndSet(slot, 0) != 0;
    }

    private int findSlot(long keyHash) {
        int firstSlot = getFirstSlot(keyHash);
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            long location = locations.get(slot);
            if ((location ^ (keyHash << TAG_SHIFT)) >>> TAG_SHIFT == 0 && location != 0) {
                return slot;
            }
        }
        return -1;
    }

    private int selectSlot(long keyHash) {
        int firstSlot = getFirstSlot(keyHash);
        int selected = firstSlot;
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            if (locations.get(slot) == 0) {
                return slot;
            }
            if (getFrequency(locations.get(slot)) < getFrequency(locations.get(selected))) {
                selected = slot;
            }
        }
        return selected;
    }

    private int getFirstSlot(long keyHash) {
        return SLOTS_PER_SET * (int) Math.unsignedMultiplyHigh(keyHash, setCount);
    }

    /** The high bits select the set, and the low bits are the tag. {@code key} is a digest, so one word suffices. */
    private static long hashKey(Hash key) {
        return key.word0() * MULTIPLIER;
    }

    private static long getField(long location, int fromBit, int toBit) {
        return (location & ((1L << toBit) - 1)) >>> fromBit;
    }
}
