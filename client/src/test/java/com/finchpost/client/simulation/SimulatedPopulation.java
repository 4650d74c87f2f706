package com.finchpost.client.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The devices of a {@link SimulatedFleet}, which offer the reference traffic. */
final class SimulatedPopulation {
    private static final double DEADLINE_MILLIS = 10_000;
    private static final double PEAK_LOOKUPS_PER_SECOND = 150_000;

    /** An assumption, for each origin node of the full network. */
    private static final double ORIGIN_UPLINK_MBPS = 1_000;

    private static final double NEW_SHARE = 0.02;
    private static final double COLD_SHARE = 0.1;

    enum ClientClass {
        WARM,
        COLD,
        NEW
    }

    /** {@code winner} is null, and {@code waitMillis} infinite, if the lookup failed. */
    record Outcome(ClientClass clientClass, int regionIndex, double waitMillis, SimulatedNode winner) {}

    private record Member(SimulatedDevice device, List<ClientClass> pendingClasses) {}

    final List<Outcome> outcomes = new ArrayList<>();

    /** As in the fleet run: 150,000 lookups/s from 115,000 clients. */
    double lookupsPerClientSecond = 1.3;

    private final List<Member> members = new ArrayList<>();
    private final SimulatedFleet fleet;
    private final EventQueue time;
    private boolean isMeasuring;
    private int pendingCount;
    private double measuredMillis;

    /** Creates devices in the selected regions, each of which has then made five lookups. */
    SimulatedPopulation(SimulatedFleet fleet, IntPredicate hasClients, int clientCount) {
        this.fleet = fleet;
        time = fleet.time;
        int[] regionIndexes =
                IntStream.range(0, fleet.regionCount).filter(hasClients).toArray();
        for (int index = 0; index < clientCount; index++) {
            members.add(createMember(regionIndexes[index % regionIndexes.length]));
        }
        for (int round = 0; round < 5; round++) {
            runOneLookupEach();
        }
        if (fleet.hasFiniteOrigin) {
            double populationShare = lookupsPerClientSecond * clientCount / PEAK_LOOKUPS_PER_SECOND;
            fleet.origins.forEach(
                    origin -> origin.costs = SimulatedNode.Costs.ofUplink(ORIGIN_UPLINK_MBPS * populationShare));
        }
    }

    void restartClients(IntPredicate isRegionAffected) {
        members.stream()
                .filter(member ->
                        member.pendingClasses().isEmpty() && isRegionAffected.test(member.device().regionIndex))
                .forEach(member -> member.device().restartDevice());
    }

    void closeConnections() {
        members.forEach(member -> member.device().closeConnections());
    }

    void runOneLookupEach() {
        runConcurrentLookups(1);
    }

    /** Replaces {@link #outcomes} and the fleet's counters. */
    void runConcurrentLookups(int countPerClient) {
        measureLookups(() -> {
            for (int index = 0; index < countPerClient; index++) {
                members.forEach(member -> startLookup(member, ClientClass.WARM));
            }
        });
    }

    /** Replaces {@link #outcomes} and the fleet's counters with those of Poisson arrivals. */
    void measureTraffic(long durationMillis) {
        measuredMillis = durationMillis;
        measureLookups(() -> offerTraffic(durationMillis));
    }

    /** Offers Poisson arrivals, and does not wait for the last lookups. */
    void offerTraffic(long durationMillis) {
        double meanGapMillis = 1000 / (lookupsPerClientSecond * members.size());
        double endMillis = time.nowMillis + (double) durationMillis;
        while (time.nowMillis < endMillis) {
            startRandomLookup();
            time.advanceTime(meanGapMillis * fleet.random.nextExponential());
        }
    }

    double computeWaitMillis(double percentile, ClientClass... classes) {
        double[] waitsMillis = outcomes.stream()
                .filter(outcome -> classes.length == 0 || List.of(classes).contains(outcome.clientClass()))
                .mapToDouble(Outcome::waitMillis)
                .sorted()
                .toArray();
        return waitsMillis.length == 0
                ? Double.NaN
                : waitsMillis[(int) Math.ceil(waitsMillis.length * percentile / 100) - 1];
    }

    double computeShare(Predicate<Outcome> filter) {
        return computePerLookup(outcomes.stream().filter(filter).count());
    }

    double computeFailedShare() {
        return computeShare(outcome -> outcome.winner() == null);
    }

    double computeOriginShare() {
        return computeShare(outcome -> outcome.winner() != null && outcome.winner().isOrigin);
    }

    double computeShieldShare() {
        return computeShare(outcome -> outcome.winner() != null && outcome.winner().isShield);
    }

    /** Returns the lookups that a mirror or shield answered within 1 s, per second and per lookup that their capacity allows. */
    double computeTimelyGoodputRatio() {
        double capacityPerMilli = Stream.concat(fleet.mirrors.stream(), fleet.shields.stream())
                .filter(node -> node.behavior == SimulatedNode.Behavior.HONEST)
                .mapToDouble(node -> 1 / node.costs.lookupMillis())
                .sum();
        long timelyCount = outcomes.stream()
                .filter(outcome -> outcome.waitMillis() <= 1000 && !outcome.winner().isOrigin)
                .count();
        return Double.isInfinite(capacityPerMilli)
                ? Double.NaN
                : (double) timelyCount / (capacityPerMilli * measuredMillis);
    }

    double computeRemoteShare() {
        return computeShare(
                outcome -> outcome.winner() != null && outcome.winner().regionIndex != outcome.regionIndex());
    }

    double computePerLookup(long count) {
        return (double) count / outcomes.size();
    }

    private void measureLookups(Runnable arrivals) {
        outcomes.clear();
        fleet.resetCounters();
        isMeasuring = true;
        arrivals.run();
        isMeasuring = false;
        while (pendingCount > 0) {
            time.advanceTime(1000);
        }
    }

    private Member createMember(int regionIndex) {
        return new Member(
                new SimulatedDevice(fleet, regionIndex, null, SimulatedDevice.Recorder.NONE), new ArrayList<>());
    }

    /** Draws again for a warm arrival at a client that is still connecting. */
    private void startRandomLookup() {
        double draw = fleet.random.nextDouble();
        for (int drawCount = 1; ; drawCount++) {
            int index = fleet.random.nextInt(members.size());
            Member member = members.get(index);
            if (draw < NEW_SHARE) {
                members.set(index, createMember(member.device().regionIndex));
                startLookup(members.get(index), ClientClass.NEW);
                return;
            }
            if (draw < NEW_SHARE + COLD_SHARE && member.pendingClasses().isEmpty()) {
                member.device().closeConnections();
                startLookup(member, ClientClass.COLD);
                return;
            }
            if (drawCount == 64
                    || (draw >= NEW_SHARE + COLD_SHARE
                            && member.pendingClasses().stream().allMatch(ClientClass.WARM::equals))) {
                startLookup(member, ClientClass.WARM);
                return;
            }
        }
    }

    private void startLookup(Member member, ClientClass clientClass) {
        double startMillis = time.nowMillis;
        boolean isMeasured = isMeasuring;
        pendingCount++;
        member.pendingClasses().add(clientClass);
        member.device().startLookup(DEADLINE_MILLIS, winner -> {
            if (isMeasured) {
                double waitMillis = winner == null ? Double.POSITIVE_INFINITY : time.nowMillis - startMillis;
                outcomes.add(new Outcome(clientClass, member.device().regionIndex, waitMillis, winner));
            }
            member.pendingClasses().remove(clientClass);
            pendingCount--;
        });
    }
}
