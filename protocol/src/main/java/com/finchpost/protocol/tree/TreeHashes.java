package com.finchpost.protocol.tree;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;

/** The domain-separated hashes of docs/formats/protocol.md. */
public final class TreeHashes {
    private static final byte LEAF_PREFIX = 0x00;
    private static final byte BRANCH_PREFIX = 0x01;
    private static final byte TOP_NODE_PREFIX = 0x02;
    private static final byte EMPTY_BUCKET_PREFIX = 0x03;
    private static final byte NONCE_NODE_PREFIX = 0x04;

    public static final Hash EMPTY_BUCKET = Hash.digest(new byte[] {EMPTY_BUCKET_PREFIX});

    private TreeHashes() {}

    public static Hash hashValue(Bytes value) {
        return Hash.digest(value.array());
    }

    public static Hash hashLeaf(RecordKey key, Hash valueHash) {
        ByteWriter writer = new ByteWriter(2 + 2 * Hash.BYTES + key.sortKey().length());
        return key.write(writer.writeU8(LEAF_PREFIX)).writeHash(valueHash).digestBytes();
    }

    public static Hash hashBranch(Hash left, Hash right) {
        return hashPair(BRANCH_PREFIX, left, right);
    }

    public static Hash hashTopNode(Hash left, Hash right) {
        return hashPair(TOP_NODE_PREFIX, left, right);
    }

    public static Hash hashNonceNode(Hash left, Hash right) {
        return hashPair(NONCE_NODE_PREFIX, left, right);
    }

    private static Hash hashPair(byte prefix, Hash left, Hash right) {
        return new ByteWriter(1 + 2 * Hash.BYTES)
                .writeU8(prefix)
                .writeHash(left)
                .writeHash(right)
                .digestBytes();
    }
}
