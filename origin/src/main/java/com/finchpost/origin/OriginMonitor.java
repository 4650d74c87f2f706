package com.finchpost.origin;

import com.finchpost.consensus.LogStatus;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.archive.ArchiveEndpoints;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.ForkDetector;
import com.finchpost.server.FairWorkQueue;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.MonthlyTraffic;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Status, readiness and gauges. */
final class OriginMonitor {
    /** Several of the longest version intervals, and a tenth of a root's lifetime. */
    private static final long MAX_SIGNING_AGE_MILLIS = 30_000;

    private final ReplicatedState state;
    private final VersionPublisher publisher;
    private final ArchiveEndpoints archive;
    private final ForkDetector forkDetector;
    private final ClusterTime time;
    private final InstantSource wallClock;
    private volatile BooleanSupplier trafficCapExhausted = () -> false;

    OriginMonitor(
            ReplicatedState state,
            VersionPublisher publisher,
            ArchiveEndpoints archive,
            ForkDetector forkDetector,
            ClusterTime time,
            InstantSource wallClock) {
        this.state = state;
        this.publisher = publisher;
        this.archive = archive;
        this.forkDetector = forkDetector;
        this.time = time;
        this.wallClock = wallClock;
    }

    void register(HttpServer server) {
        trafficCapExhausted = server.getMonthlyTraffic()::isExhausted;
        server.getRouter()
                .get(
                        OriginStatus.PATH,
                        TrafficClass.OPERATIONS,
                        FairWorkQueue.createWithThread("status")
                                .createHandler(_ -> JsonBodies.createResponse(getStatus())));
        server.setReadinessCheck(() -> Optional.ofNullable(getStatus().problem()));
        Metrics metrics = server.getMetrics();
        metrics.registerGauge(
                "finchpost_origin_ready",
                "1 if this node serves reads and accepts writes.",
                () -> getStatus().ready() ? 1 : 0);
        metrics.registerGauge(
                "finchpost_origin_leader",
                "1 if this node leads the Raft group.",
                () -> state.log().isLeader() ? 1 : 0);
        metrics.registerGauge(
                "finchpost_origin_quorum",
                "1 if this node is in contact with a majority.",
                () -> state.log().hasQuorum() ? 1 : 0);
        metrics.registerGauge("finchpost_origin_raft_term", "The Raft term.", () ->
                (double) state.log().getStatus().term());
        metrics.registerGauge("finchpost_origin_signed_version", "The latest version that this node signed.", () ->
                (double) getStatus().signedVersion());
        metrics.registerGauge(
                "finchpost_origin_signing_age_seconds",
                "Time since this node signed a version, or since it started.",
                () -> publisher.getSigningAgeMillis() / 1e3);
        metrics.registerGauge("finchpost_origin_key_epoch", "The key epoch of the served root.", () ->
                (double) getStatus().keyEpoch());
        metrics.registerGauge(
                "finchpost_origin_clock_offset_seconds",
                "This node's wall clock minus cluster time.",
                () -> measureClockOffset().map(millis -> millis / 1e3).orElse(Double.NaN));
        metrics.registerGauge(
                "finchpost_origin_index_backfill_ratio",
                "The share of the companies whose reviews can be filtered.",
                () -> state.machine().getBackfillProgress());
        metrics.registerGauge(
                "finchpost_origin_store_bytes",
                "Disk usage of the store.",
                () -> state.machine()
                        .getStore()
                        .map(store -> (double) store.records().getDiskUsageBytes())
                        .orElse(0.0));
        for (DirectoryEntry.Status status : DirectoryEntry.Status.values()) {
            metrics.registerGauge(
                    "finchpost_origin_mirrors",
                    "Mirrors in the directory.",
                    () -> (double) state.machine().getControl().listMirrorEntries().stream()
                            .filter(mirror -> mirror.status() == status)
                            .count(),
                    "status",
                    status.name().toLowerCase(Locale.ROOT));
        }
    }

