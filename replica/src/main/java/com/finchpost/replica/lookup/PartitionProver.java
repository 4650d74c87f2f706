package com.finchpost.replica.lookup;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.BlockFragment;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.ProofNode.ValueLeaf;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.store.trie.SubtreeProof;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieProver;
import com.google.common.base.Predicate;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link PartitionProof}. It first builds the proof with each value's hash as a placeholder, which shows whether
 * an outdated proof's fragment is still valid. Then no value is read or compressed, as after an edit to a score.
 * Otherwise that fragment supplies the unchanged values, so a new review costs one read.
 */
final class PartitionProver {
    /** A longer suffix is worth compressing with the fragment. */
    private static final int MAX_SUFFIX_NODES = 24;

    private final List<List<TrieLeaf>> rangeResults = new ArrayList<>();
    private final Map<Hash, Bytes> valuesByHash = new HashMap<>();

    private PartitionProver() {}

    static PartitionProof provePartition(
            Function<List<TrieLeaf>, List<Bytes>> valueReader,
            TrieNode subtree,
            Query query,
            @Nullable PartitionProof outdated) {
        PartitionProver prover = new PartitionProver();
        SubtreeProof proof = TrieProver.proveSubtree(subtree, query.ranges(), prover::createPlaceholders);
        List<ProofNode> nodes = proof.root().listNodes();
        List<ProofNode> fragmentNodes = nodes.subList(0, prover.findSuffixStart(nodes));
        ProofCodec codec = ProofCodec.forQuery(query);
        Hash fragmentHash = Hash.digest(codec.encodeNodes(fragmentNodes));
        BlockFragment fragment;
        if (outdated != null && outdated.fragmentHash().equals(fragmentHash)) {
            fragment = outdated.fragment();
        } else {
            if (outdated != null) {
                prover.reuseValues(outdated.fragment(), codec);
            }
            prover.readValues(valueReader);
            fragment = BlockFragment.compress(codec.encodeNodes(prover.replacePlaceholders(fragmentNodes)));
        }
        byte[] suffix =
                codec.encodeNodes(prover.replacePlaceholders(nodes.subList(fragmentNodes.size(), nodes.size())));
        return new PartitionProof(fragmentHash, fragment, proof.needsPredecessor(), proof.needsSuccessor(), suffix);
    }

    private List<Bytes> createPlaceholders(List<TrieLeaf> leaves) {
        rangeResults.add(leaves);
        for (TrieLeaf leaf : leaves) {
            if (leaf.inlineValue() != null) {
                valuesByHash.put(leaf.valueHash(), leaf.inlineValue());
            }
        }
        return Lists.transform(leaves, leaf -> Bytes.wrap(leaf.valueHash().toByteArray()));
    }

    private int findSuffixStart(List<ProofNode> nodes) {
        for (int start = nodes.size(); start > Math.max(0, nodes.size() - MAX_SUFFIX_NODES); start--) {
            if (nodes.get(start - 1) instanceof ValueLeaf leaf && findValue(leaf) == null) {
                return start;
            }
        }
        return nodes.size();
    }

    private void reuseValues(BlockFragment outdated, ProofCodec codec) {
        try {
            codec.decodeValues(outdated.decompress())
                    .forEach(value -> valuesByHash.put(TreeHashes.hashValue(value), value));
        } catch (VerificationException e) {
            throw new IllegalStateException("cached fragment is malformed", e);
        }
    }

    /** Reads each range's result from its first missing value to its last. */
    private void readValues(Function<List<TrieLeaf>, List<Bytes>> valueReader) {
        Predicate<TrieLeaf> isMissing = leaf -> !valuesByHash.containsKey(leaf.valueHash());
        for (List<TrieLeaf> result : rangeResults) {
            int start = Iterables.indexOf(result, isMissing);
            if (start < 0) {
                continue;
            }
            List<TrieLeaf> leaves =
                    result.subList(start, result.size() - Iterables.indexOf(result.reversed(), isMissing));
            List<Bytes> values = valueReader.apply(leaves);
            for (int index = 0; index < leaves.size(); index++) {
                valuesByHash.put(leaves.get(index).valueHash(), values.get(index));
            }
        }
    }

    private List<ProofNode> replacePlaceholders(List<ProofNode> nodes) {
        nodes.replaceAll(node ->
                node instanceof ValueLeaf leaf ? new ValueLeaf(leaf.key(), requireNonNull(findValue(leaf))) : node);
        return nodes;
    }

    private @Nullable Bytes findValue(ValueLeaf placeholder) {
        return valuesByHash.get(Hash.read(placeholder.value().array(), 0));
    }
}
