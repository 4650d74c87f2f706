package com.finchpost.replica.lookup;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.store.trie.TrieBranch;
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
    private static final ProofCodec NEIGHBOR_CODEC = new ProofCodec(List.of());

    private final List<Hash> partitionHashes = new ArrayList<>();

    private OutlineBuilder() {}

    static BucketOutline buildOutline(TrieNode root) {
        OutlineBuilder builder = new OutlineBuilder();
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
        Hash partitionHash = TrieSearch.getLeaf(node, 0).key().partitionHash();
        int lastRank = node.leafCount() - 1;
        if (!partitionHash.equals(TrieSearch.getLeaf(node, lastRank).key().partitionHash())) {
            return encodeBranch((TrieBranch) node);
        }
        partitionHashes.add(partitionHash);
        byte[] first = NEIGHBOR_CODEC.encode(TrieProver.proveNeighbor(node, 0));
        byte[] last = NEIGHBOR_CODEC.encode(TrieProver.proveNeighbor(node, lastRank));
        int length = Hash.BYTES + 2 * Short.BYTES + first.length + last.length;
        if (partitionHashes.size() > MAX_PARTITIONS || length > MAX_NODE_BYTES) {
            return null;
        }
        return new ByteWriter(length)
                .writeHash(node.hash())
                .writeU16Prefixed(Bytes.wrap(first))
                .writeU16Prefixed(Bytes.wrap(last))
                .toByteArray();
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
