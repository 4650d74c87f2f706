package com.finchpost.replica;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.tree.TreeLayout;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.replica.lookup.BatchingExecutor;
import com.finchpost.replica.lookup.LookupHandler;
import com.finchpost.replica.lookup.RefreshSource;
import com.finchpost.replica.lookup.Refresher;
import com.finchpost.replica.lookup.SectionBatch;
import com.finchpost.replica.lookup.SectionBatchHandler;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.replica.lookup.SectionLoader;
import com.finchpost.replica.lookup.SectionSource;
import com.finchpost.replica.repair.RepairEndpoints;
import com.finchpost.replica.time.TimeHandler;
import com.finchpost.replica.time.TimeSource;
import com.finchpost.replica.time.TimeSourceSelector;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.MemoryBudget;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Registers the routes that every node serves from its {@link Replica}, except the feed. */
public final class ReplicaEndpoints {
    /** A query and a signed root in base64url, and the parameter names. */
    private static final int MAX_PARAMETER_BYTES = (Query.MAX_ENCODED_BYTES + SignedNote.MAX_BYTES) * 4 / 3 + 256;

    private ReplicaEndpoints() {}

    /** Registers the routes of a node that holds every shard and never forwards. */
    public static void registerOrigin(
            HttpServer server, NodeRuntime runtime, Replica replica, EntryCache cache, TimeSource timeSource) {
        registerMirror(
                server,
                runtime,
                replica,
                cache,
                (_, _) -> timeSource,
                SectionSource.NONE,
                () -> ReadyShards.of(replica.getLatestVersion(), 1, Set.of(0)));
    }

    /** Registers the routes of a node that asks {@code forwarder} for the buckets that it lacks. */
    @CanIgnoreReturnValue
    public static SectionLoader registerMirror(
            HttpServer server,
            NodeRuntime runtime,
            Replica replica,
            EntryCache cache,
            TimeSourceSelector timeSources,
            SectionSource forwarder,
            Supplier<ReadyShards> readyShards) {
        server.getMemoryBudget().setLimit(MemoryBudget.computeLimit(cache.getMaxHeapBytes()));
        Router router = server.getRouter();
        SectionLoader sections = new SectionLoader(
                replica,
                forwarder,
                () -> readyShards.get().lacksMostShards(),
                cache,
                new BatchingExecutor(runtime.getScheduler(), runtime.getDiskExecutor()),
                server.getMetrics());
        var time = new TimeHandler(timeSources, runtime.getScheduler(), server.getMetrics());
        addQueryRoute(
                router,
                ReadPaths.LOOKUP,
                TrafficClass.CLIENT,
                time.addPrefetching(new LookupHandler(
                        TreeId.DATA, replica, sections, runtime.getScheduler(), server.getMetrics())));
        addQueryRoute(
                router,
                ReadPaths.DIRECTORY,
                TrafficClass.CLIENT,
                // Directory queries are not counted as lookups.
                new LookupHandler(TreeId.DIRECTORY, replica, sections, runtime.getScheduler(), new Metrics()));
        addQueryRoute(router, SectionHandler.PATH, TrafficClass.FORWARDED, new SectionHandler(replica, sections));
        router.get(ReadPaths.ROOT, TrafficClass.CLIENT, Handler.ofImmediate(_ -> serveRoot(replica)));
        router.get(
                ReadPaths.TRUST,
                TrafficClass.TIME,
                Handler.ofImmediate(request -> Response.ofBinary(replica.getTrustChain()
                        .skipThrough(request.requireLongParameter("after"))
                        .encode())));
        router.get(
                ReadyShards.PATH,
                TrafficClass.SYNC,
                Handler.ofImmediate(_ -> Response.ofJson(200, Json.encode(readyShards.get()))
                        .withHeader(ReadyShards.MAX_SHARDS_HEADER, String.valueOf(TreeLayout.MAX_SHARD_COUNT))));

        server.getMetrics()
                .registerGauge(
                        "finchpost_fork_detected",
                        "1 if this node has seen two different signed roots for one version.",
                        () -> replica.getForkDetector().getAlert() == null ? 0 : 1);
        router.get(ForkEvidence.PATH, TrafficClass.SYNC, Handler.ofImmediate(_ -> serveForkEvidence(replica)));

        router.get(ReadPaths.TIME, TrafficClass.TIME, time);
        new RepairEndpoints(replica, runtime.getDiskExecutor(), server.getMetrics()).registerRoutes(router);
        return sections;
    }

    /** Serves batches of differences, and starts to request them from {@code source} on {@code executor}. Origin nodes do neither. */
    public static Refresher registerRefresh(
            HttpServer server,
            NodeRuntime runtime,
            Replica replica,
            SectionLoader sections,
            RefreshSource source,
            Executor executor) {
        server.getRouter()
                .post(
                        SectionBatch.PATH,
                        TrafficClass.REFRESH,
                        SectionBatch.MAX_REQUEST_BYTES,
                        new SectionBatchHandler(
                                replica, new SectionHandler(replica, sections), runtime.getScheduler()));
        Refresher refresher = Refresher.start(replica, sections, source, executor, server.getMetrics());
        // Refreshing saves round trips but no bytes.
        if (server.getMonthlyTraffic().getCapBytes().isPresent()) {
            refresher.close();
        }
        return refresher;
    }

    private static void addQueryRoute(Router router, String path, TrafficClass trafficClass, Handler handler) {
        router.get(path, trafficClass, handler);
        router.post(
                path,
                trafficClass,
                MAX_PARAMETER_BYTES,
                request ->
                        handler.handle(request.withQuery(request.getBodyText().strip())));
    }

    private static Response serveForkEvidence(Replica replica) {
        ForkEvidence evidence = replica.getForkDetector().getEvidence();
        return evidence == null ? Response.ofNoContent() : Response.ofJson(200, Json.encode(evidence));
    }

    private static Response serveRoot(Replica replica) {
        SignedRoot root = replica.getServedRoot();
        if (root == null) {
            throw new HttpException(503, "node has no signed root yet");
        }
        return Response.ofText(200, root.getEncoded().toUtf8());
    }
}
