package com.finchpost.origin.journal;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.ReservedPartitions;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.ImmutableSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The partitions of the data tree in which the origin keeps a journal, so that mirrors carry it through a restore. Each
 * minute uses the next partition of a ring. No company name yields one of them. docs/design/origin.md has the formats, which are
 * part of the log format.
 */
public final class JournalPartitions {

    static final JournalPartitions OUTCOMES = new JournalPartitions(ReservedPartitions.OUTCOMES);
    static final JournalPartitions REMOVALS = new JournalPartitions(ReservedPartitions.REMOVALS);

    private final ImmutableSet<Hash> partitions;

    interface RecordConsumer {
        void acceptRecord(long version, Bytes value) throws VerificationException;
    }

    private JournalPartitions(ImmutableSet<Hash> partitions) {
        this.partitions = partitions;
    }

    public static boolean isJournalPartition(Hash partitionHash) {
        return ReservedPartitions.isReserved(partitionHash);
    }

    ImmutableSet<Hash> getPartitions() {
        return partitions;
    }

    Hash selectPartition(long timestampMillis) {
        return partitions.asList().get((int) (Duration.ofMillis(timestampMillis).toMinutes() % partitions.size()));
    }

    /** Returns the puts that append {@code values} as the records of {@code version}. */
    List<Mutation> createPuts(long version, long timestampMillis, Iterable<Bytes> values) {
        List<Mutation> puts = new ArrayList<>();
        for (Bytes value : values) {
            byte[] sortKey =
                    new ByteWriter().writeLong(version).writeU16(puts.size()).toByteArray();
            puts.add(new Mutation.Put(new RecordKey(selectPartition(timestampMillis), Bytes.wrap(sortKey)), value));
        }
        return puts;
    }

    static void readRecords(StoreReader store, Hash partition, long afterVersion, RecordConsumer consumer)
            throws VerificationException {
        TrieNode records = store.findPartition(TreeId.DATA, partition);
        for (int rank = 0; records != null && rank < records.leafCount(); rank++) {
            TrieLeaf leaf = TrieSearch.getLeaf(records, rank);
            byte[] sortKey = leaf.key().sortKey().array();
            if (sortKey.length != Long.BYTES + Short.BYTES || sortKey[0] != 0) {
                // Release 0.5.0 accepted writes to these partitions.
                continue;
            }
            long version = new ByteReader(sortKey).readLong();
            if (version > afterVersion) {
                consumer.acceptRecord(version, store.readValue(TreeId.DATA, leaf));
            }
        }
    }
}
