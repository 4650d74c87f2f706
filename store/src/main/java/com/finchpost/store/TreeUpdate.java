package com.finchpost.store;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.store.engine.Column;
import com.finchpost.store.engine.EngineBatch;
import com.finchpost.store.engine.KeySpace;
import com.finchpost.store.trie.PageChanges;
import com.finchpost.store.trie.TrieEditor;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted changes to one tree. */
final class TreeUpdate {
    /** Smaller partitions are deleted key by key, because every range tombstone slows reads until it is compacted. */
    private static final int MIN_RANGE_DELETION_LEAVES = 1024;

    private record BucketRange(int fromBucket, int toBucket) {}

    private final StoredTree base;
    private final List<BucketRange> clearedRanges = new ArrayList<>();
    private final List<Hash> rangeDeletedPartitions = new ArrayList<>();
    private final NavigableMap<Integer, TrieEditor> editors = new TreeMap<>();

    /** Changes to values that are not inlined. An empty optional is a deletion. */
    private final NavigableMap<RecordKey, Optional<Bytes>> values = new TreeMap<>();

    /** The base's bucket hashes after {@link #clearedRanges}, but before {@link #editors}. */
    private TopTree uneditedHashes;

    private @Nullable TopTree cachedTopTree;

    TreeUpdate(StoredTree base) {
        this.base = base;
        uneditedHashes = base.topTree();
    }

    void applyMutation(Mutation mutation) {
        cachedTopTree = null;
        TrieEditor editor = editors.computeIfAbsent(
                mutation.partitionHash().getBucketIndex(uneditedHashes.bucketBits()),
                bucketIndex -> new TrieEditor(getTrie(bucketIndex)));
        switch (mutation) {
            case Mutation.Put put -> {
                TrieLeaf leaf = TrieLeaf.of(put.key(), put.value());
                deleteValue(editor.putLeaf(leaf));
                if (leaf.inlineValue() == null) {
                    values.put(put.key(), Optional.of(put.value()));
                }
            }
            case Mutation.Delete delete -> deleteValue(editor.removeLeaf(delete.key()));
            case Mutation.DeletePartition delete -> deletePartition(editor, delete.partitionHash());
        }
    }

    void clearBuckets(int fromBucket, int toBucket) {
        Objects.checkFromToIndex(fromBucket, toBucket, uneditedHashes.getBucketCount());
        int bucketBits = uneditedHashes.bucketBits();
        cachedTopTree = null;
        Map<Integer, TrieEditor> clearedEditors = editors.subMap(fromBucket, toBucket);
        if (!clearedEditors.isEmpty()) {
            values.keySet()
                    .removeIf(key ->
                            clearedEditors.containsKey(key.partitionHash().getBucketIndex(bucketBits)));
            clearedEditors.clear();
        }
        int[] storedBuckets =
                uneditedHashes.findDifferingBuckets(TopTree.createEmpty(bucketBits), fromBucket, toBucket);
        if (storedBuckets.length > 0) {
            TopTree.Builder builder = new TopTree.Builder(uneditedHashes);
            for (int bucketIndex : storedBuckets) {
                builder.putBucketHash(bucketIndex, TreeHashes.EMPTY_BUCKET);
            }
            uneditedHashes = builder.build();
            clearedRanges.add(new BucketRange(fromBucket, toBucket));
        }
    }

    Hash getBucketHash(int bucketIndex) {
        TrieEditor editor = editors.get(bucketIndex);
        return editor == null ? uneditedHashes.getBucketHash(bucketIndex) : editor.computeBucketHash();
    }

    @Nullable
    TrieNode getTrie(int bucketIndex) {
        TrieEditor editor = editors.get(bucketIndex);
        return editor == null
                ? base.loadTrie(bucketIndex, uneditedHashes.getBucketHash(bucketIndex))
                : editor.getRoot();
    }

