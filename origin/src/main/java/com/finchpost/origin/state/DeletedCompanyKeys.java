package com.finchpost.origin.state;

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
 * bytes of heap until the commit. Each company has a main row; a large deletion adds a row per first byte of the digests.
 */
final class DeletedCompanyKeys {
    private static final byte[] PREFIX = "removed-company-keys/".getBytes(UTF_8);
    private static final int MAX_MAIN_ROW_ADDITIONS = 4096;

    private DeletedCompanyKeys() {}

    /** Sorts {@code digests} in place, and adds them to those of earlier deletions of {@code company}. */
    static void recordDigests(WriteTransaction store, Hash company, long[] digests) {
        boolean isLarge = digests.length > MAX_MAIN_ROW_ADDITIONS;
        mergeRow(store, encodeMainKey(company), isLarge ? LongStream.empty() : Arrays.stream(digests));
        Arrays.sort(digests);
        for (int start = 0, end = 1; isLarge && end <= digests.length; end++) {
            if (end == digests.length || getFirstByte(digests[end]) != getFirstByte(digests[start])) {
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
                        .anyMatch(digest -> LongStream.concat(
                                        decodeRow(mainRow),
                                        decodeRow(store.getMetadata(encodeRangeKey(company, digest))))
                                .anyMatch(stored -> stored == digest));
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
        LongBuffer digests =
                ByteBuffer.wrap((row == null ? Bytes.EMPTY : row).array()).asLongBuffer();
        return IntStream.range(0, digests.limit()).mapToLong(digests::get);
    }

    private static int getFirstByte(long digest) {
        return (int) (digest >>> (Long.SIZE - Byte.SIZE));
    }

    private static Bytes encodeMainKey(Hash company) {
        return Bytes.wrap(new ByteWriter().writeBytes(PREFIX).writeHash(company).toByteArray());
    }

    private static Bytes encodeRangeKey(Hash company, long digest) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(encodeMainKey(company).array())
                .writeU8(getFirstByte(digest))
                .toByteArray());
    }
}
