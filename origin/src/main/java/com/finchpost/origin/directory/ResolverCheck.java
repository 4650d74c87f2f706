package com.finchpost.origin.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tells a failure of this node's resolver from a failure of a mirror's name servers. Thread-safe. */
final class ResolverCheck {
    /** The failed request has resolved the name already, so the result is cached unless it is still pending. */
    private static final Duration CACHED_LOOKUP_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

    private final Function<String, CompletableFuture<List<InetAddress>>> hostResolver;
    private final Predicate<String> usesProxy;
    private final Predicate<String> hasDefiniteAnswer;
    private final Supplier<CompletableFuture<Boolean>> recentResult;

    /**
     * @param hostResolver the transport's name resolution
     * @param usesProxy whether a proxy resolves the host of a URL instead
     * @param hasDefiniteAnswer see {@link SystemResolver#hasDefiniteAnswer}
     * @param minInterval the least time between two queries for a random name
     */
    ResolverCheck(
            Function<String, CompletableFuture<List<InetAddress>>> hostResolver,
            Predicate<String> usesProxy,
            Predicate<String> hasDefiniteAnswer,
            Duration minInterval) {
        this.hostResolver = hostResolver;
        this.usesProxy = usesProxy;
        this.hasDefiniteAnswer = hasDefiniteAnswer;
        // A random name is in no cache or hosts file. Resolvers forward the reserved "example", unlike "invalid".
        recentResult = Suppliers.memoizeWithExpiration(() -> startQuery(UUID.randomUUID() + ".example."), minInterval);
    }

    /** Returns whether the resolver answers neither for the host of {@code url} nor for an unrelated name. Blocks. */
    boolean isResolverFailure(String url) {
        if (usesProxy.test(url)) {
            return false;
        }
        String host = URI.create(url).getHost();
        CompletableFuture<?> lookup = hostResolver.apply(host);
        boolean resolved = lookup.handle((_, failure) -> failure == null)
                .completeOnTimeout(false, CACHED_LOOKUP_TIMEOUT.toMillis(), MILLISECONDS)
                .join();
        if (resolved || recentResult.get().join()) {
            return false;
        }
        // The resolver of a private network may answer for its own zones only.
        return !lookup.isDone() || !startQuery(host).join();
    }

    /** Returns whether the host of {@code url} has addresses, but none of IPv4. Blocks. */
    boolean isIpv6Only(String url) {
        return hostResolver
                .apply(URI.create(url).getHost())
                .handle((addresses, failure) ->
                        failure == null && addresses.stream().allMatch(Inet6Address.class::isInstance))
                .completeOnTimeout(false, CACHED_LOOKUP_TIMEOUT.toMillis(), MILLISECONDS)
                .join();
    }

    private CompletableFuture<Boolean> startQuery(String host) {
        return CompletableFuture.supplyAsync(
                        () -> hasDefiniteAnswer.test(host),
                        Thread.ofPlatform().name("resolver-check").daemon()::start)
                .completeOnTimeout(false, QUERY_TIMEOUT.toMillis(), MILLISECONDS);
    }
}
