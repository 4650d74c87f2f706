package com.finchpost.origin.state;

import com.finchpost.protocol.codec.Bytes;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Bloom filters of the transaction ids in the latest versions, which a store snapshot may lack. Not thread-safe. */
final class RecentIdFilter {
    /** All bits of an id are in one word. Guava's filter takes a cache miss per bit, and so cost more than it saved. */
    private static final int BITS_PER_ID = 6;

    private static final int IDS_PER_WORD = 2;
    private static final int BIT_INDEX_BITS = 6;

    private final int idsPerFilter;
    private Filter newer;
    private Filter older;
    private int newerIdCount;

    /** Has the ids of the versions from {@code firstVersion} up to those of the next filter. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Filter(long firstVersion, long[] words) {
        void addHash(long hash) {
            words[getWordIndex(hash)] |= createMask(hash);
        }

        boolean mightContain(long hash) {
            return (~words[getWordIndex(hash)] & createMask(hash)) == 0;
        }

        private int getWordIndex(long hash) {
            return (int) (hash >>> (BITS_PER_ID * BIT_INDEX_BITS)) % words.length;
        }

        private static long createMask(long hash) {
            long mask = 0;
            for (int index = 0; index < BITS_PER_ID; index++) {
                mask |= 1L << (hash >>> (index * BIT_INDEX_BITS));
            }
            return mask;
        }
    }

    /** Creates a filter that covers at least the latest {@code idsPerFilter} ids after {@code version}. */
    RecentIdFilter(long version, int idsPerFilter) {
        this.idsPerFilter = idsPerFilter;
        older = createFilter(version + 1);
        newer = createFilter(version + 1);
    }

    /** Must be called for every version, in order. */
    void addVersion(long version, Collection<Bytes> ids) {
        if (newerIdCount >= idsPerFilter) {
            older = newer;
            newer = createFilter(version);
            newerIdCount = 0;
        }
        ids.forEach(id -> newer.addHash(hashId(id)));
        newerIdCount += ids.size();
    }

    /** Returns {@code ids} without those that are certainly in no version after {@code version}. */
    List<Bytes> selectIdsPossiblyUsedAfter(long version, List<Bytes> ids) {
        if (version + 1 < older.firstVersion()) {
            return ids;
        }
        // Hashing first lets the cache misses of the second loop overlap.
        long[] hashes = ids.stream().mapToLong(RecentIdFilter::hashId).toArray();
        List<Bytes> selected = new ArrayList<>();
        for (int index = 0; index < hashes.length; index++) {
            if (newer.mightContain(hashes[index]) || older.mightContain(hashes[index])) {
                selected.add(ids.get(index));
            }
        }
        return selected;
    }

    private static long hashId(Bytes id) {
        return Hashing.farmHashFingerprint64().hashBytes(id.array()).asLong();
    }

    private Filter createFilter(long firstVersion) {
        return new Filter(firstVersion, new long[idsPerFilter / IDS_PER_WORD]);
    }
}
