package com.finchpost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
                ? CompletableFuture.supplyAsync(
                        () -> response, CompletableFuture.delayedExecutor(delaySeconds, TimeUnit.SECONDS))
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

    private static long lookupVersion(ClientBuilder builder) throws IOException {
        return FakeNetwork.lookupOnce(builder).version();
    }
}
