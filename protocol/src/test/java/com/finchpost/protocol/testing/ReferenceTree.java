package com.finchpost.protocol.testing;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.AnswerEncoder;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TopTreeView;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A slow, obviously correct tree and prover over a sorted map: the model that stores and verifiers are tested against. */
public final class ReferenceTree implements TopTreeView {
    private final int bucketBits;
    private final NavigableMap<RecordKey, Bytes> records;
    private final Map<Integer, List<RecordKey>> keysByBucket;
    private final Hash[] nodeHashes;

    public ReferenceTree(int bucketBits, Map<RecordKey, Bytes> records) {
        this.bucketBits = bucketBits;
        this.records = new TreeMap<>(records);
        keysByBucket = this.records.keySet().stream()
                .collect(Collectors.groupingBy(key -> key.partitionHash().getBucketIndex(bucketBits)));
        int bucketCount = 1 << bucketBits;
        nodeHashes = new Hash[2 * bucketCount];
        for (int node = nodeHashes.length - 1; node > 0; node--) {
            nodeHashes[node] = node >= bucketCount
                    ? buildBucket(node - bucketCount).computeHash()
                    : TreeHashes.hashTopNode(nodeHashes[2 * node], nodeHashes[2 * node + 1]);
        }
    }

    /** Applies {@code mutation} to a model. */
    public static void applyMutation(Map<RecordKey, Bytes> records, Mutation mutation) {
        switch (mutation) {
            case Mutation.Put put -> records.put(put.key(), put.value());
            case Mutation.Delete delete -> records.remove(delete.key());
            case Mutation.DeletePartition delete ->
                records.keySet().removeIf(key -> key.partitionHash().equals(delete.partitionHash()));
        }
    }

    public int getBucketBits() {
        return bucketBits;
    }

    public Hash getRoot() {
        return getNodeHash(0, 0);
    }

    @Override
    public Hash getNodeHash(int depth, int index) {
        return nodeHashes[(1 << depth) + index];
    }

    /** Returns a bucket's whole trie, with every value. */
    public ProofNode buildBucket(int bucketIndex) {
        List<RecordKey> keys = keysByBucket.get(bucketIndex);
        return keys == null ? new ProofNode.EmptyBucket() : buildTrie(keys);
    }

    /** Evaluates {@code range} on the sorted map, without any tree. */
    public List<ProofNode.ValueLeaf> evaluateRange(KeyRange range) {
        List<ProofNode.ValueLeaf> result = new ArrayList<>();
        for (var entry : records.subMap(range.getLowKey(), true, range.getHighKey(), true)
                .entrySet()) {
            if (isFull(range, result)) {
                break;
            }
            result.add(new ProofNode.ValueLeaf(entry.getKey(), entry.getValue()));
        }
        return result;
    }

    public ProofNode proveBucket(BucketQuery bucket) {
        Set<RecordKey> results = new HashSet<>();
        Set<RecordKey> neighbors = new HashSet<>();
        for (KeyRange range : bucket.query().ranges()) {
            List<ProofNode.ValueLeaf> result = evaluateRange(range);
            result.forEach(leaf -> results.add(leaf.key()));
            neighbors.add(records.floorKey(range.getLowKey()));
            if (!isFull(range, result)) {
                neighbors.add(records.ceilingKey(range.getHighKey()));
            }
        }
        return pruneTrie(buildBucket(bucket.bucketIndex()), results, neighbors);
    }

    public byte[] encodeAnswer(SignedRoot root, TreeId tree, Query query) {
        return encodeAnswer(root, tree, query, bucket -> BucketSection.encode(proveBucket(bucket), bucket.query()));
    }

    public byte[] encodeAnswer(
            SignedRoot root, TreeId tree, Query query, Function<BucketQuery, byte[]> sectionEncoder) {
        List<BucketQuery> buckets = query.splitByBucket(bucketBits);
        return AnswerEncoder.encode(
                root, tree, this, buckets, buckets.stream().map(sectionEncoder).toList());
    }

    /** Keeps the values of {@code results} and the keys of {@code neighbors}, and prunes everything else. */
    public static ProofNode pruneTrie(ProofNode node, Set<RecordKey> results, Set<RecordKey> neighbors) {
        if (node instanceof ProofNode.Branch branch) {
            ProofNode left = pruneTrie(branch.left(), results, neighbors);
            ProofNode right = pruneTrie(branch.right(), results, neighbors);
            ProofNode pruned = new ProofNode.Branch(left, right);
            return left instanceof ProofNode.Pruned && right instanceof ProofNode.Pruned
                    ? new ProofNode.Pruned(pruned.computeHash())
                    : pruned;
        }
        if (node instanceof ProofNode.Leaf leaf && !results.contains(leaf.key())) {
            return neighbors.contains(leaf.key())
                    ? new ProofNode.HashLeaf(leaf.key(), leaf.valueHash())
                    : new ProofNode.Pruned(leaf.computeHash());
        }
        return node;
    }

    private static boolean isFull(KeyRange range, List<ProofNode.ValueLeaf> result) {
        return result.size() == range.limit()
                || result.stream().mapToInt(leaf -> leaf.value().length()).sum() >= range.limit() * 8192;
    }

    private ProofNode buildTrie(List<RecordKey> keys) {
        if (keys.size() == 1) {
            return new ProofNode.ValueLeaf(keys.getFirst(), records.get(keys.getFirst()));
        }
        int bitIndex = 0;
        while (getPathBit(keys.getFirst(), bitIndex) == getPathBit(keys.getLast(), bitIndex)) {
            bitIndex++;
        }
        int split = 0;
        while (!getPathBit(keys.get(split), bitIndex)) {
            split++;
        }
        return new ProofNode.Branch(buildTrie(keys.subList(0, split)), buildTrie(keys.subList(split, keys.size())));
    }

    private static boolean getPathBit(RecordKey key, int bitIndex) {
        if (bitIndex < 256) {
            return ((key.partitionHash().toByteArray()[bitIndex / 8] >> (7 - bitIndex % 8)) & 1) == 1;
        }
        int byteIndex = (bitIndex - 256) / 9;
        int group = byteIndex < key.sortKey().length() ? 0x100 | (key.sortKey().array()[byteIndex] & 0xFF) : 0;
        return ((group >> (8 - (bitIndex - 256) % 9)) & 1) == 1;
    }
}
