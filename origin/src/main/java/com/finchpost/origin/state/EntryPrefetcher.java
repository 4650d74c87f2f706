package com.finchpost.origin.state;

import com.finchpost.consensus.LogPosition;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;

/**
 * Decodes announced log entries and looks up their transaction ids, while the apply thread is busy with earlier entries.
 * Thread-safe.
 */
final class EntryPrefetcher {
    /** In the common pool, this work would delay the seal that it should overlap. */
    private static final ForkJoinPool POOL = new ForkJoinPool(3);

    /** {@code idsUnusedThrough} is a version that has no outcome for any id of {@code entry}, or -1. */
    record DecodedEntry(LogEntry entry, long idsUnusedThrough) {}

    /** A position determines its entry. */
    private final Map<LogPosition, CompletableFuture<Optional<DecodedEntry>>> results = new ConcurrentHashMap<>();

    void prefetchEntry(LogPosition position, Supplier<byte[]> encoded, MerkleStore store) {
        results.put(position, CompletableFuture.supplyAsync(() -> tryPrefetch(encoded.get(), store), POOL));
    }

    DecodedEntry decodeEntry(LogPosition position, byte[] encoded) throws VerificationException {
        CompletableFuture<Optional<DecodedEntry>> result = results.remove(position);
        // A checkpoint can skip announced entries.
        results.keySet().removeIf(skipped -> skipped.isBefore(position));
        Optional<DecodedEntry> prefetched = result == null ? Optional.empty() : result.join();
        return prefetched.isPresent() ? prefetched.get() : new DecodedEntry(LogEntry.decode(encoded), -1);
    }

    private static Optional<DecodedEntry> tryPrefetch(byte[] encoded, MerkleStore store) {
        try {
            LogEntry entry = LogEntry.decode(encoded);
            return Optional.of(new DecodedEntry(
                    entry, entry instanceof LogEntry.Batch batch ? findVersionWithoutIds(batch, store) : -1));
        } catch (VerificationException | StoreException _) {
            // The apply thread repeats the work, and reports the failure at the entry's position.
            return Optional.empty();
        }
    }

    private static long findVersionWithoutIds(LogEntry.Batch batch, MerkleStore store) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            StateHead head = StateHead.read(snapshot);
            List<Bytes> ids = Lists.transform(batch.transactions(), EncodedTransaction::id);
            return head.outcomes().findEntries(snapshot, ids).isEmpty() ? head.version() : -1;
        }
    }
}
