package com.finchpost.protocol.proof;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** A bucket's trie, pruned to some of its leaves. */
public sealed interface ProofNode {
    Hash computeHash();

    /** Returns every node in pre-order. Nothing recurses over a proof: the deepest legal one overflows a stack. */
    default List<ProofNode> listNodes() {
        List<ProofNode> nodes = new ArrayList<>(64);
        Deque<ProofNode> pending = new ArrayDeque<>();
        for (ProofNode node = this; node != null; node = pending.poll()) {
            nodes.add(node);
            if (node instanceof Branch branch) {
                pending.push(branch.right());
                pending.push(branch.left());
            }
        }
        return nodes;
    }

    /** Returns the leaves and pruned subtrees from left to right. */
    default List<ProofNode> listItems() {
        List<ProofNode> items = listNodes();
        items.removeIf(node -> node instanceof Branch || node instanceof EmptyBucket);
        return items;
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
            Deque<Hash> hashes = new ArrayDeque<>();
            for (ProofNode node : listNodes().reversed()) {
                hashes.push(
                        node instanceof Branch
                                ? TreeHashes.hashBranch(hashes.pop(), hashes.pop())
                                : node.computeHash());
            }
            return hashes.pop();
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
