package com.finchpost.checker;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What each client could know about the time, and so the only cases in which a wrong clock excuses a result. Each needs
 * that no signer was reachable, or the thief of a shield's key; docs/design/time.md states the rest.
 */
final class DeviceClocks {
    /** A device that never had a proof needs a {@code Date} header this close to its clock. */
    private static final long DATE_TOLERANCE_MILLIS = 5_000;

    private static final long DATE_RESOLUTION_MILLIS = 1_000;

    /** A time request waits up to 5 s, and the client then remembers for 300 s that no signer was reachable. */
    private static final long MAX_FAILED_REQUEST_AGE_MICROS = 305_000_000;

    private static final long MAX_AGE_MILLIS = 300_000;

    private final History history;
    private final RootRegistry roots;
    private final ProbeIndex probes;
    private final Map<String, List<Event.Device>> devicesByClient;
    private final Map<String, List<Event.Shields>> shieldsByClient;
    private final Map<String, List<Event.TimeRequest>> requestsByClient;
    private final Map<String, List<Event.TimeProof>> proofsByClient;

    DeviceClocks(History history, RootRegistry roots, ProbeIndex probes) {
        this.history = history;
        this.roots = roots;
        this.probes = probes;
        devicesByClient = history.listEvents(Event.Device.class).stream().collect(groupingBy(Event.Device::client));
        shieldsByClient = history.listEvents(Event.Shields.class).stream().collect(groupingBy(Event.Shields::client));
        requestsByClient =
                history.listEvents(Event.TimeRequest.class).stream().collect(groupingBy(Event.TimeRequest::client));
        proofsByClient =
                history.listEvents(Event.TimeProof.class).stream().collect(groupingBy(Event.TimeProof::client));
    }

    Optional<Event.Device> findDevice(String client, long time) {
        return listDevices(client, time).reversed().stream().findFirst();
    }

    Optional<Event.Shields> findShields(String client, long time) {
        return shieldsByClient.getOrDefault(client, List.of()).reversed().stream()
                .filter(shields -> shields.time() <= time)
                .findFirst();
    }

    /** Returns the last conditions of {@code client} up to {@code time}, for a violation's text. */
    String describeDevice(String client, long time) {
        List<Event.Device> devices = listDevices(client, time);
        return devices.stream()
                .skip(Math.max(0, devices.size() - 3))
                .map(device -> " {" + device.description() + "}")
                .collect(Collectors.joining());
    }

    /** Returns whether the clock may have hidden {@code excessMillis} of the age of {@code answer}. */
    boolean excusesStaleAnswer(RootRegistry.Answer answer, long excessMillis) {
        Event.Lookup lookup = answer.lookup();
        Event.Device device = findDevice(lookup.client(), lookup.start()).orElse(null);
        Optional<Long> proofTime =
                findProofTime(lookup.client(), lookup.end(), answer.root().epoch());
        Event.Shields shields = findShields(lookup.client(), lookup.start()).orElse(null);
        if (device != null && shields != null) {
            // Such a client has no fallback. Its evidence must be slow, and the thief able to sign a time that agrees.
            long lagMillis = proofTime
                    .map(time -> sumUnobservedSetBacks(lookup.client(), time, lookup.start()))
                    .orElse(-device.clockErrorMillis());
            return shields.stolenFromMillis() != null
                    && shields.stolenFromMillis() - answer.root().timestampMicros() / 1000 <= MAX_AGE_MILLIS
                    && excessMillis <= lagMillis;
        }
        if (device == null
                || device.timeSources().stream()
                        .anyMatch(node -> probes.isOrigin(node) && isProvingTime(node, lookup.start(), lookup.end()))) {
            return false;
        }
        boolean askedInVain = requestsByClient.getOrDefault(lookup.client(), List.of()).stream()
                .filter(request -> request.time() > proofTime.orElse(0L) && request.time() <= lookup.end())
                .anyMatch(request -> history.computeTrueTime(lookup.start()) - history.computeTrueTime(request.time())
                        <= MAX_FAILED_REQUEST_AGE_MICROS);
        long hiddenMillis = proofTime.isPresent()
                ? sumUnobservedSetBacks(lookup.client(), proofTime.get(), lookup.start())
                : device.guessed() ? -device.clockErrorMillis() : 0;
        return askedInVain && excessMillis <= hiddenMillis;
    }

