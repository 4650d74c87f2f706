package com.finchpost.protocol.proof;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The records of one range, in key order. {@code cursor} is the next page's low bound, or null after the last page. */
public record RangeResult(
        List<ProofNode.ValueLeaf> records, @Nullable Bytes cursor) {
    public RangeResult {
        records = List.copyOf(records);
    }

    /** Returns the value of a point lookup, or empty for a proven absence. */
    public Optional<Bytes> findFirstValue() {
        return records.stream().findFirst().map(ProofNode.ValueLeaf::value);
    }

    /** Returns the smallest legal sort key above {@code sortKey}, which must not be the largest one. */
    public static Bytes computeCursor(Bytes sortKey) {
        if (sortKey.length() < Limits.MAX_KEY_BYTES) {
            return sortKey.appendByte(0);
        }
        int length = sortKey.length();
        while (sortKey.array()[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] successor = Arrays.copyOf(sortKey.array(), length);
        successor[length - 1]++;
        return Bytes.wrap(successor);
    }
}
