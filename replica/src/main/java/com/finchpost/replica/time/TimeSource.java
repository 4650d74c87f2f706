package com.finchpost.replica.time;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.TimeProof;
import java.util.concurrent.CompletableFuture;

/** Obtains the time proof of a nonce batch: an origin node or a shield signs it, and a mirror relays it to one. */
@FunctionalInterface
public interface TimeSource {
    /** Returns a proof for {@code batchRoot}, or fails with an {@code HttpException}. Called on an event loop. */
    CompletableFuture<TimeProof> prove(Hash batchRoot);

    /** Returns the highest sustained rate of calls to {@link #prove}. The default takes about 5% of a core to sign. */
    default double getMaxBatchesPerSecond() {
        return 1000;
    }
}
