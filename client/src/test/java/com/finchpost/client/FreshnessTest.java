package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.selection.SearchFailedException;
import com.finchpost.client.time.TimeSource;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class FreshnessTest {
    private static final FakeNetwork.Behavior WITHHOLDING_TIME = (path, response) -> CompletableFuture.completedFuture(
            path.equals("/v1/time") ? new HttpResponse(503, Map.of(), new byte[0]) : response);

    private final FakeNetwork network = new FakeNetwork();
    private final Node mirror = network.addMirrors("near", 1).getFirst();
    private final AdjustableClock clock = new AdjustableClock();

    /** Freezes the mirror at version 2, then signs version 3 ten minutes later. */
    private void freezeMirrorForTenMinutes() {
        mirror.freezeAt(network.publishScore(2));
        network.timeOffsetMillis = Duration.ofMinutes(10).toMillis();
        network.publishScore(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {-365, -1, 0, 365})
    void wrongDeviceClockStillRejectsAStaleRoot(int errorDays) throws IOException {
        freezeMirrorForTenMinutes();
        mirror.behavior = WITHHOLDING_TIME;
        try (FinchpostClient client = network.configureClient()
                .clock(clock.stepWall(Duration.ofDays(errorDays)))
                .build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
    }

    @Test
    void attachedProofNeedsNoTimeResponseAndLaterLookupsCarryNoNonce() throws IOException {
        freezeMirrorForTenMinutes();
        network.attachesProofs = true;
        mirror.behavior = WITHHOLDING_TIME;
        network.origin.behavior = WITHHOLDING_TIME;
        try (FinchpostClient client = network.configureClient().build()) {
            CompanyPage page = client.lookupCompany(COMPANY, 0).join();
            assertThat(page.version()).isEqualTo(3);
            assertThat(page.timeSource()).isEqualTo(TimeSource.PROOF);
            network.requests.clear();
            client.lookupCompany(COMPANY, 0).join();
            assertThat(network.requests)
                    .filteredOn(request -> request.path().equals("/v1/lookup")
                            && request.parameters().containsKey("min_version"))
                    .isNotEmpty()
                    .noneMatch(request -> request.parameters().containsKey("nonce"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replayedOrMalformedAttachedProofIsIgnored(boolean isReplayed) throws IOException {
        String header = isReplayed ? Base64.getUrlEncoder().encodeToString(network.signTime("A".repeat(43))) : "%";
        freezeMirrorForTenMinutes();
        mirror.behavior = (path, response) -> WITHHOLDING_TIME.respond(
                path, new HttpResponse(response.status(), Map.of("time-proof", header), response.body()));
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
    }

    @Test
    void slowProofFromTheLastNodeIsAwaitedBeforeTheFallback() throws IOException {
        freezeMirrorForTenMinutes();
        mirror.behavior = (path, response) -> WITHHOLDING_TIME
                .respond(path, response)
                .thenApplyAsync(delayed -> delayed, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        network.origin.behavior = (path, response) -> path.equals("/v1/root")
                ? new CompletableFuture<>()
                : new CompletableFuture<HttpResponse>().completeOnTimeout(response, 1, TimeUnit.SECONDS);
        try (FinchpostClient client = network.configureClient().build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
    }

    @Test
    void clockStepRequiresANewProof() throws IOException {
        try (FinchpostClient client = network.configureClient().clock(clock).build()) {
            client.lookupCompany(COMPANY, 0).join();
            freezeMirrorForTenMinutes();
            clock.stepWall(Duration.ofSeconds(-30));
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
    }

    @Test
    void pauseOfBothClocksIsCorrectedByANewProof() throws IOException {
        try (FinchpostClient client = network.configureClient().clock(clock).build()) {
            client.lookupCompany(COMPANY, 0).join();
            network.timeOffsetMillis = Duration.ofHours(2).toMillis();
            network.publishScore(2);
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "true, 305", "false, 305"})
    void proofSignedAfterAPauseIsRequestedAgain(boolean attachesProofs, int rootAgeSeconds) throws IOException {
        network.attachesProofs = attachesProofs;
        network.origin.behavior = FakeNetwork.REFUSING;
        // The delay lets an attached proof arrive first.
        mirror.behavior = (path, response) -> new CompletableFuture<HttpResponse>()
                .completeOnTimeout(response, path.equals("/v1/time") ? 200 : 0, TimeUnit.MILLISECONDS);
        var hasPaused = new AtomicBoolean();
        network.onRequest = request -> {
            synchronized (hasPaused) {
                if (request.path().equals(attachesProofs ? "/v1/lookup" : "/v1/time") && !hasPaused.getAndSet(true)) {
                    network.timeOffsetMillis = (400 - rootAgeSeconds) * 1000L;
                    network.publishScore(2);
                    network.timeOffsetMillis = 400_000;
                    clock.advanceBoth(Duration.ofSeconds(400));
                }
            }
        };
        try (FinchpostClient client = network.configureClient()
                .clock(clock)
                .minTimeSource(TimeSource.PROOF)
                .build()) {
            CompletableFuture<CompanyPage> lookup = client.lookupCompany(COMPANY, 0);
            if (rootAgeSeconds == 0) {
                assertThat(lookup.join().timeSource()).isEqualTo(TimeSource.PROOF);
            } else {
                assertThatThrownBy(lookup::join).hasMessageContaining("stale");
            }
        }
    }

    @Test
    void proofOfAnEarlierKeyEpochThanTheAnswerIsRequestedElsewhere() throws IOException {
        ClientBuilder builder = network.configureClient();
        network.startEpoch(false);
        network.publishScore(2);
        // A key-epoch check or an answer of the origin would let the client adopt the rotation.
        network.origin.behavior = (path, response) ->
                (path.equals("/v1/time") ? FakeNetwork.HONEST : FakeNetwork.BUSY).respond(path, response);
        mirror.timeNetwork = new FakeNetwork();
        try (FinchpostClient client = builder.build()) {
            CompanyPage page = client.lookupCompany(COMPANY, 0).join();
            assertThat(page.version()).isEqualTo(2);
            assertThat(page.timeSource()).isEqualTo(TimeSource.PROOF);
        }
    }

    @Test
    void renewalDoesNotDelayTheLookup() throws IOException {
        assertThat(lookupDuringSilentRenewal(Duration.ofMinutes(5))).isEqualTo(TimeSource.PROOF);
    }

    /** Expected failure (docs/known-issues.md): the slew allowance exceeds a root's lifetime, so the lookup waits. */
    @Test
    void hourlyRenewalDoesNotDelayTheLookup() throws IOException {
        TimeSource source = lookupDuringSilentRenewal(Duration.ofMinutes(61));
        assertThrows(AssertionError.class, () -> assertThat(source).isEqualTo(TimeSource.PROOF));
    }

    /** Returns {@code PROOF} only if the lookup did not wait for the time search, which no node answers. */
    private TimeSource lookupDuringSilentRenewal(Duration proofAge) throws IOException {
        network.origin.behavior = FakeNetwork.SILENT;
        try (FinchpostClient client = network.configureClient().clock(clock).build()) {
            client.lookupCompany(COMPANY, 0).join();
            client.lookupCompany(COMPANY, 0).join();
            assertThat(network.listAskedNodes("/v1/time")).containsOnlyOnce(mirror);
            network.requests.clear();
            mirror.behavior = (path, response) ->
                    (path.equals("/v1/time") ? FakeNetwork.SILENT : FakeNetwork.HONEST).respond(path, response);
            clock.advanceBoth(proofAge);
            network.timeOffsetMillis = proofAge.toMillis();
            network.publishScore(2);
            CompanyPage page = client.lookupCompany(COMPANY, 0).join();
            assertThat(page.version()).isEqualTo(2);
            await().until(() -> network.listAskedNodes("/v1/time").contains(mirror));
            return page.timeSource();
        }
    }

    private FinchpostClient openProvenClient(Duration clockLead) throws IOException {
        FinchpostClient client =
                network.configureClient().clock(clock.stepWall(clockLead)).build();
        client.lookupCompany(COMPANY, 0).join();
        return client;
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 3600})
    void slewedClockRejectsAnExpiredRoot(int leadSeconds) throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ofSeconds(leadSeconds))) {
            network.timeOffsetMillis = 2_695_000;
            mirror.freezeAt(network.publishScore(2));
            mirror.behavior = WITHHOLDING_TIME;
            network.origin.behavior = FakeNetwork.REFUSING;
            network.timeOffsetMillis = 3_000_000;
            clock.advanceBoth(Duration.ofSeconds(3000 - Math.min(leadSeconds, 300)));
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("1 stale");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 600, 3000})
    void clockSlewedBehindTheTrueTimeRejectsAnExpiredRoot(int elapsedSeconds) throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ZERO)) {
            network.timeOffsetMillis = (elapsedSeconds - 305) * 1000L;
            mirror.freezeAt(network.publishScore(2));
            mirror.behavior = WITHHOLDING_TIME;
            network.origin.behavior = (_, response) ->
                    new CompletableFuture<HttpResponse>().completeOnTimeout(response, 300, TimeUnit.MILLISECONDS);
            network.timeOffsetMillis = elapsedSeconds * 1000L;
            network.publishScore(3);
            clock.advanceBoth(Duration.ofMillis(elapsedSeconds * 900L));
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
    }

    @Test
    void correctClockAcceptsARootNearExpiryWithoutASigner() throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ZERO)) {
            mirror.behavior = WITHHOLDING_TIME;
            network.origin.behavior = FakeNetwork.REFUSING;
            network.timeOffsetMillis = 295_000;
            network.publishScore(2);
            network.timeOffsetMillis = 540_000;
            clock.advanceBoth(Duration.ofMinutes(9));
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.STORED_PROOF);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 50, 300})
    void constantClockLeadAcceptsARootNearExpiry(int elapsedMinutes) throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ofHours(1))) {
            network.timeOffsetMillis = elapsedMinutes * 60_000L - 270_000;
            network.publishScore(2);
            network.timeOffsetMillis = elapsedMinutes * 60_000L;
            clock.advanceBoth(Duration.ofMinutes(elapsedMinutes));
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.PROOF);
        }
    }

    @Test
    void constantClockLeadRenewsEarlyAndToleratesAFailedRenewal() throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ofHours(1))) {
            mirror.behavior = WITHHOLDING_TIME;
            network.origin.behavior = WITHHOLDING_TIME;
            network.requests.clear();
            network.timeOffsetMillis = 600_000;
            clock.advanceBoth(Duration.ofMinutes(10));
            network.publishScore(2);
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.PROOF);
            await().until(() -> network.listAskedNodes("/v1/time").contains(mirror));
        }
    }

    /** Stops the signers, and advances the clocks by {@code proofAge}, of which the new root gets {@code rootAge}. */
    private void advanceWithoutASigner(Duration proofAge, Duration rootAge) {
        mirror.behavior = WITHHOLDING_TIME;
        network.origin.behavior = FakeNetwork.REFUSING;
        network.timeOffsetMillis = proofAge.minus(rootAge).toMillis();
        network.publishScore(2);
        network.timeOffsetMillis = proofAge.toMillis();
        clock.advanceBoth(proofAge);
    }

    @ParameterizedTest
    @CsvSource({"5, 240", "25, 0", "40, 0"})
    void fastClockAcceptsARootWithinTheSlewAllowanceWithoutASigner(int proofAgeMinutes, int rootAgeSeconds)
            throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ofHours(1))) {
            advanceWithoutASigner(Duration.ofMinutes(proofAgeMinutes), Duration.ofSeconds(rootAgeSeconds));
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.PROOF);
        }
    }

    @Test
    void demandedProofAcceptsARootWithinTheSlewAllowanceWithoutASigner() throws IOException {
        try (FinchpostClient client = network.configureClient()
                .clock(clock)
                .minTimeSource(TimeSource.PROOF)
                .build()) {
            client.lookupCompany(COMPANY, 0).join();
            advanceWithoutASigner(Duration.ofMinutes(25), Duration.ZERO);
            assertThat(client.lookupCompany(COMPANY, 0).join().timeSource()).isEqualTo(TimeSource.PROOF);
        }
    }

    @Test
    void fastClockRejectsARootBeyondTheSlewAllowanceWithoutASigner() throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ofHours(1))) {
            advanceWithoutASigner(Duration.ofMinutes(25), Duration.ofSeconds(305));
            clock.advanceBoth(Duration.ofSeconds(-150));
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("1 stale");
        }
    }

    /** Expected failure (docs/known-issues.md): the readings equal those of a slewed clock with an expired root. */
    @Test
    void fastClockAcceptsANewRootAnHourAfterItsProofWithoutASigner() throws IOException {
        try (FinchpostClient client = openProvenClient(Duration.ofHours(1))) {
            advanceWithoutASigner(Duration.ofHours(1), Duration.ZERO);
            assertThrows(
                    AssertionError.class,
                    () -> assertThatCode(client.lookupCompany(COMPANY, 0)::join).doesNotThrowAnyException());
        }
    }

    @Test
    void fallbackRejectsARootThatIsStaleByTheDeviceClock() throws IOException {
        mirror.behavior = WITHHOLDING_TIME;
        network.origin.behavior = FakeNetwork.REFUSING;
        try (FinchpostClient client = network.configureClient().clock(clock).build()) {
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(1);
            clock.advanceBoth(Duration.ofSeconds(301));
            network.timeOffsetMillis = 301_000;
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("1 stale");
        }
    }

    @Test
    void newRootEndsTheFallback() throws IOException {
        mirror.behavior = WITHHOLDING_TIME;
        network.origin.behavior = FakeNetwork.REFUSING;
        try (FinchpostClient client = network.configureClient()
                .clock(clock.stepWall(Duration.ofDays(400)))
                .build()) {
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasMessageContaining("1 clock");
            mirror.behavior = FakeNetwork.HONEST;
            network.timeOffsetMillis = 10_000;
            network.publishScore(2);
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
    }

    @Test
    void offlineDeviceDoesNotEnterTheFallback() throws IOException {
        mirror.behavior = FakeNetwork.REFUSING;
        network.origin.behavior = FakeNetwork.REFUSING;
        freezeMirrorForTenMinutes();
        try (FinchpostClient client = network.configureClient().build()) {
            assertThatThrownBy(client.lookupCompany(COMPANY, 0)::join).hasCauseInstanceOf(SearchFailedException.class);
            mirror.behavior = WITHHOLDING_TIME;
            network.origin.behavior = FakeNetwork.HONEST;
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(3);
        }
    }
}
