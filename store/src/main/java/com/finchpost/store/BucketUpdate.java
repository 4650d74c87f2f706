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
import com.finchpost.store.trie.LeafLog;
import com.finchpost.store.trie.PageChanges;
import com.finchpost.store.trie.TrieEditor;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted changes to one bucket. Different buckets may be updated on different threads. */
final class BucketUpdate {
    /** Smaller partitions are deleted key by key, because every range tombstone slows reads until it is compacted. */
    private static final int MIN_RANGE_DELETION_LEAVES = 1024;

    /** A leaf, its key and a branch. */
    private static final int HEAP_BYTES_PER_PUT = 320;

    /** A page with its decoded nodes, relative to its stored size. */
    private static final int PAGE_HEAP_FACTOR = 2;

    /** Every read of the bucket replays its log. See journal/disk-writes.md for other limits. */
    private static final int MAX_LOGGED_LEAVES = 16;

    private final StoredTree base;
    private final int bucketIndex;
    private final Hash uneditedHash;
    private final List<Hash> rangeDeletedPartitions = new ArrayList<>();

    /** Changes to values that are not inlined. An empty optional is a deletion. */
    private final Map<RecordKey, Optional<Bytes>> values = new HashMap<>();

    /** Loaded on first use, so that the disk read happens on the thread that edits the bucket. */
    private LeafLog.@Nullable Replay stored;

    /** The leaves that were put, or null if the leaf log cannot hold this update. */
    private @Nullable List<TrieLeaf> newLeaves = new ArrayList<>();

    private long heapBytes;
    private long overwrittenBytes;

    BucketUpdate(StoredTree base, int bucketIndex, Hash uneditedHash) {
        this.base = base;
        this.bucketIndex = bucketIndex;
        this.uneditedHash = uneditedHash;
    }

    TrieEditor getEditor() {
        return loadBucket().editor();
    }

    /** Makes the commit write the pages and delete any leaf log. */
    void disableLeafLog() {
        newLeaves = null;
    }

    private LeafLog.Replay loadBucket() {
        if (stored == null) {
            stored = base.loadBucket(
                    bucketIndex, uneditedHash, pageBytes -> heapBytes += (long) PAGE_HEAP_FACTOR * pageBytes);
        }
        return stored;
    }

    void applyMutation(Mutation mutation) {
        switch (mutation) {
            case Mutation.Put put -> {
                heapBytes += HEAP_BYTES_PER_PUT + put.value().length();
                TrieLeaf leaf = TrieLeaf.of(put.key(), put.value());
                TrieLeaf replacedLeaf = getEditor().putLeaf(leaf);
                overwrittenBytes += replacedLeaf == null ? 0 : put.value().length();
                deleteValue(replacedLeaf);
                if (newLeaves != null) {
                    newLeaves.add(leaf);
                }
                if (leaf.inlineValue() == null) {
                    values.put(put.key(), Optional.of(put.value()));
                }
            }
            case Mutation.Delete delete -> {
                disableLeafLog();
                deleteValue(getEditor().removeLeaf(delete.key()));
            }
            case Mutation.DeletePartition delete -> {
                disableLeafLog();
                deletePartition(delete.partitionHash());
            }
        }
    }

    Hash computeHash() {
        return getEditor().computeBucketHash();
    }

    Bytes readValue(TrieLeaf leaf) {
        return values.getOrDefault(leaf.key(), Optional.empty()).orElseGet(() -> base.readValue(leaf));
    }

    long estimateHeapBytes() {
        return heapBytes;
    }

    /** Assumes that each overwritten value had the length of its replacement. */
    long estimateOverwrittenBytes() {
        return overwrittenBytes;
    }

    /** Ends the update. The trie is released at once, because encoding decodes every node of its loaded pages. */
    void writeChanges(EngineBatch batch, boolean mayLogLeaves) {
        writeValues(batch);
        LeafLog.Replay bucket = loadBucket();
        Hash hash = computeHash();
        byte[] logKey = base.encodeBucketKey(KeySpace.LEAF_LOGS, bucketIndex);
        boolean arePagesCurrent = hash.equals(bucket.pageHash());
        if (mayLogLeaves
                && newLeaves != null
                && bucket.loggedLeafCount() + newLeaves.size() <= MAX_LOGGED_LEAVES
                && !uneditedHash.equals(TreeHashes.EMPTY_BUCKET)
                && !arePagesCurrent) {
            Bytes entries = LeafLog.encodeLeaves(newLeaves);
            if (bucket.loggedLeafCount() == 0) {
                // A read stops at a put, but searches every level for the start of a series of appends.
                batch.putOrDelete(Column.PAGES, logKey, entries);
            } else if (!hash.equals(uneditedHash)) {
                batch.appendToPageEntry(logKey, entries);
            }
        } else {
            if (!arePagesCurrent) {
                writePages(batch, bucket.editor().encodePages());
            }
            if (bucket.loggedLeafCount() > 0) {
                batch.putOrDelete(Column.PAGES, logKey, null);
            }
        }
        if (!hash.equals(uneditedHash)) {
            batch.putOrDelete(
                    KeySpace.BUCKET_HASHES.getColumn(),
                    base.encodeBucketKey(KeySpace.BUCKET_HASHES, bucketIndex),
                    hash.equals(TreeHashes.EMPTY_BUCKET) ? null : Bytes.wrap(hash.toByteArray()));
        }
        stored = null;
    }

    /** Range deletions go first: the changes that preceded them have already been dropped from this update. */
    private void writeValues(EngineBatch batch) {
        for (Hash partitionHash : rangeDeletedPartitions) {
            byte[] lastKey = KeySpace.encodeValueKey(base.id(), createLastKey(partitionHash));
            batch.deleteRange(
                    Column.VALUES,
                    KeySpace.encodeValueKey(base.id(), new RecordKey(partitionHash, Bytes.EMPTY)),
                    Arrays.copyOf(lastKey, lastKey.length + 1));
        }
        values.forEach((key, value) ->
                batch.putOrDelete(Column.VALUES, KeySpace.encodeValueKey(base.id(), key), value.orElse(null)));
    }

    private void writePages(EngineBatch batch, PageChanges pages) {
        byte[] rootPageKey = base.encodeBucketKey(KeySpace.PAGES, bucketIndex);
        for (Hash hash : pages.deletedChildPages()) {
            batch.putOrDelete(Column.PAGES, KeySpace.encodeChildPageKey(rootPageKey, hash), null);
        }
        pages.writtenChildPages()
                .forEach((hash, page) ->
                        batch.put(Column.PAGES, KeySpace.encodeChildPageKey(rootPageKey, hash), page.array()));
        batch.putOrDelete(Column.PAGES, rootPageKey, pages.rootPage());
    }

    private void deletePartition(Hash partitionHash) {
        TrieNode removed = getEditor().removePartition(partitionHash);
        if (removed == null) {
            return;
        }
        if (removed.leafCount() >= MIN_RANGE_DELETION_LEAVES) {
            values.keySet().removeIf(key -> key.partitionHash().equals(partitionHash));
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
