package com.finchpost.protocol.proof;

import com.finchpost.protocol.codec.Bytes;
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
}
