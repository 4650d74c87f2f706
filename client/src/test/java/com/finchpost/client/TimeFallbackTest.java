package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static com.finchpost.client.FakeNetwork.lookupOnce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.client.FakeNetwork.Behavior;
import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.time.TimeSource;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One device, whose client restarts for each lookup, while no signer is reachable. */
@Tag("integration")
class TimeFallbackTest {
    private static final Duration EXPIRY = Duration.ofSeconds(310);
    private static final Behavior WITHHOLDING_TIME = (path, response) -> CompletableFuture.completedFuture(
            path.equals("/v1/time") ? new HttpResponse(429, Map.of(), new byte[0]) : response);

    private final FakeNetwork network = new FakeNetwork();
    private final Node mirror = network.addMirrors("near", 1).getFirst();
    private final AdjustableClock clock = new AdjustableClock();
    private long elapsedMillis;

    @TempDir
    private Path directory;

    private ClientBuilder configureClient() {
        return network.configureClient().clock(clock).stateFile(directory.resolve("state"));
    }

    private void assertLookupFails(String messagePattern) {
        assertThatThrownBy(() -> lookupOnce(configureClient())).hasMessageFindingMatch(messagePattern);
    }

    private void stopSigners() {
        network.origin.behavior = FakeNetwork.REFUSING;
        for (Node node : network.mirrors) {
            node.freezeAt(network.latest);
            node.behavior = WITHHOLDING_TIME;
        }
    }

    private void replaceHeaders(Supplier<Map<String, String>> headers) {
        mirror.behavior = (path, response) ->
                WITHHOLDING_TIME.respond(path, new HttpResponse(response.status(), headers.get(), response.body()));
    }

    private void confirmDeviceClock() {
        replaceHeaders(() -> Map.of("date", FakeNetwork.formatDate(clock.readWallMillis())));
    }

