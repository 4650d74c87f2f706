package com.finchpost.origin.directory;

import com.finchpost.server.HttpException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Runs a blocking check of volunteers' URLs on platform threads. The system resolver would pin the carrier of a virtual
 * thread for as long as the volunteer's name server chooses. Thread-safe.
 */
final class UrlChecker {
    static final int MAX_PENDING_PER_OPERATOR = 16;

    private final Consumer<String> check;
    private final Map<String, Semaphore> permitsByOperator = new ConcurrentHashMap<>();

    /** {@code check} throws {@link IllegalArgumentException} to refuse a URL. */
    UrlChecker(Consumer<String> check) {
        this.check = check;
    }

    /** Throws what the check throws, or status 429 if {@code operator} has too many checks pending. */
    void checkUrl(String operator, String url) {
        Semaphore permits = permitsByOperator.computeIfAbsent(operator, _ -> new Semaphore(MAX_PENDING_PER_OPERATOR));
        if (!permits.tryAcquire()) {
            throw new HttpException(
                    429,
                    MAX_PENDING_PER_OPERATOR + " host names of operator '" + operator + "' are still being resolved");
        }
        try {
            CompletableFuture.runAsync(
                            () -> check.accept(url),
                            Thread.ofPlatform().name("url-check").daemon()::start)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IllegalArgumentException refusal ? refusal : e;
        } finally {
            permits.release();
        }
    }
}
