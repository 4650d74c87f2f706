package com.finchpost.checker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Judges answers that an attacker signed with a stolen key. A client may accept them until it has seen a later epoch, or
 * has had time to check for one at a reachable origin node.
 */
record StolenKeyCheck(
        History history, RootRegistry roots, VersionFloors floors, ProbeIndex probes, DeviceClocks clocks) {
    /** In true time, whatever the device's clock shows. */
    private static final long CHECK_INTERVAL_MICROS = 3_600_000_000L;

    /** The check runs in the background, after a lookup. */
    private static final long CHECK_DURATION_MICROS = 5_000_000;

    void checkForgedAnswers(Findings findings) {
        Map<String, List<RootRegistry.Answer>> answersByClient = roots.getForgedAnswers().stream()
                .collect(groupingBy(answer -> answer.lookup().client()));
        for (RootRegistry.Answer forged : roots.getForgedAnswers()) {
            Event.Lookup lookup = forged.lookup();
            if (floors.getEpochBefore(lookup.client(), lookup.received())
                    > forged.root().epoch()) {
                findings.addViolation(
                        history.describeLookup(lookup) + " is signed with a stolen key that the client had retired");
            } else if (hasMissedCheck(forged, requireNonNull(answersByClient.get(lookup.client())))) {
                findings.addViolation(history.describeLookup(lookup)
                        + " is signed with a stolen key, which a reachable origin node had retired over an hour earlier"
                        + clocks.describeDevice(lookup.client(), lookup.start()));
            } else {
                findings.addCount(
                        "answers signed with a stolen key, before the client's next check of the key epoch (documented limit)",
                        1);
            }
        }
    }

    /** Returns whether a check was due at one of {@code clientAnswers}, and had to succeed before {@code forged}. */
    private boolean hasMissedCheck(RootRegistry.Answer forged, List<RootRegistry.Answer> clientAnswers) {
        Event.Lookup lookup = forged.lookup();
        long epoch = forged.root().epoch();
        if (clocks.findDevice(lookup.client(), lookup.start()).isEmpty()) {
            return false;
        }
        long retirementTime = roots.getObservations().stream()
                .filter(observation -> observation.root().epoch() > epoch)
                .mapToLong(RootRegistry.Observation::time)
                .min()
                .orElse(history.getEndTime());
        long lastCheckTime = retirementTime;
        for (RootRegistry.Answer earlier : clientAnswers) {
            long start = earlier.lookup().start();
            long checkEnd = earlier.lookup().end() + CHECK_DURATION_MICROS;
            if (start < retirementTime || checkEnd > lookup.start()) {
                continue;
            }
            if (!canLearnEpoch(lookup.client(), start, checkEnd, epoch)) {
                lastCheckTime = checkEnd;
            } else if (history.computeTrueTime(start) - history.computeTrueTime(lastCheckTime)
                    > CHECK_INTERVAL_MICROS) {
                return true;
            }
        }
        return false;
    }

    /** Only an origin node completes a check, so the number of mirrors with the stolen key is irrelevant. */
    private boolean canLearnEpoch(String client, long start, long end, long epoch) {
        return Stream.of(start, end)
                .allMatch(time -> clocks.findDevice(client, time)
                        .filter(device -> device.timeSources().stream()
                                .filter(probes::isOrigin)
                                .anyMatch(origin -> probes.holdsThroughout(
                                        origin,
                                        start,
                                        end,
                                        probe -> roots.findRoot(probe)
                                                .filter(root -> root.epoch() > epoch)
                                                .isPresent())))
                        .isPresent());
    }
}
