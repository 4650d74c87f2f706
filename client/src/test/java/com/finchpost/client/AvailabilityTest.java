package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.FakeNetwork.Behavior;
import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups that must succeed, or stay cheap, while an honest node is reachable. */
@Tag("integration")
class AvailabilityTest {
    private static final String LOOKUP_PATH = "/v1/lookup";

    private final FakeNetwork network = new FakeNetwork();

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void onlyMirrorThatIsBusyForSevenSecondsAnswers(int status) throws IOException {
        Node mirror = addOnlyMirror();
        mirror.behavior = (_, _) ->
                CompletableFuture.completedFuture(new HttpResponse(status, Map.of("retry-after", "7"), new byte[0]));
        assertAnswersAfterRecovery(mirror, 7_000, () -> mirror.behavior = FakeNetwork.HONEST);
    }

    @Test
    void onlyMirrorThatClosesConnectionsForSevenSecondsAnswers() throws IOException {
        Node mirror = addOnlyMirror();
        mirror.behavior = FakeNetwork.REFUSING;
        assertAnswersAfterRecovery(mirror, 7_000, () -> mirror.behavior = FakeNetwork.HONEST);
    }

    @Test
    void onlyMirrorThatIsEightSecondsBehindTheFloorAnswers() throws IOException {
        Node mirror = addOnlyMirror();
        FakeNetwork.Version older = network.latest;
        network.publishScore(2);
        try (FinchpostClient client = network.configureClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            mirror.pinnedVersion = older;
            runAfter(8_000, () -> mirror.pinnedVersion = null);
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
    }

    @Test
    void honestMirrorAmong1400ThatShedsOneRequestIsAskedAgainWithinTheSamePass() throws IOException {
        IntStream.range(0, 7).forEach(index -> network.addMirrors("region-" + index, 200));
        network.mirrors.forEach(mirror -> mirror.behavior = FakeNetwork.TAMPERING);
        network.origin.behavior = FakeNetwork.REFUSING;
        Node honest = network.addMirrors("near", 1).getFirst();
        honest.behavior = (path, response) -> {
            boolean isFirst = path.equals(LOOKUP_PATH)
                    && !network.listAskedNodes(LOOKUP_PATH).contains(honest);
            return (isFirst ? FakeNetwork.BUSY : FakeNetwork.HONEST).respond(path, response);
        };
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(honest.address);
        }
        assertThat(network.listAskedNodes(LOOKUP_PATH)).hasSizeLessThan(100);
    }

