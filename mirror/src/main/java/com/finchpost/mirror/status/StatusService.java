package com.finchpost.mirror.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.enrolment.Enroller;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.repair.RepairProgress;
import com.finchpost.mirror.storage.ShardOwnership;
import com.finchpost.mirror.sync.Synchronizer;
import com.finchpost.mirror.time.TimeService;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.replica.lookup.LookupMetrics;
import com.finchpost.server.FairWorkQueue;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.MonthlyTraffic;
import com.google.common.base.Suppliers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Builds a mirror's status, and serves it as JSON, as a page, as metrics and as readiness. Thread-safe. */
public final class StatusService {
    private final MirrorConfig config;
    private final VerifierKey key;
    private final HttpServer server;
    private final Replica replica;
    private final PeerTable peers;
    private final Synchronizer synchronizer;
    private final ShardOwnership ownership;
    private final Enroller enroller;
    private final TimeService time;
    private final NodeRuntime runtime;
    private final LongAdder auditCount = new LongAdder();
    private final long startNanos = System.nanoTime();

    /** Cached, because anyone can request the status. */
    private final Supplier<Long> diskUsage;

    public StatusService(
            MirrorConfig config,
            VerifierKey key,
            HttpServer server,
            Replica replica,
            PeerTable peers,
            Synchronizer synchronizer,
            ShardOwnership ownership,
            Enroller enroller,
            TimeService time,
            NodeRuntime runtime) {
        this.config = config;
        this.key = key;
        this.server = server;
        this.replica = replica;
        this.peers = peers;
        this.synchronizer = synchronizer;
        this.ownership = ownership;
        this.enroller = enroller;
        this.time = time;
        this.runtime = runtime;
        this.diskUsage = Suppliers.memoizeWithExpiration(ownership::measureDiskUsage, Duration.ofSeconds(1));
    }

    public void registerRoutes() {
        FairWorkQueue queue = FairWorkQueue.createWithThread("status");
        server.getRouter()
                .get(
                        MirrorStatus.PATH,
                        TrafficClass.OPERATIONS,
                        queue.createHandler(_ -> Response.ofJson(200, Json.encode(buildStatus()))));
        server.getRouter().get("/", TrafficClass.OPERATIONS, queue.createHandler(_ -> buildPage()));
        server.getRouter().post(ReadPaths.AUDIT_NOTICE, TrafficClass.OPERATIONS, 0, Handler.ofImmediate(_ -> {
            auditCount.increment();
            return Response.ofNoContent();
        }));
        server.setReadinessCheck(() -> isFresh() ? Optional.empty() : Optional.of("the mirror has no fresh root"));
        Metrics metrics = server.getMetrics();
        metrics.registerGauge(
                "finchpost_mirror_synced",
                "1 if the root is fresh and all held shards are ready.",
                () -> isSynced() ? 1 : 0);
        metrics.registerGauge(
                "finchpost_mirror_disk_bytes",
                "Size of the data directory.",
                () -> diskUsage.get().doubleValue());
        metrics.registerGauge("finchpost_mirror_root_age_seconds", "Age of the served root by the local clock.", () -> {
            PublishedVersion served = replica.selectVersion(0);
            return served == null
                    ? Double.NaN
                    : (runtime.getClock().millis() - served.header().timestampMillis()) / 1e3;
        });
    }

    public boolean isSynced() {
        // A new mirror can start from a version that predates its enrolment, and so assigns it no shards.
        boolean awaitsListing = config.url() != null && !ownership.isListed();
        if (!isFresh() || awaitsListing || !ownership.isAssigned()) {
            return false;
        }
        RepairProgress progress = ownership.getProgress();
        return progress.readyShards().containsAll(progress.ownedShards());
    }

    public MirrorStatus buildStatus() {
        PublishedVersion served = replica.selectVersion(0);
        MirrorStatus.Storage storage = describeStorage();
        MirrorStatus status = new MirrorStatus(
                MirrorStatus.FORMAT,
                config.id(),
                key.toString(),
                runtime.getClock().millis(),
                NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                served == null ? null : served.getVersion(),
                served == null ? null : served.header().timestampMillis(),
                served != null && replica.isFresh(served),
                served != null && isSynced(),
                peers.getOwnEntry(),
                time.findShieldStatus().orElse(null),
                storage,
                describeTraffic(),
                synchronizer.getStatus(),
                server.getCertificateExpiry().map(Instant::toEpochMilli).orElse(null),
                List.of());
        return status.withProblems(Diagnostics.findProblems(
                status,
                server.hasCertificateOrderFailed(),
                enroller.getLastFailure(),
                enroller.getStatusReason(),
                replica.getForkDetector().getAlert(),
                ownership.getDiskFailure(),
                server.isOverloaded()));
    }

    private boolean isFresh() {
        PublishedVersion served = replica.selectVersion(0);
        return served != null && replica.isFresh(served);
    }

    private MirrorStatus.Storage describeStorage() {
        boolean assigned = ownership.isAssigned();
        RepairProgress progress = ownership.getProgress();
        return new MirrorStatus.Storage(
                assigned,
                progress.ownedShards().stream().sorted().toList(),
                progress.readyShards().stream().sorted().toList(),
                progress.ownedBucketCount(),
                progress.remainingBucketCount(),
                diskUsage.get(),
                config.diskQuotaBytes());
    }

    private MirrorStatus.Traffic describeTraffic() {
        MonthlyTraffic monthly = server.getMonthlyTraffic();
        return new MirrorStatus.Traffic(
                Math.max(0, (long) server.getMetrics().getTotal(LookupMetrics.COUNT_METRIC) - auditCount.sum()),
                (long) server.getMetrics().getTotal("finchpost_http_shed_requests_total"),
                server.getTrafficMeter().getSentBytes(),
                server.getTrafficMeter().getReceivedBytes(),
                monthly.getUsedBytes(),
                monthly.getCapBytes().isPresent() ? monthly.getCapBytes().getAsLong() : null,
                monthly.isExhausted());
    }

    private Response buildPage() {
        return Response.of(
                        200,
                        "text/html; charset=utf-8",
                        StatusFormatter.formatPage(buildStatus()).getBytes(UTF_8))
                .withHeader("content-security-policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:");
    }
}
