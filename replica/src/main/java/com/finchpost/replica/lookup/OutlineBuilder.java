package com.finchpost.replica.lookup;

import static com.finchpost.replica.lookup.BucketOutline.NEIGHBOR_CODEC;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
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

    /** The partitions whose hashes share this many bits are a slice. At 600M records, it has about four. */
    static final int SLICE_BITS = 24;

    private static final int MAX_NODE_BYTES = 0xFFFF;

    // A rebuild reads every value of its partition, so these limits are about one page of reviews.
    private static final int MAX_REBUILD_VALUES = 20;
    private static final int MAX_REBUILD_BYTES = 48 * 1024;

    private final List<Hash> partitionHashes = new ArrayList<>();

    private final BucketOutline outdated;
    private final List<Hash> outdatedSubtreeHashes = new ArrayList<>();

    // The partitions without a leaf of a rank in this closed range are pruned.
    private final int minRank;
    private final int maxRank;

    private OutlineBuilder(BucketOutline outdated, int minRank, int maxRank) {
        this.minRank = minRank;
        this.maxRank = maxRank;
        this.outdated = outdated;
        for (int index = 0; index < outdated.getPartitionCount(); index++) {
            outdatedSubtreeHashes.add(
                    BucketOutline.isPrunedHash(outdated.getPartitionHash(index))
                            ? TreeHashes.EMPTY_BUCKET
                            : outdated.getSubtreeHash(index));
        }
    }

    /** Copies the unchanged partitions from {@code outdated}, without reading their pages. */
    static BucketOutline buildOutline(TrieNode root, BucketOutline outdated) {
        return new OutlineBuilder(outdated, 0, root.leafCount() - 1).encodeOutline(root);
    }

    /** Builds an outline that answers only for the slice of {@code partitionHash}: it has that and one neighbour per side. */
    static BucketOutline buildSliceOutline(TrieNode root, Hash partitionHash, BucketOutline outdated) {
        long lowBits = -1L >>> SLICE_BITS;
        var first = new RecordKey(new Hash(partitionHash.word0() & ~lowBits, 0, 0, 0), Bytes.EMPTY);
        var last = new RecordKey(new Hash(partitionHash.word0() | lowBits, -1, -1, -1), Bytes.EMPTY);
        return new OutlineBuilder(outdated, TrieSearch.findRank(root, first) - 1, TrieSearch.findRank(root, last))
                .encodeOutline(root);
    }

    private BucketOutline encodeOutline(TrieNode root) {
        byte[] nodes = encodeNode(root, 0);
        if (nodes == null) {
            return BucketOutline.OVERSIZED;
        }
        int partitionCount = partitionHashes.size();
        ByteWriter writer = new ByteWriter(1 + partitionCount * Hash.BYTES + nodes.length).writeU8(partitionCount);
        partitionHashes.forEach(writer::writeHash);
        return new BucketOutline(writer.writeBytes(nodes).toByteArray());
    }

    /** Returns null if the outline exceeds a limit. */
    private byte @Nullable [] encodeNode(TrieNode node, int firstRank) {
        if (firstRank > maxRank || firstRank + node.leafCount() <= minRank) {
            partitionHashes.add(firstRank > maxRank ? BucketOutline.PRUNED_AFTER : BucketOutline.PRUNED_BEFORE);
            return partitionHashes.size() > MAX_PARTITIONS ? null : node.hash().toByteArray();
        }
        int outdatedIndex = outdatedSubtreeHashes.indexOf(node.hash());
        if (outdatedIndex >= 0 && partitionHashes.size() < MAX_PARTITIONS) {
            partitionHashes.add(outdated.getPartitionHash(outdatedIndex));
            return outdated.copyNode(outdatedIndex);
        }
        Hash partitionHash = TrieSearch.getLeaf(node, 0).key().partitionHash();
        int lastRank = node.leafCount() - 1;
        TrieLeaf lastLeaf = TrieSearch.getLeaf(node, lastRank);
        if (!partitionHash.equals(lastLeaf.key().partitionHash())) {
            return encodeBranch((TrieBranch) node, firstRank);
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

    private byte @Nullable [] encodeBranch(TrieBranch branch, int firstRank) {
        int precedingCount = partitionHashes.size();
        byte[] left = encodeNode(branch.getLeft(), firstRank);
        if (left == null || left.length > MAX_NODE_BYTES) {
            return null;
        }
        int leftCount = partitionHashes.size() - precedingCount;
        byte[] right =
                encodeNode(branch.getRight(), firstRank + branch.getLeft().leafCount());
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
