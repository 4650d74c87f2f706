package com.finchpost.checker;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Judges failed lookups by evidence and not by latency, so that an overloaded machine causes no false verdict. A failure
 * is a violation if it has a <i>witness</i>: a node that the client knew, that holds all data, that was under no injected
 * fault, and that answered every probe from before the lookup until after it with a root that the client could accept.
 */
final class AvailabilityCheck {
    /** A client's bound on the present is late by up to the deadline of a time proof. */
    private static final long TIME_PROOF_DEADLINE_MICROS = 5_000_000;

    private final History history;
    private final RootRegistry roots;
    private final VersionFloors floors;
    private final FreshnessCheck freshness;
    private final List<Event.Fault> faults;
    private final Map<String, List<Event.Probe>> probesByNode;

    AvailabilityCheck(History history, RootRegistry roots, VersionFloors floors, FreshnessCheck freshness) {
        this.history = history;
        this.roots = roots;
        this.floors = floors;
        this.freshness = freshness;
        faults = history.listEvents(Event.Fault.class);
        probesByNode = history.listEvents(Event.Probe.class).stream()
                .sorted(Comparator.comparingLong(Event.Probe::start))
                .collect(groupingBy(Event.Probe::node));
    }

    Findings checkAvailability() {
        Findings findings = new Findings(Promise.AVAILABLE);
        for (Event.Lookup lookup : history.listEvents(Event.Lookup.class)) {
            findings.addChecks(1);
            findings.recordMaximum("ms, the slowest answered lookup", (lookup.end() - lookup.start()) / 1000);
        }
        history.listEvents(Event.FailedLookup.class).forEach(lookup -> judgeFailure(lookup, findings));
        for (Event.Expectation expectation : history.listEvents(Event.Expectation.class)) {
            if (expectation.failure() == null) {
                findings.addCount("expectations met: " + expectation.name(), 1);
                findings.recordMaximum(
                        "ms, the longest wait: " + expectation.name(),
                        (expectation.end() - expectation.start()) / 1000);
            } else {
                findings.addViolation("expected from %s that %s: %s"
                        .formatted(history.formatTime(expectation.start()), expectation.name(), expectation.failure()));
            }
        }
        return findings;
    }

    private void judgeFailure(Event.FailedLookup lookup, Findings findings) {
        if (lookup.sources().isEmpty()) {
            findings.addCount("failed lookups of clients confined to one untrusted mirror", 1);
            return;
        }
        if (freshness.reliesOnWrongClock(lookup.client(), lookup.start(), lookup.end())) {
            findings.addCount(
                    "failed lookups on a wrong device clock without an origin majority (documented limit)", 1);
            return;
        }
        lookup.sources().stream()
                .filter(node -> isWitness(node, lookup))
                .findFirst()
                .ifPresentOrElse(
                        node -> findings.addViolation("the lookup of %s from %s to %s failed while %s was serving: %s"
                                .formatted(
                                        lookup.client(),
                                        history.formatTime(lookup.start()),
                                        history.formatTime(lookup.end()),
                                        node,
                                        lookup.error())),
                        () -> findings.addCount("failed lookups while no node was known to be honest and current", 1));
    }

    private boolean isWitness(String node, Event.FailedLookup lookup) {
        if (faults.stream()
                .anyMatch(fault -> fault.nodes().contains(node) && fault.overlaps(lookup.start(), lookup.end()))) {
            return false;
        }
        List<Event.Probe> probes = probesByNode.getOrDefault(node, List.of());
        int firstIndex = countProbesBefore(probes, lookup.start()) - 1;
        int lastIndex = countProbesBefore(probes, lookup.end());
        if (firstIndex < 0 || lastIndex == probes.size()) {
            return false;
        }
        long floor = floors.getFloorBefore(lookup.client(), lookup.start());
        // A node has the first half of the lookup to reach the floor, which can be only milliseconds old.
        long midpoint = (lookup.start() + lookup.end()) / 2;
        return probes.subList(firstIndex, lastIndex + 1).stream()
                .allMatch(probe -> roots.findRoot(probe)
                        // A forged version may be the client's floor until a recovery retires the key.
                        .filter(root -> !roots.isKeyStolen(root, lookup.end()))
                        .filter(root -> probe.start() < midpoint || root.version() >= floor)
                        .filter(root ->
                                freshness.computeRemainingMicros(root, lookup.end()) > TIME_PROOF_DEADLINE_MICROS)
                        .isPresent());
    }

    private static int countProbesBefore(List<Event.Probe> probes, long time) {
        return (int) probes.stream().takeWhile(probe -> probe.start() < time).count();
    }
}
