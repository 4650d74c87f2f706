package com.finchpost.consensus.peer;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls that carry the {@link Fragments} with {@code header}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Upload(byte[] header, List<CompletableFuture<byte[]>> calls) {
    /** Completes when every call has ended, and fails if one has. */
    CompletableFuture<Void> awaitFragments() {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    }
}
