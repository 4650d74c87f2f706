package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static com.finchpost.client.FakeNetwork.lookupOnce;
import static com.finchpost.protocol.ReadPaths.CONFIRMED_ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.FakeNetwork.Behavior;
import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Request;
import com.finchpost.client.time.TimeSource;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One device whose configuration lists shields, and whose client restarts for each lookup. */
@Tag("integration")
class ShieldClientTest {
    private static final Duration EXPIRY = Duration.ofSeconds(310);

    private final FakeNetwork network = new FakeNetwork();
    private final FakeNetwork forgedNetwork = new FakeNetwork();
    private final Node mirror = network.addMirrors("near", 1).getFirst();
    private final AdjustableClock clock = new AdjustableClock();
    private long elapsedMillis;

    @TempDir
    private Path directory;

    @BeforeEach
    void addShields() {
        IntStream.range(0, 3).forEach(index -> network.shields.add(network.addNode("shield-" + index, "far")));
    }

    private ClientBuilder configureClient() {
        return network.configureClient()
                .clock(clock)
                .retryDuration(Duration.ZERO)
                .stateFile(directory.resolve("state"));
    }

    private Stream<Node> listReplicas() {
        return Stream.concat(network.mirrors.stream(), network.shields.stream());
    }

    private void stopOrigin() {
        network.origin.behavior = FakeNetwork.REFUSING;
        network.relaysOriginProofs = false;
    }

    private void advanceTime(Duration elapsed) {
        clock.advanceBoth(elapsed);
        elapsedMillis += elapsed.toMillis();
        network.timeOffsetMillis = elapsedMillis;
        forgedNetwork.timeOffsetMillis = elapsedMillis;
    }

    private void lookupAfter(Duration elapsed) throws IOException {
        advanceTime(elapsed);
        network.publishScore(network.latest.root().getVersion() + 1);
        lookupOnce(configureClient());
    }

    /** Leaves only nodes that replay an expired root, and sign the time at which it was new. */
    private void replayWithStolenKey() {
        stopOrigin();
        advanceTime(EXPIRY);
        listReplicas().forEach(node -> node.delegatedErrorMillis = -EXPIRY.toMillis());
    }

    private List<Request> listOriginProofRequests() {
        return network.requests.stream()
                .filter(request -> request.path().equals("/v1/time")
                        && !request.parameters().containsKey("delegated"))
                .toList();
    }

