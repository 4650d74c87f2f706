package com.finchpost.origin.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Outcomes by transaction id, in two generations. Starting a generation drops the one before last with a single range
 * deletion, so expiry costs nothing per transaction. An outcome is kept for at least {@link #RETENTION}.
 */
public record OutcomeTable(long generation, long generationStartMillis) {
    static final Duration RETENTION = Duration.ofHours(24);

    private static final byte[] PREFIX = "outcome/".getBytes(UTF_8);

    boolean containsId(StoreReader store, Bytes id) {
        return findEntry(store, id) != null;
    }

    /** Returns the outcome for a {@code transaction} whose id has been used. */
    Outcome readOutcome(StoreReader store, EncodedTransaction transaction) throws VerificationException {
        ByteReader reader = new ByteReader(
                requireNonNull(findEntry(store, transaction.id())).array());
        return reader.readHash().equals(transaction.contentHash())
                ? Outcome.read(reader)
                : new Outcome(Outcome.Kind.ID_REUSED, 0);
    }

    void putOutcome(WriteTransaction store, EncodedTransaction transaction, Outcome outcome) {
        ByteWriter value = outcome.write(new ByteWriter(2 * Hash.BYTES).writeHash(transaction.contentHash()));
        store.putMetadata(createKey(generation, transaction.id()), Bytes.wrap(value.toByteArray()));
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

    private @Nullable Bytes findEntry(StoreReader store, Bytes id) {
        Bytes entry = store.getMetadata(createKey(generation, id));
        return entry == null && generation > 0 ? store.getMetadata(createKey(generation - 1, id)) : entry;
    }

    private static Bytes createKey(long generation, Bytes id) {
        return Bytes.wrap(ByteBuffer.allocate(PREFIX.length + Long.BYTES + id.length())
                .put(PREFIX)
                .putLong(generation)
                .put(id.array())
                .array());
    }
}
