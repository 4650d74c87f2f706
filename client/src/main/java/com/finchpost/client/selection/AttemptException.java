package com.finchpost.client.selection;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node gave no acceptable response. The message may quote that node, so it is untrusted text. */
public final class AttemptException extends Exception {
    private static final long serialVersionUID = 1L;
    private static final Duration MAX_BUSY_DELAY = Duration.ofSeconds(5);

    private final @Nullable RejectionReason rejection;
    private final Duration retryAfter;

    private AttemptException(String message, @Nullable RejectionReason rejection, Duration retryAfter) {
        super(message, null, false, false);
        this.rejection = rejection;
        this.retryAfter = retryAfter;
    }

    public static AttemptException ofRejection(VerificationException cause) {
        return new AttemptException(
                cause.getReason().getWireName() + ": " + cause.getMessage(), cause.getReason(), Duration.ZERO);
    }

    public static AttemptException ofUnavailable(String message, Duration retryAfter) {
        return new AttemptException(message, null, retryAfter);
    }

    /** Returns why the response failed verification, or empty if there was no response to verify. */
    public Optional<RejectionReason> getRejection() {
        return Optional.ofNullable(rejection);
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }

    boolean provesMisbehavior() {
        return rejection != null && rejection.provesMisbehavior();
    }

    /** Returns whether the node is alive and expects to serve again in a moment, as when it sheds load. */
    boolean isBusy() {
        return retryAfter.isPositive() && retryAfter.compareTo(MAX_BUSY_DELAY) <= 0;
    }

    /** Returns the response's {@code Retry-After}, the one that a connection closed before TLS implies, or zero. */
    public Duration getRetryAfter() {
        return retryAfter;
    }
}