    Bytes readValue(TrieLeaf leaf) {
        return values.getOrDefault(leaf.key(), Optional.empty()).orElseGet(() -> base.readValue(leaf));
    }

    TopTree computeTopTree() {
        if (cachedTopTree == null) {
            cachedTopTree =
                    uneditedHashes.withBucketHashes(Maps.transformValues(editors, TrieEditor::computeBucketHash));
        }
        return cachedTopTree;
    }

    long estimateClearedBytes() {
        return clearedRanges.stream()
                .mapToLong(range -> base.estimateDiskBytes(range.fromBucket(), range.toBucket()))
                .sum();
    }

    /** Range deletions go first: the changes that preceded them have already been dropped from this update. */
    void writeChanges(EngineBatch batch) {
        for (BucketRange range : clearedRanges) {
            KeySpace.deleteBuckets(batch, base.id(), uneditedHashes.bucketBits(), range.fromBucket(), range.toBucket());
        }
        for (Hash partitionHash : rangeDeletedPartitions) {
            byte[] lastKey = KeySpace.encodeValueKey(base.id(), createLastKey(partitionHash));
            batch.deleteRange(
                    Column.VALUES,
                    KeySpace.encodeValueKey(base.id(), new RecordKey(partitionHash, Bytes.EMPTY)),
                    Arrays.copyOf(lastKey, lastKey.length + 1));
        }
        values.forEach((key, value) ->
                batch.putOrDelete(Column.VALUES, KeySpace.encodeValueKey(base.id(), key), value.orElse(null)));
        editors.forEach((bucketIndex, editor) -> writeBucket(batch, bucketIndex, editor));
    }

    private void writeBucket(EngineBatch batch, int bucketIndex, TrieEditor editor) {
        Hash bucketHash = editor.computeBucketHash();
        if (bucketHash.equals(uneditedHashes.getBucketHash(bucketIndex))) {
            return;
        }
        PageChanges pages = editor.encodePages();
        byte[] rootPageKey = base.encodeBucketKey(KeySpace.PAGES, bucketIndex);
        for (Hash hash : pages.deletedChildPages()) {
            batch.putOrDelete(Column.PAGES, KeySpace.encodeChildPageKey(rootPageKey, hash), null);
        }
        pages.writtenChildPages()
                .forEach((hash, page) ->
                        batch.put(Column.PAGES, KeySpace.encodeChildPageKey(rootPageKey, hash), page.array()));
        batch.putOrDelete(Column.PAGES, rootPageKey, pages.rootPage());
        batch.putOrDelete(
                KeySpace.BUCKET_HASHES.getColumn(),
                base.encodeBucketKey(KeySpace.BUCKET_HASHES, bucketIndex),
                pages.rootPage() == null ? null : Bytes.wrap(bucketHash.toByteArray()));
    }

    private void deletePartition(TrieEditor editor, Hash partitionHash) {
        TrieNode removed = editor.removePartition(partitionHash);
        if (removed == null) {
            return;
        }
        if (removed.leafCount() >= MIN_RANGE_DELETION_LEAVES) {
            values.subMap(new RecordKey(partitionHash, Bytes.EMPTY), true, createLastKey(partitionHash), true)
                    .clear();
            rangeDeletedPartitions.add(partitionHash);
            return;
        }
        for (int rank = 0; rank < removed.leafCount(); rank++) {
            deleteValue(TrieSearch.getLeaf(removed, rank));
        }
    }

    private void deleteValue(@Nullable TrieLeaf removedLeaf) {
        if (removedLeaf != null && removedLeaf.inlineValue() == null) {
            values.put(removedLeaf.key(), Optional.empty());
        }
    }

    private static RecordKey createLastKey(Hash partitionHash) {
        byte[] sortKey = new byte[Limits.MAX_KEY_BYTES];
        Arrays.fill(sortKey, (byte) 0xFF);
        return new RecordKey(partitionHash, Bytes.wrap(sortKey));
    }
}
