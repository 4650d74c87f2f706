package com.finchpost.origin.moderation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The reviews whose last removal was no takedown, but a move or a restorable delete. A removed review without a row is taken
 * down, so a missing or outdated row can only refuse a put. All forms of an id share a row. Part of the log format.
 *
 * <pre>
 * row = u64 version || u8 has_destination || [destination[32]] || (u8 length || sort_key)...
 * </pre>
 */
final class Withdrawals {
    private static final byte[] PREFIX = "withdrawn/".getBytes(UTF_8);

    /**
     * @param sortKeys the withdrawn forms of the id; empty after a takedown
     * @param destination the partition hash of the company to which the review moved
     */
    private record Row(
            long version, Set<String> sortKeys, @Nullable Hash destination) {}

    private Withdrawals() {}

    static void recordWithdrawal(WriteTransaction store, RecordKey key, @Nullable Hash destination, long version) {
        Set<String> sortKeys = new TreeSet<>(readWithdrawnForms(store, key));
        sortKeys.add(key.sortKey().toUtf8());
        writeRow(store, RemovedKeys.digestCanonicalKey(key), new Row(version, sortKeys, destination));
    }

    /** The row has no withdrawn form, because a takedown can have followed the move. */
    static void restoreDestination(WriteTransaction store, Bytes keyDigest, Hash destination, long version) {
        Row row = readRow(store, keyDigest);
        if (row == null || row.version() <= version) {
            writeRow(store, keyDigest, new Row(version, Set.of(), destination));
        }
    }

    /** Makes every removal of the review a takedown, also at the companies to which it moved. */
    static void recordTakedown(WriteTransaction store, RecordKey key) {
        for (RecordKey location : listLocations(store, key)) {
            Row row = readRow(store, location);
            if (row != null) {
                writeRow(
                        store,
                        RemovedKeys.digestCanonicalKey(location),
                        new Row(row.version(), Set.of(), row.destination()));
            }
        }
    }

    /** Returns the withdrawn forms of the id of {@code key}, unless the company's deletion or an unrecorded edit may follow. */
    static Set<String> readWithdrawnForms(StoreReader store, RecordKey key) {
        Row row = readRow(store, key);
        return row == null
                        || UnrecordedEdits.existAfter(store, row.version())
                        || EditVersions.wasCompanyDeletedAfter(store, key.partitionHash(), row.version() - 1)
                ? Set.of()
                : row.sortKeys();
    }

    /** Returns {@code key}, followed by the same key in each company to which its review moved. */
    static List<RecordKey> listLocations(StoreReader store, RecordKey key) {
        List<RecordKey> locations = new ArrayList<>();
        Set<Hash> companies = new HashSet<>();
        for (RecordKey location = key; companies.add(location.partitionHash()); ) {
            locations.add(location);
            Row row = readRow(store, location);
            if (row != null && row.destination() != null) {
                location = new RecordKey(row.destination(), key.sortKey());
            }
        }
        return locations;
    }

    private static @Nullable Row readRow(StoreReader store, RecordKey key) {
        return readRow(store, RemovedKeys.digestCanonicalKey(key));
    }

    private static @Nullable Row readRow(StoreReader store, Bytes keyDigest) {
        Bytes row = store.getMetadata(encodeKey(keyDigest));
        if (row == null) {
            return null;
        }
        try {
            ByteReader reader = new ByteReader(row.array());
            long version = reader.readLong();
            Hash destination = reader.readVarint(1) == 0 ? null : reader.readHash();
            Set<String> sortKeys = new TreeSet<>();
            while (reader.getRemaining() > 0) {
                sortKeys.add(reader.readU8Prefixed().toUtf8());
            }
            return new Row(version, sortKeys, destination);
        } catch (VerificationException e) {
            throw new IllegalStateException("the withdrawal row of " + keyDigest + " is malformed", e);
        }
    }

    private static void writeRow(WriteTransaction store, Bytes keyDigest, Row row) {
        ByteWriter writer = new ByteWriter().writeLong(row.version()).writeU8(row.destination() == null ? 0 : 1);
        if (row.destination() != null) {
            writer.writeHash(row.destination());
        }
        row.sortKeys().forEach(sortKey -> writer.writeU8Prefixed(Bytes.ofUtf8(sortKey)));
        store.putMetadata(encodeKey(keyDigest), Bytes.wrap(writer.toByteArray()));
    }

    private static Bytes encodeKey(Bytes keyDigest) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(PREFIX)
                .writeBytes(keyDigest.array())
                .toByteArray());
    }
}
