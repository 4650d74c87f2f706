package com.finchpost.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.time.TimeSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the load generator needs from the Java client in order to model a browser. */
class BrowserModelTest {
    private final FakeNetwork network = new FakeNetwork();

    @Test
    void attemptsFromThePreflightThresholdStartWithARequestForTheRoot() throws IOException {
        network.addMirrors("near", 8)
                .forEach(mirror -> mirror.behavior = (path, response) ->
                        (path.equals("/v1/lookup") ? FakeNetwork.SILENT : FakeNetwork.HONEST).respond(path, response));

        FakeNetwork.lookupOnce(network.configureClient().parameters(PolicyParameters.BROWSER));

        List<String> paths = network.requests.stream()
                .filter(request -> request.node().equals(network.origin))
                .map(FakeNetwork.Request::path)
                .filter(path -> !path.equals("/v1/time"))
                .toList();
        assertThat(paths).startsWith("/v1/root", "/v1/lookup");
    }

    @Test
    void skippedTimeMakesTheKeyEpochCheckDueAndAgesNoRoot(@TempDir Path directory) throws IOException {
        network.addMirrors("near", 2);
        ClientBuilder builder = network.configureClient().stateFile(directory.resolve("state"));
        FakeNetwork.lookupOnce(builder);

        FakeNetwork.lookupOnce(builder.skippedTime(Duration.ofMinutes(3)::toMillis));
        assertThat(network.listAskedNodes("/v1/root")).containsOnlyOnce(network.origin);

        CompanyPage page = FakeNetwork.lookupOnce(builder.skippedTime(Duration.ofMinutes(6)::toMillis));
        assertThat(network.listAskedNodes("/v1/root"))
                .filteredOn(network.origin::equals)
                .hasSize(2);
        assertThat(page.timeSource()).isEqualTo(TimeSource.PROOF);
    }
}
