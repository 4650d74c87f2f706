package com.finchpost.server;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Answers the requests of a route. It is called on an event loop and must not block. A future that is already complete
 * is written without a thread switch. The server never cancels the future, so requests may share one. It must
 * complete eventually, because the request's memory stays charged until then.
 *
 * <p>An {@link HttpException}, thrown or as the future's failure, becomes its response. Any other failure is logged and
 * becomes status 500.
 */
@FunctionalInterface
public interface Handler {
    CompletableFuture<Response> handle(Request request) throws Exception;

    /** A handler that returns its response directly. */
    @FunctionalInterface
    interface Synchronous {
        Response handle(Request request) throws Exception;
    }

    /** Runs {@code handler}, which must not block, on the event loop. */
    static Handler ofImmediate(Synchronous handler) {
        return request -> handler.handle(request).toFuture();
    }

    /**
     * Runs {@code handler} on {@code executor}, normally {@link NodeRuntime#getExecutor}. Work that needs no credential
     * belongs on a {@link FairWorkQueue}.
     */
    static Handler ofBlocking(Executor executor, Synchronous handler) {
        return request -> callAsync(executor, () -> handler.handle(request));
    }

    /** Runs a blocking stage of a handler on {@code executor}. */
    static <T> CompletableFuture<T> callAsync(Executor executor, Callable<T> stage) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                result.complete(stage.call());
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }
}
