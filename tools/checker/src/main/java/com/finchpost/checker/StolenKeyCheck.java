package com.finchpost.checker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Judges answers that an attacker signed with a stolen key. A client may accept them until it has seen a later epoch, or
 * has had time to check for one at a reachable shield or, without one, an origin node or an honest mirror.
 */
record StolenKeyCheck(
        History history, RootRegistry roots, VersionFloors floors, ProbeIndex probes, DeviceClocks clocks) {
    /** The intervals of docs/design/time.md, in true time, whatever the device's clock shows. */
    private static final long MIN_INTERVAL_MICROS = 300_000_000;

    private static final long MAX_INTERVAL_MICROS = 3_600_000_000L;
    private static final long ORIGIN_INTERVAL_MICROS_PER_MIRROR = 3_000_000;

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
                        + " is signed with a stolen key, although a due key-epoch check had to reveal the recovery"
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
        String client = forged.lookup().client();
        Event.Device current =
                clocks.findDevice(client, forged.lookup().start()).orElse(null);
        if (current == null) {
            return false;
        }
        boolean hasShields = clocks.findShields(client, forged.lookup().start()).isPresent();
        if (hasShields && hasMissedTimer(forged, clientAnswers, this::listReachableShields, _ -> MIN_INTERVAL_MICROS)) {
            return true;
        }
        // With shields, the other checks start only with a check at those that fails.
        long delayMicros = hasShields ? MIN_INTERVAL_MICROS : 0;
        List<Event.Lookup> possibleFailures = Stream.concat(roots.getAnswers().stream(), clientAnswers.stream())
                .map(RootRegistry.Answer::lookup)
                .filter(lookup -> lookup.client().equals(client) && !canReachOriginMajority(lookup))
                .toList();
        return hasMissedTimer(
                        forged,
                        clientAnswers,
                        device -> listReachableShields(device).isEmpty() ? listReachableOrigins(device) : List.of(),
                        time -> delayMicros
                                + computeOriginIntervalMicros(
                                        current,
                                        possibleFailures.stream()
                                                .filter(lookup -> lookup.start() < time)
                                                .count()))
                || hasMissedTimer(
                        forged,
                        clientAnswers,
                        device -> listReachableShields(device).isEmpty() ? listMirrorSources(device) : List.of(),
                        _ -> MIN_INTERVAL_MICROS);
    }

    /**
     * Judges one of the client's timers.
     *
     * @param sources the nodes of which any one reveals the recovery to that timer's check
     * @param intervalMicros the longest interval that the timer can have at a given time
     */
    private boolean hasMissedTimer(
            RootRegistry.Answer forged,
            List<RootRegistry.Answer> clientAnswers,
            Function<Event.Device, List<String>> sources,
            LongUnaryOperator intervalMicros) {
        long epoch = forged.root().epoch();
        long retirementTime = roots.getObservations().stream()
                .filter(observation -> observation.root().epoch() > epoch)
                .mapToLong(RootRegistry.Observation::time)
                .min()
                .orElse(history.getEndTime());
        long lastCheckTime = retirementTime;
        for (RootRegistry.Answer answer : clientAnswers) {
            Event.Lookup earlier = answer.lookup();
            if (earlier.start() < retirementTime
                    || computeCheckEnd(earlier) > forged.lookup().start()) {
                continue;
            }
            if (!holdsDuringCheck(
                    earlier,
                    device -> sources.apply(device).stream().anyMatch(node -> servesEpoch(node, earlier, epoch + 1)))) {
                lastCheckTime = computeCheckEnd(earlier);
            } else if (history.computeTrueTime(earlier.start()) - history.computeTrueTime(lastCheckTime)
                    > intervalMicros.applyAsLong(earlier.start())) {
                return true;
            }
        }
        return false;
    }

    private static long computeOriginIntervalMicros(Event.Device device, long failureCount) {
        Event.ConfiguredMirrors mirrors = device.mirrors();
        long successMicros =
                mirrors == null ? MAX_INTERVAL_MICROS : mirrors.count() * ORIGIN_INTERVAL_MICROS_PER_MIRROR;
        long backoffMicros = (long) (MIN_INTERVAL_MICROS * Math.pow(2, failureCount - 1.0));
        return Math.clamp(Math.max(successMicros, backoffMicros), MIN_INTERVAL_MICROS, MAX_INTERVAL_MICROS);
    }

    /** A device reaches either all of its origin nodes or none. */
    private boolean canReachOriginMajority(Event.Lookup lookup) {
        return holdsDuringCheck(lookup, device -> {
            List<String> origins = listReachableOrigins(device);
            return origins.stream().filter(node -> servesEpoch(node, lookup, 0)).count() > origins.size() / 2;
        });
    }

    private List<String> listReachableOrigins(Event.Device device) {
        return device.timeSources().stream().filter(probes::isOrigin).distinct().toList();
    }

    private List<String> listReachableShields(Event.Device device) {
        return clocks.findShields(device.client(), device.time())
                .map(Event.Shields::reachable)
                .orElse(List.of());
    }

    private static List<String> listMirrorSources(Event.Device device) {
        return Optional.ofNullable(device.mirrors()).map(Event.ConfiguredMirrors::epochSource).stream()
                .toList();
    }

    private boolean holdsDuringCheck(Event.Lookup lookup, Predicate<Event.Device> condition) {
        return Stream.of(lookup.start(), computeCheckEnd(lookup))
                .allMatch(time -> clocks.findDevice(lookup.client(), time)
                        .filter(condition)
                        .isPresent());
    }

    private boolean servesEpoch(String node, Event.Lookup lookup, long minEpoch) {
        return probes.holdsThroughout(
                node,
                lookup.start(),
                computeCheckEnd(lookup),
                probe -> roots.findRoot(probe)
                        .filter(root -> root.epoch() >= minEpoch)
                        .isPresent());
    }

    private static long computeCheckEnd(Event.Lookup lookup) {
        return lookup.end() + CHECK_DURATION_MICROS;
    }
}
