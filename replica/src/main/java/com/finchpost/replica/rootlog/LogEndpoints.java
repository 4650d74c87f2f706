package com.finchpost.replica.rootlog;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.LogQuery;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.server.FairWorkQueue;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.google.common.primitives.Longs;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves a {@link LogStore}: the resources of c2sp.org/tlog-tiles, clients' proofs and mirrors' updates. */
public final class LogEndpoints {
    static final String ENTRIES_PATH = "/v1/log-entries";

    private final LogStore store;

    public LogEndpoints(LogStore store) {
        this.store = store;
    }

    /** Returns the path under which the log of {@code keyEpoch} has its {@code checkpoint} and {@code tile/}. */
    public static String formatLogPath(long keyEpoch) {
        return "/log/" + keyEpoch + "/";
    }

    /** {@code newest} must not block. */
    public static void registerSizeGauge(Metrics metrics, Supplier<@Nullable Checkpoint> newest) {
        metrics.registerGauge(
                "finchpost_root_log_size",
                "Entries in the newest checkpoint of the log of roots that this node serves.",
                () -> Optional.ofNullable(newest.get()).map(Checkpoint::size).orElse(0L));
    }

    public void registerRoutes(HttpServer server, Executor diskExecutor) {
        // One request of each class at a time, so that lookups find a free disk thread.
        var clientQueue = new FairWorkQueue(diskExecutor);
        var bulkQueue = new FairWorkQueue(diskExecutor);
        server.getRouter()
                .get(
                        "/log/checkpoint",
                        TrafficClass.CLIENT,
                        createHandler(clientQueue, _ -> serveCheckpoint(store.findNewestKeyEpoch())))
                .get(
                        "/log/{epoch}/checkpoint",
                        TrafficClass.CLIENT,
                        createHandler(clientQueue, request -> serveCheckpoint(parseKeyEpoch(request))))
                .get("/log/{epoch}/tile/{path+}", TrafficClass.REPAIR, createHandler(bulkQueue, this::serveTile))
                .get(LogQuery.PATH, TrafficClass.CLIENT, createHandler(clientQueue, this::serveProof))
                .get(ENTRIES_PATH, TrafficClass.REFRESH, createHandler(bulkQueue, this::serveEntries));
    }

    private static Handler createHandler(FairWorkQueue queue, Function<Request, Response> handler) {
        return queue.createHandler(request -> {
            try {
                return handler.apply(request);
            } catch (NoSuchElementException e) {
                throw new HttpException(404, e.getMessage());
            }
        });
    }

    private Response serveCheckpoint(long keyEpoch) {
        return Response.ofText(
                200, requireCheckpoint(keyEpoch).checkpoint().getEncoded().toUtf8());
    }

    private Response serveTile(Request request) {
        long keyEpoch = parseKeyEpoch(request);
        long size = requireCheckpoint(keyEpoch).checkpoint().size();
        Tile.Prefix prefix = Tile.Prefix.parsePath("tile/" + request.getPathParameter("path+"))
                .filter(requested -> requested.width() <= requested.tile().computeWidth(size))
                .orElseThrow(() -> new HttpException(404, "the log of size " + size + " has no such tile"));
        return Response.ofBinary(store.openLog(keyEpoch).encodeTile(prefix))
                .withHeader("cache-control", "public, max-age=31536000, immutable");
    }

    private Response serveProof(Request request) {
        LogQuery query;
        try {
            query = LogQuery.decode(BinaryParameters.decode("q", request.requireParameter("q")));
        } catch (VerificationException e) {
            throw new HttpException(400, "parameter q: " + e.getMessage());
        }
        return Response.ofBinary(
                store.proveVersions(requireCheckpoint(query.keyEpoch()).checkpoint(), query)
                        .encode());
    }

    /** The entries start with the last that the requester has, which shows whether both have the same history. */
    private Response serveEntries(Request request) {
        long keyEpoch = request.requireLongParameter("epoch");
        long knownSize = request.requireLongParameter("size");
        PublishedCheckpoint published = requireCheckpoint(keyEpoch);
        Checkpoint checkpoint = published.checkpoint();
        if (checkpoint.size() < knownSize
                || (checkpoint.size() == knownSize
                        && checkpoint.countCosignatureLines() <= request.getLongParameter("cosignatures", 0))) {
            return Response.ofNoContent();
        }
        long start = Math.max(0, knownSize - 1);
        LogProof proof = start < store.readFirstIndex(keyEpoch)
                ? LogProof.of(checkpoint)
                : store.openLog(keyEpoch)
                        .proveRange(checkpoint, start, Math.min(checkpoint.size(), knownSize + Tile.WIDTH));
        return Response.ofBinary(
                new ByteWriter()
                        .writeU16Prefixed(published.endorsement().getEncoded())
                        .toByteArray(),
                proof.encode());
    }

    private PublishedCheckpoint requireCheckpoint(long keyEpoch) {
        PublishedCheckpoint published = store.readCheckpoint(keyEpoch);
        if (published == null) {
            throw new HttpException(404, "this node has no checkpoint of key epoch " + keyEpoch);
        }
        return published;
    }

    private static long parseKeyEpoch(Request request) {
        Long keyEpoch = Longs.tryParse(request.getPathParameter("epoch"));
        if (keyEpoch == null) {
            throw new HttpException(404, "the key epoch in the path is not a number");
        }
        return keyEpoch;
    }
}
