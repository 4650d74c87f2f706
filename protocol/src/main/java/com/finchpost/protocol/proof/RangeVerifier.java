package com.finchpost.protocol.proof;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.tree.RecordKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Checks that a bucket's proof shows each range completely, and shows nothing else. The results are authentic only if
 * the caller also checks the proof's hash.
 */
final class RangeVerifier {
    private final List<ProofNode> items;
    private final BitSet resultIndexes = new BitSet();
    private final BitSet neighborIndexes = new BitSet();

    private RangeVerifier(ProofNode proof) {
        items = proof.listItems();
    }

    /** Returns one result per range of {@code subQuery}. */
    static List<RangeResult> verifyRanges(ProofNode proof, Query subQuery) throws VerificationException {
        for (ProofNode node : proof.listNodes()) {
            if (node instanceof ProofNode.Branch(ProofNode.Pruned _, ProofNode.Pruned _)) {
                throw VerificationException.badProof("a branch has two pruned children");
            }
        }
        RangeVerifier verifier = new RangeVerifier(proof);
        List<RangeResult> results = new ArrayList<>();
        for (KeyRange range : subQuery.ranges()) {
            results.add(verifier.readRange(range));
        }
        verifier.checkLeaves();
        return results;
    }

    private RangeResult readRange(KeyRange range) throws VerificationException {
        RecordKey low = range.getLowKey();
        RecordKey high = range.getHighKey();
        List<ProofNode.ValueLeaf> records = new ArrayList<>();
        long valueBytes = 0;
        for (int index = findStartIndex(low); index < items.size(); index++) {
            if (!(items.get(index) instanceof ProofNode.Leaf leaf)) {
                throw VerificationException.badProof("a pruned subtree may hide records of the range");
            }
            if (leaf.key().compareTo(low) < 0) {
                neighborIndexes.set(index);
                continue;
            }
            if (leaf.key().compareTo(high) > 0) {
                neighborIndexes.set(index);
                break;
            }
            if (!(leaf instanceof ProofNode.ValueLeaf valueLeaf)) {
                throw VerificationException.badProof("a record in the range has no value");
            }
            resultIndexes.set(index);
            records.add(valueLeaf);
            valueBytes += valueLeaf.value().length();
            if (leaf.key().equals(high)) {
                break;
            }
            if (range.isFilledBy(records.size(), valueBytes)) {
                return new RangeResult(
                        records, RangeResult.computeCursor(leaf.key().sortKey()));
            }
        }
        return new RangeResult(records, null);
    }

    private int findStartIndex(RecordKey low) {
        int index = items.size() - 1;
        while (index > 0
                && !(items.get(index) instanceof ProofNode.Leaf leaf
                        && leaf.key().compareTo(low) <= 0)) {
            index--;
        }
        return Math.max(index, 0);
    }

    private void checkLeaves() throws VerificationException {
        RecordKey previousKey = null;
        for (int index = 0; index < items.size(); index++) {
            if (items.get(index) instanceof ProofNode.Leaf leaf) {
                if (previousKey != null && previousKey.compareTo(leaf.key()) >= 0) {
                    throw VerificationException.badProof("leaf keys do not ascend at item " + index);
                }
                if (!(leaf instanceof ProofNode.ValueLeaf ? resultIndexes : neighborIndexes).get(index)) {
                    throw VerificationException.badProof("item " + index + " is a leaf that the query does not need");
                }
                previousKey = leaf.key();
            }
        }
    }
}
