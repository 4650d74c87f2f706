package com.finchpost.consensus.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The large entries that a leader has uploaded to one member before appending them, so that the entries after them wait
 * for no transfer. This is only a cache of request bytes: an append uses one at most once, and only if it contains exactly
 * those bytes. Thread-safe.
 */
final class StagedEntries {
    /** Bounds the memory on both sides while the member is behind, and so is not sent these entries. */
    static final int MAX_COUNT = 4;

    /** After the upload. Shorter than the time for which the member's {@link Fragments.Assembler} keeps fragments. */
    private static final Duration LIFETIME = Duration.ofSeconds(20);

    /** A large entry is alone in its append, whose other fields are smaller than this. */
    private static final int MAX_ENVELOPE_BYTES = 4096;

    @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
    private record Staged(byte[] entry, Upload upload) {}

    /** A request that consists of {@code prefix}, the content of {@code upload} and {@code suffix}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Match(byte[] prefix, Upload upload, byte[] suffix) {}

    private final List<Staged> entries = new ArrayList<>();

    /** Starts the upload of {@code entry}, unless {@link #MAX_COUNT} are staged. The future never fails. */
    CompletableFuture<Boolean> addEntry(byte[] entry, Supplier<Upload> uploader) {
        Staged staged;
        synchronized (this) {
            if (entries.size() == MAX_COUNT) {
                return CompletableFuture.completedFuture(false);
            }
            staged = new Staged(entry, uploader.get());
            entries.add(staged);
        }
        return staged.upload().awaitFragments().handle((_, failure) -> {
            CompletableFuture.delayedExecutor(failure == null ? LIFETIME.toNanos() : 0, TimeUnit.NANOSECONDS)
                    .execute(() -> removeEntry(staged));
            return failure == null;
        });
    }

    /** Removes an entry that {@code request} contains. Its upload may still be running. */
    synchronized Optional<Match> takeMatch(byte[] request) {
        for (Staged staged : entries) {
            int offset = findOffset(request, staged.entry());
            if (offset >= 0) {
                entries.remove(staged);
                return Optional.of(new Match(
                        Arrays.copyOf(request, offset),
                        staged.upload(),
                        Arrays.copyOfRange(request, offset + staged.entry().length, request.length)));
            }
        }
        return Optional.empty();
    }

    private synchronized void removeEntry(Staged staged) {
        entries.remove(staged);
    }

    private static int findOffset(byte[] request, byte[] entry) {
        int envelopeBytes = request.length - entry.length;
        return IntStream.rangeClosed(0, envelopeBytes > MAX_ENVELOPE_BYTES ? -1 : envelopeBytes)
                .filter(offset -> Arrays.equals(request, offset, offset + entry.length, entry, 0, entry.length))
                .findFirst()
                .orElse(-1);
    }
}
