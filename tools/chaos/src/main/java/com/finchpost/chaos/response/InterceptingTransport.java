package com.finchpost.chaos.response;

import com.finchpost.protocol.VerificationException;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Applies a {@link ResponseFault}, and shows {@code listener} what the client sends and receives. */
public record InterceptingTransport(HttpTransport delegate, ResponseFault fault, Listener listener)
        implements HttpTransport {
    public interface Listener {
        Listener NONE = new Listener() {};

        default void onRequest(HttpRequest request) {}

        /** Is called just before the client receives {@code response}. */
        default void onResponse(HttpRequest request, HttpResponse response) {}
    }

    public static HttpRequest replaceUrl(HttpRequest request, String url) {
        return new HttpRequest(
                request.method(),
                url,
                request.headers(),
                request.body(),
                request.timeout(),
                request.maxResponseBytes(),
                request.memory(),
                request.progress(),
                request.bulk());
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        listener.onRequest(request);
        CompletableFuture<HttpResponse> original = delegate.send(replaceUrl(request, fault.rewriteUrl(request.url())));
        CompletableFuture<HttpResponse> delivered = new CompletableFuture<>();
        long delayMillis = fault.drawDelayMillis();
        Executor executor = delayMillis == 0
                ? Runnable::run
                : CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS);
        var _ = original.whenCompleteAsync(
                (response, failure) -> {
                    if (failure == null) {
                        HttpResponse rewritten = rewriteResponse(request, response);
                        listener.onResponse(request, rewritten);
                        delivered.complete(rewritten);
                    } else {
                        delivered.completeExceptionally(failure);
                    }
                },
                executor);
        var _ = delivered.whenComplete((_, _) -> original.cancel(false));
        return delivered;
    }

    @Override
    public boolean isConnected(String url) {
        return delegate.isConnected(url);
    }

    @Override
    public void close() {
        delegate.close();
    }

    private HttpResponse rewriteResponse(HttpRequest request, HttpResponse response) {
        try {
            return response.status() == 200
                    ? new HttpResponse(
                            200,
                            response.headers(),
                            fault.rewriteBody(URI.create(request.url()).getPath(), response.body()))
                    : response;
        } catch (VerificationException _) {
            // A faulty mirror has already corrupted the body.
            return response;
        }
    }
}
