package com.finchpost.transport;

import static java.util.Objects.requireNonNull;

import com.finchpost.transport.BulkPool.Subflow;
import com.finchpost.transport.TransportException.Reason;
import com.google.common.primitives.Bytes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One bulk request: the call that sends it and, if the server splits the response, the calls for the other parts. The
 * server sends each part once, so a partly received one fails the transfer. Except for {@link #result}, it is confined to its
 * pool's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class BulkTransfer {
    private static final long BUSY_RETRY_MILLIS = 250;
    private static final int MAX_ERROR_BYTES = 1024;

    final CompletableFuture<HttpResponse> result = new CompletableFuture<>();

    private final BulkPool pool;
    private final HttpRequest request;
    private final String target;
    private final MemoryAccount memory;
    private final long startNanos = System.nanoTime();
    private final Set<Call> calls = new HashSet<>();
    private final SortedMap<Integer, byte[]> partsByOffset = new TreeMap<>();
    private final Deque<SplitHeader> unrequestedRanges = new ArrayDeque<>();
    private Map<String, String> headers = Map.of();

    /** The range that the server has kept, if it has split the response. */
    private @Nullable SplitHeader remainder;

    private int receivedBytes;
    private boolean receiving;
    private long lastProgressNanos;

    BulkTransfer(BulkPool pool, HttpRequest request, String target) {
        this.pool = pool;
        this.request = request;
        this.target = target;
        this.memory = request.memory().fork();
        result.whenComplete((_, _) -> memory.close());
    }

    /** Returns whether a body that is large enough for a split has started to arrive. */
    boolean isReceiving() {
        return receiving;
    }

    int getUnrequestedBytes() {
        return result.isDone()
                ? 0
                : unrequestedRanges.stream().mapToInt(SplitHeader::length).sum();
    }

    void sendRequest(Subflow subflow, int partBytes) {
        result.whenCompleteAsync((_, failure) -> releaseResources(failure), pool.loop);
        new SubflowCall(subflow) {
            @Override
            public void onHeaders(Map<String, String> fields, long declaredLength) {
                String split = fields.get(SplitHeader.NAME);
                if (split != null) {
                    acceptSplit(split, partBytes);
                }
                if (split != null || declaredLength >= SplitHeader.MIN_SPLIT_BYTES) {
                    pool.recordBodyStart();
                    receiving = true;
                    countAsPart();
                    pool.dispatchParts();
                }
            }
        }.start(request.withHeader(SplitHeader.PART_BYTES_NAME, Integer.toString(partBytes)), target, response -> {
            if (remainder == null) {
                result.complete(response);
            } else {
                headers = response.headers();
                acceptPart(0, partBytes, response);
            }
        });
    }

    /** Requests up to {@code maxBytes} of the unrequested bytes. */
    void requestPart(Subflow subflow, int maxBytes) {
        SplitHeader range = unrequestedRanges.removeFirst();
        SplitHeader part = new SplitHeader(range.id(), range.offset(), Math.min(range.length(), maxBytes));
        if (part.length() < range.length()) {
            unrequestedRanges.addFirst(
                    new SplitHeader(range.id(), part.getEndOffset(), range.length() - part.length()));
        }
        SubflowCall call = new SubflowCall(subflow) {
            @Override
            void handleUnanswered(TransportException failure) {
                // A busy server closes new connections, which without TLS shows only now.
                requeuePart(part);
            }
        };
        call.countAsPart();
        call.start(createPartRequest(part).withTimeout(request.timeout()), getPath(), response -> {
            if (response.status() == 429 || response.status() == 503) {
                requeuePart(part);
            } else if (part.formatValue().equals(response.getHeader(SplitHeader.NAME))) {
                acceptPart(part.offset(), part.length(), response);
            } else {
                fail(Reason.CONNECTION_LOST, "the request for a part got status " + response.status() + " and no part");
            }
        });
    }

    void checkTimeouts() {
        long now = System.nanoTime();
        Duration stallTimeout = requireNonNull(request.bulk()).stallTimeout();
        if (now - startNanos >= request.timeout().toNanos()) {
            fail(
                    Reason.TIMEOUT,
                    "no complete response within " + request.timeout().toMillis() + " ms");
        } else if (!calls.isEmpty() && now - lastProgressNanos >= stallTimeout.toNanos()) {
            // A transfer without calls waits for earlier ones, whose own timeouts apply.
            fail(Reason.TIMEOUT, "no response data for " + stallTimeout.toMillis() + " ms");
        }
    }

    void fail(Reason reason, String detail) {
        result.completeExceptionally(new TransportException(reason, request + ": " + detail));
    }

    private void requeuePart(SplitHeader part) {
        pool.loop.schedule(() -> unrequestedRanges.addFirst(part), BUSY_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void acceptSplit(String value, int partBytes) {
        SplitHeader range = SplitHeader.parseValue(value);
        if (range == null || range.offset() != partBytes || range.length() == 0) {
            fail(Reason.CONNECTION_LOST, SplitHeader.NAME + " is not a range that starts at " + partBytes);
            return;
        }
        remainder = range;
        unrequestedRanges.add(range);
        if (range.getEndOffset() > request.maxResponseBytes()) {
            fail(Reason.RESPONSE_TOO_LARGE, "response body exceeds " + request.maxResponseBytes() + " bytes");
        }
    }

    private void acceptPart(int offset, int expectedLength, HttpResponse response) {
        if (response.status() != 200 || response.body().length != expectedLength) {
            fail(
                    Reason.CONNECTION_LOST,
                    "a part has status " + response.status() + " and " + response.body().length
                            + " bytes; expected 200 and " + expectedLength);
        } else if (!memory.tryCharge(expectedLength)) {
            var refusal = new MemoryAccount.RefusedException(expectedLength);
            result.completeExceptionally(
                    new TransportException(Reason.MEMORY_REFUSED, request + ": " + refusal.getMessage())
                            .initCause(refusal));
        } else {
            partsByOffset.put(offset, response.body());
            receivedBytes += expectedLength;
            if (receivedBytes == requireNonNull(remainder).getEndOffset()) {
                Map<String, String> joinedHeaders = new HashMap<>(headers);
                joinedHeaders.remove(SplitHeader.NAME);
                joinedHeaders.put("content-length", Integer.toString(receivedBytes));
                result.complete(new HttpResponse(
                        200, joinedHeaders, Bytes.concat(partsByOffset.values().toArray(byte[][]::new))));
            }
        }
    }

    private HttpRequest createPartRequest(SplitHeader part) {
        return HttpRequest.get(request.url())
                .withHeader(SplitHeader.NAME, part.formatValue())
                .withMaxResponseBytes(Math.max(part.length(), MAX_ERROR_BYTES))
                .withMemory(request.memory());
    }

    /** Parts use the request's own path, which any reverse proxy on the way is known to forward. */
    private String getPath() {
        int separator = target.indexOf('?');
        return separator < 0 ? target : target.substring(0, separator);
    }

    private void releaseResources(@Nullable Throwable failure) {
        List.copyOf(calls).forEach(call -> call.result.cancel(false));
        partsByOffset.clear();
        if (failure instanceof TransportException) {
            // Whatever broke this transfer may have broken them too, and each would fail one more transfer.
            pool.closeIdleSubflows(0);
        }
        if (failure != null && remainder != null) {
            pool.selectSubflow()
                    .pool
                    .submit(new Call(createPartRequest(new SplitHeader(remainder.id(), 0, 0)), getPath()));
        }
        pool.removeTransfer(this);
    }

    /** One call of this transfer, and its share of a subflow's load. */
    private class SubflowCall implements Call.Observer {
        private final Subflow subflow;
        private boolean countedAsPart;

        SubflowCall(Subflow subflow) {
            this.subflow = subflow;
        }

        void countAsPart() {
            countedAsPart = true;
            subflow.partCount++;
        }

        void start(HttpRequest callRequest, String callTarget, Consumer<HttpResponse> responseHandler) {
            if (calls.isEmpty()) {
                lastProgressNanos = System.nanoTime();
            }
            Call call = new Call(callRequest, callTarget, this);
            calls.add(call);
            subflow.callCount++;
            call.result.whenComplete((response, failure) -> {
                calls.remove(call);
                subflow.callCount--;
                subflow.partCount -= countedAsPart ? 1 : 0;
                subflow.lastUseNanos = System.nanoTime();
                if (failure == null) {
                    responseHandler.accept(response);
                    pool.dispatchParts();
                } else if (failure instanceof TransportException lost
                        && lost.getReason() == Reason.CONNECTION_LOST
                        && !call.hasStatus()) {
                    handleUnanswered(lost);
                } else {
                    result.completeExceptionally(failure);
                }
            });
            subflow.pool.submit(call);
        }

        /** Called if the connection or stream ended before any response. */
        void handleUnanswered(TransportException failure) {
            result.completeExceptionally(failure);
        }

        @Override
        public void onData(int byteCount) {
            if (byteCount > 0) {
                lastProgressNanos = System.nanoTime();
                if (receiving) {
                    pool.recordProgress(byteCount, lastProgressNanos);
                }
            }
        }
    }
}
