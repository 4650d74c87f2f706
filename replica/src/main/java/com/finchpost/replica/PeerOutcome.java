package com.finchpost.replica;

import java.util.Locale;

/** How an untrusted node handled a request for verifiable data. */
public enum PeerOutcome {
    VERIFIED,
    /** The node shed the request. */
    BUSY,
    /** The node does not have the data. */
    UNAVAILABLE,
    /** The node was unreachable, or its response was late, incomplete or had an unexpected status. */
    FAILED,
    /** The response failed verification. */
    INVALID;

    /** Classifies a status other than 200. */
    public static PeerOutcome ofErrorStatus(int status) {
        return switch (status) {
            case 429, 503 -> BUSY;
            case 404 -> UNAVAILABLE;
            default -> FAILED;
        };
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
