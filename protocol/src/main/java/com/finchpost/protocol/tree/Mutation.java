package com.finchpost.protocol.tree;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import java.util.List;

/** One change to a tree. A list of mutations applies in order, and applying it twice equals applying it once. */
public sealed interface Mutation {
    Hash partitionHash();

    /** Returns the total size of the partition hashes, sort keys and values. */
    static long countBytes(List<Mutation> mutations) {
        long byteCount = 0;
        for (Mutation mutation : mutations) {
            byteCount += Hash.BYTES
                    + switch (mutation) {
                        case Put put ->
                            put.key().sortKey().length() + put.value().length();
                        case Delete delete -> delete.key().sortKey().length();
                        case DeletePartition _ -> 0;
                    };
        }
        return byteCount;
    }

    record Put(RecordKey key, Bytes value) implements Mutation {
        public Put {
            checkArgument(
                    value.length() <= Limits.MAX_VALUE_BYTES,
                    "value has %s bytes; the limit is %s",
                    value.length(),
                    Limits.MAX_VALUE_BYTES);
        }

        @Override
        public Hash partitionHash() {
            return key.partitionHash();
        }
    }

    record Delete(RecordKey key) implements Mutation {
        @Override
        public Hash partitionHash() {
            return key.partitionHash();
        }
    }

    /** Deletes every record of one partition. */
    record DeletePartition(Hash partitionHash) implements Mutation {}
}
