package com.finchpost.protocol.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Ranges that are answered together at one version. A bucket's sub-query is also a {@code Query}. */
public record Query(List<KeyRange> ranges) {
    public static final int MAX_ENCODED_BYTES =
            2 + Limits.MAX_QUERY_RANGES * (Hash.BYTES + 3 + 2 * Limits.MAX_KEY_BYTES);

    private static final int FORMAT = 1;
    private static final int STRUCTURE_ALLOWANCE_BYTES = 1024 * 1024;

    public Query {
        ranges = List.copyOf(ranges);
        checkArgument(
                !ranges.isEmpty() && ranges.size() <= Limits.MAX_QUERY_RANGES,
                "query has %s ranges; expected 1 to %s",
                ranges.size(),
                Limits.MAX_QUERY_RANGES);
        int recordCount = 0;
        for (KeyRange range : ranges) {
            recordCount += range.limit();
        }
        checkArgument(
                recordCount <= Limits.MAX_QUERY_RECORDS,
                "query asks for %s records; the limit is %s",
                recordCount,
                Limits.MAX_QUERY_RECORDS);
    }

    public static Query of(KeyRange... ranges) {
        return new Query(List.of(ranges));
    }

    public static Query decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("query", FORMAT);
        KeyRange[] ranges = new KeyRange[reader.readU8()];
        try {
            for (int index = 0; index < ranges.length; index++) {
                ranges[index] = new KeyRange(
                        reader.readHash(), reader.readU8Prefixed(), reader.readU8Prefixed(), reader.readU8());
            }
            reader.expectEnd();
            return of(ranges);
        } catch (IllegalArgumentException e) {
            throw VerificationException.malformed("invalid query: " + e.getMessage());
        }
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU8(FORMAT).writeU8(ranges.size());
        for (KeyRange range : ranges) {
            writer.writeHash(range.partitionHash())
                    .writeU8Prefixed(range.low())
                    .writeU8Prefixed(range.high())
                    .writeU8(range.limit());
        }
        return writer.toByteArray();
    }

    /** Returns the sub-query of each queried bucket, by ascending bucket index: the order of an answer's sections. */
    public List<BucketQuery> splitByBucket(int bucketBits) {
        SortedMap<Integer, List<KeyRange>> rangesByBucket = new TreeMap<>();
        for (KeyRange range : ranges) {
            rangesByBucket
                    .computeIfAbsent(range.partitionHash().getBucketIndex(bucketBits), _ -> new ArrayList<>(2))
                    .add(range);
        }
        if (rangesByBucket.size() == 1) {
            return List.of(new BucketQuery(rangesByBucket.firstKey(), this));
        }
        return rangesByBucket.entrySet().stream()
                .map(entry -> new BucketQuery(entry.getKey(), new Query(entry.getValue())))
                .toList();
    }

    /** Returns the size cap of an answer to this query, which applies before and after decompression. */
    public int getMaxAnswerBytes() {
        int total = STRUCTURE_ALLOWANCE_BYTES;
        for (KeyRange range : ranges) {
            total += range.getByteBudget() + Limits.MAX_VALUE_BYTES;
        }
        return total;
    }
}
