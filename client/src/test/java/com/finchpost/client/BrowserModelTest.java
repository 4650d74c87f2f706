package com.finchpost.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.time.TimeSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the load generator needs from the Java client in order to model a browser. */
class BrowserModelTest {
    private final FakeNetwork network = new FakeNetwork();

    @Test
    void attemptsFromThePreflightThresholdStartWithARequestForTheRoot() throws IOException {
        List<FakeNetwork.Node> mirrors = network.addMirrors("near", 2);
        // Only a node that has had a preflight answers.
        for (FakeNetwork.Node node : List.of(mirrors.get(0), mirrors.get(1), network.origin)) {
            node.behavior = (path, response) -> {
                boolean lacksPreflight = path.equals("/v1/lookup")
                        && !network.listAskedNodes("/v1/root").contains(node);
                return (lacksPreflight ? FakeNetwork.SILENT : FakeNetwork.HONEST).respond(path, response);
            };
        }
        PolicyParameters parameters = PolicyParameters.BROWSER.withValues(Map.of("preflight_threshold", 1));

        try (FinchpostClient client =
                network.configureClient().parameters(parameters).build()) {
            assertThat(client.lookupCompany(FakeNetwork.COMPANY, 0)).succeedsWithin(Duration.ofSeconds(60));
        }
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
