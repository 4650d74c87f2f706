package com.finchpost.origin.moderation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each record's last put or delete, and of each company's last deletion and last edit, for a transaction's {@code
 * if_unchanged_since}. A value cannot show an edit that left it as it was. All forms of a review's id share a row.
 */
public final class EditVersions {
    private static final byte[] PREFIX = "edit/".getBytes(UTF_8);
    private static final byte[] COMPANY_PREFIX = "company-edit/".getBytes(UTF_8);
    private static final byte[] TRAILING_PREFIX = "trailing-takedown/".getBytes(UTF_8);

    private EditVersions() {}

    /** Returns the key that {@code mutation} edits. An empty sort key denotes a whole company. */
    public static RecordKey getEditedKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put put -> put.key();
            case Mutation.Delete delete -> delete.key();
            case Mutation.DeletePartition _ -> new RecordKey(mutation.partitionHash(), Bytes.EMPTY);
        };
    }

    public static void recordEdit(WriteTransaction store, RecordKey key, long version) {
        store.putMetadata(encodeKey(key), Bytes.wrap(Longs.toByteArray(version)));
    }

    /** Returns whether {@code key} was edited, or its company deleted, after {@code version}. */
    public static boolean wasEditedAfter(StoreReader store, RecordKey key, long version) {
        return isAfter(store.getMetadata(encodeKey(key)), version)
                || wasCompanyDeletedAfter(store, key.partitionHash(), version);
    }

    static boolean wasCompanyDeletedAfter(StoreReader store, Hash company, long version) {
        return isAfter(store.getMetadata(encodeKey(new RecordKey(company, Bytes.EMPTY))), version);
    }

    /** Records that a transaction with any operation on {@code company} applied. */
    static void recordCompanyEdit(WriteTransaction store, Hash company, long version) {
        store.putMetadata(encodeCompanyKey(company), Bytes.wrap(Longs.toByteArray(version)));
    }

    static boolean wasCompanyEditedAfter(StoreReader store, Hash company, long version) {
        return isAfter(store.getMetadata(encodeCompanyKey(company)), version);
    }

    /**
     * Records those takedowns of {@code keys} that follow another transaction's edit within {@code version}. That transaction is
     * acknowledged with the same version, but has not seen them. Call before {@link #recordEdit} and {@link #recordCompanyEdit}.
     */
    static void recordTrailingTakedowns(WriteTransaction store, List<RecordKey> keys, long version) {
        for (RecordKey key : keys) {
            if (key.sortKey().equals(Bytes.EMPTY)
                    ? wasCompanyEditedAfter(store, key.partitionHash(), version - 1)
                    : wasEditedAfter(store, key, version - 1)) {
                store.putMetadata(encodeKey(TRAILING_PREFIX, key), Bytes.wrap(Longs.toByteArray(version)));
            }
        }
    }

    /** Returns whether a takedown of {@code key} or of its company followed another edit within {@code version} or a later one. */
    static boolean hasTrailingTakedown(StoreReader store, RecordKey key, long version) {
        return Stream.of(key, new RecordKey(key.partitionHash(), Bytes.EMPTY))
                .anyMatch(takenDown -> isAfter(store.getMetadata(encodeKey(TRAILING_PREFIX, takenDown)), version - 1));
    }

    private static boolean isAfter(@Nullable Bytes row, long version) {
        return row != null && Longs.fromByteArray(row.array()) > version;
    }

    private static Bytes encodeCompanyKey(Hash company) {
        return Bytes.wrap(
                new ByteWriter().writeBytes(COMPANY_PREFIX).writeHash(company).toByteArray());
    }

    private static Bytes encodeKey(RecordKey key) {
        return encodeKey(PREFIX, key);
    }

    private static Bytes encodeKey(byte[] prefix, RecordKey key) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(prefix)
                .writeBytes(RemovedKeys.digestCanonicalKey(key).array())
                .toByteArray());
    }
}
