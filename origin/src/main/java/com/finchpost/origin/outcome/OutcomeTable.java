package com.finchpost.origin.outcome;

import static com.google.common.primitives.Bytes.concat;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Outcomes by transaction id, in two generations. Starting a generation drops the one before last with a single range
 * deletion, so expiry costs nothing per transaction. An outcome is kept for at least {@link #RETENTION}.
 *
 * <p>An entry is a prefix of the transaction's content hash, and its outcome. A restore adds entries from the
 * {@code OutcomeJournal}, whose keys are digests of ids, and marks their generation so that lookups try those too.
 */
public record OutcomeTable(long generation, long generationStartMillis) {
    public static final int ID_DIGEST_BYTES = 8;

    public static final Duration RETENTION = Duration.ofHours(24);

    private static final byte[] PREFIX = "outcome/".getBytes(UTF_8);

    /** Marks a generation, and starts the key of a restored entry. No id starts with it, since ids are printable. */
    private static final Bytes RESTORED_MARK = Bytes.wrap(new byte[] {0});

    /** Returns the entry of each of {@code ids} that has one. */
    public Map<Bytes, Bytes> findEntries(StoreReader store, List<Bytes> ids) {
        Map<Bytes, Bytes> entries = new HashMap<>();
        for (long searched = Math.max(0, generation - 1); searched <= generation && !ids.isEmpty(); searched++) {
            findEntries(store, searched, ids, entries);
        }
        return entries;
    }

    private static void findEntries(StoreReader store, long generation, List<Bytes> ids, Map<Bytes, Bytes> entries) {
        store.getAllMetadata(Lists.transform(ids, id -> createKey(generation, id)))
                .forEach((key, entry) -> entries.put(extractId(key), entry));
        if (store.getMetadata(createKey(generation, RESTORED_MARK)) != null) {
            List<Bytes> keys = ids.stream()
                    .map(id -> createRestoredKey(generation, digestId(id)))
                    .toList();
            Map<Bytes, Bytes> restored = store.getAllMetadata(keys);
            Streams.forEachPair(
                    ids.stream(), keys.stream(), (id, key) -> entries.computeIfAbsent(id, _ -> restored.get(key)));
        }
    }

    public void putRestoredEntries(WriteTransaction store, Map<Bytes, Bytes> entriesByIdDigest) {
        store.putMetadata(createKey(generation, RESTORED_MARK), RESTORED_MARK);
        entriesByIdDigest.forEach((digest, entry) -> store.putMetadata(createRestoredKey(generation, digest), entry));
    }

    public void putEntries(WriteTransaction store, Map<Bytes, Bytes> entriesById) {
        entriesById.forEach((id, entry) -> store.putMetadata(createKey(generation, id), entry));
    }

    public static Bytes encodeEntry(EncodedTransaction transaction, Outcome outcome) {
        return Bytes.wrap(outcome.write(new ByteWriter(2 * Hash.BYTES).writeHash(transaction.contentHash()))
                .toByteArray());
    }

    /** Returns the outcome for a {@code transaction} whose id has {@code entry}. */
    public static Outcome decodeEntry(EncodedTransaction transaction, Bytes entry) throws VerificationException {
        ByteReader reader = new ByteReader(entry.array());
        byte[] hashPrefix = reader.readBytes(entry.length() - Outcome.ENCODED_BYTES);
        return Arrays.equals(hashPrefix, Arrays.copyOf(transaction.contentHash().toByteArray(), hashPrefix.length))
                ? Outcome.read(reader)
                : new Outcome(Outcome.Kind.ID_REUSED, 0);
    }

    /** Returns the table to use after a seal at {@code timestampMillis}. */
    public OutcomeTable expireOutcomes(WriteTransaction store, long timestampMillis) {
        if (timestampMillis - generationStartMillis < RETENTION.toMillis()) {
            return this;
        }
        if (generation > 0) {
            store.deleteMetadataPrefix(createKey(generation - 1, Bytes.EMPTY));
        }
        return new OutcomeTable(generation + 1, timestampMillis);
    }

    private static Bytes extractId(Bytes key) {
        return Bytes.wrap(Arrays.copyOfRange(key.array(), PREFIX.length + Long.BYTES, key.length()));
    }

    private static Bytes createRestoredKey(long generation, Bytes idDigest) {
        return createKey(generation, Bytes.wrap(concat(RESTORED_MARK.array(), idDigest.array())));
    }

    private static Bytes createKey(long generation, Bytes id) {
        return Bytes.wrap(ByteBuffer.allocate(PREFIX.length + Long.BYTES + id.length())
                .put(PREFIX)
                .putLong(generation)
                .put(id.array())
                .array());
    }

    public static Bytes digestId(Bytes id) {
        return Bytes.wrap(Arrays.copyOf(Hash.digest(id.array()).toByteArray(), ID_DIGEST_BYTES));
    }
}
