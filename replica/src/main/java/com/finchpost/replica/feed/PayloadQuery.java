package com.finchpost.replica.feed;

import static java.util.stream.Collectors.joining;

import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;

/**
 * A request for a batch of payloads.
 *
 * @param firstVersions the first requested version of each topic
 * @param longPoll whether a node that has none of them holds the request until it has one
 */
public record PayloadQuery(Map<Integer, Long> firstVersions, boolean longPoll) {
    public static final String PATH = "/v1/feed/payloads";

    private static final Splitter.MapSplitter FROM_SPLITTER = Splitter.on(',').withKeyValueSeparator(':');

    public PayloadQuery {
        firstVersions = ImmutableSortedMap.copyOf(firstVersions);
    }

    static PayloadQuery parseRequest(Request request) {
        String from = request.requireParameter("from");
        Map<Integer, Long> firstVersions = new HashMap<>();
        try {
            FROM_SPLITTER
                    .split(from)
                    .forEach((topic, version) -> firstVersions.put(Integer.valueOf(topic), Long.valueOf(version)));
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, "parameter from must have the form TOPIC:VERSION[,TOPIC:VERSION...]");
        }
        return new PayloadQuery(firstVersions, request.longParameter("wait", 0) != 0);
    }

    /** Returns whether {@code payload} is the first requested version of its topic. */
    public boolean startsWith(Payload payload) {
        Long version = firstVersions.get(payload.topic());
        return version != null && version == payload.version();
    }

    /** Returns the path and query of the request. */
    public String formatTarget() {
        return firstVersions.entrySet().stream()
                .map(entry -> entry.getKey() + ":" + entry.getValue())
                .collect(joining(",", PATH + "?from=", longPoll ? "&wait=1" : ""));
    }
}
