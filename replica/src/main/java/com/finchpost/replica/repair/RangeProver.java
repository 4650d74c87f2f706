package com.finchpost.replica.repair;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieBranch;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;

/**
 * Writes a bucket's trie pruned to a key interval and its two neighbours. A subtree that the requester already has
 * becomes a reference. After the record that fills the response, the rest is pruned.
 */
final class RangeProver {
    private final ByteWriter writer;
    private final StoreReader snapshot;
    private final RangeRequest request;
    private final Fingerprinter fingerprinter;
    private final int startRank;
    private final int endRank;
    private int nextSubtreeIndex;
    private boolean responseFull;

    private RangeProver(
            ByteWriter writer, StoreReader snapshot, RangeRequest request, Fingerprinter fingerprinter, TrieNode root) {
        this.writer = writer;
        this.snapshot = snapshot;
        this.request = request;
        this.fingerprinter = fingerprinter;
        startRank = request.interval().findStartRank(root);
        endRank = request.interval().findEndRank(root);
    }

    static void writeProof(ByteWriter writer, StoreReader snapshot, RangeRequest request, Fingerprinter fingerprinter) {
        TrieNode root = snapshot.getTrie(request.tree(), request.bucketIndex());
        if (root == null) {
            writer.writeU8(RangeProof.EMPTY_BUCKET);
        } else {
            new RangeProver(writer, snapshot, request, fingerprinter, root).writeTrie(root);
        }
    }

    private void writeTrie(TrieNode root) {
        Subtrees.visitNodes(root, this::writeNode);
    }

    /** Returns whether the children of {@code node} follow. */
    private boolean writeNode(TrieNode node, int firstRank) {
        int lastRank = firstRank + node.leafCount() - 1;
        if (responseFull || lastRank < startRank - 1 || firstRank > endRank) {
            writer.writeU8(RangeProof.PRUNED).writeHash(node.hash());
            return false;
        }
        boolean inInterval = firstRank >= startRank && lastRank < endRank;
        if (inInterval && tryWriteReference(node)) {
            return false;
        }
        switch (node) {
            case TrieBranch _ -> writer.writeU8(RangeProof.BRANCH);
            case TrieLeaf leaf
            when inInterval -> {
                leaf.key()
                        .write(writer.writeU8(RangeProof.RECORD))
                        .writeVarintPrefixed(snapshot.readValue(request.tree(), leaf));
                responseFull = writer.size() >= RangeProof.TARGET_RESPONSE_BYTES;
            }
            case TrieLeaf leaf ->
                leaf.key().write(writer.writeU8(RangeProof.NEIGHBOR)).writeHash(leaf.valueHash());
        }
        return node instanceof TrieBranch;
    }

    private boolean tryWriteReference(TrieNode node) {
        if (nextSubtreeIndex == request.subtreeCount()) {
            return false;
        }
        int subtreeIndex = request.subtreeIndexes().getOrDefault(fingerprinter.computeFingerprint(node.hash()), -1);
        if (subtreeIndex < nextSubtreeIndex) {
            return false;
        }
        writer.writeU8(RangeProof.REFERENCE).writeVarint(subtreeIndex - nextSubtreeIndex);
        nextSubtreeIndex = subtreeIndex + 1;
        return true;
    }
}
