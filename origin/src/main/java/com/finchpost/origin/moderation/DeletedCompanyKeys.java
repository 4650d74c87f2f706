package com.finchpost.origin.moderation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the keys that deleted companies had, as sorted arrays in the metadata. A row per key would take over 500
 * bytes of heap until the commit. Each company has a main row; a deletion that would overflow it adds a row per range of digests.
 */
public final class DeletedCompanyKeys {
    static final byte[] PREFIX = "removed-company-keys/".getBytes(UTF_8);

    private static final int MAX_MAIN_ROW_DIGEST_COUNT = 4096;

    /** A lookup copies a whole row. This yields 16 kB for {@link DeletionLimits#MAX_JOURNALED_KEY_COUNT} keys. */
    private static final int RANGE_BITS = 10;

    private DeletedCompanyKeys() {}

    /** Sorts {@code digests} in place, and adds them to those of earlier deletions of {@code company}. */
    public static void recordDigests(WriteTransaction store, Hash company, long[] digests) {
        boolean isLarge =
                wrapRow(store.getMetadata(encodeMainKey(company))).limit() + digests.length > MAX_MAIN_ROW_DIGEST_COUNT;
        mergeRow(store, encodeMainKey(company), isLarge ? LongStream.empty() : Arrays.stream(digests));
        Arrays.sort(digests);
        for (int start = 0, end = 1; isLarge && end <= digests.length; end++) {
            if (end == digests.length || getRangeIndex(digests[end]) != getRangeIndex(digests[start])) {
                mergeRow(store, encodeRangeKey(company, digests[start]), Arrays.stream(digests, start, end));
                start = end;
            }
        }
    }

    static boolean containsAny(StoreReader store, Hash company, List<Bytes> digests) {
        Bytes mainRow = store.getMetadata(encodeMainKey(company));
        return mainRow != null
                && digests.stream()
                        .mapToLong(digest -> Longs.fromByteArray(digest.array()))
                        .anyMatch(digest -> containsDigest(mainRow, digest)
                                || containsDigest(store.getMetadata(encodeRangeKey(company, digest)), digest));
    }

    /** A binary search in place; {@link Arrays#binarySearch} would need a copy of {@code row}. */
    private static boolean containsDigest(@Nullable Bytes row, long digest) {
        LongBuffer digests = wrapRow(row);
        int low = 0;
        for (int high = digests.limit(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (digests.get(middle) < digest) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < digests.limit() && digests.get(low) == digest;
    }

    private static void mergeRow(WriteTransaction store, Bytes key, LongStream additions) {
        long[] digests = LongStream.concat(decodeRow(store.getMetadata(key)), additions)
                .sorted()
                .distinct()
                .toArray();
        ByteBuffer row = ByteBuffer.allocate(digests.length * Long.BYTES);
        row.asLongBuffer().put(digests);
        store.putMetadata(key, Bytes.wrap(row.array()));
    }

    private static LongStream decodeRow(@Nullable Bytes row) {
        LongBuffer digests = wrapRow(row);
        return IntStream.range(0, digests.limit()).mapToLong(digests::get);
    }

    private static LongBuffer wrapRow(@Nullable Bytes row) {
        return ByteBuffer.wrap((row == null ? Bytes.EMPTY : row).array()).asLongBuffer();
    }

    private static int getRangeIndex(long digest) {
        return (int) (digest >>> (Long.SIZE - RANGE_BITS));
    }

    private static Bytes encodeMainKey(Hash company) {
        return Bytes.wrap(new ByteWriter().writeBytes(PREFIX).writeHash(company).toByteArray());
    }

    private static Bytes encodeRangeKey(Hash company, long digest) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(encodeMainKey(company).array())
                .writeU16(getRangeIndex(digest))
                .toByteArray());
    }
}
