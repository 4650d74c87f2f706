package com.finchpost.replica.cache;

import com.finchpost.replica.cache.PageFile.LocatedRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a key after a whole record, its base, and the differences up to {@code location}.
 *
 * @param entry has an uncompressed block if there are differences
 */
public record RecordChain(
        CacheKey key, CacheEntry entry, long location, long baseLocation, int baseBytes, int differenceCount) {
    static final int MAX_DIFFERENCE_COUNT = 32;

    /** Returns the chain that ends with {@code last}, or null if a record is missing or damaged. Blocks. */
    static @Nullable RecordChain readChain(PageFile file, @Nullable LocatedRecord last) {
        List<byte[]> differences = new ArrayList<>();
        LocatedRecord base = last;
        while (base != null && base.record().isDifference() && differences.size() < MAX_DIFFERENCE_COUNT) {
            differences.add(base.record().entry().body());
            base = file.findRecord(base.record().previousLocation(), 1, _ -> true, true);
        }
        if (last == null || base == null || base.record().isDifference()) {
            return null;
        }
        CacheEntry baseEntry = base.record().entry();
        byte[] body = differences.isEmpty()
                ? baseEntry.body()
                : BlockDifference.applyDifferences(baseEntry.body(), differences.reversed());
        if (body == null) {
            return null;
        }
        var entry = new CacheEntry(last.record().entry().sourceHash(), baseEntry.header(), body);
        return new RecordChain(
                base.record().key(),
                entry,
                last.location(),
                base.location(),
                baseEntry.body().length,
                differences.size());
    }
}
