package com.finchpost.client.policy;

/**
 * Why an attempt failed.
 *
 * @param retryAfterMillis the response's {@code Retry-After}, or 0
 */
public record Failure(Kind kind, long retryAfterMillis) {
    /** The distinctions that the policy makes. */
    public enum Kind {
        /** A network error, a timeout, or a response that is not from a node, such as a proxy's block page. */
        UNREACHABLE,
        /** Status 429 or 503. */
        BUSY,
        /** Status 409: the node has not reached the version floor. */
        BEHIND,
        /** An unacceptable answer that an honest node can send, such as an expired one. */
        REJECTED,
        /** An answer that no honest node can send. */
        FORGED,
        /** An authentic answer whose age the client cannot judge. The node is not at fault. */
        UNJUDGED,
        /** No request was sent, because a private search has no permitted pair for this relay at present. */
        DEFERRED
    }

    public static Failure of(Kind kind) {
        return new Failure(kind, 0);
    }

    /** Returns whether the node is expected to serve soon. */
    public boolean isTemporary() {
        return kind == Kind.BUSY || kind == Kind.BEHIND || kind == Kind.DEFERRED;
    }
}
