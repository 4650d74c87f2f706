package com.finchpost.server.tls;

import com.finchpost.files.JsonFiles;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shredzone.acme4j.exception.AcmeRateLimitedException;

/**
 * Delays the order that follows a failed one. The state is in a file, because a service manager restarts a node whose
 * first order has failed.
 */
final class AcmeBackoff {
    private static final int FORMAT = 1;
    private static final Duration HOURLY_DELAY = Duration.ofMinutes(59);

    /**
     * At most four orders in any hour, where Let's Encrypt allows five failed validations. It pauses a name whose failures
     * exceed one a day for long.
     */
    private static final List<Duration> DELAYS = List.of(
            Duration.ofMinutes(1),
            Duration.ofMinutes(4),
            Duration.ofMinutes(16),
            HOURLY_DELAY,
            Duration.ofHours(4),
            Duration.ofHours(12),
            Duration.ofDays(1));

    record Failure(int format, List<String> domains, int count, long timeMillis, long retryMillis, String reason) {}

    private final Path file;
    private final List<String> domains;
    private final Clock clock;

    AcmeBackoff(Path file, List<String> domains, Clock clock) {
        this.file = file;
        this.domains = domains;
        this.clock = clock;
    }

    /** Throws the reason of the last failure while its delay lasts. */
    void checkOrderAllowed() throws IOException {
        Failure failure = readFailure().orElse(null);
        if (failure != null && clock.millis() >= failure.timeMillis() && clock.millis() < failure.retryMillis()) {
            throw new IOException(describeFailure(failure));
        }
    }

    /** Returns the rest of the last failure's delay, or empty if none is in progress. */
    Optional<Duration> findRemainingDelay() {
        return readFailure()
                .map(failure -> Duration.ofMillis(failure.retryMillis() - clock.millis()))
                .filter(Duration::isPositive);
    }

    /** Returns why the last order failed, or empty if it succeeded. */
    Optional<String> findFailure() {
        return readFailure().map(this::describeFailure);
    }

    /**
     * Starts the next delay, and returns the exception to report.
     *
     * @param expiry that of the certificate in use. Until then a delay is at most half of the remaining time, or {@link
     *     #HOURLY_DELAY} if that is longer, so that a renewal succeeds in time once the cause has ended
     */
    IOException recordFailure(String reason, Exception cause, @Nullable Instant expiry) throws IOException {
        int count = readFailure().map(Failure::count).orElse(0) + 1;
        Instant now = clock.instant();
        Duration delay = DELAYS.get(Math.clamp(count, 1, DELAYS.size()) - 1);
        if (expiry != null && now.isBefore(expiry)) {
            delay = Comparators.min(
                    delay, Comparators.max(HOURLY_DELAY, now.until(expiry).dividedBy(2)));
        }
        Instant retryTime = now.plus(delay);
        if (cause instanceof AcmeRateLimitedException limit) {
            retryTime = Comparators.max(retryTime, limit.getRetryAfter().orElse(retryTime));
        }
        Failure failure = new Failure(FORMAT, domains, count, clock.millis(), retryTime.toEpochMilli(), reason);
        JsonFiles.writeFile(file, failure);
        return new IOException(describeFailure(failure), cause);
    }

    void recordSuccess() throws IOException {
        Files.deleteIfExists(file);
    }

    private String describeFailure(Failure failure) {
        return "%s. No further order is sent before %s, unless %s is deleted"
                .formatted(failure.reason(), Instant.ofEpochSecond(failure.retryMillis() / 1000), file);
    }

    /** A damaged file costs one order, after which it is replaced. */
    private Optional<Failure> readFailure() {
        try {
            return Optional.of(JsonFiles.readFile(file, Failure.class))
                    .filter(failure ->
                            failure.format() == FORMAT && failure.domains().equals(domains));
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
