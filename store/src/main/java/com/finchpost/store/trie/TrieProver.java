package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.tree.RecordKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the one minimal proof that docs/formats/protocol.md accepts for a bucket's sub-query. */
public final class TrieProver {
    private final TrieNode root;
    private final NavigableMap<Integer, ProofNode.Leaf> revealedByRank = new TreeMap<>();
    private int nextRank;
    private boolean needsPredecessor;
    private boolean needsSuccessor;

    private TrieProver(TrieNode root) {
        this.root = root;
    }

    /** Calls {@code valueReader} once per range, with the adjacent leaves that form its result. */
    public static ProofNode proveRanges(
            @Nullable TrieNode root, List<KeyRange> ranges, Function<List<TrieLeaf>, List<Bytes>> valueReader) {
        return root == null
                ? new ProofNode.EmptyBucket()
                : proveSubtree(root, ranges, valueReader).root();
    }

    /** Like {@link #proveRanges}, for a subtree that holds every record of the bucket that lies in {@code ranges}. */
    public static SubtreeProof proveSubtree(
            TrieNode subtree, List<KeyRange> ranges, Function<List<TrieLeaf>, List<Bytes>> valueReader) {
        TrieProver prover = new TrieProver(subtree);
        ranges.forEach(range -> prover.revealRange(range, valueReader));
        return new SubtreeProof(prover.buildProof(), prover.needsPredecessor, prover.needsSuccessor);
    }

    /** Returns {@code subtree} pruned to the leaf of {@code rank}, without its value. */
    public static ProofNode proveNeighbor(TrieNode subtree, int rank) {
        TrieProver prover = new TrieProver(subtree);
        prover.revealNeighbor(rank);
        return prover.buildProof();
    }

    private ProofNode buildProof() {
        return TrieFold.foldTrie(
                root, (_, node) -> pruneNode(node), (_, left, right) -> new ProofNode.Branch(left, right));
    }

    private void revealRange(KeyRange range, Function<List<TrieLeaf>, List<Bytes>> valueReader) {
        RecordKey low = range.getLowKey();
        RecordKey high = range.getHighKey();
        int firstRank = TrieSearch.findRank(root, low);
        if (firstRank == root.leafCount()
                || !TrieSearch.getLeaf(root, firstRank).key().equals(low)) {
            revealNeighbor(firstRank - 1);
        }
        List<TrieLeaf> results = new ArrayList<>();
        long valueBytes = 0;
        for (int rank = firstRank; ; rank++) {
            TrieLeaf leaf = rank < root.leafCount() ? TrieSearch.getLeaf(root, rank) : null;
            if (leaf == null || leaf.key().compareTo(high) > 0) {
                revealNeighbor(rank);
                break;
            }
            results.add(leaf);
            valueBytes += leaf.valueLength();
            if (leaf.key().equals(high) || range.isFilledBy(results.size(), valueBytes)) {
                break;
            }
        }
        List<Bytes> values = valueReader.apply(results);
        for (int index = 0; index < results.size(); index++) {
            revealedByRank.put(
                    firstRank + index,
                    new ProofNode.ValueLeaf(results.get(index).key(), values.get(index)));
        }
    }

    private void revealNeighbor(int rank) {
        if (rank < 0) {
            needsPredecessor = true;
        } else if (rank == root.leafCount()) {
            needsSuccessor = true;
        } else {
            TrieLeaf leaf = TrieSearch.getLeaf(root, rank);
            revealedByRank.putIfAbsent(rank, new ProofNode.HashLeaf(leaf.key(), leaf.valueHash()));
        }
    }

    /** Returns null for a branch that has a revealed leaf. Nodes arrive from left to right. */
    private @Nullable ProofNode pruneNode(TrieNode node) {
        Map.Entry<Integer, ProofNode.Leaf> revealed = revealedByRank.ceilingEntry(nextRank);
        if (revealed == null || revealed.getKey() >= nextRank + node.leafCount()) {
            nextRank += node.leafCount();
            return new ProofNode.Pruned(node.hash());
        }
        if (node instanceof TrieBranch) {
            return null;
        }
        nextRank++;
        return revealed.getValue();
    }
}
