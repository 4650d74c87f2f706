package com.finchpost.origin.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.util.Arrays;
import java.util.Optional;

/**
 * The keys that were ever deleted, so that a command can refuse to reuse an id or to undo a takedown. An empty sort key
 * denotes a whole company. Of a key from the {@link RemovalJournal}, only the digest is known.
 */
public final class RemovedKeys {
    static final int DIGEST_BYTES = 8;

    private static final byte[] PREFIX = "removed/".getBytes(UTF_8);
    private static final byte[] DIGEST_PREFIX = "removed-digest/".getBytes(UTF_8);

    private RemovedKeys() {}

    /** Returns whether {@code key} was deleted, or its whole company was and has had no record since. */
    public static boolean wasRemoved(StoreReader store, RecordKey key) {
        Hash company = key.partitionHash();
        return containsKey(store, key)
                || (containsKey(store, new RecordKey(company, Bytes.EMPTY))
                        && store.findPartition(TreeId.DATA, company) == null);
    }

    static void recordRemoval(WriteTransaction store, Mutation mutation) {
        findRemovedKey(mutation).ifPresent(key -> recordKey(store, key));
    }

    static Optional<RecordKey> findRemovedKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put _ -> Optional.empty();
            case Mutation.Delete delete -> Optional.of(delete.key());
            case Mutation.DeletePartition _ -> Optional.of(new RecordKey(mutation.partitionHash(), Bytes.EMPTY));
        };
    }

    static void recordKey(WriteTransaction store, RecordKey key) {
        store.putMetadata(encodeKey(key), Bytes.EMPTY);
    }

    static void recordDigest(WriteTransaction store, Bytes digest) {
        store.putMetadata(encodeDigestKey(digest), Bytes.EMPTY);
    }

    static Bytes digestKey(RecordKey key) {
        return Bytes.wrap(Arrays.copyOf(Hash.digest(encodeKey(key).array()).toByteArray(), DIGEST_BYTES));
    }

    private static boolean containsKey(StoreReader store, RecordKey key) {
        return store.getMetadata(encodeKey(key)) != null || store.getMetadata(encodeDigestKey(digestKey(key))) != null;
    }

    private static Bytes encodeKey(RecordKey key) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(PREFIX)
                .writeHash(key.partitionHash())
                .writeBytes(key.sortKey().array())
                .toByteArray());
    }

    private static Bytes encodeDigestKey(Bytes digest) {
        return Bytes.wrap(new ByteWriter()
                .writeBytes(DIGEST_PREFIX)
                .writeBytes(digest.array())
                .toByteArray());
    }
}
