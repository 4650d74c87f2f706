package com.finchpost.store;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads at one state of a store. Methods that reach the disk may throw {@link StoreException}.
 *
 * <p>Callers need not rehash what they read: damaged data causes {@link StoreCorruptionException}. Every value is hashed
 * and compared with its leaf. Every page passes the engine's block checksum, and the hash recorded at its root is
 * compared with its parent's reference, up to the bucket hash.
 */
public interface StoreReader {
    /** Returns the hash of this store's own records in a bucket. Reads nothing from disk. */
    Hash getBucketHash(TreeId tree, int bucketIndex);

    int getBucketBits(TreeId tree);

    /** Returns a bucket's trie, or null if it is empty. The trie loads lazily, and only while this reader is open. */
    @Nullable
    TrieNode getTrie(TreeId tree, int bucketIndex);

    /** Returns the value of a leaf from {@link #getTrie}. */
    Bytes readValue(TreeId tree, TrieLeaf leaf);

    @Nullable
    Bytes getMetadata(Bytes key);

    /** Returns the entries that exist among {@code keys}. Faster than one {@link #getMetadata} per key. */
    Map<Bytes, Bytes> getAllMetadata(List<Bytes> keys);

    /** Returns the first {@code limit} entries whose keys start with {@code prefix} and are at least {@code fromKey}. */
    NavigableMap<Bytes, Bytes> scanMetadata(Bytes prefix, Bytes fromKey, int limit);

    /** Returns all entries whose keys start with {@code prefix}, in order. They are read in pages, as they are consumed. */
    default Stream<Map.Entry<Bytes, Bytes>> streamMetadata(Bytes prefix) {
        int pageSize = 1000;
        return Stream.iterate(
                        scanMetadata(prefix, prefix, pageSize),
                        page -> !page.isEmpty(),
                        page -> scanMetadata(prefix, page.lastKey().appendByte(0), pageSize))
                .flatMap(page -> page.entrySet().stream());
    }

    /** Returns a record's leaf without reading its value. */
    default @Nullable TrieLeaf findLeaf(TreeId tree, RecordKey key) {
        TrieNode root = getTrie(tree, key.partitionHash().getBucketIndex(getBucketBits(tree)));
        if (root == null) {
            return null;
        }
        TrieLeaf closest = TrieSearch.findClosestLeaf(root, key);
        return closest.key().equals(key) ? closest : null;
    }

    /** Returns the subtree that holds exactly the records of one partition, or null if it has none. */
    default @Nullable TrieNode findPartition(TreeId tree, Hash partitionHash) {
        TrieNode root = getTrie(tree, partitionHash.getBucketIndex(getBucketBits(tree)));
        return root == null ? null : TrieSearch.findPartition(root, partitionHash);
    }

    default @Nullable Bytes getValue(TreeId tree, RecordKey key) {
        TrieLeaf leaf = findLeaf(tree, key);
        return leaf == null ? null : readValue(tree, leaf);
    }

    /** Returns the smallest key whose partition hash is at least {@code fromPartitionHash}. */
    default @Nullable RecordKey findFirstKey(TreeId tree, Hash fromPartitionHash) {
        int bucketBits = getBucketBits(tree);
        for (int bucketIndex = fromPartitionHash.getBucketIndex(bucketBits);
                bucketIndex < (1 << bucketBits);
                bucketIndex++) {
            TrieNode root = getTrie(tree, bucketIndex);
            if (root != null) {
                int rank = TrieSearch.findRank(root, new RecordKey(fromPartitionHash, Bytes.EMPTY));
                if (rank < root.leafCount()) {
                    return TrieSearch.getLeaf(root, rank).key();
                }
            }
        }
        return null;
    }

    /** Returns all records of a bucket that is known to fit in memory, such as the directory's. */
    default NavigableMap<RecordKey, Bytes> readRecords(TreeId tree, int bucketIndex) {
        NavigableMap<RecordKey, Bytes> records = new TreeMap<>();
        TrieNode root = getTrie(tree, bucketIndex);
        for (int rank = 0; root != null && rank < root.leafCount(); rank++) {
            TrieLeaf leaf = TrieSearch.getLeaf(root, rank);
            records.put(leaf.key(), readValue(tree, leaf));
        }
        return records;
    }
}