    private void advanceTime(Duration elapsed) {
        clock.advanceBoth(elapsed);
        elapsedMillis += elapsed.toMillis();
        network.timeOffsetMillis = elapsedMillis;
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, -3600})
    void slowClockThatWasNeverProvenRejectsAnExpiredRoot(int errorSeconds) {
        clock.stepWall(Duration.ofSeconds(errorSeconds));
        stopSigners();
        advanceTime(EXPIRY);
        assertLookupFails("device clock is \\d+ s behind");
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, -3600})
    void storedProofCorrectsASlowClockWhateverTheDateHeader(int errorSeconds) throws IOException {
        clock.stepWall(Duration.ofSeconds(errorSeconds));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.PROOF);
        stopSigners();
        confirmDeviceClock();
        advanceTime(Duration.ofSeconds(200));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        advanceTime(Duration.ofSeconds(110));
        assertLookupFails("makes the root 3\\d\\d s old");
    }

    @Test
    void slowClockFindsTheOneMirrorWithProofsAmong200() throws IOException {
        Node honest = network.addMirrors("near", 199).getLast();
        clock.stepWall(Duration.ofMinutes(-1));
        stopSigners();
        advanceTime(EXPIRY);
        honest.behavior = FakeNetwork.HONEST;
        honest.freezeAt(network.publishScore(2));
        assertThat(lookupOnce(configureClient()).version()).isEqualTo(2);
    }

    @Test
    void correctedFastClockAcceptsOnlyFreshRoots() throws IOException {
        clock.stepWall(Duration.ofHours(1));
        lookupOnce(configureClient());
        stopSigners();
        clock.stepWall(Duration.ofHours(-1));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        advanceTime(EXPIRY);
        assertLookupFails("1 stale");
    }

    @Test
    void clockSetBackToBeforeTheStoredProofIsRefused() throws IOException {
        lookupOnce(configureClient());
        stopSigners();
        confirmDeviceClock();
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofHours(-1));
        assertLookupFails("device clock is at least \\d+ s slow");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void slowOriginNodeIsAwaitedBeforeTheFallback(int silentOriginCount) throws IOException {
        lookupOnce(configureClient());
        stopSigners();
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofMinutes(-2));
        network.publishScore(2);
        network.origin.behavior = (path, response) -> new CompletableFuture<HttpResponse>()
                .completeOnTimeout(response, path.equals("/v1/time") ? 2 : 0, TimeUnit.SECONDS);
        List<Node> origins = new ArrayList<>(List.of(network.origin));
        for (int index = 0; index < silentOriginCount; index++) {
            origins.add(network.addNode("origin-" + index, "near"));
            origins.getLast().behavior = FakeNetwork.SILENT;
        }

        CompanyPage page =
                lookupOnce(network.configureClient(origins).clock(clock).stateFile(directory.resolve("state")));

        assertThat(page.version()).isEqualTo(2);
        assertThat(page.timeSource()).isEqualTo(TimeSource.PROOF);
    }

    @Test
    void bootClockRevealsAClockStepBetweenProcesses() throws IOException {
        clock.bootId = "first";
        lookupOnce(configureClient());
        stopSigners();
        advanceTime(Duration.ofSeconds(200));
        clock.stepWall(Duration.ofMinutes(-2));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        advanceTime(Duration.ofSeconds(110));
        assertLookupFails("1 stale");
    }

    /** Advances the true time and the raw clock by 310 s, and the other clocks by 10% less. */
    private void slewUntilExpiry() {
        advanceTime(EXPIRY);
        clock.advanceBoth(EXPIRY.dividedBy(-10));
        clock.setRawOffset(EXPIRY.dividedBy(10));
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"previous", "current"})
    void rawClockRevealsASlewBetweenProcesses(String proofBootId) throws IOException {
        clock.hasRawClock = true;
        lookupInBoot(proofBootId);
        stopSigners();
        confirmDeviceClock();
        assertThat(lookupInBoot("current").timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        slewUntilExpiry();
        assertLookupFails("makes the root 3\\d\\d s old");
    }

    @Test
    void rawClockRevealsASlewToARunningClient() throws IOException {
        clock.hasRawClock = true;
        try (FinchpostClient client = configureClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            stopSigners();
            confirmDeviceClock();
            slewUntilExpiry();
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("1 stale");
        }
    }

    @Test
    void fastRawClockDoesNotFailALookupWhileASignerIsReachable() throws IOException {
        clock.hasRawClock = true;
        try (FinchpostClient client = configureClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            advanceTime(Duration.ofHours(2));
            clock.setRawOffset(Duration.ofMinutes(10));
            network.publishScore(2);
            mirror.behavior = (path, response) -> new CompletableFuture<HttpResponse>()
                    .completeOnTimeout(response, path.equals("/v1/time") ? 300 : 0, TimeUnit.MILLISECONDS);
            network.origin.behavior = mirror.behavior;
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.PROOF);
        }
    }

    /** Expected failure (docs/known-issues.md): the readings equal those of a correct clock 31 s earlier. */
    @Test
    void slewWithoutARawClockOrAnHonestMirrorRejectsAnExpiredRoot() throws IOException {
        lookupInBoot("current");
        stopSigners();
        confirmDeviceClock();
        slewUntilExpiry();
        assertThrows(AssertionError.class, () -> assertLookupFails("makes the root 3\\d\\d s old"));
    }

    /** Adds mirrors that serve the last root, but no answer, so that only {@link #mirror} can answer. */
    private void addRootOnlyMirrors(int count, long dateLeadMillis) {
        for (Node node : network.addMirrors("near", count)) {
            node.behavior = (path, response) -> {
                String date = FakeNetwork.formatDate(System.currentTimeMillis() + elapsedMillis + dateLeadMillis);
                return CompletableFuture.completedFuture(
                        new HttpResponse(path.equals("/v1/root") ? 200 : 500, Map.of("date", date), response.body()));
            };
        }
    }

    @ParameterizedTest
    @CsvSource({"slewed, 2", "slewed, 20", "set_back, 2", "set_back, 20", "unproven, 2", "unproven, 20"})
    void oneLiarBesideHonestMirrorsPassesNoExpiredRoot(String clockFault, int honestCount) throws IOException {
        if (!clockFault.equals("unproven")) {
            lookupOnce(configureClient());
        }
        network.addMirrors("near", honestCount);
        stopSigners();
        confirmDeviceClock();
        if (clockFault.equals("slewed")) {
            slewUntilExpiry();
        } else {
            advanceTime(EXPIRY);
            clock.stepWall(Duration.ofMinutes(-2));
        }
        assertLookupFails("device clock (may be slow|is \\d+ s behind)");
    }

    @Test
    void pollContinuesPastUnreachableMirrors() {
        stopSigners();
        confirmDeviceClock();
        addRootOnlyMirrors(2, 0);
        network.addMirrors("near", 10).forEach(node -> node.behavior = FakeNetwork.REFUSING);
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofMinutes(-2));
        assertLookupFails("Date headers make the root 3\\d\\d s old");
    }

    @Test
    void dateHeadersOfRefusalsRevealASlowClock() {
        stopSigners();
        confirmDeviceClock();
        for (Node node : network.addMirrors("near", 2)) {
            node.behavior = (_, _) -> {
                String date = FakeNetwork.formatDate(System.currentTimeMillis() + elapsedMillis);
                return CompletableFuture.completedFuture(new HttpResponse(429, Map.of("date", date), new byte[0]));
            };
        }
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofMinutes(-2));
        assertLookupFails("Date headers make the root 3\\d\\d s old");
    }

    @Test
    void pendingResponseBreaksATieWithTwoLiars() {
        stopSigners();
        confirmDeviceClock();
        addRootOnlyMirrors(1, Duration.ofMinutes(-2).toMillis());
        addRootOnlyMirrors(3, 0);
        Node slow = network.mirrors.getLast();
        Behavior immediate = slow.behavior;
        slow.behavior = (path, response) -> immediate
                .respond(path, response)
                .thenApplyAsync(result -> result, CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS));
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofMinutes(-2));
        assertLookupFails("Date headers make the root 3\\d\\d s old");
    }

    @Test
    void newerRootOfOneOtherMirrorRevealsASlowClock() {
        stopSigners();
        confirmDeviceClock();
        addRootOnlyMirrors(1, 0);
        advanceTime(EXPIRY);
        network.publishScore(2);
        clock.stepWall(Duration.ofMinutes(-2));
        assertLookupFails("device clock is at least \\d+ s slow");
    }

    @Test
    void runningClientRepeatsThePollDuringAnOutage() throws IOException {
        lookupOnce(configureClient());
        stopSigners();
        confirmDeviceClock();
        addRootOnlyMirrors(2, 0);
        advanceTime(Duration.ofSeconds(100));
        try (FinchpostClient client = configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.STORED_PROOF);
            advanceTime(Duration.ofSeconds(210));
            clock.advanceBoth(Duration.ofMinutes(-1));
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("may be slow");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 3600", "20, -3600", "20, 0"})
    void correctClockGetsTheAnswerOfOneHonestMirror(int otherCount, int dateLeadSeconds) throws IOException {
        stopSigners();
        addRootOnlyMirrors(otherCount, dateLeadSeconds * 1000L);
        network.addMirrors("near", 2).forEach(node -> node.behavior = FakeNetwork.REFUSING);
        advanceTime(Duration.ofSeconds(200));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.DEVICE_CLOCK);
    }

    /** Expected failure (docs/known-issues.md): the client sees the same as a slow clock beside one liar. */
    @Test
    void correctClockGetsAnAnswerAlthoughMostDateHeadersAreAhead() {
        stopSigners();
        addRootOnlyMirrors(2, Duration.ofHours(1).toMillis());
        assertLookupFails("device clock may be slow");
    }

    @ParameterizedTest
    @ValueSource(ints = {-500, 0, 500})
    void correctClockAcceptsARootNearExpiryDespiteARawFrequencyError(int errorPpm) throws IOException {
        clock.hasRawClock = true;
        lookupInBoot("current");
        Duration proofAge = Duration.ofDays(100);
        advanceTime(proofAge);
        clock.setRawOffset(proofAge.multipliedBy(errorPpm).dividedBy(1_000_000));
        network.publishScore(2);
        stopSigners();
        // The drift allowance takes 60 s of the root's lifetime.
        advanceTime(Duration.ofSeconds(220));
        assertThat(lookupInBoot("current").timeSource()).isEqualTo(TimeSource.STORED_PROOF);
    }

    /** Without a {@code bootId}, the client stores no reading of a boot clock. */
    private CompanyPage lookupInBoot(String bootId) throws IOException {
        clock.bootId = bootId;
        return lookupOnce(configureClient());
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "previous")
    void loadedProofGetsAReadingOfTheCurrentBoot(String proofBootId) throws IOException {
        lookupInBoot(proofBootId);
        stopSigners();
        assertThat(lookupInBoot("current").timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofMinutes(-2));
        assertLookupFails("1 stale");
    }

    @Test
    void bootProofSurvivesAKeyRotation() throws IOException {
        lookupInBoot("current");
        network.startEpoch(false);
        network.publishScore(2);
        lookupInBoot(null);
        stopSigners();
        advanceTime(EXPIRY);
        clock.stepWall(Duration.ofMinutes(-2));
        assertThatThrownBy(() -> lookupInBoot("current")).hasMessageContaining("1 stale");
    }

    @Test
    void recoveryVoidsOnlyTheBootProofOfTheStolenKey() throws IOException {
        network.timeOffsetMillis = Duration.ofHours(1).toMillis();
        network.publishScore(2);
        lookupInBoot("current");
        network.timeOffsetMillis = 0;
        network.startEpoch(true);
        network.publishScore(3);
        lookupInBoot(null);
        stopSigners();
        assertThat(lookupInBoot("current").timeSource()).isEqualTo(TimeSource.STORED_PROOF);
    }

    @Test
    void laterProofOverridesABootProofThatMissedAClockStep() throws IOException {
        lookupInBoot("previous");
        advanceTime(Duration.ofSeconds(200));
        clock.stepWall(Duration.ofMinutes(-2));
        clock.bootId = "current";
        configureClient().build().close();
        lookupInBoot(null);
        stopSigners();
        advanceTime(Duration.ofSeconds(110));
        assertThatThrownBy(() -> lookupInBoot("current")).hasMessageContaining("1 stale");
    }

    @Test
    void bootClockOfAnotherBootIsIgnored() throws IOException {
        clock.hasRawClock = true;
        clock.bootId = "first";
        lookupOnce(configureClient());
        stopSigners();
        clock.bootId = "second";
        clock.advanceBoth(Duration.ofDays(1));
        clock.stepWall(Duration.ofDays(-1));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.STORED_PROOF);
    }

    @Test
    void observedClockStepSurvivesARestart() throws IOException {
        try (FinchpostClient client = configureClient().build()) {
            client.lookupCompany(COMPANY, 0).join();
            stopSigners();
            advanceTime(Duration.ofSeconds(200));
            clock.stepWall(Duration.ofSeconds(-200));
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        }
        advanceTime(Duration.ofSeconds(110));
        assertLookupFails("1 stale");
    }

    @ParameterizedTest
    @CsvSource({"near, 0", ", 7"})
    void newClientMakesAtMostSixTimeRequestsInFourMinutes(String region, int otherRegionCount) throws IOException {
        network.addMirrors("near", 99);
        IntStream.range(0, otherRegionCount).forEach(index -> network.addMirrors("region-" + index, 10));
        network.origin.behavior = FakeNetwork.SILENT;
        network.mirrors.forEach(node -> node.behavior = (path, response) ->
                (path.equals("/v1/time") ? FakeNetwork.SILENT : FakeNetwork.HONEST).respond(path, response));
        try (FinchpostClient client = configureClient().region(region).build()) {
            for (int count = 0; count <= 12; count++) {
                assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.DEVICE_CLOCK);
                advanceTime(Duration.ofSeconds(20));
            }
        }
        assertThat(network.listAskedNodes("/v1/time"))
                .hasSizeLessThanOrEqualTo(6)
                .contains(network.origin);
    }

    @Test
    void fastClockIsNamedInTheError() {
        clock.stepWall(Duration.ofHours(1));
        stopSigners();
        assertLookupFails("1 clock .*device clock is 3\\d+ s ahead");
    }

    @Test
    void missingDateHeaderIsDisagreement() {
        stopSigners();
        replaceHeaders(Map::of);
        assertLookupFails("no Date header");
    }

    @Test
    void rootLaterThanAConfirmedClockIsRefused() {
        clock.stepWall(Duration.ofSeconds(-30));
        stopSigners();
        confirmDeviceClock();
        assertLookupFails("device clock is at least \\d+ s slow");
    }

    @Test
    void demandedProofHasNoFallback() throws IOException {
        lookupOnce(configureClient());
        stopSigners();
        assertThatThrownBy(() -> lookupOnce(configureClient().minTimeSource(TimeSource.PROOF)))
                .hasMessageContaining("may not be used");
    }

    @Test
    void proofIsAwaitedOnASlowLinkIfNoFallbackApplies() throws IOException {
        network.origin.behavior = FakeNetwork.REFUSING;
        mirror.behavior = (path, response) -> new CompletableFuture<HttpResponse>()
                .completeOnTimeout(response, path.equals("/v1/time") ? 2 : 0, TimeUnit.SECONDS);
        clock.stepWall(Duration.ofHours(1));
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(TimeSource.PROOF);
    }

    @ParameterizedTest
    @CsvSource({"false, STORED_PROOF", "true, DEVICE_CLOCK"})
    void onlyARecoveryVoidsTheStoredProof(boolean recovery, TimeSource expected) throws IOException {
        lookupOnce(configureClient());
        network.startEpoch(recovery);
        network.startEpoch(false);
        network.publishScore(2);
        stopSigners();
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(expected);
        assertThat(lookupOnce(configureClient()).timeSource()).isEqualTo(expected);
    }
}
