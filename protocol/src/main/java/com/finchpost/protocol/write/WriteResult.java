package com.finchpost.protocol.write;

import org.jspecify.annotations.Nullable;

/** How a transaction ended. Only an acknowledged one has a {@code version}. The others have a {@code reason}, and so has
 * an acknowledged one with a review that cannot be indexed. */
public record WriteResult(
        String id,
        Outcome outcome,
        @Nullable Long version,
        @Nullable String reason) {
    public enum Outcome {
        /** Fsynced on a majority and part of the signed {@code version}. */
        ACKNOWLEDGED,
        /** In no version, ever. */
        REFUSED,
        /** Retry with the same id; it applies at most once. */
        UNKNOWN
    }

    public static WriteResult ofAcknowledged(String id, long version) {
        return new WriteResult(id, Outcome.ACKNOWLEDGED, version, null);
    }

    public WriteResult withReason(String newReason) {
        return new WriteResult(id, outcome, version, newReason);
    }

    public static WriteResult ofRefused(String id, String reason) {
        return new WriteResult(id, Outcome.REFUSED, null, reason);
    }

    public static WriteResult ofFailedPrecondition(String id, long index) {
        return ofRefused(id, "preconditions[" + index + "] is not met");
    }

    public static WriteResult ofReusedId(String id) {
        return ofRefused(id, "the id was already used for a different transaction");
    }

    public static WriteResult ofUnknown(String id, String reason) {
        return new WriteResult(id, Outcome.UNKNOWN, null, reason);
    }
}
