package com.finchpost.client;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.transport.HttpTransport;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Unmodified clients of a {@link SimulatedFleet}, which offer the reference traffic. */
final class SimulatedPopulation {
    private static final long LOOKUP_TIMEOUT_MILLIS = 10_000;
    private static final double NEW_SHARE = 0.02;
    private static final double COLD_SHARE = 0.1;

    enum ClientClass {
        WARM,
        COLD,
        NEW
    }

    /** {@code page} is null, and {@code waitMillis} infinite, if the lookup failed. */
    record Outcome(ClientClass clientClass, double waitMillis, CompanyPage page) {}

    final List<Outcome> outcomes = new ArrayList<>();
    private final List<Device> devices = new ArrayList<>();
    private final SimulatedFleet fleet;
    private final VirtualTime time;
    private int pendingCount;

    /** Creates clients in {@code regions}, each of which has then made five lookups. */
    SimulatedPopulation(SimulatedFleet fleet, List<String> regions, int clientCount) {
        this.fleet = fleet;
        time = fleet.time;
        for (int index = 0; index < clientCount; index++) {
            devices.add(new Device(regions.get(index % regions.size())));
        }
        for (int round = 0; round < 5; round++) {
            runOneLookupEach();
        }
    }

    /** The clients keep their state, but lose their connections and time proofs. */
    void restartClients() {
        disconnectClients();
        devices.forEach(device -> device.monotonicOffsetMillis += 3_000);
    }

    void disconnectClients() {
        devices.forEach(device -> device.transport.closeConnections());
    }

    /** Replaces {@link #outcomes} and the fleet's counters with those of one lookup per client. */
    void runOneLookupEach() {
        runConcurrentLookups(1);
    }

    void runConcurrentLookups(int countPerClient) {
        resetResults();
        for (int index = 0; index < countPerClient; index++) {
            devices.forEach(device -> startLookup(device, ClientClass.WARM));
        }
        awaitLookups();
    }

    /** Replaces {@link #outcomes} and the fleet's counters with those of Poisson arrivals. */
    void runTraffic(double lookupsPerClientSecond, long durationMillis) {
        resetResults();
        double meanGapMillis = 1000 / (lookupsPerClientSecond * devices.size());
        for (double delayMillis = 0;
                delayMillis < durationMillis;
                delayMillis += meanGapMillis * time.getRandom().nextExponential()) {
            time.scheduleAction(delayMillis, this::startRandomLookup);
        }
        time.advanceTime(durationMillis);
        awaitLookups();
    }

    double computeWaitMillis(int percentile, ClientClass... classes) {
        List<Double> waitsMillis = outcomes.stream()
                .filter(outcome -> classes.length == 0 || List.of(classes).contains(outcome.clientClass()))
                .map(Outcome::waitMillis)
                .toList();
        return waitsMillis.isEmpty()
                ? Double.NaN
                : Quantiles.percentiles().index(percentile).compute(waitsMillis);
    }

    double computeShare(Predicate<Outcome> filter) {
        return computePerLookup(outcomes.stream().filter(filter).count());
    }

    double computeOriginShare() {
        return computeShare(outcome -> outcome.page() != null
                && fleet.profile
                        .directory()
                        .getOrigins()
                        .contains(outcome.page().servedBy()));
    }

    double computePerLookup(long count) {
        return (double) count / outcomes.size();
    }

    private void resetResults() {
        outcomes.clear();
        fleet.resetCounters();
    }

    private void awaitLookups() {
        while (pendingCount > 0) {
            time.advanceTime(1000);
        }
    }

    /** Skips a warm arrival at a client that is still connecting. */
    private void startRandomLookup() {
        int index = time.getRandom().nextInt(devices.size());
        Device device = devices.get(index);
        double draw = time.getRandom().nextDouble();
        if (draw < NEW_SHARE) {
            devices.set(index, new Device(device.region));
            startLookup(devices.get(index), ClientClass.NEW);
        } else if (draw < NEW_SHARE + COLD_SHARE && device.pendingClasses.isEmpty()) {
            device.transport.closeConnections();
            startLookup(device, ClientClass.COLD);
        } else if (device.pendingClasses.stream().allMatch(ClientClass.WARM::equals)) {
            startLookup(device, ClientClass.WARM);
        }
    }

    private void startLookup(Device device, ClientClass clientClass) {
        long startMillis = time.readTimerMillis();
        pendingCount++;
        device.pendingClasses.add(clientClass);
        time.startThread(() -> {
            CompletableFuture<CompanyPage> lookup = device.client.lookupCompany(FakeNetwork.COMPANY, 0);
            time.scheduleAction(LOOKUP_TIMEOUT_MILLIS, () -> lookup.cancel(true));
            var _ = lookup.whenComplete((page, _) -> {
                double waitMillis = (double) (time.readTimerMillis() - startMillis);
                outcomes.add(new Outcome(clientClass, page == null ? Double.POSITIVE_INFINITY : waitMillis, page));
                device.pendingClasses.remove(clientClass);
                pendingCount--;
            });
        });
    }

    private final class Device implements DeviceClock {
        final String region;
        final HttpTransport transport;
        final FinchpostClient client;
        final List<ClientClass> pendingClasses = new ArrayList<>();
        long monotonicOffsetMillis;

        Device(String region) {
            this.region = region;
            transport = fleet.createTransport(region);
            ClientBuilder builder = FinchpostClient.builder(fleet.profile)
                    .inMemoryState()
                    .transport(transport)
                    .clock(this);
            builder.runtime = time;
            try {
                client = builder.build();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public long readWallMillis() {
            return time.readWallMillis();
        }

        @Override
        public long readMonotonicMillis() {
            return time.readMonotonicMillis() + monotonicOffsetMillis;
        }
    }
}
