package com.finchpost.client.selection;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The last failure of each node in one search. Not thread-safe. */
final class FailureSummary {
    private final Map<NodeAddress, AttemptException> failuresByNode = new HashMap<>();
    private int failureCount;

    void addFailure(NodeAddress node, AttemptException failure) {
        failuresByNode.put(node, failure);
        failureCount++;
    }

    /** Returns an exception that gives the node count and one example for each cause. */
    SearchFailedException toException() {
        StringBuilder message = new StringBuilder(
                "no verified answer after " + failureCount + " attempts on " + failuresByNode.size() + " nodes");
        failuresByNode.entrySet().stream()
                .collect(Collectors.groupingBy(entry -> nameCause(entry.getValue()), TreeMap::new, Collectors.toList()))
                .forEach((cause, entries) -> message.append("; %s %s (%s: %s)"
                        .formatted(
                                entries.size(),
                                cause,
                                entries.getFirst().getKey().id(),
                                entries.getFirst().getValue().getMessage())));
        boolean hasKeyRejection = failuresByNode.values().stream()
                .flatMap(failure -> failure.getRejection().stream())
                .anyMatch(reason -> reason == RejectionReason.OLD_EPOCH || reason == RejectionReason.BAD_TRUST_CHAIN);
        return new SearchFailedException(message.toString(), hasKeyRejection);
    }

    private static String nameCause(AttemptException failure) {
        return failure.getRejection()
                .map(RejectionReason::getWireName)
                .orElse(failure.isClockFailure() ? "clock" : "unavailable");
    }
}
