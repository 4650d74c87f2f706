package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.store.Durability;
import java.util.List;

/**
 * Selects the durability of a mirror's commits. While an empty store is being seeded, they skip the write-ahead log,
 * whose compression costs more than the table files' (journal/seeding.md). A crash then loses one memtable, which repair
 * fetches again. Deltas skip the log too, because each logged commit would first flush. Not thread-safe.
 */
final class InitialFill {
    /** Half of a full repair response. Smaller patches do not save the cost of a flush. */
    static final int MIN_PATCH_BYTES = 512 * 1024;

    /** Limits how long the deltas of ready shards stay unlogged while repair has no source. */
    static final long PATCH_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private boolean isActive;
    private long unloggedUntilNanos;

    InitialFill(boolean isStoreEmpty, long nowNanos) {
        isActive = isStoreEmpty;
        unloggedUntilNanos = nowNanos;
    }

    void recordPatch(List<Mutation> patch, long nowNanos) {
        long valueBytes = patch.stream()
                .mapToLong(mutation ->
                        mutation instanceof Mutation.Put put ? put.value().length() : 0)
                .sum();
        if (valueBytes >= MIN_PATCH_BYTES) {
            unloggedUntilNanos = nowNanos + PATCH_TIMEOUT_NANOS;
        }
    }

    /** Call once every owned shard is complete. A restore may need any later commit. */
    void finishFill() {
        isActive = false;
    }

    Durability selectDurability(long nowNanos) {
        return isActive && nowNanos - unloggedUntilNanos < 0 ? Durability.UNLOGGED : Durability.BUFFERED;
    }
}
