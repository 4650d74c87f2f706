package com.finchpost.mirror.forward;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.peer.SimulatedFleet;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.server.Metrics;
import com.finchpost.transport.MemoryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs forwarding at a mirror's peak rate in virtual time. */
class ForwarderSimulationTest {
    private static final Query QUERY = Query.of(KeyRange.ofPoint(new RecordKey(new Hash(0, 0, 0, 1), Bytes.EMPTY)));
    private static final SimulatedFleet.Node HONEST =
            _ -> SimulatedFleet.createResponse(200, BucketSection.encode(new ProofNode.EmptyBucket(), QUERY));
    private static final String MIRROR_URLS = "https://mirror-";

    private final SimulatedFleet fleet = new SimulatedFleet(HONEST);
    private final HolderExclusions exclusions = new HolderExclusions(fleet.peers);
    private final Forwarder forwarder = new Forwarder(fleet.holders, exclusions, fleet, new Metrics());

    @Test
    void stallingAndForgingHoldersCostFewRequestsAndNoTime() {
        for (int index = 0; index < 12; index++) {
            fleet.addMirror(
                    0,
                    SimulatedFleet.withProbes(
                            true,
                            switch (index % 3) {
                                case 0 -> _ -> null;
                                case 1 -> _ -> SimulatedFleet.createResponse(200, new byte[] {9});
                                default -> HONEST;
                            }));
        }

        List<Long> waitMillis = forwardSections(30_000);

        assertThat(waitMillis).hasSize(30_000);
        assertThat(waitMillis.get(29_700)).isEqualTo(30);
        assertThat(fleet.countDataRequests(MIRROR_URLS)).isLessThan(31_000);
        assertThat(fleet.countDataRequests(SimulatedFleet.ORIGIN_URL)).isLessThan(30);
    }

    @Test
    void relayIsNotAskedForTheSectionOfItsPrivateLookup() {
        String relayOperator =
                fleet.addMirror(0, SimulatedFleet.withProbes(true, HONEST)).operator();

        assertThat(forwardSections(10, relayOperator)).hasSize(10);
        assertThat(fleet.countDataRequests(MIRROR_URLS)).isZero();

        assertThat(forwardSections(10)).hasSize(10);
        assertThat(fleet.countDataRequests(MIRROR_URLS)).isPositive();
    }

    @Test
    void neitherShieldNorOriginIsAskedIfAShieldIsTheRelay() {
        String relayOperator = fleet.addShield(HONEST).operator();

        assertThat(forwardSections(10, relayOperator)).isEmpty();
        assertThat(fleet.countDataRequests("https://")).isZero();
    }

