package com.finchpost.protocol.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;

/** At most {@code limit} records of one partition, with sort keys from {@code low} to {@code high} inclusive. */
public record KeyRange(Hash partitionHash, Bytes low, Bytes high, int limit) {
    private static final int BUDGET_BYTES_PER_RECORD = 8192;

    public KeyRange {
        int boundLength = Math.max(low.length(), high.length());
        checkArgument(
                boundLength <= Limits.MAX_KEY_BYTES,
                "range bound has %s bytes; the limit is %s",
                boundLength,
                Limits.MAX_KEY_BYTES);
        checkArgument(low.compareTo(high) <= 0, "range has low above high");
        checkArgument(
                limit >= 1 && limit <= Limits.MAX_QUERY_RECORDS,
                "range limit is %s; expected 1 to %s",
                limit,
                Limits.MAX_QUERY_RECORDS);
    }

    public static KeyRange ofPoint(RecordKey key) {
        return new KeyRange(key.partitionHash(), key.sortKey(), key.sortKey(), 1);
    }

    /** Returns the range of UTF-8 sort keys that start with {@code prefix}. UTF-8 never contains the byte 0xFF. */
    public static KeyRange ofPrefix(Hash partitionHash, String prefix, int limit) {
        Bytes low = Bytes.ofUtf8(prefix);
        return new KeyRange(partitionHash, low, low.appendByte(0xFF), limit);
    }

    /** Returns the next page of this range. */
    public KeyRange withLow(Bytes cursor) {
        checkArgument(cursor.compareTo(low) >= 0, "cursor '%s' is below the start of the range", cursor);
        return new KeyRange(partitionHash, cursor, high, limit);
    }

    public RecordKey getLowKey() {
        return new RecordKey(partitionHash, low);
    }

    public RecordKey getHighKey() {
        return new RecordKey(partitionHash, high);
    }

    /** Returns whether a result with {@code recordCount} records and {@code valueBytes} bytes of values ends there. */
    public boolean isFilledBy(int recordCount, long valueBytes) {
        return recordCount >= limit || valueBytes >= getByteBudget();
    }

    int getByteBudget() {
        return limit * BUDGET_BYTES_PER_RECORD;
    }
}
