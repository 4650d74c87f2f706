package com.finchpost.replica.feed;

import com.finchpost.server.Request;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;

/**
 * A request for a batch of payloads.
 *
 * @param firstVersions the first requested version of each topic
 * @param longPoll whether a node that has none of them holds the request until it has one
 */
public record PayloadQuery(Map<Integer, Long> firstVersions, boolean longPoll) {
    public static final String PATH = "/v1/feed/payloads";

    public PayloadQuery {
        firstVersions = ImmutableSortedMap.copyOf(firstVersions);
    }

    static PayloadQuery parseRequest(Request request) {
        return new PayloadQuery(Topics.parseVersions(request), request.getLongParameter("wait", 0) != 0);
    }

    /** Returns whether {@code payload} is the first requested version of its topic. */
    public boolean startsWith(Payload payload) {
        Long version = firstVersions.get(payload.topic());
        return version != null && version == payload.version();
    }

    /** Returns the path and query of the request. */
    public String formatTarget() {
        return PATH + "?" + Topics.formatVersions(firstVersions) + (longPoll ? "&wait=1" : "");
    }
}
