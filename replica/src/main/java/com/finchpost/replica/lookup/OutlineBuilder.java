package com.finchpost.replica.lookup;

import static com.finchpost.replica.lookup.BucketOutline.NEIGHBOR_CODEC;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.store.trie.TrieBranch;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieProver;
import com.finchpost.store.trie.TrieSearch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link BucketOutline} from a stored trie. Reads pages, but no values. */
final class OutlineBuilder {
    /** A bucket has about six partitions. With many more, each edit would cause more reads than its outline saves. */
    static final int MAX_PARTITIONS = 32;

    private static final int MAX_NODE_BYTES = 0xFFFF;

    // A rebuild reads every value of its partition, so these limits are about one page of reviews.
    private static final int MAX_REBUILD_VALUES = 20;
    private static final int MAX_REBUILD_BYTES = 48 * 1024;

    private final List<Hash> partitionHashes = new ArrayList<>();

    private final BucketOutline outdated;
    private final List<Hash> outdatedSubtreeHashes = new ArrayList<>();

    private OutlineBuilder(BucketOutline outdated) {
        this.outdated = outdated;
        for (int index = 0; index < outdated.getPartitionCount(); index++) {
            outdatedSubtreeHashes.add(outdated.getSubtreeHash(index));
        }
    }

    /** Copies the unchanged partitions from {@code outdated}, without reading their pages. */
    static BucketOutline buildOutline(TrieNode root, BucketOutline outdated) {
        OutlineBuilder builder = new OutlineBuilder(outdated);
        byte[] nodes = builder.encodeNode(root);
        if (nodes == null) {
            return BucketOutline.OVERSIZED;
        }
        int partitionCount = builder.partitionHashes.size();
        ByteWriter writer = new ByteWriter(1 + partitionCount * Hash.BYTES + nodes.length).writeU8(partitionCount);
        builder.partitionHashes.forEach(writer::writeHash);
        return new BucketOutline(writer.writeBytes(nodes).toByteArray());
    }

    /** Returns null if the outline exceeds a limit. */
    private byte @Nullable [] encodeNode(TrieNode node) {
        int outdatedIndex = outdatedSubtreeHashes.indexOf(node.hash());
        if (outdatedIndex >= 0 && partitionHashes.size() < MAX_PARTITIONS) {
            partitionHashes.add(outdated.getPartitionHash(outdatedIndex));
            return outdated.copyNode(outdatedIndex);
        }
        Hash partitionHash = TrieSearch.getLeaf(node, 0).key().partitionHash();
        int lastRank = node.leafCount() - 1;
        TrieLeaf lastLeaf = TrieSearch.getLeaf(node, lastRank);
        if (!partitionHash.equals(lastLeaf.key().partitionHash())) {
            return encodeBranch((TrieBranch) node);
        }
        partitionHashes.add(partitionHash);
        byte[] firstProof = NEIGHBOR_CODEC.encode(TrieProver.proveNeighbor(node, 0));
        List<ProofNode> lastProof = TrieProver.proveNeighbor(node, lastRank).listNodes();
        byte[] lastPath = NEIGHBOR_CODEC.encodeNodes(lastProof.subList(0, lastProof.size() - 1));
        if (partitionHashes.size() > MAX_PARTITIONS || firstProof.length + lastPath.length > MAX_NODE_BYTES) {
            return null;
        }
        ByteWriter writer = new ByteWriter(512)
                .writeHash(node.hash())
                .writeU16Prefixed(Bytes.wrap(firstProof))
                .writeU16Prefixed(Bytes.wrap(lastPath))
                .writeU8Prefixed(lastLeaf.key().sortKey());
        if (lastLeaf.inlineValue() == null) {
            writer.writeU8(0).writeHash(lastLeaf.valueHash());
        } else {
            writer.writeU8(1).writeU8Prefixed(lastLeaf.inlineValue());
        }
        return writer.writeU8(countRebuildValues(node)).toByteArray();
    }

    /** Returns the outline's {@code value_count} of a partition. */
    private static int countRebuildValues(TrieNode subtree) {
        int valueCount = subtree.leafCount() - 1;
        if (valueCount > MAX_REBUILD_VALUES) {
            return 0;
        }
        int valueBytes = 0;
        for (int rank = 0; rank < valueCount; rank++) {
            TrieLeaf leaf = TrieSearch.getLeaf(subtree, rank);
            valueBytes += leaf.valueLength();
            if (leaf.inlineValue() != null || valueBytes > MAX_REBUILD_BYTES) {
                return 0;
            }
        }
        return valueCount;
    }

    private byte @Nullable [] encodeBranch(TrieBranch branch) {
        int precedingCount = partitionHashes.size();
        byte[] left = encodeNode(branch.getLeft());
        if (left == null || left.length > MAX_NODE_BYTES) {
            return null;
        }
        int leftCount = partitionHashes.size() - precedingCount;
        byte[] right = encodeNode(branch.getRight());
        if (right == null) {
            return null;
        }
        return new ByteWriter(BucketOutline.BRANCH_HEADER_BYTES + left.length + right.length)
                .writeHash(branch.hash())
                .writeU8(leftCount)
                .writeU16Prefixed(Bytes.wrap(left))
                .writeBytes(right)
                .toByteArray();
    }
}
