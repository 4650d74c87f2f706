package com.finchpost.origin.state;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Digests of each version's {@link RemovedKeys}, as permanent records in the {@link JournalPartitions}. Without these a
 * restore would recover a takedown's effect, but the commands would accept the removed id again.
 */
public final class RemovalJournal {
    private static final int FORMAT = 1;
    private static final int DIGESTS_PER_RECORD = (Limits.MAX_VALUE_BYTES - 1) / RemovedKeys.DIGEST_BYTES;

    private static final int ROWS_PER_COMMIT = 50_000;

    private RemovalJournal() {}

    static List<Mutation> createMutations(long version, long timestampMillis, ImmutableLongArray digests) {
        return JournalPartitions.REMOVALS.createPuts(
                version,
                timestampMillis,
                Lists.transform(Lists.partition(digests.asList(), DIGESTS_PER_RECORD), RemovalJournal::encodeRecord));
    }

    /** Adds the removals between {@code backup} and the records to which {@code store} was rolled forward. */
    public static void importRemovals(StateStore store, StoreSnapshot backup) throws VerificationException {
        long backupVersion = StateHead.read(backup).version();
        List<Bytes> digests = new ArrayList<>();
        Consumer<Bytes> recorder = digest -> {
            digests.add(digest);
            if (digests.size() == ROWS_PER_COMMIT) {
                commitDigests(store, digests);
            }
        };
        try (StoreSnapshot recovered = store.records().openSnapshot()) {
            for (Hash partition : JournalPartitions.REMOVALS.getPartitions()) {
                JournalPartitions.readRecords(recovered, partition, backupVersion, (_, value) -> {
                    ByteReader reader = new ByteReader(value.array());
                    reader.expectFormat("removal journal", FORMAT);
                    while (reader.getRemaining() > 0) {
                        recorder.accept(Bytes.wrap(reader.readBytes(RemovedKeys.DIGEST_BYTES)));
                    }
                });
            }
            // The versions of earlier log formats have no journal.
            TopTree backupTree = backup.getTopTree(TreeId.DATA);
            for (int bucketIndex : backupTree.findDifferingBuckets(
                    recovered.getTopTree(TreeId.DATA), 0, backupTree.getBucketCount())) {
                recordMissingKeys(
                        recorder,
                        backup.getTrie(TreeId.DATA, bucketIndex),
                        recovered.getTrie(TreeId.DATA, bucketIndex));
            }
        }
        commitDigests(store, digests);
    }

    private static void commitDigests(StateStore store, List<Bytes> digests) {
        try (WriteTransaction transaction = store.records().beginTransaction()) {
            digests.forEach(digest -> RemovedKeys.recordDigest(transaction, digest));
            transaction.commit(Durability.BUFFERED);
        }
        digests.clear();
    }

    private static void recordMissingKeys(
            Consumer<Bytes> recorder, @Nullable TrieNode earlier, @Nullable TrieNode later) {
        if (earlier == null) {
            return;
        }
        TrieSearch.visitLeaves(earlier, leaf -> {
            RecordKey key = leaf.key();
            if (!JournalPartitions.isJournalPartition(key.partitionHash())
                    && (later == null
                            || !TrieSearch.findClosestLeaf(later, key).key().equals(key))) {
                recorder.accept(RemovedKeys.digestKey(key));
            }
        });
    }

    private static Bytes encodeRecord(List<Long> digests) {
        ByteWriter writer = new ByteWriter().writeU8(FORMAT);
        digests.forEach(digest -> writer.writeBytes(Longs.toByteArray(digest)));
        return Bytes.wrap(writer.toByteArray());
    }
}
