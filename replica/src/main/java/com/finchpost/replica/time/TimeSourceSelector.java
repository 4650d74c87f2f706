package com.finchpost.replica.time;

import com.finchpost.protocol.time.AcceptedProofs;

/** Selects the source for a request's nonce. Each distinct source gets its own batches, so there must be few. */
@FunctionalInterface
public interface TimeSourceSelector {
    /** Marks a mirror's request to a shield, which then asks no other mirror or shield, so that no relay forms a cycle. */
    String RELAYED_PARAMETER = "relayed";

    /** Returns a source whose proofs {@code accepted} allows, or throws an {@code HttpException}. */
    TimeSource selectSource(AcceptedProofs accepted, boolean isRelayed);
}
