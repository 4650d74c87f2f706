package com.finchpost.chaos.workload;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Consumer;

/**
 * Defers a client's background requests while {@code sleepLock} is write-locked. A time jump advances the clients' clocks before
 * the nodes', so in between the origin would sign a time that precedes the request.
 *
 * @param deferralListener receives each deferred request once
 */
record SuspendableTransport(HttpTransport delegate, ReadWriteLock sleepLock, Consumer<HttpRequest> deferralListener)
        implements HttpTransport {
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        if (isAwake()) {
            return delegate.send(request);
        }
        deferralListener.accept(request);
        CompletableFuture<HttpResponse> delivered = new CompletableFuture<>();
        sendWhenAwake(request, delivered);
        return delivered;
    }

    private boolean isAwake() {
        boolean isAcquired = sleepLock.readLock().tryLock();
        if (isAcquired) {
            sleepLock.readLock().unlock();
        }
        return isAcquired;
    }

    private void sendWhenAwake(HttpRequest request, CompletableFuture<HttpResponse> delivered) {
        if (delivered.isDone()) {
            return;
        }
        if (!isAwake()) {
            POLL_EXECUTOR.execute(() -> sendWhenAwake(request, delivered));
            return;
        }
        CompletableFuture<HttpResponse> original = delegate.send(request);
        var _ = original.whenComplete((response, failure) -> {
            var _ = failure == null ? delivered.complete(response) : delivered.completeExceptionally(failure);
        });
        var _ = delivered.whenComplete((_, _) -> original.cancel(false));
    }

    @Override
    public boolean isConnected(String url) {
        return delegate.isConnected(url);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
