package com.finchpost.origin.moderation;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreReader;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Rules out a takedown in two batched reads, where the {@link TakedownGuard} needs up to 47 serial ones. It has a row for each deleted company and
 * for the canonical id of each deleted key. It never rules out a key that the guard refuses, so it changes no outcome and is not
 * part of the log format. Not thread-safe.
 */
public final class RemovalIndex {
    private static final Bytes PREFIX = Bytes.ofUtf8("removal-index/");

    /** The last version that the rows cover. Release 0.6.0 adds versions, but no rows. */
    private static final Bytes VERSION_KEY = Bytes.ofUtf8("removal-index-version");

    private static final int ROWS_PER_PAGE = 2_000;

    /** Sorted. A restore from mirrors recovers only the digests of removed keys, which yield no canonical id. */
    private final long[] unindexedDigests;

    /** The two rows of each prefetched key, and those of them that exist. */
    private Map<RecordKey, List<Bytes>> rowsByKey = Map.of();

    private Set<Bytes> existingRows = new HashSet<>();

    private RemovalIndex(long[] unindexedDigests) {
        this.unindexedDigests = unindexedDigests;
    }

    /** Adds any missing rows to {@code store}, which must have no open transaction. */
    public static RemovalIndex open(MerkleStore store) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            long version = StateHead.read(snapshot).version();
            if (!Bytes.wrap(Longs.toByteArray(version)).equals(snapshot.getMetadata(VERSION_KEY))) {
                indexRows(
                        store,
                        snapshot,
                        RemovedKeys.PREFIX,
                        suffix -> Arrays.copyOfRange(suffix, Hash.BYTES, suffix.length));
                indexRows(store, snapshot, DeletedCompanyKeys.PREFIX, _ -> new byte[0]);
                commitRows(store, transaction -> recordVersion(transaction, version));
            }
        }
        LongStream.Builder digests = LongStream.builder();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            scanSuffixes(
                    snapshot,
                    RemovedKeys.DIGEST_PREFIX,
                    page -> page.stream()
                            .filter(digest -> snapshot.getMetadata(encodeKey(digest)) == null)
                            .forEach(digest -> digests.add(Longs.fromByteArray(digest))));
        }
        return new RemovalIndex(digests.build().sorted().toArray());
    }

    /** An empty sort key denotes a whole company. */
    public void recordRemoval(WriteTransaction store, RecordKey key) {
        Bytes row = encodeRowKey(key);
        store.putMetadata(row, Bytes.EMPTY);
        existingRows.add(row);
    }

    public static void recordVersion(WriteTransaction store, long version) {
        store.putMetadata(VERSION_KEY, Bytes.wrap(Longs.toByteArray(version)));
    }

    /** Reads the rows of {@code keys} on several threads. They replace those of the previous call. */
    public void prefetchRows(StoreReader store, List<RecordKey> keys) {
        rowsByKey = keys.parallelStream()
                .collect(Collectors.toConcurrentMap(
                        key -> key,
                        key -> List.of(encodeRowKey(toCompanyKey(key)), encodeRowKey(key)),
                        (first, _) -> first));
        existingRows = new HashSet<>(store.getAllMetadata(
                        rowsByKey.values().stream().flatMap(List::stream).toList())
                .keySet());
    }

    /** Returns false only if neither the company of the prefetched {@code key} nor any form of it was ever deleted. */
    public boolean mightBeTakenDown(RecordKey key) {
        return requireNonNull(rowsByKey.get(key)).stream().anyMatch(existingRows::contains)
                || (unindexedDigests.length > 0
                        && (isUnindexed(toCompanyKey(key))
                                || AscendingIds.listForms(key.sortKey().toUtf8()).stream()
                                        .anyMatch(form ->
                                                isUnindexed(new RecordKey(key.partitionHash(), Bytes.ofUtf8(form))))));
    }

    private boolean isUnindexed(RecordKey key) {
        return Arrays.binarySearch(
                        unindexedDigests,
                        Longs.fromByteArray(RemovedKeys.digestKey(key).array()))
                >= 0;
    }

    /** Indexes the rows whose keys are {@code prefix} and a suffix that starts with a company's hash. */
    private static void indexRows(
            MerkleStore store, StoreSnapshot snapshot, byte[] prefix, Function<byte[], byte[]> sortKeyReader) {
        scanSuffixes(
                snapshot,
                prefix,
                page -> commitRows(store, transaction -> {
                    for (byte[] suffix : page) {
                        Hash company = Hash.read(suffix, 0);
                        transaction.putMetadata(
                                encodeRowKey(new RecordKey(company, Bytes.wrap(sortKeyReader.apply(suffix)))),
                                Bytes.EMPTY);
                    }
                }));
    }

    private static void commitRows(MerkleStore store, Consumer<WriteTransaction> rowWriter) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            rowWriter.accept(transaction);
            transaction.commit(Durability.BUFFERED);
        }
    }

    /** Passes what follows {@code prefix} in each metadata key, a page at a time. */
    private static void scanSuffixes(StoreSnapshot snapshot, byte[] prefix, Consumer<List<byte[]>> pageConsumer) {
        for (Bytes start = Bytes.wrap(prefix); ; ) {
            NavigableMap<Bytes, Bytes> page = snapshot.scanMetadata(Bytes.wrap(prefix), start, ROWS_PER_PAGE);
            if (page.isEmpty()) {
                return;
            }
            pageConsumer.accept(page.keySet().stream()
                    .map(key -> Arrays.copyOfRange(key.array(), prefix.length, key.length()))
                    .toList());
            start = Bytes.wrap(
                    Arrays.copyOf(page.lastKey().array(), page.lastKey().length() + 1));
        }
    }

    private static RecordKey toCompanyKey(RecordKey key) {
        return new RecordKey(key.partitionHash(), Bytes.EMPTY);
    }

    private static Bytes encodeRowKey(RecordKey key) {
        return encodeKey(RemovedKeys.digestCanonicalKey(key).array());
    }

    private static Bytes encodeKey(byte[] digest) {
        return Bytes.wrap(
                new ByteWriter().writeBytes(PREFIX.array()).writeBytes(digest).toByteArray());
    }
}
