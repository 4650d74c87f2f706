package com.finchpost.protocol.time;

import org.jspecify.annotations.Nullable;

/** The time proofs that the sender of a nonce accepts. A node may always answer with the origin's. */
public enum AcceptedProofs {
    /** Only those of the online key. A request without the parameter means this, as all of release 0.6.0 are. */
    ORIGIN,
    /** Also those of a key with a {@link Delegation}. */
    ORIGIN_OR_DELEGATED;

    /** A query parameter, since a request header would cost a browser a CORS preflight. */
    public static final String PARAMETER_NAME = "delegated";

    private static final String PARAMETER_VALUE = "1";

    /** {@code value} is that of {@link #PARAMETER_NAME}, or null. An unknown value gets what every client accepts. */
    public static AcceptedProofs parseParameter(@Nullable String value) {
        return PARAMETER_VALUE.equals(value) ? ORIGIN_OR_DELEGATED : ORIGIN;
    }

    /** Returns the text that follows the parameter {@code nonce} in a query string. */
    public String formatQuerySuffix() {
        return this == ORIGIN ? "" : "&" + PARAMETER_NAME + "=" + PARAMETER_VALUE;
    }

    public boolean accepts(TimeProof proof) {
        return this == ORIGIN_OR_DELEGATED || !proof.isDelegated();
    }
}