    private static Behavior replacePath(String replacedPath, Behavior behavior) {
        return (path, response) -> (path.equals(replacedPath) ? behavior : FakeNetwork.HONEST).respond(path, response);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newAndRestartedClientsNeedNoOriginAndStoreNoDelegatedProof(boolean attachesProofs) throws IOException {
        network.attachesProofs = attachesProofs;
        stopOrigin();

        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.DELEGATED_PROOF);
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.DELEGATED_PROOF);
        assertThat(directory.resolve("state.time")).doesNotExist();
    }

    @Test
    void clientWithoutShieldsAcceptsNoDelegatedProof() throws IOException {
        network.shields.clear();
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.PROOF);
    }

    @Test
    void demandedProofIsTheOrigins() throws IOException {
        assertThat(lookupOnce(configureClient().minTimeSource(TimeSource.PROOF)).timeSource())
                .isEqualTo(TimeSource.PROOF);
    }

    @Test
    void noFallbackAppliesByDefault() throws IOException {
        lookupOnce(configureClient().minTimeSource(TimeSource.PROOF));
        stopOrigin();
        listReplicas().forEach(node -> node.behavior = replacePath("/v1/time", FakeNetwork.REFUSING));

        assertThatThrownBy(() -> lookupOnce(configureClient())).hasMessageContaining("may not be used");
        assertThat(lookupOnce(configureClient().minTimeSource(TimeSource.STORED_PROOF))
                        .timeSource())
                .isEqualTo(TimeSource.STORED_PROOF);
    }

    @Test
    void stolenShieldKeyCannotHideAnExpiryFromANewClient() {
        replayWithStolenKey();
        assertThatThrownBy(() -> lookupOnce(configureClient())).hasMessageFindingMatch("ahead of the shield's time");
    }

    @Test
    void stolenShieldKeyCannotHideAnExpiryFromASlowClockThatWasProven() throws IOException {
        clock.stepWall(Duration.ofHours(-1));
        lookupOnce(configureClient().minTimeSource(TimeSource.PROOF));
        replayWithStolenKey();
        assertThatThrownBy(() -> lookupOnce(configureClient())).hasMessageFindingMatch("ahead of the shield's time");
    }

    @Test
    void fastClockNeedsTheOriginOnlyOnce() throws IOException {
        clock.stepWall(Duration.ofHours(1));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.PROOF);
        stopOrigin();
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.DELEGATED_PROOF);
    }

    @Test
    void fastClockGetsTheOriginsProofFromTheAnsweringNodeAfterAFailedSearch() throws IOException {
        clock.stepWall(Duration.ofHours(1));
        stopOrigin();
        try (FinchpostClient client = configureClient().build()) {
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("the shield's time");
            network.relaysOriginProofs = true;
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.PROOF);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-600_000, 600_000})
    void wrongDelegatedTimeCostsNoLookupWhileTheOriginIsDown(int errorMillis) throws IOException {
        stopOrigin();
        mirror.delegatedErrorMillis = errorMillis;
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.DELEGATED_PROOF);
    }

    @Test
    void checksAskOneShieldInTurnEveryFiveMinutes() throws IOException {
        try (FinchpostClient client = configureClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            client.lookupCompany(COMPANY, 0).join();
        }
        for (int count = 0; count < 4; count++) {
            lookupAfter(Duration.ofSeconds(170));
        }

        assertThat(network.listAskedNodes(CONFIRMED_ROOT)).containsExactlyInAnyOrderElementsOf(network.shields);
        assertThat(network.listAskedNodes("/v1/root")).doesNotContain(network.origin);
        assertThat(network.requests)
                .filteredOn(request -> request.parameters().containsKey("close"))
                .hasSize(3);
    }

    @Test
    void checkRenewsTheOriginsProofDaily() throws IOException {
        lookupAfter(Duration.ZERO);
        lookupAfter(Duration.ofHours(23));
        assertThat(listOriginProofRequests()).hasSize(1);
        lookupAfter(Duration.ofHours(2));
        assertThat(listOriginProofRequests()).hasSize(2).allMatch(request -> network.shields.contains(request.node()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"all", "one", "refusing", "eclipsed"})
    void checkFindsARecoveryWithTheseShields(String shieldState) throws IOException {
        mirror.servedNetwork = forgedNetwork;
        network.shields.forEach(shield -> shield.behavior = replacePath("/v1/lookup", FakeNetwork.REFUSING));
        switch (shieldState) {
            case "one" -> network.shields.stream().skip(1).forEach(shield -> shield.behavior = FakeNetwork.REFUSING);
            case "refusing" -> network.shields.forEach(shield -> shield.behavior = FakeNetwork.REFUSING);
            case "eclipsed" ->
                network.shields.forEach(shield -> {
                    shield.servedNetwork = forgedNetwork;
                    shield.behavior = replacePath(CONFIRMED_ROOT, FakeNetwork.BUSY);
                });
            default -> {}
        }
        boolean needsOrigin = shieldState.equals("refusing") || shieldState.equals("eclipsed");
        ClientBuilder builder = configureClient();
        advanceTime(EXPIRY);
        forgedNetwork.publishScore(1000);
        network.startEpoch(true);
        network.publishScore(2);

        lookupOnce(builder);

        assertThat(network.listAskedNodes("/v1/root").contains(network.origin)).isEqualTo(needsOrigin);
        assertThat(lookupOnce(builder).version()).isEqualTo(2);
    }

    @Test
    void closeAbandonsASlowCheckWhichTheNextProcessCompletes() throws IOException {
        var firstResponse = new CompletableFuture<HttpResponse>();
        network.shields.forEach(shield -> shield.behavior = replacePath(CONFIRMED_ROOT, (_, _) -> firstResponse));
        lookupOnce(configureClient());
        assertThat(network.listAskedNodes("/v1/root")).doesNotContain(network.origin);

        network.shields.forEach(shield -> shield.behavior = replacePath(
                "/v1/root",
                (_, response) -> new CompletableFuture<HttpResponse>()
                        .completeOnTimeout(response, 1500, TimeUnit.MILLISECONDS)));
        lookupOnce(configureClient());
        assertThat(listOriginProofRequests()).hasSize(1);
    }
}
