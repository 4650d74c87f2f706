package com.finchpost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.StateFile;
import com.finchpost.client.state.TrustStore;
import com.finchpost.client.time.OriginCheck;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class KeyEpochTest {
    private final FakeNetwork network = new FakeNetwork();
    private final FakeNetwork forgedNetwork = new FakeNetwork();
    private final AdjustableClock clock = new AdjustableClock();

    @TempDir
    private Path directory;

    @Test
    void restartingClientLeavesTheHolderOfAStolenKeyAfterAnHour() throws IOException {
        ClientBuilder builder = configureClientOfForgers(1);
        lookupVersion(builder);
        recoverAfter(Duration.ofMinutes(61));

        lookupVersion(builder);

        assertThat(lookupVersion(builder)).isEqualTo(2);
        assertThat(network.listAskedNodes("/v1/root")).containsExactly(network.origin, network.origin);
    }

    @Test
    void mirrorsOnTheStolenKeyDoNotCompleteTheCheck() throws IOException {
        ClientBuilder builder = configureClientOfForgers(200);
        recoverAfter(Duration.ZERO);

        lookupVersion(builder);

        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @Test
    void clockSetBackDoesNotExtendTheInterval() throws IOException {
        clock.bootId = "first";
        ClientBuilder builder = configureClientOfForgers(1);
        lookupVersion(builder);
        recoverAfter(Duration.ofMinutes(61));
        clock.stepWall(Duration.ofMinutes(-30));

        lookupVersion(builder);

        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {61, 0})
    void setBackWithoutABootClockDoesNotExtendTheInterval(int forgedMinutes) throws IOException {
        ClientBuilder builder = configureClientOfForgers(1);
        lookupVersion(builder);
        recoverAfter(Duration.ofMinutes(61));
        clock.stepWall(Duration.ofMinutes(-20));
        forgedNetwork.timeOffsetMillis = Duration.ofMinutes(forgedMinutes).toMillis();
        forgedNetwork.publishScore(1001);

        lookupVersion(builder);

        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @Test
    void timeProofOfARecoveryRetiresTheStolenKey() throws IOException {
        ClientBuilder builder = configureClientOfForgers(1);
        network.mirrors.getFirst().behavior = (path, response) ->
                (path.equals("/v1/time") ? FakeNetwork.BUSY : FakeNetwork.HONEST).respond(path, response);
        recoverAfter(Duration.ZERO);

        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 2", "true, 4"})
    void nextProcessAdoptsTheRecoveryFromASlowOrigin(boolean hasSigner, int delaySeconds) throws IOException {
        ClientBuilder builder = configureClientOfForgers(1);
        recoverAfter(Duration.ZERO);
        network.mirrors.getFirst().behavior = (path, response) ->
                (path.equals("/v1/time") && !hasSigner ? FakeNetwork.BUSY : FakeNetwork.HONEST).respond(path, response);
        network.origin.behavior = (path, response) -> path.equals("/v1/root") || path.equals("/v1/trust")
                ? delayResponse(response, delaySeconds * 1000L)
                : (network.listAskedNodes("/v1/root").isEmpty() ? FakeNetwork.BUSY : FakeNetwork.HONEST)
                        .respond(path, response);

        lookupVersion(builder);

        network.origin.behavior = FakeNetwork.HONEST;
        assertThat(network.listAskedNodes("/v1/trust")).contains(network.origin);
        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @Test
    void originOfASmallNetworkRevealsTheRecoveryAfterFiveMinutes() throws IOException {
        ClientBuilder builder = configureClientOfForgers(100);
        lookupVersion(builder);
        recoverAfter(Duration.ofSeconds(301));

        lookupVersion(builder);

        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1500})
    void anotherMirrorRevealsTheRecoveryAfterFiveMinutes(int delayMillis) throws IOException {
        ClientBuilder builder = configureClientOfForgers(200);
        NodeAddress forger = FakeNetwork.lookupOnce(builder).servedBy();
        recoverAfter(Duration.ofSeconds(301));
        for (FakeNetwork.Node mirror : network.mirrors) {
            if (!mirror.address.equals(forger)) {
                mirror.servedNetwork = null;
                mirror.behavior = (path, response) -> path.equals("/v1/root") || path.equals("/v1/trust")
                        ? delayResponse(response, delayMillis)
                        : FakeNetwork.SILENT.respond(path, response);
            }
        }

        lookupVersion(builder);

        assertThat(lookupVersion(builder)).isEqualTo(2);
        assertThat(network.listAskedNodes("/v1/root")).containsOnlyOnce(network.origin);
    }

    /** Expected failure, for a known issue: {@code close} awaits the check. */
    @Test
    void closeReturnsBeforeAResponseThatTakesFourSeconds() throws IOException {
        network.addMirrors("near", 1);
        AtomicBoolean hasResponded = new AtomicBoolean();
        network.origin.behavior = (path, response) -> path.equals("/v1/root")
                ? delayResponse(response, 4000).whenComplete((_, _) -> hasResponded.set(true))
                : FakeNetwork.BUSY.respond(path, response);

        lookupVersion(network.configureClient());

        assertThrows(AssertionError.class, () -> assertThat(hasResponded).isFalse());
    }

    @Test
    void checkAsksAMajorityOfTheOriginNodes() throws IOException {
        List<FakeNetwork.Node> origins = network.addMirrors("near", 5);
        network.mirrors.clear();

        lookupVersion(network.configureClient(origins));

        assertThat(Set.copyOf(network.listAskedNodes("/v1/root"))).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void checksAskAMajorityOfTheOriginNodesPerHourInTurn() throws IOException, InterruptedException {
        network.addMirrors("near", 1400);
        List<FakeNetwork.Node> origins =
                List.of(network.origin, network.addNode("origin-1", "near"), network.addNode("origin-2", "near"));
        ClientBuilder builder = network.configureClient(origins);
        var trust = new TrustStore(builder.network.trustRoot(), null);
        var fetcher = new NodeFetcher(builder.transport, trust);
        StateFile stateFile = StateFile.open(directory.resolve("state"));
        var random = new Random(1);
        List<FakeNetwork.Node> askedOrigins = List.of();
        List<Integer> totalCounts = new ArrayList<>();
        long elapsedMinutes = 0;
        for (int minutes : List.of(0, 50, 61, 118, 121, 148, 152, 1000, 1028, 1031)) {
            clock.advanceBoth(Duration.ofMinutes(minutes - elapsedMinutes));
            elapsedMinutes = minutes;
            var hints = new HintStore(stateFile);
            // With a direct executor, a busy machine cannot cause a hedge.
            var check = new OriginCheck(
                    builder.network.config(), fetcher, trust, hints, clock, Runnable::run, () -> random);
            if (check.isDue(clock::readWallMillis)) {
                check.runCheck(network.mirrors.getFirst().address, clock::readWallMillis);
            }
            hints.waitForWrites(Duration.ofSeconds(30));
            askedOrigins = network.listAskedNodes("/v1/root").stream()
                    .filter(origins::contains)
                    .toList();
            totalCounts.add(askedOrigins.size());
        }
        assertThat(totalCounts).containsExactly(2, 3, 4, 5, 6, 6, 7, 9, 9, 10);
        assertThat(askedOrigins.subList(0, 3)).containsAll(origins);
        assertThat(askedOrigins.subList(4, 7)).containsAll(origins);
        assertThat(askedOrigins.subList(7, 10)).containsAll(origins);
    }

    @Test
    void secondMirrorOnTheStolenKeyDoesNotEndTheCheck() throws IOException {
        ClientBuilder builder = configureClientOfForgers(200);
        lookupVersion(builder);
        recoverAfter(Duration.ofSeconds(301));
        network.origin.behavior = FakeNetwork.REFUSING;
        var hasRootRequest = new AtomicBoolean();
        FakeNetwork.Behavior honestFirstCheck = (path, response) -> path.equals("/v1/trust")
                        || (path.equals("/v1/root") && !hasRootRequest.getAndSet(true))
                ? delayResponse(
                        network.serveHonestly(new FakeNetwork.Request(network.origin, path, Map.of("after", "1"))),
                        2000)
                : FakeNetwork.HONEST.respond(path, response);
        network.mirrors.forEach(mirror -> mirror.behavior = honestFirstCheck);

        lookupVersion(builder);

        network.origin.behavior = FakeNetwork.HONEST;
        assertThat(lookupVersion(builder)).isEqualTo(2);
    }

    @Test
    void failedChecksBackOff() throws IOException {
        ClientBuilder builder = configureClientOfForgers(1);
        network.origin.behavior = FakeNetwork.REFUSING;
        for (int minutes = 0; minutes < 60; minutes += 6) {
            forgedNetwork.timeOffsetMillis = Duration.ofMinutes(minutes).toMillis();
            forgedNetwork.publishScore(1L + minutes);
            lookupVersion(builder);
            clock.advanceBoth(Duration.ofMinutes(6));
        }
        // At 0, 6, 18 and 42 minutes.
        assertThat(network.listAskedNodes("/v1/root")).hasSize(4);
    }

    private ClientBuilder configureClientOfForgers(int mirrorCount) {
        network.addMirrors("near", mirrorCount).forEach(mirror -> mirror.servedNetwork = forgedNetwork);
        return network.configureClient().clock(clock).stateFile(directory.resolve("state"));
    }

    private void recoverAfter(Duration elapsed) {
        network.timeOffsetMillis = elapsed.toMillis();
        forgedNetwork.timeOffsetMillis = elapsed.toMillis();
        forgedNetwork.publishScore(1000);
        network.startEpoch(true);
        network.publishScore(2);
        clock.advanceBoth(elapsed);
    }

    private static CompletableFuture<HttpResponse> delayResponse(HttpResponse response, long delayMillis) {
        return CompletableFuture.supplyAsync(
                () -> response, CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS));
    }

    private static long lookupVersion(ClientBuilder builder) throws IOException {
        return FakeNetwork.lookupOnce(builder).version();
    }
}
