package com.finchpost.origin.directory;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells a failure of this node's network from a mirror's, by connecting to other nodes as an audit connects to a mirror.
 * Thread-safe.
 */
final class ConnectivityCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_RESPONSE_BYTES = 256 * 1024;

    private final Supplier<HttpTransport> transports;
    private final Supplier<CompletableFuture<Boolean>> recentResult;
    private final Supplier<CompletableFuture<Boolean>> recentFallbackResult;

    /** Until then a failure proves nothing: some hosts can never reach the origin's public URLs. */
    private volatile boolean hasSucceeded;

    private volatile boolean referencesUnreachable;

    /** Checks at most once per {@code minInterval}, and tries {@code fallbackUrls} if no reference URL is reachable. */
    ConnectivityCheck(
            Supplier<HttpTransport> transports,
            Supplier<List<String>> referenceUrls,
            Supplier<List<String>> fallbackUrls,
            Duration minInterval) {
        this.transports = transports;
        recentResult = Suppliers.memoizeWithExpiration(() -> connectToAny(referenceUrls.get()), minInterval);
        recentFallbackResult = Suppliers.memoizeWithExpiration(() -> connectToAny(fallbackUrls.get()), minInterval);
    }

    /** Starts a check unless one has succeeded. Does not block. */
    void establishBaseline() {
        if (!hasSucceeded) {
            var _ = recentResult.get().thenAccept(reachable -> {
                if (reachable) {
                    hasSucceeded = true;
                }
            });
        }
    }

    /** Returns whether no URL is reachable, although a reference URL was. Blocks. */
    boolean isConnectivityLost() {
        boolean unreachable = hasSucceeded && !recentResult.get().join();
        referencesUnreachable = unreachable;
        return unreachable && !recentFallbackResult.get().join();
    }

    /** Returns whether the last {@link #isConnectivityLost} reached no reference URL, although one was reachable before. */
    boolean areReferencesUnreachable() {
        return referencesUnreachable;
    }

    private CompletableFuture<Boolean> connectToAny(List<String> urls) {
        HttpTransport transport = transports.get();
        CompletableFuture<Boolean> reachable = new CompletableFuture<>();
        CompletableFuture<?>[] attempts = urls.stream()
                .map(url -> transport
                        .send(HttpRequest.get(url + "/healthz")
                                .withTimeout(TIMEOUT)
                                .withMaxResponseBytes(MAX_RESPONSE_BYTES))
                        .whenComplete((_, failure) -> {
                            // An overloaded node closes new connections.
                            if (failure == null
                                    || (failure instanceof TransportException e
                                            && e.getReason() == TransportException.Reason.HANDSHAKE_CLOSED)) {
                                reachable.complete(true);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(attempts).whenComplete((_, _) -> reachable.complete(false));
        return reachable.whenComplete((_, _) -> transport.close());
    }
}
