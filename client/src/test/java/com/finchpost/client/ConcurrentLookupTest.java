package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class ConcurrentLookupTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final FakeNetwork network = new FakeNetwork();

    @Test
    void burstRuns32SearchesAtATime() throws IOException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        network.origin.behavior = (_, response) -> release.thenApply(_ -> response);
        try (FinchpostClient client = network.configureClient().build()) {
            List<CompletableFuture<CompanyPage>> lookups = startLookups(client);
            await().atMost(TIMEOUT).during(Duration.ofMillis(300)).until(() -> countQueries() == 32);
            release.complete(null);
            assertThat(lookups).allSatisfy(lookup -> assertThat(lookup).succeedsWithin(TIMEOUT));
        }
    }

    @Test
    void refusedSearchesDoNotBlockOtherLookups() throws IOException {
        FakeNetwork.Node mirror = network.addMirrors("near", 1).getFirst();
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0)).succeedsWithin(TIMEOUT);
            network.origin.behavior = FakeNetwork.REFUSING;
            mirror.behavior = FakeNetwork.BUSY;
            List<CompletableFuture<CompanyPage>> lookups = startLookups(client);
            await().atMost(TIMEOUT).until(() -> countQueries() > 64);
            assertThat(lookups).noneMatch(CompletableFuture::isDone);
        }
    }

    @Test
    void burstOfRefusedSearchesIsNotLimitedTo64PerSecond() throws IOException {
        FakeNetwork.Node mirror = network.addMirrors("near", 1).getFirst();
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0)).succeedsWithin(TIMEOUT);
            network.origin.behavior = FakeNetwork.REFUSING;
            mirror.behavior = FakeNetwork.BUSY;
            int lookupCount = startLookups(client, 2500).size();
            await().atMost(TIMEOUT).until(() -> countQueries() > lookupCount);
        }
    }

    @Test
    void burstOfRefusedSearchesRetries32AtATime() throws IOException {
        FakeNetwork.Node mirror = network.addMirrors("near", 1).getFirst();
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0)).succeedsWithin(TIMEOUT);
            network.origin.behavior = FakeNetwork.REFUSING;
            mirror.behavior = FakeNetwork.BUSY;
            List<CompletableFuture<CompanyPage>> lookups = startLookups(client);
            await().atMost(TIMEOUT).until(() -> countQueries() > lookups.size());
            // Up to 32 searches may still hold their first permit.
            assertConcurrentRequests(mirror, () -> lookups, 64);
        }
    }

    @Test
    void refusedSearchRetainsPermitWhileItAwaitsAnsweringNode() throws IOException {
        network.addMirrors("near", 1).getFirst().behavior = FakeNetwork.BUSY;
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0)).succeedsWithin(TIMEOUT);
            assertConcurrentRequests(network.origin, () -> startLookups(client), 32);
        }
    }

    @Test
    void closeFailsWaitingLookups() throws IOException {
        network.origin.behavior = FakeNetwork.SILENT;
        List<CompletableFuture<CompanyPage>> lookups;
        try (FinchpostClient client = network.configureClient().build()) {
            lookups = startLookups(client);
        }
        await().atMost(TIMEOUT).until(() -> lookups.stream().allMatch(CompletableFuture::isCompletedExceptionally));
    }

    @Test
    void closeFailsQueuedLookupsWithIoException() throws IOException {
        network.origin.behavior = FakeNetwork.SILENT;
        List<CompletableFuture<CompanyPage>> lookups;
        try (FinchpostClient client = network.configureClient().build()) {
            lookups = startLookups(client, 500);
        }
        assertThat(lookups).allSatisfy(ConcurrentLookupTest::assertFailsWithIoException);
    }

    @Test
    void lookupAfterCloseFailsWithIoException() throws IOException {
        FinchpostClient client = network.configureClient().build();
        client.close();
        assertFailsWithIoException(client.lookupCompany(COMPANY, 0));
    }

    private static void assertFailsWithIoException(CompletableFuture<CompanyPage> lookup) {
        assertThat(lookup).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(IOException.class);
    }

    @Test
    void closeInALookupCallbackDoesNotInterruptItsThread(@TempDir Path directory) throws IOException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        network.origin.behavior = (_, response) -> release.thenApply(_ -> response);
        FinchpostClient client =
                network.configureClient().stateFile(directory.resolve("state")).build();
        CompletableFuture<Boolean> isInterrupted = client.lookupCompany(COMPANY, 0)
                .thenApply(_ -> {
                    assertThatCode(client::close).doesNotThrowAnyException();
                    return Thread.currentThread().isInterrupted();
                });
        release.complete(null);
        assertThat(isInterrupted).succeedsWithin(TIMEOUT).isEqualTo(false);
    }

    @Test
    void concurrentCloseDoesNotInterruptCloseInACallback() throws IOException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        network.origin.behavior = (_, response) -> release.thenApply(_ -> response);
        CompletableFuture<Void> closeStarted = new CompletableFuture<>();
        CompletableFuture<Void> closeReleased = new CompletableFuture<>();
        network.onTransportClose = () -> {
            closeStarted.complete(null);
            closeReleased.join();
        };
        FinchpostClient client = network.configureClient().build();
        Supplier<Boolean> closeClient = () -> {
            assertThatCode(client::close).doesNotThrowAnyException();
            return Thread.currentThread().isInterrupted();
        };
        CompletableFuture<Boolean> firstClose = client.lookupCompany(COMPANY, 0).thenApply(_ -> closeClient.get());
        release.complete(null);
        assertThat(closeStarted).succeedsWithin(TIMEOUT);
        CompletableFuture<Boolean> secondClose = CompletableFuture.supplyAsync(closeClient, Thread::startVirtualThread);
        await().atMost(TIMEOUT).during(Duration.ofMillis(300)).until(() -> !secondClose.isDone());
        closeReleased.complete(null);
        assertThat(firstClose).succeedsWithin(TIMEOUT).isEqualTo(false);
        assertThat(secondClose).succeedsWithin(TIMEOUT).isEqualTo(false);
    }

    @Test
    void knownIssueCloseDoesNotInterruptARunningCallback() throws IOException {
        CompletableFuture<Void> responseReleased = new CompletableFuture<>();
        network.origin.behavior = (_, response) -> responseReleased.thenApply(_ -> response);
        CompletableFuture<Void> callbackStarted = new CompletableFuture<>();
        CompletableFuture<Void> callbackReleased = new CompletableFuture<>();
        CompletableFuture<Boolean> isInterrupted;
        try (FinchpostClient client = network.configureClient().build()) {
            isInterrupted = client.lookupCompany(COMPANY, 0).thenApply(_ -> {
                callbackStarted.complete(null);
                // join does not return on an interrupt, and preserves the interrupt status.
                callbackReleased.join();
                return Thread.currentThread().isInterrupted();
            });
            responseReleased.complete(null);
            assertThat(callbackStarted).succeedsWithin(TIMEOUT);
        } finally {
            callbackReleased.complete(null);
        }
        assertThat(isInterrupted).succeedsWithin(TIMEOUT);
        assertThrows(AssertionError.class, () -> assertThat(isInterrupted).isCompletedWithValue(false));
    }

    @Test
    void failedLookupDoesNotInterruptItsCallback() throws IOException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        network.origin.behavior =
                (path, response) -> release.thenCompose(_ -> FakeNetwork.REFUSING.respond(path, response));
        try (FinchpostClient client =
                network.configureClient().retryDuration(Duration.ZERO).build()) {
            CompletableFuture<CompanyPage> lookup = client.lookupCompany(COMPANY, 0);
            CompletableFuture<Boolean> isInterrupted = lookup.handle((_, failure) -> {
                // Runs the future's remaining dependents, as a thread that returns from join does.
                lookup.completeExceptionally(failure);
                return Thread.currentThread().isInterrupted();
            });
            release.complete(null);
            assertThat(isInterrupted).succeedsWithin(TIMEOUT).isEqualTo(false);
        }
    }

    @Test
    void listenerThatThrowsDoesNotStopTheSearch() throws IOException {
        network.addMirrors("near", 1).getFirst().behavior = FakeNetwork.REFUSING;
        var listener = new AttemptListener() {
            @Override
            public void onAttemptAccepted(Purpose purpose, NodeAddress node, Duration responseTime) {
                throw new IllegalStateException("accepted");
            }

            @Override
            public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
                throw new IllegalStateException("failed");
            }
        };
        try (FinchpostClient client =
                network.configureClient().listener(listener).build()) {
            assertThat(client.lookupCompany(COMPANY, 0)).succeedsWithin(TIMEOUT);
        }
    }

    private static List<CompletableFuture<CompanyPage>> startLookups(FinchpostClient client) {
        return startLookups(client, 200);
    }

    private static List<CompletableFuture<CompanyPage>> startLookups(FinchpostClient client, int lookupCount) {
        return IntStream.range(0, lookupCount)
                .mapToObj(index -> client.lookupCompany("shop-" + index + ".example", 0))
                .toList();
    }

    /** Withholds the responses of {@code node} for 1.5 s, which is below the attempt timeout. */
    private static void assertConcurrentRequests(
            FakeNetwork.Node node, Supplier<List<CompletableFuture<CompanyPage>>> lookupSupplier, int maxCount) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        var requestCount = new AtomicInteger();
        node.behavior = (path, response) -> {
            if (path.equals("/v1/lookup")) {
                requestCount.incrementAndGet();
            }
            return release.thenApply(_ -> response);
        };
        List<CompletableFuture<CompanyPage>> lookups = lookupSupplier.get();
        await().atMost(TIMEOUT).during(Duration.ofMillis(1500)).until(() -> requestCount.get() >= 32);
        assertThat(requestCount).hasValueLessThanOrEqualTo(maxCount);
        release.complete(null);
        assertThat(lookups).allSatisfy(lookup -> assertThat(lookup).succeedsWithin(TIMEOUT));
    }

    private long countQueries() {
        return network.requests.stream()
                .filter(request -> request.path().equals("/v1/lookup"))
                .map(request -> request.parameters().get("q"))
                .distinct()
                .count();
    }
}
