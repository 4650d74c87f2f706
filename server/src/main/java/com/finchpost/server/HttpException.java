package com.finchpost.server;

import org.jspecify.annotations.Nullable;

/** Ends a request with an error status and the message as its text body. It is not logged and has no stack trace. */
public final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    public HttpException(int status, @Nullable String message) {
        super(message, null, false, false);
        this.status = status;
    }

    public int getStatus() {
        return status;
    }

    /** Returns the response, with {@code Retry-After: 1} for status 429 and 503. */
    public Response toResponse() {
        String message = String.valueOf(getMessage());
        return status == 429 || status == 503
                ? Response.ofRetryAfter(status, 1, message)
                : Response.ofText(status, message + "\n");
    }
}
