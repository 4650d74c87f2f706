package com.finchpost.origin.moderation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The keys that were ever deleted, for the {@link TakedownGuard}. An empty sort key
 * denotes a whole company. Of a key from the {@code RemovalJournal}, only the digest is known.
 */
public final class RemovedKeys {
    public static final int DIGEST_BYTES = 8;

    static final byte[] PREFIX = "removed/".getBytes(UTF_8);
    static final byte[] DIGEST_PREFIX = "removed-digest/".getBytes(UTF_8);
    private static final Bytes REINSTATED = Bytes.ofUtf8("reinstated");

    private RemovedKeys() {}

    /** Returns whether the {@link TakedownGuard} refuses a put of {@code key}. */
    public static boolean wasRemoved(StoreReader store, RecordKey key) {
        return TakedownGuard.of(store).refusesPut(key, false);
    }

    /** Returns whether any of {@code keys}, which all belong to {@code company}, was ever deleted. */
    static boolean containsAny(StoreReader store, Hash company, List<RecordKey> keys) {
        List<Bytes> digests = keys.stream().map(RemovedKeys::digestKey).toList();
        return keys.stream().anyMatch(key -> store.getMetadata(encodeKey(key)) != null)
                || digests.stream().anyMatch(digest -> store.getMetadata(encodeDigestKey(digest)) != null)
                || DeletedCompanyKeys.containsAny(store, company, digests);
    }

    /** Returns whether {@code company} was deleted after its last {@link #recordReinstatement}. */
    public static boolean containsCompany(StoreReader store, Hash company) {
        RecordKey key = new RecordKey(company, Bytes.EMPTY);
        Bytes digestRow = store.getMetadata(encodeDigestKey(digestKey(key)));
        return digestRow == null ? store.getMetadata(encodeKey(key)) != null : !digestRow.equals(REINSTATED);
    }

    /** Uses the row that {@link #recordDigest} overwrites, so a deletion that a restore recovers cancels it. */
    public static void recordReinstatement(WriteTransaction store, Bytes companyDigest) {
        store.putMetadata(encodeDigestKey(companyDigest), REINSTATED);
    }

    /** Returns the key that denotes every review of {@code company}. It is not UTF-8, so no record has it. */
    public static RecordKey createWildcardKey(Hash company) {
        return new RecordKey(company, Bytes.wrap(new byte[] {(byte) 0xFF}));
    }

    static void recordRemoval(WriteTransaction store, Mutation mutation) {
        findRemovedKey(mutation).ifPresent(key -> recordKey(store, key));
    }

    public static Optional<RecordKey> findRemovedKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.Put _ -> Optional.empty();
            case Mutation.Delete delete -> Optional.of(delete.key());
            case Mutation.DeletePartition _ -> Optional.of(new RecordKey(mutation.partitionHash(), Bytes.EMPTY));
        };
    }

    static void recordKey(WriteTransaction store, RecordKey key) {
        store.putMetadata(encodeKey(key), Bytes.EMPTY);
    }

    public static void recordDigest(WriteTransaction store, Bytes digest) {
        store.putMetadata(encodeDigestKey(digest), Bytes.EMPTY);
    }

    /** Returns a digest that all forms of a review's id share. */
    static Bytes digestCanonicalKey(RecordKey key) {
        return digestKey(new RecordKey(
                key.partitionHash(),
                Bytes.ofUtf8(AscendingIds.canonicalizeKey(key.sortKey().toUtf8()))));
    }

    public static Bytes digestKey(RecordKey key) {
        return Bytes.wrap(Arrays.copyOf(Hash.digest(encodeKey(key).array()).toByteArray(), DIGEST_BYTES));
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
