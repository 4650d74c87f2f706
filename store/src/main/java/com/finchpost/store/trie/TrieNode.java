package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Hash;

/** An immutable subtree of a bucket's Patricia trie. Thread-safe. */
public sealed interface TrieNode permits TrieBranch, TrieLeaf {
    Hash hash();

    /** Returns the number of records in this subtree, without loading it. */
    int leafCount();
}
