package com.finchpost.protocol.write;

import java.util.List;

/** One result per transaction of a {@link WriteRequest}, in order. */
public record WriteResponse(List<WriteResult> results) {
    /** Marks an origin node's own status 429 or 503. A reverse proxy may send these after it has forwarded the request. */
    public static final String NOT_PROPOSED_HEADER = "finchpost-not-proposed";
}
