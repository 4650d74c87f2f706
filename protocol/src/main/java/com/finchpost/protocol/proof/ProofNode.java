package com.finchpost.protocol.proof;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayList;
import java.util.List;

/** A bucket's trie, pruned to some of its leaves. */
public sealed interface ProofNode {
    Hash computeHash();

    /** Returns the leaves and pruned subtrees from left to right. */
    default List<ProofNode> listItems() {
        List<ProofNode> items = new ArrayList<>();
        collectItems(this, items);
        return items;
    }

    private static void collectItems(ProofNode node, List<ProofNode> items) {
        switch (node) {
            case Branch branch -> {
                collectItems(branch.left(), items);
                collectItems(branch.right(), items);
            }
            case Leaf _, Pruned _ -> items.add(node);
            case EmptyBucket _ -> {}
        }
    }

    /** The whole proof of a bucket without records; never a child of a branch. */
    record EmptyBucket() implements ProofNode {
        @Override
        public Hash computeHash() {
            return TreeHashes.EMPTY_BUCKET;
        }
    }

    record Branch(ProofNode left, ProofNode right) implements ProofNode {
        @Override
        public Hash computeHash() {
            return TreeHashes.hashBranch(left.computeHash(), right.computeHash());
        }
    }

    record Pruned(Hash hash) implements ProofNode {
        @Override
        public Hash computeHash() {
            return hash;
        }
    }

    sealed interface Leaf extends ProofNode {
        RecordKey key();

        Hash valueHash();

        @Override
        default Hash computeHash() {
            return TreeHashes.hashLeaf(key(), valueHash());
        }
    }

    /** A leaf without its value: a neighbour that bounds a range. */
    record HashLeaf(RecordKey key, Hash valueHash) implements Leaf {}

    /** A leaf with its value: a record of a result. */
    record ValueLeaf(RecordKey key, Bytes value) implements Leaf {
        @Override
        public Hash valueHash() {
            return TreeHashes.hashValue(value);
        }
    }
}
