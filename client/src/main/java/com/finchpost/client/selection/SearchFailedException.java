package com.finchpost.client.selection;

import java.io.IOException;

/** No node gave an acceptable response. This says nothing about whether the records exist. */
public final class SearchFailedException extends IOException {
    private static final long serialVersionUID = 1L;

    private final boolean hasKeyRejection;

    SearchFailedException(String message, boolean hasKeyRejection) {
        super(message);
        this.hasKeyRejection = hasKeyRejection;
    }

    /** Returns whether a node's key epoch or trust chain was rejected. */
    public boolean hasKeyRejection() {
        return hasKeyRejection;
    }
}