    void registerShardGauges(Metrics metrics, long maxShardBytes) {
        OriginStateMachine machine = state.machine();
        metrics.registerGauge(
                "finchpost_origin_shards",
                "The number of shards.",
                () -> machine.getLayout().map(TreeLayout::shardCount).orElse(0));
        metrics.registerGauge(
                "finchpost_origin_split_pending",
                "1 while a shard split waits for mirrors.",
                () -> machine.getControl().sharding().pendingSplit() == null ? 0 : 1);
        metrics.registerGauge(
                "finchpost_origin_shard_size_ratio",
                "The largest shard's size divided by max_shard_bytes.",
                () -> machine.getStore()
                                .flatMap(store -> machine.getLayout().map(store::estimateLargestShardBytes))
                                .orElse(0L)
                        / (double) maxShardBytes);
    }

    /** Regions appear at run time, so call this periodically. */
    void registerRegionGauges(Metrics metrics) {
        state.machine().getControl().listMirrorEntries().stream()
                .map(DirectoryEntry::region)
                .distinct()
                .forEach(region -> metrics.registerGauge(
                        "finchpost_origin_min_shard_copies",
                        "Online mirrors of a region that are assigned its rarest shard.",
                        () -> countRarestShard(region),
                        "region",
                        region));
    }

    OriginStatus getStatus() {
        LogStatus log = state.log().getStatus();
        Optional<VersionHeader> served = publisher.getServedHeader();
        String problem = findProblem(log, served.isPresent());
        return new OriginStatus(
                log.nodeId(),
                "origin",
                problem == null,
                problem,
                forkDetector.getAlert(),
                archive.findWarning(),
                state.log().isLeader(),
                served.map(VersionHeader::version).orElse(0L),
                publisher.getSignedVersions().getVersion(),
                publisher.getSigningAgeMillis(),
                served.map(VersionHeader::keyEpoch).orElse(0L),
                measureClockOffset().orElse(null),
                log);
    }

    /** Returns NaN for a region that no longer has a mirror. */
    private double countRarestShard(String region) {
        List<DirectoryEntry> mirrors = state.machine().getControl().listMirrorEntries().stream()
                .filter(mirror -> mirror.region().equals(region))
                .toList();
        if (mirrors.isEmpty()) {
            return Double.NaN;
        }
        int[] copyCounts = new int[mirrors.getFirst().shardCount()];
        mirrors.stream()
                .filter(mirror -> mirror.status() == DirectoryEntry.Status.ONLINE)
                .forEach(mirror -> mirror.shards().forEach(shard -> copyCounts[shard]++));
        return Arrays.stream(copyCounts).min().orElseThrow();
    }

    private Optional<Long> measureClockOffset() {
        return time.readMillis().stream()
                .mapToObj(clusterMillis -> wallClock.millis() - clusterMillis)
                .findFirst();
    }

    private @Nullable String findProblem(LogStatus log, boolean hasReleasedRoot) {
        if (trafficCapExhausted.getAsBoolean()) {
            return MonthlyTraffic.EXHAUSTED_MESSAGE;
        }
        if (log.waitReason() != null) {
            return log.waitReason();
        }
        Optional<String> storeProblem = state.machine().getStoreHealth().findProblem();
        if (storeProblem.isPresent()) {
            return storeProblem.get();
        }
        if (!state.log().hasQuorum()) {
            return "no leader is in contact with a majority of the origin nodes";
        }
        if (!state.log().isCaughtUp()) {
            return "the node is replaying the log";
        }
        if (state.machine().isDisputed()) {
            return "the history of another origin node differs, and no majority confirms either;"
                    + " start the missing nodes, and delete no data";
        }
        if (time.readMillis().isEmpty()) {
            return "no cluster time: too few clocks are reachable, or the only two disagree";
        }
        if (!hasReleasedRoot) {
            return "no root has been released yet";
        }
        long ageMillis = publisher.getSigningAgeMillis();
        return ageMillis > MAX_SIGNING_AGE_MILLIS
                ? "the latest version was signed " + ageMillis / 1000 + " s ago"
                : null;
    }
}
