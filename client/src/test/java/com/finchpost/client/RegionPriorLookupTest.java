package com.finchpost.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.protocol.config.Coordinates;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegionPriorLookupTest {
    private final FakeNetwork network = new FakeNetwork();
    private final List<FakeNetwork.Node> asianMirrors = network.addMirrors("asia", 3);

    RegionPriorLookupTest() {
        network.addMirrors("europe", 3);
        network.regions = Map.of("asia", new Coordinates(35, 139), "europe", new Coordinates(50, 8));
    }

    @Test
    void newClientStartsInTheRegionOfItsTimeZone() throws IOException {
        assertThat(lookupRegion(configureClient("Asia/Seoul"))).isEqualTo("asia");
        assertThat(lookupRegion(configureClient("Europe/Paris"))).isEqualTo("europe");
    }

    @Test
    void configuredRegionOverridesTheTimeZone() throws IOException {
        assertThat(lookupRegion(configureClient("Asia/Seoul").region("europe"))).isEqualTo("europe");
    }

    @Test
    void measurementsCorrectAWrongTimeZoneAlsoForTheNextProcess(@TempDir Path directory) throws IOException {
        asianMirrors.forEach(mirror -> mirror.behavior = (_, response) ->
                CompletableFuture.supplyAsync(() -> response, CompletableFuture.delayedExecutor(200, MILLISECONDS)));
        Path stateFile = directory.resolve("state");
        try (FinchpostClient client =
                configureClient("Asia/Seoul").stateFile(stateFile).build()) {
            assertThat(lookupRegion(client)).isEqualTo("asia");
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> lookupRegion(client).equals("europe"));
        }

        assertThat(lookupRegion(configureClient("Asia/Seoul").stateFile(stateFile)))
                .isEqualTo("europe");
    }

    /** The client does not hedge, so a stall of the test's machine cannot change the winner. */
    private ClientBuilder configureClient(String timeZone) {
        return network.configureClient()
                .region(null)
                .timeZone(ZoneId.of(timeZone))
                .parameters(PolicyParameters.BROWSER.withValues(Map.of("min_hedge_millis", 4000)));
    }

    private static String lookupRegion(ClientBuilder builder) throws IOException {
        return FakeNetwork.lookupOnce(builder).servedBy().region();
    }

    private static String lookupRegion(FinchpostClient client) {
        return client.lookupCompany(FakeNetwork.COMPANY, 0).join().servedBy().region();
    }
}
