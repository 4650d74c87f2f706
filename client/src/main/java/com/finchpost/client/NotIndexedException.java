package com.finchpost.client;

import java.io.IOException;

/** The signed data shows that the origin has not indexed a company yet, so which reviews match a filter is unknown. */
public final class NotIndexedException extends IOException {
    private static final long serialVersionUID = 1;

    NotIndexedException(String company, long version) {
        super("the origin has not indexed the reviews of %s at version %d; look them up without a filter, or try later"
                .formatted(company, version));
    }
}
