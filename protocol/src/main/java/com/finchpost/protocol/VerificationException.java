package com.finchpost.protocol;

import static java.util.Objects.requireNonNull;

/** Untrusted bytes failed decoding or verification. */
public final class VerificationException extends Exception {
    private static final long serialVersionUID = 1L;

    private final RejectionReason reason;

    public VerificationException(RejectionReason reason, String message) {
        // No stack trace: a hostile peer chooses how often this is thrown.
        super(message, null, false, false);
        this.reason = reason;
    }

    public static VerificationException malformed(String message) {
        return new VerificationException(RejectionReason.MALFORMED, message);
    }

    public static VerificationException badProof(String message) {
        return new VerificationException(RejectionReason.BAD_PROOF, message);
    }

    public RejectionReason getReason() {
        return reason;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
