package com.finchpost.replica.cache;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a storage into slabs, each with slots of one size. When it is full and a size has no free slot, it takes a slab
 * from the size with the most free bytes. That slab's slots are overwritten, so readers must validate. Thread-safe.
 */
final class SlabAllocator {
    static final int SLAB_BYTES = 128 * 1024;
    static final int MAX_SLOT_BYTES = 32 * 1024;

    /** Eight sizes per power of two waste 4% on average. */
    private static final int SIZE_CLASS_BITS = 3;

    private static final int MIN_SIZE_STEP_BYTES = 128;

    private final long maxBytes;
    private final List<Slab> slabs = new ArrayList<>();
    private final SetMultimap<Integer, Slab> availableSlabsBySlotBytes = LinkedHashMultimap.create();

    static final class Slab {
        private final int index;
        private final int slotBytes;
        private final BitSet usedSlots = new BitSet();
        private int usedBytes;

        private Slab(int index, int slotBytes) {
            this.index = index;
            this.slotBytes = slotBytes;
        }
    }

    record Slot(Slab slab, long offset) {
        int getCapacity() {
            return slab.slotBytes;
        }
    }

    SlabAllocator(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns a slot of at least {@code length} bytes, which is at most {@link #MAX_SLOT_BYTES}. */
    synchronized Slot allocateSlot(int length) {
        int stepBytes = Math.max(MIN_SIZE_STEP_BYTES, Integer.highestOneBit(length) >>> SIZE_CLASS_BITS);
        // Sizes with the same number of slots in a slab are one size.
        int slotBytes = SLAB_BYTES / (SLAB_BYTES / (Math.ceilDiv(Math.max(1, length), stepBytes) * stepBytes));
        Slab slab = Iterables.getFirst(availableSlabsBySlotBytes.get(slotBytes), null);
        if (slab == null) {
            slab = createSlab(slotBytes);
            availableSlabsBySlotBytes.put(slotBytes, slab);
        }
        int slotIndex = slab.usedSlots.nextClearBit(0);
        slab.usedSlots.set(slotIndex);
        slab.usedBytes += slotBytes;
        if (slab.usedBytes + slotBytes > SLAB_BYTES) {
            availableSlabsBySlotBytes.remove(slotBytes, slab);
        }
        return new Slot(slab, (long) slab.index * SLAB_BYTES + (long) slotIndex * slotBytes);
    }

    /** Does nothing if the slot's slab has since changed to another size. */
    synchronized void freeSlot(Slot slot) {
        Slab slab = slot.slab();
        if (slabs.get(slab.index).equals(slab)) {
            slab.usedSlots.clear((int) (slot.offset() % SLAB_BYTES) / slab.slotBytes);
            slab.usedBytes -= slab.slotBytes;
            availableSlabsBySlotBytes.put(slab.slotBytes, slab);
        }
    }

    synchronized long getAllocatedBytes() {
        return (long) slabs.size() * SLAB_BYTES;
    }

    private Slab createSlab(int slotBytes) {
        if (getAllocatedBytes() + SLAB_BYTES <= maxBytes) {
            slabs.add(new Slab(slabs.size(), slotBytes));
            return slabs.getLast();
        }
        Collection<Slab> donors = availableSlabsBySlotBytes.asMap().values().stream()
                .max(Comparator.comparingLong(sameSize -> sameSize.stream()
                        .mapToLong(slab -> SLAB_BYTES - slab.usedBytes)
                        .sum()))
                .orElse(slabs);
        Slab replaced = Collections.min(donors, Comparator.comparingInt(slab -> slab.usedBytes));
        availableSlabsBySlotBytes.remove(replaced.slotBytes, replaced);
        slabs.set(replaced.index, new Slab(replaced.index, slotBytes));
        return slabs.get(replaced.index);
    }
}
