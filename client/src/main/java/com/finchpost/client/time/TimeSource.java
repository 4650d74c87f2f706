package com.finchpost.client.time;

import java.util.Locale;

/** What the freshness of an answer rests on (docs/design/time.md), from weakest to strongest. */
public enum TimeSource {
    /** No signer was reachable: the device clock, which the answering node's {@code Date} header confirmed. */
    DEVICE_CLOCK,
    /** No signer was reachable: an earlier time proof, carried forward by the device clock. */
    STORED_PROOF,
    /** The later of a shield's time proof, which a monotonic clock has carried, and the device's own evidence. */
    DELEGATED_PROOF,
    /** The origin's time proof, and a monotonic clock that has covered all time since. */
    PROOF;

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
