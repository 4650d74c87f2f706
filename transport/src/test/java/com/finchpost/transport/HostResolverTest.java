package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final CompletableFuture<Void> outageEnd = new CompletableFuture<>();

    @AfterEach
    void endOutage() {
        outageEnd.complete(null);
    }

    @Test
    void namesThatTimeOutDelayNoOtherName() {
        try (HostResolver resolver = new HostResolver(this::findAddresses, HostResolver.MAX_PENDING_NAMES)) {
            for (int index = 0; index < 280; index++) {
                assertThat(resolver.resolveHost(index + ".silent.example")).isNotDone();
            }
            assertThat(resolver.resolveHost("healthy.example")).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void oneNameTakesOneThreadAndANameBeyondTheLimitFailsAtOnce() {
        try (HostResolver resolver = new HostResolver(this::findAddresses, 2)) {
            for (int index = 0; index < 10; index++) {
                assertThat(resolver.resolveHost(index % 2 + ".silent.example")).isNotDone();
            }
            assertThat(resolver.resolveHost("healthy.example").exceptionNow())
                    .isInstanceOf(RejectedExecutionException.class);
        }
    }

    private InetAddress[] findAddresses(String host) {
        if (host.endsWith(".silent.example")) {
            outageEnd.join();
        }
        return new InetAddress[] {InetAddress.getLoopbackAddress()};
    }
}
