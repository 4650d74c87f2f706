package com.finchpost.origin.state;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The version numbers that restores have skipped. A higher version does not include the writes of these. They are in the
 * directory tree, so a later restore recovers them from the mirrors. A record's key is the last version of a range, and
 * its value the version that was recovered instead, both in decimal.
 */
public final class LostVersions {
    private static final Hash PARTITION = RecordKey.hashPartition("lost-versions");

    private LostVersions() {}

    /** Records the versions after {@code recoveredVersion}, up to and including {@code lastVersion}. */
    public static void recordRange(StateStore store, long recoveredVersion, long lastVersion) {
        try (WriteTransaction transaction = store.records().beginTransaction()) {
            writeRange(transaction, Range.openClosed(recoveredVersion, lastVersion));
            transaction.commit(Durability.BUFFERED);
        }
    }

    /** Returns the version that a restore recovered in place of {@code version}, if it skipped that one. */
    public static OptionalLong findRecoveredVersion(StateStore store, long version) {
        try (StoreSnapshot snapshot = store.records().openSnapshot()) {
            return findRecoveredVersion(snapshot, version);
        }
    }

    public static OptionalLong findRecoveredVersion(StoreReader store, long version) {
        return readRanges(store).stream()
                .filter(range -> range.contains(version))
                .mapToLong(Range::lowerEndpoint)
                .findFirst();
    }

    static List<Range<Long>> readRanges(StoreReader store) {
        List<Range<Long>> ranges = new ArrayList<>();
        TrieNode records = store.findPartition(TreeId.DIRECTORY, PARTITION);
        if (records != null) {
            TrieSearch.visitLeaves(
                    records,
                    leaf -> ranges.add(Range.openClosed(
                            Long.parseLong(
                                    store.readValue(TreeId.DIRECTORY, leaf).toUtf8()),
                            Long.parseLong(leaf.key().sortKey().toUtf8()))));
        }
        return ranges;
    }

    static void writeRange(WriteTransaction store, Range<Long> range) {
        store.apply(
                TreeId.DIRECTORY,
                new Mutation.Put(
                        new RecordKey(
                                PARTITION, Bytes.ofUtf8(range.upperEndpoint().toString())),
                        Bytes.ofUtf8(range.lowerEndpoint().toString())));
    }
}
