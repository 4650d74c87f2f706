package com.finchpost.checker;

import static java.util.Objects.requireNonNull;

import com.finchpost.checker.RootRegistry.Answer;
import com.finchpost.checker.RootRegistry.Observation;
import com.finchpost.checker.RootRegistry.Root;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the age of accepted roots on the true clock, and that no timestamp makes a root look younger than it is. */
final class FreshnessCheck {
    private static final long MAX_AGE_MICROS = 300_000_000;
    private static final long MAX_PROPAGATION_MICROS = 60_000_000;

    /** Signed timestamps and client clocks are rounded to milliseconds. */
    private static final long ROUNDING_MICROS = 2_000;

    private final History history;
    private final RootRegistry roots;
    private final DeviceClocks clocks;
    private final List<Event.Fault> quorumLosses;

    private final long toleranceMicros;

    FreshnessCheck(History history, RootRegistry roots, DeviceClocks clocks) {
        this.history = history;
        this.roots = roots;
        this.clocks = clocks;
        quorumLosses = history.listEvents(Event.Fault.class).stream()
                .filter(Event.Fault::quorumLost)
                .toList();
        toleranceMicros = ROUNDING_MICROS
                + history.listEvents(Event.Start.class).stream()
                        .mapToLong(Event.Start::clockErrorMicros)
                        .max()
                        .orElseThrow();
    }

    Findings checkFreshness() {
        Findings findings = new Findings(Promise.FRESH);
        for (Answer answer : roots.getAnswers()) {
            long ageMicros = computeAgeMicros(answer.root(), answer.lookup().received());
            long excessMicros = ageMicros - MAX_AGE_MICROS - toleranceMicros;
            if (excessMicros > 0 && clocks.excusesStaleAnswer(answer, excessMicros / 1000)) {
                findings.addCount(
                        "stale answers on a slow clock, without a signer or with a stolen shield key (documented limit)",
                        1);
                continue;
            }
            findings.addChecks(1);
            findings.recordMaximum("ms, the age of the oldest accepted root", ageMicros / 1000);
            if (excessMicros > 0) {
                findings.addViolation(history.describeLookup(answer.lookup()) + " is " + ageMicros / 1000 + " ms old"
                        + clocks.describeDevice(
                                answer.lookup().client(), answer.lookup().start()));
            }
        }
        checkTimestamps(findings);
        // Only a schedule's own history says which mirrors were honest.
        if (history.isExclusive()) {
            checkPropagation(findings);
        }
        return findings;
    }

    /**
     * Requires an honest node's answer to include every write that was acknowledged 60 s before the lookup. During a
     * quorum loss every node that signed the write may be down, so the 60 s start when any node first serves it. After a
     * fault on the answering node, they start when that fault ends.
     */
    private void checkPropagation(Findings findings) {
        NavigableMap<Long, Long> acknowledgementTimeByVersion = new TreeMap<>();
        history.listEvents(Event.Reply.class)
                .forEach(reply -> acknowledgementTimeByVersion.merge(reply.version(), reply.end(), Math::min));
        NavigableMap<Long, Long> releaseTimeByVersion = new TreeMap<>(Map.of(Long.MAX_VALUE, history.getEndTime()));
        roots.getObservations()
                .forEach(observation ->
                        releaseTimeByVersion.merge(observation.root().version(), observation.time(), Math::min));
        List<Event.Fault> faults = history.listEvents(Event.Fault.class);
        for (Answer answer : roots.getAnswers()) {
            Event.Lookup lookup = answer.lookup();
            Map.Entry<Long, Long> missed =
                    acknowledgementTimeByVersion.higherEntry(answer.root().version());
            if (missed == null
                    || clocks.findDevice(lookup.client(), lookup.start())
                            .filter(device -> device.receivesReplaysFrom(lookup.node()))
                            .isPresent()) {
                continue;
            }
            long releaseTime = isQuorumLost(missed.getValue(), lookup.end())
                    ? requireNonNull(releaseTimeByVersion.ceilingEntry(missed.getKey()))
                            .getValue()
                    : missed.getValue();
            long propagationStart = faults.stream()
                    .filter(fault ->
                            fault.start() <= lookup.end() && fault.nodes().contains(lookup.node()))
                    .mapToLong(Event.Fault::end)
                    .reduce(releaseTime, Math::max);
            long delayMicros = Math.max(0, lookup.start() - propagationStart);
            findings.recordMaximum(
                    "ms, the longest that an honest node lacked an acknowledged write", delayMicros / 1000);
            if (delayMicros > MAX_PROPAGATION_MICROS) {
                findings.addViolation("%s lacks version %d, acknowledged %d ms earlier"
                        .formatted(history.describeLookup(lookup), missed.getKey(), delayMicros / 1000));
            }
        }
    }

    private void checkTimestamps(Findings findings) {
        Set<Root> futureRoots = new HashSet<>();
        for (Observation observation : roots.getObservations()) {
            long leadMicros = -computeAgeMicros(observation.root(), observation.time());
            if (leadMicros > toleranceMicros && futureRoots.add(observation.root())) {
                findings.addViolation("version %d is dated %d ms after %s served it"
                        .formatted(observation.root().version(), leadMicros / 1000, observation.node()));
            }
        }
    }

    /** Returns how long {@code root} stays fresh after {@code time}; negative if it is stale. */
    long computeRemainingMicros(Root root, long time) {
        return MAX_AGE_MICROS - toleranceMicros - computeAgeMicros(root, time);
    }

    private boolean isQuorumLost(long start, long end) {
        return quorumLosses.stream().anyMatch(fault -> fault.overlaps(start, end));
    }

    long getToleranceMicros() {
        return toleranceMicros;
    }

    long computeAgeMicros(Root root, long time) {
        return history.computeTrueTime(time) - root.timestampMicros();
    }
}
