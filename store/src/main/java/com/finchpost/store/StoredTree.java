package com.finchpost.store;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineSnapshot;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.trie.LeafLog;
import com.finchpost.store.trie.PageSource;
import com.finchpost.store.trie.TrieEditor;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One tree in one engine snapshot. Every page and value read is compared with the hash that refers to it. */
record StoredTree(TreeId id, TopTree topTree, Engine engine, EngineSnapshot snapshot) {
    /** Reads the bucket hashes. The result shares its unchanged subtrees with {@code previous}. */
    static TopTree loadTopTree(EngineSnapshot snapshot, TreeId id, TopTree previous) {
        int bucketBits = previous.getBucketBits();
        KeySpace keySpace = KeySpace.BUCKET_HASHES;
        TopTree.Builder builder = new TopTree.Builder(
                TopTree.createEmpty(bucketBits, previous.getBlockStore()), tree -> tree.shareNodes(previous));
        snapshot.scanRange(
                keySpace.getColumn(),
                keySpace.encodeBucketKey(id, bucketBits, 0),
                keySpace.encodeBucketKey(id, bucketBits, 1 << bucketBits),
                (key, value) -> {
                    builder.putBucketHash(keySpace.decodeBucketIndex(id, bucketBits, key), Hash.read(value, 0));
                    return true;
                });
        return builder.build();
    }

    byte[] encodeBucketKey(KeySpace keySpace, int bucketIndex) {
        return keySpace.encodeBucketKey(id, topTree.getBucketBits(), bucketIndex);
    }

    @Nullable
    TrieNode loadTrie(int bucketIndex, Hash bucketHash) {
        return loadBucket(bucketIndex, bucketHash, _ -> {}).editor().getRoot();
    }

    /** Returns up to {@code limit} buckets that have a leaf log, in order. */
    List<Integer> listLoggedBuckets(int fromBucket, int limit) {
        List<Integer> buckets = new ArrayList<>();
        snapshot.scanRange(
                KeySpace.LEAF_LOGS.getColumn(),
                encodeBucketKey(KeySpace.LEAF_LOGS, fromBucket),
                encodeBucketKey(KeySpace.LEAF_LOGS, topTree.getBucketCount()),
                (key, _) -> {
                    buckets.add(KeySpace.LEAF_LOGS.decodeBucketIndex(id, topTree.getBucketBits(), key));
                    return buckets.size() < limit;
                });
        return buckets;
    }

    /** Passes the size of each page to {@code pageListener} when the trie reads it. */
    LeafLog.Replay loadBucket(int bucketIndex, Hash bucketHash, IntConsumer pageListener) {
        if (bucketHash.equals(TreeHashes.EMPTY_BUCKET)) {
            return new LeafLog.Replay(new TrieEditor(null), bucketHash, 0);
        }
        byte[] rootPageKey = encodeBucketKey(KeySpace.PAGES, bucketIndex);
        PageSource source = new PageSource() {
            @Override
            public byte @Nullable [] readRootPage() {
                return readPage(rootPageKey);
            }

            @Override
            public byte @Nullable [] readChildPage(Hash subtreeHash) {
                return readPage(KeySpace.encodeChildPageKey(rootPageKey, subtreeHash));
            }

            @Override
            public byte @Nullable [] readLeafLog() {
                return readPage(encodeBucketKey(KeySpace.LEAF_LOGS, bucketIndex));
            }

            private byte @Nullable [] readPage(byte[] key) {
                byte[] page = snapshot.get(Column.PAGES, key);
                pageListener.accept(page == null ? 0 : page.length);
                return page;
            }

            @Override
            public RuntimeException reportCorruption(String cause) {
                return engine.reportCorruptEntry(rootPageKey, id + " bucket " + bucketIndex + ": " + cause);
            }
        };
        return LeafLog.replayLog(source, bucketHash);
    }

    Bytes readValue(TrieLeaf leaf) {
        return readAdjacentValues(List.of(leaf)).getFirst();
    }

    /** Reads the values of adjacent leaves of one partition with a single seek. */
    List<Bytes> readAdjacentValues(List<TrieLeaf> leaves) {
        List<TrieLeaf> externalLeaves = new ArrayList<>(leaves);
        externalLeaves.removeIf(leaf -> leaf.inlineValue() != null);
        Queue<byte[]> storedValues = externalLeaves.isEmpty()
                ? new ArrayDeque<>(0)
                : snapshot.readAdjacentValues(
                        KeySpace.encodeValueKey(id, externalLeaves.getFirst().key()), externalLeaves.size());
        List<Bytes> values = new ArrayList<>(leaves.size());
        for (TrieLeaf leaf : leaves) {
            Bytes inlineValue = leaf.inlineValue();
            values.add(inlineValue != null ? inlineValue : verifyValue(leaf, storedValues.poll()));
        }
        return values;
    }

    @Nullable
    RebuiltPartition rebuildPartition(int valueCount, TrieLeaf lastLeaf, Hash subtreeHash) {
        byte[] firstKey =
                KeySpace.encodeValueKey(id, new RecordKey(lastLeaf.key().partitionHash(), Bytes.EMPTY));
        TrieEditor editor = new TrieEditor(lastLeaf);
        Map<Hash, Bytes> valuesByHash = new HashMap<>();
        for (Map.Entry<byte[], byte[]> entry : snapshot.readAdjacentEntries(firstKey, valueCount)) {
            Bytes value = Bytes.wrap(entry.getValue());
            TrieLeaf leaf = TrieLeaf.of(KeySpace.decodeValueKey(entry.getKey()), value);
            editor.putLeaf(leaf);
            valuesByHash.put(leaf.valueHash(), value);
        }
        TrieNode subtree = requireNonNull(editor.getRoot());
        return subtree.hash().equals(subtreeHash) ? new RebuiltPartition(subtree, valuesByHash) : null;
    }

    private Bytes verifyValue(TrieLeaf leaf, byte @Nullable [] value) {
        if (value == null || !TreeHashes.hashValue(Bytes.wrap(value)).equals(leaf.valueHash())) {
            throw engine.reportCorruptEntry(
                    KeySpace.encodeValueKey(id, leaf.key()),
                    id + " value with hash " + leaf.valueHash() + " is missing or differs");
        }
        return Bytes.wrap(value);
    }

    long measureLiveBytes(int fromBucket, int toBucket) throws InterruptedException {
        long byteCount = 0;
        for (KeySpace keySpace : KeySpace.values()) {
            byteCount += snapshot.measureLiveBytes(
                    keySpace.getColumn(), encodeBucketKey(keySpace, fromBucket), encodeBucketKey(keySpace, toBucket));
        }
        return byteCount;
    }

    long estimateDiskBytes(int fromBucket, int toBucket, boolean includeMemtables) {
        return Arrays.stream(KeySpace.values())
                .mapToLong(keySpace -> engine.estimateBytes(
                        keySpace.getColumn(),
                        encodeBucketKey(keySpace, fromBucket),
                        encodeBucketKey(keySpace, toBucket),
                        includeMemtables))
                .sum();
    }
}
