package com.finchpost.consensus;

import org.jspecify.annotations.Nullable;

/** The two ways in which {@link ReplicatedLog#append} fails. */
public abstract sealed class AppendException extends Exception {
    private AppendException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** The entry reached no log and will never be applied. */
    public static final class Refused extends AppendException {
        public Refused(String message) {
            super(message, null);
        }
    }

    /** The entry is applied once or not at all, possibly later. */
    public static final class OutcomeUnknown extends AppendException {
        public OutcomeUnknown(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }
}
