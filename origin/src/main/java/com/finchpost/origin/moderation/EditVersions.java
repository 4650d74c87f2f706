package com.finchpost.origin.moderation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.primitives.Longs;
import java.util.stream.Stream;

/**
 * The version of each record's last put or delete, and of each company's last deletion, for a transaction's {@code
 * if_unchanged_since}. A value cannot show an edit that left it as it was. All forms of a review's id share a row.
 */
public final class EditVersions {
    private static final byte[] PREFIX = "edit/".getBytes(UTF_8);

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
        return Stream.of(key, new RecordKey(key.partitionHash(), Bytes.EMPTY))
                .map(edited -> store.getMetadata(encodeKey(edited)))
                .anyMatch(row -> row != null && Longs.fromByteArray(row.array()) > version);
    }

    private static Bytes encodeKey(RecordKey key) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(PREFIX)
                .writeBytes(RemovedKeys.digestCanonicalKey(key).array())
                .toByteArray());
    }
}
