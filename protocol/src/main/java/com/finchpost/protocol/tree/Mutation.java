package com.finchpost.protocol.tree;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;

/** One change to a tree. A list of mutations applies in order, and applying it twice equals applying it once. */
public sealed interface Mutation {
    Hash partitionHash();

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
