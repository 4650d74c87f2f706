package com.finchpost.benchmark.network;

import com.finchpost.client.selection.RacePolicy;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.network.RoundTrips;

/**
 * The fleet and the load of a network benchmark.
 *
 * @param mirrorCoverage the fraction of the shards that each mirror holds
 * @param regionIsKnown whether new clients are configured with their region
 */
public record FleetSettings(
        int originCount,
        int mirrorCount,
        int regionCount,
        double mirrorCoverage,
        Dataset dataset,
        ReadTraffic traffic,
        int editsPerSecond,
        int warmupSeconds,
        int durationSeconds,
        RacePolicy racePolicy,
        boolean regionIsKnown) {
    private static final int MIN_PROCESS_COUNT = 4;
    static final int MAX_MIRRORS_PER_PROCESS = 50;

    /** Returns the fleet without faults. */
    ClusterSpec createClusterSpec() {
        return createWideAreaSpec(mirrorCount, regionCount, dataset)
                .origins(originCount)
                .mirrorCoverage(mirrorCoverage);
    }

    static ClusterSpec createWideAreaSpec(int mirrorCount, int regionCount, Dataset dataset) {
        return new ClusterSpec()
                .mirrors(mirrorCount)
                .regions(regionCount)
                .mirrorsPerProcess(Math.clamp(Math.ceilDiv(mirrorCount, MIN_PROCESS_COUNT), 1, MAX_MIRRORS_PER_PROCESS))
                .roundTrips(RoundTrips.REFERENCE)
                .tls(true)
                .seed(dataset.seed())
                .dataset(dataset);
    }

    LoadSchedule startSchedule() {
        return LoadSchedule.startNow(warmupSeconds, durationSeconds);
    }
}
