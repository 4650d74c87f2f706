package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    void closeFailsWaitingLookups() throws IOException {
        network.origin.behavior = FakeNetwork.SILENT;
        List<CompletableFuture<CompanyPage>> lookups;
        try (FinchpostClient client = network.configureClient().build()) {
            lookups = startLookups(client);
        }
        await().atMost(TIMEOUT).until(() -> lookups.stream().allMatch(CompletableFuture::isCompletedExceptionally));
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

    private long countQueries() {
        return network.requests.stream()
                .filter(request -> request.path().equals("/v1/lookup"))
                .map(request -> request.parameters().get("q"))
                .distinct()
                .count();
    }
}
