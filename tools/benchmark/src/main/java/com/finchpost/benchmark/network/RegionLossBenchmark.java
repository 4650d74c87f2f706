package com.finchpost.benchmark.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.transport.ChannelCustomizer;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * On top of the reference faults, the mirrors and shields of whole regions fall silent under load, and the clients there restart:
 * they keep their stored state, but lose their connections and their time proofs. The first region is lost after a
 * fifth of the measured time, and the others after half of it.
 */
public final class RegionLossBenchmark {
    private static final double FIRST_LOSS_SHARE = 0.2;
    private static final double LAST_LOSS_SHARE = 0.5;

    private final FleetSettings settings;
    private final Fleet fleet;
    private final boolean keepsShields;
    private final Set<String> lostRegions = ConcurrentHashMap.newKeySet();

    private RegionLossBenchmark(FleetSettings settings, Fleet fleet, boolean keepsShields) {
        this.keepsShields = keepsShields;
        this.settings = settings;
        this.fleet = fleet;
    }

    public static BenchmarkResult run(FleetSettings settings, int lostRegionCount, boolean keepsShields)
            throws IOException, InterruptedException, ExecutionException {
        checkArgument(
                lostRegionCount >= 1 && lostRegionCount <= settings.regionCount(),
                "lost region count is %s; expected 1 to %s",
                lostRegionCount,
                settings.regionCount());
        try (Fleet fleet = Fleet.start(settings.createClusterSpec().referenceFaults())) {
            return new RegionLossBenchmark(settings, fleet, keepsShields)
                    .measureRegionLoss(settings.startSchedule(), lostRegionCount);
        }
    }

    private BenchmarkResult measureRegionLoss(LoadSchedule schedule, int lostRegionCount)
            throws IOException, InterruptedException, ExecutionException {
        FutureTask<Set<String>> faults = new FutureTask<>(() -> {
            loseRegions(fleet.regions.subList(0, 1), schedule, FIRST_LOSS_SHARE);
            loseRegions(fleet.regions.subList(0, lostRegionCount), schedule, LAST_LOSS_SHARE);
            return lostRegions;
        });
        Thread.startVirtualThread(faults);
        OriginMonitor origins = new OriginMonitor(fleet.network.directory().getOrigins(), schedule, LAST_LOSS_SHARE);
        LoadReport report = fleet.runLoad(settings, schedule, createRestartingClients(origins));
        faults.get();
        Figures figures = settings.summarizeReport(report)
                .putRounded(
                        "worst_1s_p99_ms",
                        report.findWorstWindow(1, second -> second.computeWaitMillis(99, ClientClass.values())));
        origins.putFigures(figures);
        return BenchmarkResult.of(figures, report);
    }

    private void loseRegions(List<String> regions, LoadSchedule schedule, double elapsedShare)
            throws IOException, InterruptedException {
        schedule.waitForMeasuredShare(elapsedShare);
        fleet.setLinks(
                0,
                regions.stream()
                        .flatMap(region -> fleet.listMirrorsAndShieldsIn(region).stream())
                        .filter(node -> !keepsShields || node.role() != ClusterNode.Role.SHIELD)
                        .toList());
        lostRegions.addAll(regions);
    }

    private SimulatedClient.Factory createRestartingClients(OriginMonitor origins) {
        VerifyingClientFactory clients = fleet.createClientFactory(settings)
                .withOptions((builder, clientIndex) ->
                        builder.clock(new RestartingClock(fleet.getClientRegion(clientIndex))));
        return (clientIndex, recorder) -> {
            String region = fleet.getClientRegion(clientIndex);
            AtomicBoolean restarted = new AtomicBoolean(lostRegions.contains(region));
            SimulatedClient client = clients.createClient(clientIndex, recorder, origins, ChannelCustomizer.NONE);
            return client.withLookup(company -> {
                if (lostRegions.contains(region) && !restarted.getAndSet(true)) {
                    client.closeConnections().run();
                }
                var page = client.lookup().apply(company);
                var _ = page.thenAccept(origins::recordPage);
                return page;
            });
        };
    }

    /** A monotonic clock that jumps at the restart, which voids the client's time proof. */
    private final class RestartingClock implements DeviceClock {
        private static final long JUMP_MILLIS = 3_000;

        private final String region;

        RestartingClock(String region) {
            this.region = region;
        }

        @Override
        public long readMonotonicMillis() {
            return SYSTEM.readMonotonicMillis() + (lostRegions.contains(region) ? JUMP_MILLIS : 0);
        }
    }
}
