package com.finchpost.benchmark.network;

import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.ReferenceScale;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.ClientProfile;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadTraffic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet and the load of a network benchmark.
 *
 * @param mirrorCoverage the fraction of the shards that each mirror holds
 * @param regionIsKnown whether new clients are configured with their region
 * @param originUplinkMbps the {@code uplink_mbps} of each origin node, or null for no limit; likewise for mirrors and shields
 */
public record FleetSettings(
        int originCount,
        int mirrorCount,
        int shieldCount,
        int regionCount,
        double mirrorCoverage,
        Dataset dataset,
        ReadTraffic traffic,
        int editsPerSecond,
        int warmupSeconds,
        int durationSeconds,
        boolean regionIsKnown,
        ClientProfile profile,
        @Nullable Double originUplinkMbps,
        @Nullable Double mirrorUplinkMbps,
        @Nullable Double shieldUplinkMbps) {
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

    /** A process uses at most four processors, and each further one repeats the JIT compiler's work. */
    private static final int MIN_PROCESS_COUNT = Math.clamp(PROCESSOR_COUNT / 4, 1, 4);

    /** With few processors, the optimising compilers of all nodes would still occupy them after the warm-up. */
    private static final List<String> JVM_OPTIONS =
            PROCESSOR_COUNT < 12 ? List.of("-XX:TieredStopAtLevel=1") : List.of();

    static final int MAX_MIRRORS_PER_PROCESS = 50;

    public FleetSettings {
        profile.checkTraffic(traffic);
    }

    /** Returns the fleet without faults. */
    ClusterSpec createClusterSpec() {
        return new ClusterSpec()
                .origins(originCount)
                .mirrorCoverage(mirrorCoverage)
                .mirrors(mirrorCount)
                .shields(shieldCount)
                .shieldUplinkMbps(shieldUplinkMbps)
                .regions(regionCount)
                .mirrorsPerProcess(Math.clamp(Math.ceilDiv(mirrorCount, MIN_PROCESS_COUNT), 1, MAX_MIRRORS_PER_PROCESS))
                .emulatedNetwork()
                .remoteRaftLinks()
                .originUplinkMbps(originUplinkMbps)
                .uplinkMbps(mirrorUplinkMbps)
                .originJvmOptions(JVM_OPTIONS)
                .mirrorJvmOptions(JVM_OPTIONS)
                .scaleCache(dataset.recordCount())
                .seed(dataset.seed())
                .dataset(dataset);
    }

    FleetSettings withTraffic(ReadTraffic newTraffic) {
        return new FleetSettings(
                originCount,
                mirrorCount,
                shieldCount,
                regionCount,
                mirrorCoverage,
                dataset,
                newTraffic,
                editsPerSecond,
                warmupSeconds,
                durationSeconds,
                regionIsKnown,
                profile,
                originUplinkMbps,
                mirrorUplinkMbps,
                shieldUplinkMbps);
    }

    /** Returns the figures of {@code report}, followed by the scale at which they were measured. */
    Figures summarizeReport(LoadReport report) {
        return report.summarize()
                .putCount("processors", PROCESSOR_COUNT)
                .putCount("clients", traffic.clientCount())
                .putCount("regions", regionCount)
                .putCount("origins", originCount)
                .putCount("mirrors", mirrorCount)
                .putCount("shields", shieldCount)
                .putExact("mirror_coverage", mirrorCoverage)
                .putCount("records", dataset.recordCount())
                .putCount("page_file_bytes", ReferenceScale.computePageFileBytes(dataset.recordCount()))
                .putCount("edits_per_second", editsPerSecond)
                .putCount("seed", dataset.seed());
    }

    LoadSchedule startSchedule() {
        return LoadSchedule.startNow(warmupSeconds, durationSeconds);
    }
}