    @Test
    void stalledRacesReachTheOriginAfterTheHedgeBudgetIsSpent() {
        for (int index = 0; index < 12; index++) {
            fleet.addMirror(0, SimulatedFleet.withProbes(true, _ -> null));
        }

        List<Long> waitMillis = forwardSections(3_000);

        assertThat(waitMillis).hasSize(3_000);
        assertThat(waitMillis.getLast()).isLessThanOrEqualTo(780);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 40})
    void holdersThatAnswer404DoNotHideTheHonestOneFromInfrequentLookups(int holderCount) {
        fleet.replaceNode(SimulatedFleet.ORIGIN_URL, _ -> null);
        SimulatedFleet.Node withholding =
                SimulatedFleet.withProbes(true, _ -> SimulatedFleet.createResponse(404, new byte[0]));
        List<String> urls = Stream.generate(
                        () -> fleet.addMirror(0, withholding).url())
                .limit(holderCount)
                .toList();

        for (String url : urls) {
            fleet.replaceNode(url, SimulatedFleet.withProbes(true, HONEST));
            assertThat(Stream.generate(this::tryForwardSection).limit(10).anyMatch(Boolean::booleanValue))
                    .as(url)
                    .isTrue();
            assertThat(tryForwardSection()).as(url).isTrue();
            fleet.replaceNode(url, withholding);
        }
    }

    @Test
    void shieldReplacesTheOriginBehindStalledHolders() {
        for (int index = 0; index < 20; index++) {
            fleet.addMirror(0, SimulatedFleet.withProbes(true, _ -> null));
        }
        fleet.addShield(HONEST);

        assertThat(forwardSections(3_000)).hasSize(3_000);
        assertThat(fleet.countDataRequests(SimulatedFleet.ORIGIN_URL)).isZero();
    }

    @Test
    void stalledShieldDoesNotHideTheOrigin() {
        fleet.addShield(_ -> null);

        assertThat(tryForwardSection()).isTrue();
    }

    @Test
    void mirrorWithAShieldAndWorkingHoldersSendsNeitherItNorTheOriginAnyLoad() {
        for (int index = 0; index < 4; index++) {
            fleet.addMirror(0, SimulatedFleet.withProbes(true, HONEST));
        }
        DirectoryEntry shield = fleet.addShield(HONEST);
        fleet.requests.clear();

        assertThat(forwardSections(3_000)).hasSize(3_000);
        fleet.scheduler.advanceTime(Duration.ofMinutes(2));
        assertThat(fleet.countDataRequests(shield.url())).isZero();
        assertThat(fleet.requests).noneMatch(request -> request.url().startsWith(SimulatedFleet.ORIGIN_URL));
    }

    @Test
    void unreadyHolderIsAskedWhileNoOriginNodeIsReady() {
        fleet.replaceNode(SimulatedFleet.ORIGIN_URL, _ -> null);
        fleet.addMirror(0, SimulatedFleet.withProbes(false, HONEST));
        fleet.scheduler.advanceTime(Duration.ofSeconds(10));

        assertThat(tryForwardSection()).isTrue();
    }

    @Test
    void holderIsUsedWithinSecondsOfAnOutageOfAllLinks() {
        fleet.replaceNode(SimulatedFleet.ORIGIN_URL, _ -> null);
        String url = fleet.addMirror(0, _ -> null).url();
        fleet.scheduler.advanceTime(Duration.ofMinutes(2));
        // The outage ends directly after a probe, at the start of the longest delay.
        fleet.requests.clear();
        while (fleet.requests.stream().noneMatch(request -> request.url().startsWith(url))) {
            fleet.scheduler.advanceTime(Duration.ofSeconds(1));
        }
        fleet.scheduler.advanceTime(Duration.ofSeconds(2));
        fleet.replaceNode(url, SimulatedFleet.withProbes(true, HONEST));

        assertThat(List.of(tryForwardSection(), tryForwardSection())).contains(true);
    }

    /** Forwards one section, waits until every retry delay has ended, and returns whether the section arrived. */
    private boolean tryForwardSection() {
        var section = forwarder.fetchSection(
                QUERY.splitByBucket(4).getFirst(), TreeHashes.EMPTY_BUCKET, null, null, MemoryAccount.UNLIMITED);
        fleet.scheduler.advanceTime(Duration.ofSeconds(8));
        return section.isDone() && !section.isCompletedExceptionally();
    }

    private List<Long> forwardSections(int sectionCount) {
        return forwardSections(sectionCount, null);
    }

    /** Forwards 100 sections a second, and returns the ascending waits of those that succeed. */
    private List<Long> forwardSections(int sectionCount, @Nullable String relayOperator) {
        List<Long> waitMillis = new ArrayList<>();
        fleet.scheduler.advanceTime(Duration.ofSeconds(10));
        for (int count = 0; count < sectionCount; count++) {
            long startNanos = fleet.scheduler.getNowNanos();
            var _ = forwarder
                    .fetchSection(
                            QUERY.splitByBucket(4).getFirst(),
                            TreeHashes.EMPTY_BUCKET,
                            null,
                            relayOperator,
                            MemoryAccount.UNLIMITED)
                    .thenRun(() -> waitMillis.add(NANOSECONDS.toMillis(fleet.scheduler.getNowNanos() - startNanos)));
            fleet.scheduler.advanceTime(Duration.ofMillis(10));
        }
        fleet.scheduler.advanceTime(Duration.ofSeconds(10));
        Collections.sort(waitMillis);
        return waitMillis;
    }
}
