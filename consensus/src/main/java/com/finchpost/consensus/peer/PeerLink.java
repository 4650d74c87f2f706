package com.finchpost.consensus.peer;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.consensus.peer.ConnectionPool.Priority;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * The connections to one member. The control connection carries each call and its reply. The content of a request that
 * exceeds one packet takes the {@link ConnectionPool}, so that no heartbeat or vote queues behind it. Thread-safe.
 */
final class PeerLink {
    private static final int MAX_INLINE_REQUEST_BYTES = 1024;
    private static final int SPARE_CONNECTION_COUNT = 4;
    private static final Duration MAX_UPLOAD_STALL = Duration.ofSeconds(3);

    private static final int MAX_LEGACY_INLINE_REQUEST_BYTES = 256 << 10;
    private static final int PADDING_SAMPLE_BYTES = 4096;

    private final PeerConnection control;
    private final ConnectionPool pool;
    /** Keeps the order of the requests, and their compression off the thread that sends the heartbeats. */
    private final Executor compressionExecutor;

    private final TransferTimeouts legacyTimeouts = new TransferTimeouts();
    private final StagedEntries stagedEntries = new StagedEntries();
    private volatile boolean pathUnverified;

    PeerLink(String serviceName, Supplier<ManagedChannel> channelFactory, Executor executor) {
        control = new PeerConnection(serviceName, channelFactory, executor);
        compressionExecutor = MoreExecutors.newSequentialExecutor(executor);
        // The pool's callbacks never block, and a thread for each would be up to a window of threads.
        pool = new ConnectionPool(
                () -> new PeerConnection(serviceName, channelFactory, Runnable::run), control, executor);
    }

    CompletableFuture<byte[]> call(PeerMethod method, byte[] request, Duration timeout) {
        if (request.length > MAX_INLINE_REQUEST_BYTES && supportsPipelining()) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            compressionExecutor.execute(() -> {
                try {
                    callWithFragments(method, uploadRequest(method, request, timeout), timeout, reply);
                } catch (RuntimeException e) {
                    reply.completeExceptionally(e);
                }
            });
            return reply;
        }
        return request.length > MAX_LEGACY_INLINE_REQUEST_BYTES
                ? legacyTimeouts.startTransfer(timeout, scaled -> callLegacyMember(method, request, scaled))
                : callInline(method, request, timeout);
    }

    CompletableFuture<byte[]> callInline(PeerMethod method, byte[] request, Duration timeout) {
        CompletableFuture<byte[]> reply =
                control.call(method.name(), request, CallOptions.DEFAULT.withDeadlineAfter(timeout));
        return request.length < PeerClient.PATH_PROBE_BYTES
                ? reply
                : reply.thenApply(content -> {
                    pathUnverified = false;
                    return content;
                });
    }

    /** Uploads {@code entry} ahead of its append, as {@link StagedEntries#addEntry} does. */
    CompletableFuture<Boolean> stageEntry(byte[] entry, Fragments fragments) {
        return supportsPipelining()
                ? stagedEntries.addEntry(entry, () -> uploadFragments(fragments, MAX_UPLOAD_STALL, Priority.LOW))
                : CompletableFuture.completedFuture(false);
    }

    /** Returns the uploads of the consecutive parts of {@code request}. */
    private List<Upload> uploadRequest(PeerMethod method, byte[] request, Duration timeout) {
        Priority priority = method == PeerMethod.PROPOSE_ENTRY && request.length >= PeerClient.MIN_STAGED_BYTES
                ? Priority.LOW
                : Priority.NORMAL;
        Function<byte[], Upload> uploader = part ->
                uploadFragments(Fragments.splitRequest(part), Comparators.min(timeout, MAX_UPLOAD_STALL), priority);
        return stagedEntries
                .takeMatch(request)
                .map(match -> List.of(uploader.apply(match.prefix()), match.upload(), uploader.apply(match.suffix())))
                .orElseGet(() -> List.of(uploader.apply(request)));
    }

    Upload uploadFragments(Fragments fragments, Duration stallTimeout, Priority priority) {
        List<ConnectionPool.Call> calls = fragments.fragments().stream()
                .map(fragment -> new ConnectionPool.Call(
                        Fragments.WRITE_METHOD_NAME, fragment, CallOptions.DEFAULT, stallTimeout, true))
                .toList();
        return new Upload(fragments.header(), pool.submitCalls(calls, priority));
    }

    private void callWithFragments(
            PeerMethod method, List<Upload> parts, Duration timeout, CompletableFuture<byte[]> reply) {
        List<CompletableFuture<byte[]>> uploads =
                parts.stream().flatMap(part -> part.calls().stream()).toList();
        byte[] headers = Bytes.concat(parts.stream().map(Upload::header).toArray(byte[][]::new));
        CompletableFuture<byte[]> call = control.call(Fragments.getMethodName(method), headers, CallOptions.DEFAULT);
        var _ = call.whenComplete((content, failure) -> {
            var _ = failure == null ? reply.complete(content) : reply.completeExceptionally(failure);
        });
        for (CompletableFuture<byte[]> upload : uploads) {
            var _ = upload.whenComplete((_, failure) -> {
                if (failure != null && !reply.isDone()) {
                    pathUnverified = true;
                    // Without the cause, which could pass for a refusal: the fragment may have arrived.
                    Status status = Status.fromThrowable(failure);
                    reply.completeExceptionally(Status.DEADLINE_EXCEEDED
                            .withDescription("the upload of " + method + " failed: " + status.getDescription())
                            .asRuntimeException());
                }
            });
        }
        var _ = CompletableFuture.allOf(uploads.toArray(CompletableFuture[]::new))
                .thenRun(() -> {
                    var _ = reply.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
                });
        var _ = reply.whenComplete((_, _) -> {
            call.cancel(false);
            uploads.forEach(upload -> upload.cancel(false));
        });
    }

    /** A member of release 0.6.0 takes a request only in one piece. */
    private CompletableFuture<byte[]> callLegacyMember(PeerMethod method, byte[] request, Duration timeout) {
        CallOptions options = CallOptions.DEFAULT.withCompression(isPadded(request) ? "gzip" : null);
        return submitCall(new ConnectionPool.Call(method.name(), request, options, timeout, false))
                .whenComplete((_, failure) -> pathUnverified = failure != null);
    }

    /** Whether {@code request} has an entry that ends its log segment with zeros. gzip is too slow for other requests. */
    private static boolean isPadded(byte[] request) {
        return request.length > ReplicatedLog.MAX_SEGMENT_BYTES
                && IntStream.range(0, PADDING_SAMPLE_BYTES)
                        .allMatch(offset -> request[request.length / 2 + offset] == 0);
    }

    CompletableFuture<byte[]> submitCall(ConnectionPool.Call call) {
        return pool.submitCalls(List.of(call), Priority.NORMAL).getFirst();
    }

    void openSpareConnections() {
        if (supportsPipelining()) {
            pool.openConnections(SPARE_CONNECTION_COUNT);
        }
    }

    boolean supportsPipelining() {
        return control.supportsPipelining();
    }

    boolean needsPathProbe() {
        return pathUnverified;
    }

    boolean ensureConnected() {
        return control.ensureConnected();
    }

    void close() {
        control.close();
        pool.close();
    }
}
