package com.finchpost.store;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;

/** One partition's subtree and its values, in memory. See {@link StoreSnapshot#rebuildPartition}. */
public record RebuiltPartition(TrieNode subtree, Map<Hash, Bytes> valuesByHash) {
    public List<Bytes> getValues(List<TrieLeaf> leaves) {
        return Lists.transform(
                leaves, leaf -> requireNonNull(valuesByHash.getOrDefault(leaf.valueHash(), leaf.inlineValue())));
    }
}
