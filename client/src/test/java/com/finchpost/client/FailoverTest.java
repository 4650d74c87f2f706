package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.selection.SearchFailedException;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class FailoverTest {
    /** For tests that count requests, which a hedge on a busy machine would add to. */
    private static final PolicyParameters NO_HEDGING =
            PolicyParameters.DEFAULT.withValues(Map.of("min_hedge_millis", 60_000));

    private final FakeNetwork network = new FakeNetwork();

    @Test
    void connectedClientAsksOnlyItsPreferredMirror() throws IOException {
        network.addMirrors("near", 10);
        try (FinchpostClient client =
                network.configureClient().parameters(NO_HEDGING).build()) {
            NodeAddress winner = client.lookupCompany(COMPANY, 0).join().servedBy();
            IntStream.range(0, 5).forEach(_ -> client.lookupCompany(COMPANY, 0).join());
            assertThat(network.requests)
                    .filteredOn(request -> request.parameters().containsKey("min_version"))
                    .filteredOn(request -> request.node().address.equals(winner))
                    .hasSize(5);
            assertThat(network.listAskedNodes("/v1/lookup")).hasSizeLessThanOrEqualTo(3 + 5);
        }
    }

    @Test
    void demotionSurvivesARestart(@TempDir Path directory) throws IOException {
        Path stateFile = directory.resolve("state");
        List<Node> tamperers = network.addMirrors("near", 8);
        tamperers.forEach(node -> node.behavior = FakeNetwork.TAMPERING);
        try (FinchpostClient client =
                network.configureClient().stateFile(stateFile).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(network.origin.address);
        }
        network.addMirrors("near", 3);
        List<NodeAddress> asked = new CopyOnWriteArrayList<>();
        AttemptListener listener = new AttemptListener() {
            @Override
            public void onAttemptStarted(Purpose purpose, NodeAddress node) {
                asked.add(node);
            }
        };
        try (FinchpostClient client = network.configureClient()
                .stateFile(stateFile)
                .parameters(NO_HEDGING)
                .listener(listener)
                .build()) {
            client.lookupCompany(COMPANY, 0).join();
        }
        assertThat(asked)
                .isNotEmpty()
                .doesNotContainAnyElementsOf(
                        tamperers.stream().map(node -> node.address).toList());
    }

    @Test
    void regionLossMovesToAnotherRegionAndBack() throws IOException {
        List<Node> nearMirrors = network.addMirrors("near", 200);
        network.addMirrors("far", 3);
        nearMirrors.forEach(node -> node.behavior = FakeNetwork.SILENT);
        network.origin.behavior = FakeNetwork.SILENT;
        AdjustableClock clock = new AdjustableClock();
        try (FinchpostClient client = network.configureClient().clock(clock).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy().region())
                    .isEqualTo("far");
            nearMirrors.forEach(node -> node.behavior = FakeNetwork.HONEST);
            clock.advanceBoth(Duration.ofSeconds(11));
            await().until(() ->
                    client.lookupCompany(COMPANY, 0).join().servedBy().region().equals("near"));
        }
    }

    @Test
    void probeOfANewerMirrorDoesNotRaiseTheFloor() throws IOException {
        Node near = network.addMirrors("near", 1).getFirst();
        Node far = network.addMirrors("far", 1).getFirst();
        far.pinnedVersion = network.publishScore(2);
        network.publishScore(3);
        near.behavior = FakeNetwork.REFUSING;
        network.origin.behavior = FakeNetwork.REFUSING;
        AdjustableClock clock = new AdjustableClock();
        try (FinchpostClient client = network.configureClient().clock(clock).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(far.address);
            int initialRequestCount = Collections.frequency(network.listAskedNodes("/v1/lookup"), near);
            near.behavior = (path, response) -> CompletableFuture.completedFuture(
                    path.equals("/v1/lookup") ? new HttpResponse(500, Map.of(), new byte[0]) : response);
            clock.advanceBoth(Duration.ofSeconds(11));

            await().until(() -> {
                assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(far.address);
                return network.listAskedNodes("/v1/directory").contains(near)
                        && Collections.frequency(network.listAskedNodes("/v1/lookup"), near) > initialRequestCount;
            });

            assertThat(client.getFloorVersion()).isEqualTo(2);
        }
    }

    @Test
    void unknownRegionIsLearnedFromTheFirstResponse(@TempDir Path directory) throws IOException {
        network.addMirrors("far", 20).forEach(node -> node.behavior = FakeNetwork.SILENT);
        network.addMirrors("near", 2);
        Path stateFile = directory.resolve("state");
        try (FinchpostClient client = network.configureClient()
                .region(null)
                .parameters(NO_HEDGING)
                .stateFile(stateFile)
                .build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy().id()).startsWith("mirror");
        }
        assertThat(directory.resolve("state.policy")).content().contains("\"home_region\":\"near\"");
    }

    @Test
    void onlyHonestMirrorAmong1400IsFound() throws IOException {
        IntStream.range(0, 8).forEach(index -> network.addMirrors("region-" + index, 175));
        for (int index = 1; index < network.mirrors.size(); index++) {
            network.mirrors.get(index).behavior = index % 2 == 0 ? FakeNetwork.REFUSING : FakeNetwork.TAMPERING;
        }
        network.origin.behavior = FakeNetwork.REFUSING;
        try (FinchpostClient client = network.configureClient().region(null).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy())
                    .isEqualTo(network.mirrors.getFirst().address);
        }
    }

    @Test
    void concurrentSlowLookupsShareOneRetryBudget() throws IOException {
        network.addMirrors("near", 200).forEach(node -> node.behavior = FakeNetwork.SILENT);
        try (FinchpostClient client = network.configureClient().build()) {
            var lookups = IntStream.range(0, 20)
                    .mapToObj(_ -> client.lookupCompany(COMPANY, 0))
                    .toList();
            lookups.forEach(CompletableFuture::join);
        }
        // Each lookup races 3 mirrors; without a budget, its first two hedges alone would add 8.
        assertThat(network.listAskedNodes("/v1/lookup")).hasSizeLessThan(20 * 6);
    }

    @Test
    void originIsNotAskedAgainBeforeRetryAfter() throws IOException {
        network.addMirrors("near", 2).forEach(node -> node.behavior = FakeNetwork.REFUSING);
        network.origin.behavior = (path, response) -> CompletableFuture.completedFuture(
                path.equals("/v1/lookup") ? new HttpResponse(429, Map.of("retry-after", "40"), new byte[0]) : response);
        try (FinchpostClient client =
                network.configureClient().retryDuration(Duration.ofSeconds(5)).build()) {
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasCauseInstanceOf(SearchFailedException.class);
        }
        assertThat(network.listAskedNodes("/v1/lookup")).containsOnlyOnce(network.origin);
    }

    @Test
    void mirrorsAreLearnedFromEveryDirectoryPageAndStored(@TempDir Path directory) throws IOException {
        ClientBuilder withoutMirrors = network.configureClient().stateFile(directory.resolve("state"));
        network.addMirrors("far", 200).forEach(node -> node.behavior = FakeNetwork.REFUSING);
        Node lastEntry = network.addMirrors("near", 1).getFirst();
        network.mirrors.forEach(network::listInDirectory);
        network.publishScore(2);
        try (FinchpostClient client = withoutMirrors.build()) {
            await().until(() ->
                    client.lookupCompany(COMPANY, 0).join().servedBy().equals(lastEntry.address));
        }
        network.origin.behavior = FakeNetwork.REFUSING;
        try (FinchpostClient client = withoutMirrors.build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(lastEntry.address);
        }
    }

    @Test
    void timeProofOfARotationAfterAPastRecoveryDoesNotRetireTheServedRoot() throws IOException {
        ClientBuilder builder = network.configureClient();
        network.startEpoch(true);
        network.publishScore(2);
        network.startEpoch(false);

        assertThat(FakeNetwork.lookupOnce(builder).version()).isEqualTo(2);
    }
}
