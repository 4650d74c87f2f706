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
 * Tells a failure of this node's resolver or network from a mirror's, by connecting to origin nodes as an audit connects
 * to a mirror. Thread-safe.
 */
final class ConnectivityCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Supplier<HttpTransport> transports;
    private final Supplier<List<String>> referenceUrls;
    private final Supplier<CompletableFuture<Boolean>> recentResult;

    /** Until then a failure proves nothing: some hosts can never reach the origin's public URLs. */
    private volatile boolean hasSucceeded;

    /** Checks at most once per {@code minInterval}. */
    ConnectivityCheck(Supplier<HttpTransport> transports, Supplier<List<String>> referenceUrls, Duration minInterval) {
        this.transports = transports;
        this.referenceUrls = referenceUrls;
        recentResult = Suppliers.memoizeWithExpiration(this::connectToAny, minInterval);
    }

    /** Starts a check unless one has succeeded. Does not block. */
    void establishBaseline() {
        if (!hasSucceeded) {
            var _ = recentResult.get();
        }
    }

    /** Returns whether no reference URL is reachable, although one was. Blocks. */
    boolean isConnectivityLost() {
        return hasSucceeded && !recentResult.get().join();
    }

    private CompletableFuture<Boolean> connectToAny() {
        HttpTransport transport = transports.get();
        CompletableFuture<Boolean> reachable = new CompletableFuture<>();
        CompletableFuture<?>[] attempts = referenceUrls.get().stream()
                .map(url -> transport
                        .send(HttpRequest.get(url + "/healthz").withTimeout(TIMEOUT))
                        .whenComplete((_, failure) -> {
                            // An overloaded node closes new connections.
                            if (failure == null
                                    || (failure instanceof TransportException e
                                            && e.getReason() == TransportException.Reason.HANDSHAKE_CLOSED)) {
                                hasSucceeded = true;
                                reachable.complete(true);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(attempts).whenComplete((_, _) -> reachable.complete(false));
        return reachable.whenComplete((_, _) -> transport.close());
    }
}