    @Test
    void busyRegionIsLeftWithoutRepeatingItsMirror() throws IOException {
        List<Node> nearMirrors = network.addMirrors("near", 200);
        network.addMirrors("far", 20);
        network.origin.behavior = FakeNetwork.REFUSING;
        try (FinchpostClient client = network.configureClient().build()) {
            await().until(() ->
                    client.lookupCompany(COMPANY, 0).join().servedBy().region().equals("near"));
            nearMirrors.forEach(mirror -> mirror.behavior = FakeNetwork.BUSY);
            network.requests.clear();
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy().region())
                    .isEqualTo("far");
        }
        assertThat(network.listAskedNodes(LOOKUP_PATH))
                .filteredOn(nearMirrors::contains)
                .hasSizeLessThan(5);
    }

    @Test
    void blockPageOfAProxyDemotesNoMirror() throws IOException {
        network.addMirrors("near", 6);
        byte[] page = "<html>Blocked</html>".repeat(1000).getBytes(UTF_8);
        network.mirrors.forEach(mirror ->
                mirror.behavior = (_, _) -> CompletableFuture.completedFuture(new HttpResponse(200, Map.of(), page)));
        List<AttemptException> failures = new CopyOnWriteArrayList<>();
        AttemptListener listener = new AttemptListener() {
            @Override
            public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
                failures.add(failure);
            }
        };
        try (FinchpostClient client =
                network.configureClient().listener(listener).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(network.origin.address);
            assertThat(failures)
                    .isNotEmpty()
                    .allMatch(failure -> failure.getRejection().isEmpty());
            network.mirrors.forEach(mirror -> mirror.behavior = FakeNetwork.HONEST);
            await().atMost(Duration.ofSeconds(25))
                    .until(() ->
                            !client.lookupCompany(COMPANY, 0).join().servedBy().equals(network.origin.address));
        }
    }

    @Test
    void honestMirrorIsFoundAmong1400ThatReplayOneExpiredRoot() throws IOException {
        IntStream.range(0, 7).forEach(index -> network.addMirrors("region-" + index, 200));
        network.mirrors.forEach(mirror -> mirror.freezeAt(network.latest));
        network.timeOffsetMillis = 400_000;
        network.origin.behavior = FakeNetwork.REFUSING;
        Node honest = network.addMirrors("region-6", 1).getFirst();
        network.publishScore(2);
        try (FinchpostClient client =
                network.configureClient().region("region-0").build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(honest.address);
        }
    }

    @Test
    void region80MillisecondsAwayIsLeftForANearerOne() throws IOException {
        List<Node> nearMirrors = network.addMirrors("near", 4);
        nearMirrors.forEach(mirror -> mirror.behavior = FakeNetwork.REFUSING);
        network.addMirrors("neighbor", 4).forEach(mirror -> mirror.behavior = delayResponses(80));
        try (FinchpostClient client = network.configureClient().region(null).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy().region())
                    .isEqualTo("neighbor");
            nearMirrors.forEach(mirror -> mirror.behavior = FakeNetwork.HONEST);
            await().atMost(Duration.ofSeconds(40))
                    .until(() -> client.lookupCompany(COMPANY, 0)
                            .join()
                            .servedBy()
                            .region()
                            .equals("near"));
        }
    }

    @Test
    void clientThatReturnsAfterEightDaysReadsOnlyItsRegion(@TempDir Path directory) throws IOException {
        network.addMirrors("near", 100);
        network.addMirrors("far", 1300);
        network.mirrors.forEach(network::listInDirectory);
        network.publishScore(2);
        AdjustableClock clock = new AdjustableClock();
        Path stateFile = directory.resolve("state");
        network.configureClient().clock(clock).stateFile(stateFile).build().close();
        clock.advanceBoth(Duration.ofDays(8));
        try (FinchpostClient client =
                network.configureClient().clock(clock).stateFile(stateFile).build()) {
            client.lookupCompany(COMPANY, 0).join();
        }
        // The origin nodes and the region, and at most one probe of two requests. The whole directory has 11 pages.
        assertThat(network.listAskedNodes("/v1/directory")).hasSizeBetween(2, 4);
    }

    @Test
    void losingDownloadStopsWhileTheAnswerWaitsForItsTimeProof() throws IOException {
        network.addMirrors("near", 2);
        network.origin.behavior = FakeNetwork.SILENT;
        var proofRelease = new CompletableFuture<Void>();
        var loserStarted = new CompletableFuture<Void>();
        List<CompletableFuture<HttpResponse>> downloads = new CopyOnWriteArrayList<>();
        network.mirrors.getFirst().behavior =
                (path, response) -> (path.equals(LOOKUP_PATH) ? loserStarted : proofRelease).thenApply(_ -> response);
        network.mirrors.getLast().behavior = (path, _) -> {
            var endless = new CompletableFuture<HttpResponse>();
            if (path.equals(LOOKUP_PATH)) {
                downloads.add(endless);
                loserStarted.complete(null);
            }
            return endless;
        };
        try (FinchpostClient client = network.configureClient().build()) {
            CompletableFuture<CompanyPage> lookup = client.lookupCompany(COMPANY, 0);
            await().pollInterval(Duration.ofMillis(10))
                    .until(() -> !downloads.isEmpty() && downloads.getFirst().isCancelled());
            assertThat(lookup).isNotDone();
            proofRelease.complete(null);
            assertThat(lookup.join().servedBy()).isEqualTo(network.mirrors.getFirst().address);
        }
    }

    private Node addOnlyMirror() {
        network.origin.behavior = FakeNetwork.REFUSING;
        return network.addMirrors("near", 1).getFirst();
    }

    private void assertAnswersAfterRecovery(Node mirror, long delayMillis, Runnable recovery) throws IOException {
        try (FinchpostClient client = network.configureClient().build()) {
            runAfter(delayMillis, recovery);
            assertThat(client.lookupCompany(COMPANY, 0).join().servedBy()).isEqualTo(mirror.address);
        }
    }

    private static void runAfter(long delayMillis, Runnable action) {
        CompletableFuture.delayedExecutor(delayMillis, MILLISECONDS).execute(action);
    }

    /** The first response also pays for two round trips of handshakes. */
    private static Behavior delayResponses(long roundTripMillis) {
        var isConnected = new AtomicBoolean();
        return (_, response) -> CompletableFuture.supplyAsync(
                () -> {
                    isConnected.set(true);
                    return response;
                },
                CompletableFuture.delayedExecutor((isConnected.get() ? 1 : 3) * roundTripMillis, MILLISECONDS));
    }
}