    /**
     * Returns whether the clock may have kept the client from accepting the answers of {@code witness}.
     *
     * @param start from when {@code witness} was serving
     * @param remainingMillis how long its oldest root was still fresh
     */
    boolean excusesFailure(Event.FailedLookup lookup, String witness, long start, long epoch, long remainingMillis) {
        Event.Device device = findDevice(lookup.client(), lookup.start()).orElse(null);
        if (device == null || (device.timeSources().contains(witness) && isProvingTime(witness, start, lookup.end()))) {
            return false;
        }
        Event.Shields shields = findShields(lookup.client(), lookup.start()).orElse(null);
        if (shields != null && !shields.hasSigner()) {
            return true;
        }
        long errorMillis = device.clockErrorMillis();
        Long proofTime = findProofTime(lookup.client(), lookup.end(), epoch).orElse(null);
        if (proofTime == null) {
            return shields != null
                    ? errorMillis >= remainingMillis
                    : Math.abs(errorMillis) > DATE_TOLERANCE_MILLIS - DATE_RESOLUTION_MILLIS;
        }
        long provenErrorMillis = findDevice(lookup.client(), proofTime)
                .map(Event.Device::clockErrorMillis)
                .orElse(0L);
        // Freshness forbids following an observed set-back: the step forward before it may have been sleep.
        long ignoredMillis = sumSetBacks(lookup.client(), proofTime, lookup.start(), Event.Device::observed);
        long carriedLeadMillis = errorMillis - provenErrorMillis + ignoredMillis;
        if (shields != null) {
            // A shield's proof raises evidence that is slow, but cannot lower it.
            return carriedLeadMillis >= remainingMillis;
        }
        long leadMillis = Math.max(errorMillis, carriedLeadMillis);
        // An authentic root that is later than a slow estimate disproves it.
        return leadMillis >= remainingMillis || leadMillis < 0;
    }

    private boolean isProvingTime(String node, long start, long end) {
        return probes.holdsThroughout(node, start, end, Event.Probe::provesTime);
    }

    /** Returns when {@code client} got its last proof up to {@code time} that no recovery up to {@code epoch} voids. */
    private Optional<Long> findProofTime(String client, long time, long epoch) {
        return proofsByClient.getOrDefault(client, List.of()).reversed().stream()
                .filter(proof -> proof.time() <= time)
                .filter(proof -> roots.findEpoch(proof)
                        .filter(signed -> !roots.hasRecovery(signed, epoch))
                        .isPresent())
                .map(Event.TimeProof::time)
                .findFirst();
    }

    private long sumUnobservedSetBacks(String client, long start, long end) {
        return sumSetBacks(client, start, end, device -> !device.observed());
    }

    /** Returns the total size of the set-backs that meet {@code condition}. */
    private long sumSetBacks(String client, long start, long end, Predicate<Event.Device> condition) {
        long totalMillis = 0;
        long previousErrorMillis = 0;
        for (Event.Device device : listDevices(client, end)) {
            if (device.time() > start && condition.test(device)) {
                totalMillis += Math.max(0, previousErrorMillis - device.clockErrorMillis());
            }
            previousErrorMillis = device.clockErrorMillis();
        }
        return totalMillis;
    }

    private List<Event.Device> listDevices(String client, long time) {
        return devicesByClient.getOrDefault(client, List.of()).stream()
                .filter(device -> device.time() <= time)
                .toList();
    }
}
