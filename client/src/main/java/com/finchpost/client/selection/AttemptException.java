package com.finchpost.client.selection;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.Failure.Kind;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node gave no acceptable response. The message may quote that node, so it is untrusted text. */
public final class AttemptException extends Exception {
    private static final long serialVersionUID = 2L;

    private final @Nullable RejectionReason rejection;
    private final transient Failure failure;

    private AttemptException(String message, @Nullable RejectionReason rejection, Failure failure) {
        this(message, rejection, failure, null);
    }

    private AttemptException(
            String message,
            @Nullable RejectionReason rejection,
            Failure failure,
            @Nullable AttemptException gatewayFault) {
        super(message, gatewayFault, false, false);
        this.rejection = rejection;
        this.failure = failure;
    }

    public static AttemptException ofRejection(VerificationException cause) {
        Failure failure = Failure.of(cause.getReason().provesMisbehavior() ? Kind.FORGED : Kind.REJECTED);
        return new AttemptException(
                cause.getReason().getWireName() + ": " + cause.getMessage(), cause.getReason(), failure);
    }

    /** A network error, a timeout, or a response that no node sends. */
    public static AttemptException ofUnavailable(String message) {
        return new AttemptException(message, null, Failure.of(Kind.UNREACHABLE));
    }

    public static AttemptException ofBusy(String message, Duration retryAfter) {
        return new AttemptException(message, null, new Failure(Kind.BUSY, retryAfter.toMillis()));
    }

    public static AttemptException ofBehind(String message) {
        return new AttemptException(message, null, Failure.of(Kind.BEHIND));
    }

    public static AttemptException ofDeferral() {
        return new AttemptException(
                "this search has no permitted gateway for the relay", null, Failure.of(Kind.DEFERRED));
    }

    /** The answer is authentic, but there is no time proof and {@code cause} rules out a fallback. */
    public static AttemptException ofClock(String cause) {
        return new AttemptException("no node gave a time proof, and " + cause, null, Failure.of(Kind.UNJUDGED));
    }

    /** The relay has delivered the gateway's {@code fault}. It will serve soon, through another gateway. */
    public static AttemptException ofGatewayFault(NodeAddress gateway, AttemptException fault) {
        Kind kind = fault.failure.kind() == Kind.BUSY ? Kind.BUSY : Kind.BEHIND;
        return new AttemptException(
                fault.getMessage() + " (from gateway " + gateway.id() + ")", fault.rejection, Failure.of(kind), fault);
    }

    /** Returns what the gateway of a private lookup did wrong, if the relay may serve through another. */
    public @Nullable AttemptException getGatewayFault() {
        return (AttemptException) getCause();
    }

    /** Returns why the response failed verification, or empty if there was no response to verify. */
    public Optional<RejectionReason> getRejection() {
        return Optional.ofNullable(rejection);
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }

    public Failure getFailure() {
        return failure;
    }

    public boolean isClockFailure() {
        return failure.kind() == Kind.UNJUDGED;
    }

    /** Returns the {@code Retry-After} of a busy node, or zero. */
    public Duration getRetryAfter() {
        return Duration.ofMillis(failure.retryAfterMillis());
    }
}
