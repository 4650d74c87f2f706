package com.finchpost.origin.journal;

import com.finchpost.origin.moderation.RemovedKeys;
import com.finchpost.origin.moderation.ReviewMove;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.Durability;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Digests of each version's {@link RemovedKeys}, as permanent records in the {@link JournalPartitions}. Without these a
 * restore would recover a takedown's effect, but the commands would accept the removed id again.
 */
public final class RemovalJournal {
    private static final int FORMAT = 1;

    /** Marks a record of {@linkplain RemovedKeys#recordReinstatement reinstatements}, which follow their version's removals. */
    private static final int REINSTATEMENT_FORMAT = 2;

    /** Marks a record of {@linkplain ReviewMove moves}, without which a takedown at a review's former company would miss it. */
    private static final int MOVE_FORMAT = 3;

    private static final int MOVES_PER_RECORD = (Limits.MAX_VALUE_BYTES - 1) / ReviewMove.BYTES;

    private static final int DIGESTS_PER_RECORD = (Limits.MAX_VALUE_BYTES - 1) / RemovedKeys.DIGEST_BYTES;

    private static final int ROWS_PER_COMMIT = 50_000;

    private interface EntryConsumer {
        void acceptEntries(long version, ByteReader entries) throws VerificationException;
    }

    private RemovalJournal() {}

    public static List<Mutation> createMutations(
            long version,
            long timestampMillis,
            ImmutableLongArray digests,
            List<Long> reinstatementDigests,
            List<ReviewMove> moves) {
        return JournalPartitions.REMOVALS.createPuts(
                version,
                timestampMillis,
                Iterables.concat(
                        encodeRecords(FORMAT, digests.asList()),
                        encodeRecords(REINSTATEMENT_FORMAT, reinstatementDigests),
                        Lists.transform(Lists.partition(moves, MOVES_PER_RECORD), RemovalJournal::encodeMoves)));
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
        Map<Bytes, Long> reinstatementVersions = new HashMap<>();
        try (StoreSnapshot recovered = store.records().openSnapshot()) {
            readDigests(
                    recovered,
                    backupVersion,
                    REINSTATEMENT_FORMAT,
                    (digest, version) -> reinstatementVersions.merge(digest, version, Math::max));
            readDigests(recovered, backupVersion, FORMAT, (digest, version) -> {
                recorder.accept(digest);
                if (reinstatementVersions.getOrDefault(digest, version) < version) {
                    reinstatementVersions.remove(digest);
                }
            });
            importMoves(store, recovered, backupVersion);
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
        for (List<Bytes> batch : Iterables.partition(reinstatementVersions.keySet(), ROWS_PER_COMMIT)) {
            commitRows(store, batch, RemovedKeys::recordReinstatement);
        }
    }

    private static void importMoves(StateStore store, StoreSnapshot recovered, long afterVersion)
            throws VerificationException {
        readRecords(recovered, afterVersion, MOVE_FORMAT, (version, entries) -> {
            try (WriteTransaction transaction = store.records().beginTransaction()) {
                while (entries.getRemaining() > 0) {
                    ReviewMove.read(entries).restoreDestination(transaction, version);
                }
                transaction.commit(Durability.BUFFERED);
            }
        });
    }

    private static void readDigests(StoreSnapshot store, long afterVersion, int format, ObjLongConsumer<Bytes> consumer)
            throws VerificationException {
        readRecords(store, afterVersion, format, (version, entries) -> {
            while (entries.getRemaining() > 0) {
                consumer.accept(Bytes.wrap(entries.readBytes(RemovedKeys.DIGEST_BYTES)), version);
            }
        });
    }

    /** Passes the entries of each record of {@code format} with its version. Versions arrive in no particular order. */
    private static void readRecords(StoreSnapshot store, long afterVersion, int format, EntryConsumer consumer)
            throws VerificationException {
        for (Hash partition : JournalPartitions.REMOVALS.getPartitions()) {
            JournalPartitions.readRecords(store, partition, afterVersion, (version, value) -> {
                ByteReader reader = new ByteReader(value.array());
                // Any other first byte fails the check.
                int recordFormat = value.length() > 0 ? Math.clamp(value.array()[0], FORMAT, MOVE_FORMAT) : FORMAT;
                reader.expectFormat("removal journal", recordFormat);
                if (recordFormat == format) {
                    consumer.acceptEntries(version, reader);
                }
            });
        }
    }

    private static void commitDigests(StateStore store, List<Bytes> digests) {
        commitRows(store, digests, RemovedKeys::recordDigest);
        digests.clear();
    }

    private static void commitRows(
            StateStore store, List<Bytes> digests, BiConsumer<WriteTransaction, Bytes> rowWriter) {
        try (WriteTransaction transaction = store.records().beginTransaction()) {
            digests.forEach(digest -> rowWriter.accept(transaction, digest));
            transaction.commit(Durability.BUFFERED);
        }
    }

    private static void recordMissingKeys(
            Consumer<Bytes> recorder, @Nullable TrieNode earlier, @Nullable TrieNode later) {
        if (earlier == null) {
            return;
        }
        TrieSearch.visitLeaves(earlier, leaf -> {
            RecordKey key = leaf.key();
            if (!JournalPartitions.isJournalPartition(key.partitionHash())
                    && !IndexKeys.isDerived(key.sortKey())
                    && (later == null
                            || !TrieSearch.findClosestLeaf(later, key).key().equals(key))) {
                recorder.accept(RemovedKeys.digestKey(key));
            }
        });
    }

    private static List<Bytes> encodeRecords(int format, List<Long> digests) {
        return Lists.transform(Lists.partition(digests, DIGESTS_PER_RECORD), chunk -> encodeRecord(format, chunk));
    }

    private static Bytes encodeMoves(List<ReviewMove> moves) {
        ByteWriter writer = new ByteWriter().writeU8(MOVE_FORMAT);
        moves.forEach(move -> move.write(writer));
        return Bytes.wrap(writer.toByteArray());
    }

    private static Bytes encodeRecord(int format, List<Long> digests) {
        ByteWriter writer = new ByteWriter().writeU8(format);
        digests.forEach(digest -> writer.writeBytes(Longs.toByteArray(digest)));
        return Bytes.wrap(writer.toByteArray());
    }
}
