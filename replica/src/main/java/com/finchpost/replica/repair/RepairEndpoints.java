package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.admission.ClientKey;
import com.finchpost.store.TopTree;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** The serving side of repair. It keeps no state between requests and needs no fresh root. */
public final class RepairEndpoints {
    /** At most one per processor, because these threads compete with the event loops. */
    private static final int MAX_CONCURRENT_REQUESTS =
            Math.min(4, Runtime.getRuntime().availableProcessors());

    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(1);

    /** A requester learns of a version from its manifest, slightly before this node has applied it. */
    private static final Duration VERSION_TIMEOUT = Duration.ofMillis(1500);

    /** The decoded request, and the response before, during and after its compression. */
    private static final int WORKING_BYTES = 16 * RepairMethod.MAX_REQUEST_BYTES + 4 * RangeProof.MAX_RESPONSE_BYTES;

    private final Replica replica;
    private final RepairScheduler scheduler;
    private final ClientKey clientKeys = new ClientKey();
    private final LongAdder sentBytes;

    /** {@code executor} must use platform threads: a virtual thread would keep its carrier for a whole request. */
    public RepairEndpoints(Replica replica, Executor executor, Metrics metrics) {
        this.replica = replica;
        scheduler = new RepairScheduler(executor, MAX_CONCURRENT_REQUESTS, QUEUE_TIMEOUT);
        sentBytes =
                metrics.registerCounter("finchpost_repair_served_bytes_total", "Body bytes of repair responses sent.");
    }

    public void registerRoutes(Router router) {
        for (RepairMethod method : RepairMethod.values()) {
            router.post(
                    method.getPath(),
                    method.getTrafficClass(),
                    RepairMethod.MAX_REQUEST_BYTES,
                    request -> handleRequest(method, request));
        }
    }

    private CompletableFuture<Response> handleRequest(RepairMethod method, Request request) {
        ByteReader reader = new ByteReader(request.body());
        try {
            reader.expectFormat("repair request", RepairMethod.FORMAT);
            Fingerprinter fingerprinter = new Fingerprinter(reader.readLong());
            RangeServer ranges = new RangeServer(replica, fingerprinter);
            return switch (method) {
                case TOP_TREE ->
                    awaitTopTree(reader.readLong(), reader.readHash())
                            .thenCompose(topTree -> respondWithPermit(
                                    request, () -> TopTreeDiff.answerRequest(reader, fingerprinter, topTree)));
                case MISSING -> respondWithPermit(request, () -> MissingBuckets.answerRequest(reader, replica));
                case SPLIT_KEYS ->
                    respondWithPermit(request, () -> ranges.answerSplitKeys(RangeRequest.readAll(TreeId.DATA, reader)));
                case MATCHES ->
                    respondWithPermit(request, () -> ranges.answerMatches(RangeRequest.readAll(TreeId.DATA, reader)));
                case RECORDS ->
                    respondWithPermit(request, () -> ranges.answerRecords(RangeRequest.readAll(TreeId.DATA, reader)));
                case DIRECTORY ->
                    respondWithPermit(
                            request, () -> ranges.answerRecords(RangeRequest.readAll(TreeId.DIRECTORY, reader)));
            };
        } catch (VerificationException e) {
            throw new HttpException(400, e.getMessage());
        }
    }

    private CompletableFuture<Response> respondWithPermit(Request request, Callable<byte[]> encoder) {
        return scheduler.submitRequest(clientKeys.computeKey(request.clientAddress()), () -> {
            request.memory().charge(WORKING_BYTES);
            try {
                byte[] body = encoder.call();
                sentBytes.add(body.length);
                return Response.ofBinary(body);
            } catch (VerificationException e) {
                throw new HttpException(400, e.getMessage());
            }
        });
    }

    private CompletableFuture<TopTree> awaitTopTree(long version, Hash dataRoot) {
        boolean expected =
                findTopTree(dataRoot).isEmpty() && version - Replica.WINDOW_SIZE < replica.getLatestVersion();
        return replica.waitUntil(() -> !expected || replica.getLatestVersion() >= version, VERSION_TIMEOUT)
                .thenApply(_ -> findTopTree(dataRoot)
                        .orElseThrow(() -> new HttpException(404, "node does not have version " + version)));
    }

    private Optional<TopTree> findTopTree(Hash dataRoot) {
        return Streams.stream(replica.getRepairVersions())
                .map(PublishedVersion::topTree)
                .filter(tree -> tree.getRootHash().equals(dataRoot))
                .findFirst();
    }
}
