package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import org.jspecify.annotations.Nullable;

/** One record. A short value is stored in the leaf's page as {@code inlineValue}, which saves a read for a score. */
public record TrieLeaf(
        RecordKey key,
        Hash valueHash,
        int valueLength,
        @Nullable Bytes inlineValue) implements TrieNode {
    static final int MAX_INLINE_VALUE_BYTES = 160;

    public static TrieLeaf of(RecordKey key, Bytes value) {
        return new TrieLeaf(
                key,
                TreeHashes.hashValue(value),
                value.length(),
                value.length() <= MAX_INLINE_VALUE_BYTES ? value : null);
    }

    @Override
    public Hash hash() {
        return TreeHashes.hashLeaf(key, valueHash);
    }

    @Override
    public int leafCount() {
        return 1;
    }
}
