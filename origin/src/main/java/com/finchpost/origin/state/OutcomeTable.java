package com.finchpost.origin.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Outcomes by transaction id, in two generations. Starting a generation drops the one before last with a single range
 * deletion, so expiry costs nothing per transaction. An outcome is kept for at least {@link #RETENTION}.
 */
public record OutcomeTable(long generation, long generationStartMillis) {
    static final Duration RETENTION = Duration.ofHours(24);

    private static final byte[] PREFIX = "outcome/".getBytes(UTF_8);

    /** Returns the entry of each of {@code ids} that has one. */
    Map<Bytes, Bytes> findEntries(StoreReader store, List<Bytes> ids) {
        Map<Bytes, Bytes> entries = new HashMap<>();
        LongStream.rangeClosed(Math.max(0, generation - 1), generation)
                .forEach(searched -> store.getAllMetadata(Lists.transform(ids, id -> createKey(searched, id)))
                        .forEach((key, entry) -> entries.put(extractId(key), entry)));
        return entries;
    }

    void putEntries(WriteTransaction store, Map<Bytes, Bytes> entriesById) {
        entriesById.forEach((id, entry) -> store.putMetadata(createKey(generation, id), entry));
    }

    static Bytes encodeEntry(EncodedTransaction transaction, Outcome outcome) {
        return Bytes.wrap(outcome.write(new ByteWriter(2 * Hash.BYTES).writeHash(transaction.contentHash()))
                .toByteArray());
    }

    /** Returns the outcome for a {@code transaction} whose id has {@code entry}. */
    static Outcome decodeEntry(EncodedTransaction transaction, Bytes entry) throws VerificationException {
        ByteReader reader = new ByteReader(entry.array());
        return reader.readHash().equals(transaction.contentHash())
                ? Outcome.read(reader)
                : new Outcome(Outcome.Kind.ID_REUSED, 0);
    }

    /** Returns the table to use after a seal at {@code timestampMillis}. */
    OutcomeTable expireOutcomes(WriteTransaction store, long timestampMillis) {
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

    private static Bytes createKey(long generation, Bytes id) {
        return Bytes.wrap(ByteBuffer.allocate(PREFIX.length + Long.BYTES + id.length())
                .put(PREFIX)
                .putLong(generation)
                .put(id.array())
                .array());
    }
}
