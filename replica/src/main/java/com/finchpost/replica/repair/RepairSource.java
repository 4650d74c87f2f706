package com.finchpost.replica.repair;

import com.finchpost.replica.PeerOutcome;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node that is reserved for one repair step. {@code release} is called once, with the step's outcome and the body bytes
 * of its requests and responses.
 *
 * @param partial whether the node may lack many buckets, so that a step first asks which
 */
public record RepairSource(String url, boolean partial, BiConsumer<PeerOutcome, Long> release) {
    public RepairSource(String url, BiConsumer<PeerOutcome, Long> release) {
        this(url, false, release);
    }

    /** Chooses the source of each step. */
    @FunctionalInterface
    public interface Selector {
        /** Returns null if no source is available now. */
        @Nullable
        RepairSource acquireSource();
    }
}
