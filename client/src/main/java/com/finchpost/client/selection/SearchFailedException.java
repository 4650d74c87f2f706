package com.finchpost.client.selection;

import java.io.IOException;

/** No node gave an acceptable response. This says nothing about whether the records exist. */
public final class SearchFailedException extends IOException {
    private static final long serialVersionUID = 1L;

    SearchFailedException(String message) {
        super(message);
    }
}
