package com.finchpost.protocol.proof;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The uncompressed {@code proof} encoding of docs/formats/protocol.md, which is relative to a bucket's sub-query. */
public final class ProofCodec {
    /** The longest trie path: the partition hash, nine bits per sort-key byte, and the terminator. */
    static final int MAX_DEPTH = 256 + 9 * Limits.MAX_KEY_BYTES + 1;

    /** A query's records and two neighbours per range. Without it, 1 KB of zstd can encode millions of leaves. */
    private static final int MAX_LEAVES = Limits.MAX_QUERY_RECORDS + 2 * Limits.MAX_QUERY_RANGES;

    private static final int EMPTY_BUCKET = 0;
    private static final int BRANCH = 1;
    private static final int PRUNED = 2;
    private static final int HASH_LEAF = 3;
    private static final int VALUE_LEAF = 4;
    private static final int EXPLICIT_PARTITION = 0xFF;

    private final List<Hash> indexedPartitions;

    /** Creates a codec that abbreviates each of the distinct {@code indexedPartitions} to its index. */
    public ProofCodec(List<Hash> indexedPartitions) {
        this.indexedPartitions = indexedPartitions;
    }

    public static ProofCodec forQuery(Query subQuery) {
        List<Hash> partitions = new ArrayList<>(1);
        for (KeyRange range : subQuery.ranges()) {
            if (!partitions.contains(range.partitionHash())) {
                partitions.add(range.partitionHash());
            }
        }
        return new ProofCodec(partitions);
    }

    public byte[] encode(ProofNode proof) {
        return encodeNodes(proof.listNodes());
    }

    /** Encodes consecutive elements of {@link ProofNode#listNodes}. */
    public byte[] encodeNodes(List<ProofNode> nodes) {
        int estimatedBytes = 2 * Hash.BYTES * nodes.size();
        for (ProofNode node : nodes) {
            estimatedBytes +=
                    node instanceof ProofNode.ValueLeaf leaf ? leaf.value().length() : 0;
        }
        ByteWriter writer = new ByteWriter(estimatedBytes);
        nodes.forEach(node -> writeNode(writer, node));
        return writer.toByteArray();
    }

    public ProofNode decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        // One entry per open branch: its left child, once that is complete.
        Deque<Optional<ProofNode>> leftChildren = new ArrayDeque<>();
        int leafCount = 0;
        while (leftChildren.size() <= MAX_DEPTH) {
            int tag = reader.readU8();
            if (tag == BRANCH) {
                leftChildren.push(Optional.empty());
                continue;
            }
            ProofNode node = readItem(reader, tag, leftChildren.size());
            if (node instanceof ProofNode.Leaf && ++leafCount > MAX_LEAVES) {
                throw VerificationException.malformed("proof has more than " + MAX_LEAVES + " leaves");
            }
            while (!leftChildren.isEmpty() && leftChildren.getFirst().isPresent()) {
                node = new ProofNode.Branch(leftChildren.pop().orElseThrow(), node);
            }
            if (leftChildren.poll() == null) {
                reader.expectEnd();
                return node;
            }
            leftChildren.push(Optional.of(node));
        }
        throw VerificationException.malformed("proof is deeper than " + MAX_DEPTH + " branches");
    }

    /** Returns the values in the output of {@link #encodeNodes}. */
    public List<Bytes> decodeValues(byte[] encodedNodes) throws VerificationException {
        ByteReader reader = new ByteReader(encodedNodes);
        List<Bytes> values = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            int tag = reader.readU8();
            if (tag != BRANCH && readItem(reader, tag, 0) instanceof ProofNode.ValueLeaf leaf) {
                values.add(leaf.value());
            }
        }
        return values;
    }

    /** Starts a branch, which the encodings of its two children must follow. */
    public static void writeBranchTag(ByteWriter writer) {
        writer.writeU8(BRANCH);
    }

    /** Writes one node without its children. */
    public void writeNode(ByteWriter writer, ProofNode node) {
        switch (node) {
            case ProofNode.EmptyBucket _ -> writer.writeU8(EMPTY_BUCKET);
            case ProofNode.Branch _ -> writeBranchTag(writer);
            case ProofNode.Pruned pruned -> writer.writeU8(PRUNED).writeHash(pruned.hash());
            case ProofNode.HashLeaf leaf ->
                writeKey(writer.writeU8(HASH_LEAF), leaf.key()).writeHash(leaf.valueHash());
            case ProofNode.ValueLeaf leaf ->
                writeKey(writer.writeU8(VALUE_LEAF), leaf.key()).writeVarintPrefixed(leaf.value());
        }
    }

    private ByteWriter writeKey(ByteWriter writer, RecordKey key) {
        int index = indexedPartitions.indexOf(key.partitionHash());
        return index < 0
                ? key.write(writer.writeU8(EXPLICIT_PARTITION))
                : writer.writeU8(index).writeU8Prefixed(key.sortKey());
    }

    private ProofNode readItem(ByteReader reader, int tag, int depth) throws VerificationException {
        if (tag == EMPTY_BUCKET && depth == 0) {
            return new ProofNode.EmptyBucket();
        }
        return switch (tag) {
            case PRUNED -> new ProofNode.Pruned(reader.readHash());
            case HASH_LEAF -> new ProofNode.HashLeaf(readKey(reader), reader.readHash());
            case VALUE_LEAF ->
                new ProofNode.ValueLeaf(readKey(reader), reader.readVarintPrefixed(Limits.MAX_VALUE_BYTES));
            default -> throw VerificationException.malformed("invalid proof node tag " + tag + " at depth " + depth);
        };
    }

    private RecordKey readKey(ByteReader reader) throws VerificationException {
        int index = reader.readU8();
        if (index < indexedPartitions.size()) {
            return new RecordKey(indexedPartitions.get(index), reader.readU8Prefixed());
        }
        if (index != EXPLICIT_PARTITION) {
            throw VerificationException.malformed("partition index " + index + " is not in the query");
        }
        RecordKey key = RecordKey.read(reader);
        if (indexedPartitions.contains(key.partitionHash())) {
            throw VerificationException.malformed("explicit partition hash " + key.partitionHash() + " has an index");
        }
        return key;
    }
}
