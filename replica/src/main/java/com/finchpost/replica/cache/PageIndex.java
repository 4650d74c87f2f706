package com.finchpost.replica.cache;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A set-associative table from key ids to the locations of their newest records. A full set drops its oldest location.
 * Sets are ordered by id, so a range of ids is a range of slots. Thread-safe; a search that races with a change can
 * return another key's location, so the caller compares the record's name.
 */
final class PageIndex {
    private static final int SLOTS_PER_SET = 16;

    private final int setCount;
    private final AtomicLongArray ids;
    private final AtomicLongArray locations;

    PageIndex(int slotCount) {
        setCount = Math.ceilDiv(slotCount, SLOTS_PER_SET);
        ids = new AtomicLongArray(setCount * SLOTS_PER_SET);
        locations = new AtomicLongArray(setCount * SLOTS_PER_SET);
    }

    /** Returns the location of {@code id}, or 0. */
    long findLocation(long id) {
        int firstSlot = getFirstSlot(id);
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            if (ids.get(slot) == id) {
                return locations.get(slot);
            }
        }
        return 0;
    }

    /** Never replaces a newer location, so segments can be scanned in any order while records are appended. */
    synchronized void putLocation(long id, long location) {
        int firstSlot = getFirstSlot(id);
        int selected = firstSlot;
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET && ids.get(selected) != id; slot++) {
            if (ids.get(slot) == id || locations.get(slot) < locations.get(selected)) {
                selected = slot;
            }
        }
        if (locations.get(selected) < location) {
            locations.set(selected, location);
            ids.set(selected, id);
        }
    }

    /** Returns the ids from {@code minId} to {@code maxId}, inclusive and unsigned, from {@code minLocation} on. */
    LongStream listIds(long minId, long maxId, long minLocation) {
        return IntStream.range(getFirstSlot(minId), getFirstSlot(maxId) + SLOTS_PER_SET)
                .filter(slot -> locations.get(slot) >= minLocation)
                .mapToLong(ids::get)
                .filter(id -> Long.compareUnsigned(id - minId, maxId - minId) <= 0);
    }

    long getHeapBytes() {
        return 2L * Long.BYTES * ids.length();
    }

    private int getFirstSlot(long id) {
        return SLOTS_PER_SET * (int) Math.unsignedMultiplyHigh(id, setCount);
    }
}
