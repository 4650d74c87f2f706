package com.finchpost.transport;

import com.finchpost.transport.TransportException.Reason;
import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One request and its partial response. Except for {@link #result}, it is confined to its pool's event loop. */
final class Call {
    /** Headers whose repeated lines form one list. Joining others, such as a repeated Date, would corrupt them. */
    private static final Set<String> LIST_HEADER_NAMES = Set.of("alt-svc", "link");

    /** Sees the response as it arrives. */
    interface Observer {
        Observer NONE = new Observer() {};

        /** {@code declaredLength} is -1 if the length of the body is unknown. */
        default void onHeaders(Map<String, String> headers, long declaredLength) {}

        default void onData(int byteCount) {}
    }

    final HttpRequest request;
    final CompletableFuture<HttpResponse> result = new CompletableFuture<>();

    /** The path and query. */
    final String target;

    private final Map<String, String> headers = new HashMap<>();
    private final BodyBuffer body;
    private final Observer observer;
    private int status;
    private boolean retried;
    private @Nullable Runnable abortAction;

    Call(HttpRequest request, String target) {
        this(request, target, Observer.NONE);
    }

    Call(HttpRequest request, String target, Observer observer) {
        this.observer = observer;
        this.request = request;
        this.target = target;
        MemoryAccount memory = request.memory().fork();
        this.body = new BodyBuffer(request.maxResponseBytes(), memory);
        var _ = result.whenComplete((_, _) -> memory.close());
    }

    /** Sets what releases the stream or connection if this call fails or is cancelled. */
    void setAbortAction(Runnable action) {
        abortAction = action;
    }

    void abort() {
        if (abortAction != null) {
            abortAction.run();
        }
    }

    /** Returns true at most once, for a GET that has received nothing. */
    boolean tryStartRetry() {
        if (retried || status != 0 || result.isDone() || !request.method().equals("GET")) {
            return false;
        }
        retried = true;
        abortAction = null;
        return true;
    }

    /** Records the final response's headers. Informational responses and trailers are ignored. */
    void receiveHeaders(int status, Iterator<Map.Entry<CharSequence, CharSequence>> fields) {
        if (this.status != 0 || status < 200) {
            return;
        }
        this.status = status;
        request.progress().onResponseStarted();
        fields.forEachRemaining(field -> {
            String name = field.getKey().toString().toLowerCase(Locale.ROOT);
            headers.merge(
                    name,
                    field.getValue().toString(),
                    (earlier, later) -> LIST_HEADER_NAMES.contains(name) ? earlier + ", " + later : earlier);
        });
        headers.remove(":status");
        Long declaredLength = Longs.tryParse(headers.getOrDefault("content-length", ""));
        if (declaredLength != null) {
            updateBody(() -> body.tryPreallocate(declaredLength));
        }
        if (!result.isDone()) {
            observer.onHeaders(headers, declaredLength == null ? -1 : declaredLength);
        }
    }

    void receiveData(ByteBuf data) {
        if (status == 0) {
            fail(Reason.CONNECTION_LOST, "response has data before its status");
        } else if (!result.isDone()) {
            request.progress().onBodyReceived(data.readableBytes());
            observer.onData(data.readableBytes());
            updateBody(() -> body.tryAppend(data));
        }
    }

    boolean hasStatus() {
        return status != 0;
    }

    void complete() {
        if (status == 0) {
            fail(Reason.CONNECTION_LOST, "response has no status");
        } else {
            result.complete(new HttpResponse(status, headers, body.toByteArray()));
        }
    }

    void fail(Reason reason, String detail) {
        if (!result.isDone()) {
            result.completeExceptionally(new TransportException(reason, request + ": " + detail));
        }
    }

    private void updateBody(BooleanSupplier update) {
        try {
            if (!update.getAsBoolean()) {
                fail(Reason.RESPONSE_TOO_LARGE, "response body exceeds " + request.maxResponseBytes() + " bytes");
            }
        } catch (MemoryAccount.RefusedException e) {
            result.completeExceptionally(
                    new TransportException(Reason.MEMORY_REFUSED, request + ": " + e.getMessage()).initCause(e));
        }
    }
}
