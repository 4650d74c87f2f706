package com.finchpost.replica.cache;

import com.finchpost.replica.cache.PageFile.LocatedRecord;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the states of keys from a {@link PageFile}. It keeps the newest rebuilt state of the most used keys, so that a
 * key that changes in every version costs one difference per version, and not its whole chain at each read. Thread-safe.
 */
final class ChainReader {
    private static final int STATE_OVERHEAD_BYTES = 512;

    private final PageFile file;
    private final Cache<Long, RecordChain> statesById;

    ChainReader(PageFile file, long maxBytes) {
        this.file = file;
        statesById = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .<Long, RecordChain>weigher(
                        (_, state) -> STATE_OVERHEAD_BYTES + state.entry().body().length)
                .build();
    }

    /** Returns the chain that ends with {@code last}, or null if a record is missing or damaged. Blocks. */
    @Nullable
    RecordChain readChain(@Nullable LocatedRecord last) {
        if (last == null) {
            return null;
        }
        long id = last.record().key().id();
        RecordChain cached = last.record().isDifference() ? statesById.getIfPresent(id) : null;
        List<byte[]> differences = new ArrayList<>();
        LocatedRecord current = last;
        while (current.record().isDifference() && !isStateAt(cached, current)) {
            differences.add(current.record().entry().body());
            current = file.findRecord(current.record().previousLocation(), 1, _ -> true, true);
            if (current == null || differences.size() > RecordChain.MAX_DIFFERENCE_COUNT) {
                return null;
            }
        }
        RecordChain start = cached != null && current.record().isDifference() ? cached : toChain(current);
        if (differences.isEmpty()) {
            return start;
        }
        byte[] body = BlockDifference.applyDifferences(start.entry().body(), differences.reversed());
        if (body == null) {
            return null;
        }
        var chain = new RecordChain(
                start.key(),
                new CacheEntry(last.record().entry().sourceHash(), start.entry().header(), body),
                last.location(),
                start.baseLocation(),
                start.baseBytes(),
                start.differenceCount() + differences.size());
        statesById.asMap().merge(id, chain, (old, added) -> old.location() > added.location() ? old : added);
        return chain;
    }

    /** A state ends with its base's segment, so that nothing erased is read or appended again. */
    private boolean isStateAt(@Nullable RecordChain state, LocatedRecord located) {
        return state != null
                && state.location() == located.location()
                && state.entry().sourceHash().equals(located.record().entry().sourceHash())
                && file.containsLocation(state.baseLocation());
    }

    private static RecordChain toChain(LocatedRecord base) {
        CacheEntry entry = base.record().entry();
        return new RecordChain(base.record().key(), entry, base.location(), base.location(), entry.body().length, 0);
    }
}
