package com.finchpost.protocol;

import java.util.Locale;

/** Why untrusted bytes were rejected. The lower-case names appear in the test vectors. */
public enum RejectionReason {
    MALFORMED,
    WRONG_NETWORK,
    UNKNOWN_EPOCH,
    OLD_EPOCH,
    BAD_SIGNATURE,
    BAD_PROOF,
    BAD_TRUST_CHAIN,
    STALE,
    FUTURE,
    ROLLBACK;

    /** Returns false for the reasons that lag or a wrong clock can cause with an honest sender. */
    public boolean provesMisbehavior() {
        return switch (this) {
            case MALFORMED, WRONG_NETWORK, BAD_SIGNATURE, BAD_PROOF, BAD_TRUST_CHAIN -> true;
            case UNKNOWN_EPOCH, OLD_EPOCH, STALE, FUTURE, ROLLBACK -> false;
        };
    }

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
