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

    /** Each slot is an id and its location, which therefore share a cache line. */
    private final AtomicLongArray words;

    PageIndex(int slotCount) {
        setCount = Math.ceilDiv(slotCount, SLOTS_PER_SET);
        words = new AtomicLongArray(2 * setCount * SLOTS_PER_SET);
    }

    /** Returns the location of {@code id}, or 0. */
    long findLocation(long id) {
        for (int step = 0; step < SLOTS_PER_SET; step++) {
            int slot = getProbedSlot(id, step);
            if (getId(slot) == id || getLocation(slot) == 0) {
                return getLocation(slot);
            }
        }
        return 0;
    }

    /** Never replaces a newer location, so segments can be scanned in any order while records are appended. */
    synchronized void putLocation(long id, long location) {
        int selected = getProbedSlot(id, 0);
        for (int step = 1; step < SLOTS_PER_SET && getId(selected) != id; step++) {
            int slot = getProbedSlot(id, step);
            if (getId(slot) == id || getLocation(slot) < getLocation(selected)) {
                selected = slot;
            }
        }
        if (getLocation(selected) < location) {
            words.set(2 * selected + 1, location);
            words.set(2 * selected, id);
        }
    }

    /** Returns the ids from {@code minId} to {@code maxId}, inclusive and unsigned, from {@code minLocation} on. */
    LongStream listIds(long minId, long maxId, long minLocation) {
        return IntStream.range(getFirstSlot(minId), getFirstSlot(maxId) + SLOTS_PER_SET)
                .filter(slot -> getLocation(slot) >= minLocation)
                .mapToLong(this::getId)
                .filter(id -> Long.compareUnsigned(id - minId, maxId - minId) <= 0);
    }

    long getHeapBytes() {
        return (long) Long.BYTES * words.length();
    }

    private long getId(int slot) {
        return words.get(2 * slot);
    }

    private long getLocation(int slot) {
        return words.get(2 * slot + 1);
    }

    /** Linear probing within the set. No slot is ever emptied, so a search ends at the first empty one. */
    private int getProbedSlot(long id, int step) {
        return getFirstSlot(id) + (((int) id >>> Byte.SIZE) + step) % SLOTS_PER_SET;
    }

    private int getFirstSlot(long id) {
        return SLOTS_PER_SET * (int) Math.unsignedMultiplyHigh(id, setCount);
    }
}
