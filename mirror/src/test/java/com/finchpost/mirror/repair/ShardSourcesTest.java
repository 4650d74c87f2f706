package com.finchpost.mirror.repair;

import static com.finchpost.mirror.peer.SimulatedFleet.ORIGIN_URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.peer.SimulatedFleet;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Selects sources in virtual time for simulated steps, one at a time, as the repair of one large bucket does. */
class ShardSourcesTest {
    private static final int SHARD = 0;
    private static final long SMALL_STEP_BYTES = 2000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedFleet fleet = new SimulatedFleet(_ -> null);
    private final RepairSources shared = new RepairSources(fleet.holders);

    @Test
    void readyHolderIsUsedWhenDistantUnreadyHoldersLackTheData() {
        addUnreadyHolders(3);
        String readyUrl = addHolder(true);

        assertThat(runStepsUntilSelected(
                        createSources(false), readyUrl, Duration.ofMillis(1100), _ -> PeerOutcome.UNAVAILABLE))
                .doesNotContain(ORIGIN_URL);
    }

    @Test
    void originIsUsedWhenUnreadyHoldersSupplyOnlySmallSteps() {
        addUnreadyHolders(2);

        List<String> urls = runStepsUntilSelected(
                createSources(false),
                ORIGIN_URL,
                Duration.ofMillis(100),
                stepIndex -> stepIndex % 5 == 0 ? PeerOutcome.VERIFIED : PeerOutcome.UNAVAILABLE);

        assertThat(urls).as("steps sent to unready holders first").isNotEmpty();
    }

    @Test
    void lastBucketsOfANewFleetComeFromTheOriginBeforeAnyUnreadyHolder() {
        addUnreadyHolders(2);
        ShardSources sources = createSources(false);

        assertThat(sources.acquireSource(SHARD, /* nearlyComplete= */ false).partial())
                .isTrue();
        assertThat(sources.acquireSource(SHARD, /* nearlyComplete= */ true).url())
                .isEqualTo(ORIGIN_URL);
    }

    @Test
    void seedingMirrorGivesTheOriginOverFourStepsOnlyIfNoMirrorTakesThem() {
        addUnreadyHolders(1);
        ShardSources sources = createSources(false);
        for (int index = 0; index < RepairRunner.BASE_PARALLEL_STEPS; index++) {
            sources.acquireSource(SHARD, /* nearlyComplete= */ true)
                    .release()
                    .accept(new RepairSource.StepResult(PeerOutcome.VERIFIED, 1 << 19, ""));
        }

        List<Boolean> usesOrigin = Stream.generate(() -> sources.acquireSource(SHARD, /* nearlyComplete= */ true))
                .takeWhile(Objects::nonNull)
                .map(source -> source.url().equals(ORIGIN_URL))
                .toList();

        assertThat(usesOrigin).startsWith(true, true, true, true, false, false).endsWith(true);
    }

    @Test
    void returningMirrorWithoutAReadyHolderWaitsBeforeItAsksTheOrigin() {
        assertThat(createSources(true).acquireSource(SHARD, /* nearlyComplete= */ true))
                .isNull();
        assertThat(createSources(false)
                        .acquireSource(SHARD, /* nearlyComplete= */ true)
                        .url())
                .isEqualTo(ORIGIN_URL);
    }

    @Test
    void shieldSeedsAMirrorBeforeTheOriginDoes() {
        addUnreadyHolders(20);
        String shieldUrl = fleet.addShield(_ -> null).url();
        for (int round = 0; round < 4; round++) {
            var _ = shared.selectReadyHolders(SHARD);
            fleet.scheduler.advanceTime(Duration.ofSeconds(1));
        }

        assertThat(runStepsUntilSelected(createSources(false), shieldUrl, Duration.ZERO, _ -> PeerOutcome.UNAVAILABLE))
                .doesNotContain(ORIGIN_URL);
        assertThat(shared.acquireFallbackOrigin().url()).isEqualTo(shieldUrl);
    }

    @Test
    void originIsUsedWhenTheShieldSuppliesNothing() {
        String shieldUrl = fleet.addShield(_ -> null).url();

        assertThat(runStepsUntilSelected(
                        createSources(false), ORIGIN_URL, Duration.ofMillis(100), _ -> PeerOutcome.UNAVAILABLE))
                .contains(shieldUrl);
    }

    @Test
    void originTimeoutsOfShardsDoNotAddUp() {
        var _ = runStepsUntilSelected(createSources(true), ORIGIN_URL, Duration.ZERO, _ -> PeerOutcome.VERIFIED);

        assertThat(createSources(true).acquireSource(SHARD + 1, /* nearlyComplete= */ false))
                .returns(ORIGIN_URL, RepairSource::url);
        shared.getFallback().resetWait();
        assertThat(createSources(true).acquireSource(SHARD + 1, /* nearlyComplete= */ false))
                .isNull();
    }

    @Test
    void originStaysInUseWhileOnlyUnreadyHoldersSupplyBuckets() {
        addUnreadyHolders(1);
        ShardSources sources = createSources(true);
        var _ = runStepsUntilSelected(sources, ORIGIN_URL, Duration.ZERO, _ -> PeerOutcome.UNAVAILABLE);
        fleet.scheduler.advanceTime(Duration.ofSeconds(2));

        Stream.generate(() -> sources.acquireSource(SHARD, /* nearlyComplete= */ false))
                .filter(RepairSource::partial)
                .findFirst()
                .orElseThrow()
                .release()
                .accept(new RepairSource.StepResult(PeerOutcome.VERIFIED, 1L << 20, ""));

        assertThat(shared.getFallback().isDue()).isTrue();
    }

    @Test
    void originIsUsedWhenTheReadyHolderShedsMostSteps() {
        String readyUrl = addHolder(true);

        assertThat(runStepsUntilSelected(
                        createSources(false),
                        ORIGIN_URL,
                        Duration.ofMillis(100),
                        stepIndex -> stepIndex % 10 == 0 ? PeerOutcome.VERIFIED : PeerOutcome.BUSY))
                .containsOnly(readyUrl);
    }

    @Test
    void originIsNotUsedWhileABusyHolderSuppliesFullSteps() {
        String readyUrl = addHolder(true);
        ShardSources sources = createSources(true);
        for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
            RepairSource source = sources.acquireSource(SHARD, /* nearlyComplete= */ false);
            assertThat(source.url()).isEqualTo(readyUrl);
            source.release()
                    .accept(new RepairSource.StepResult(
                            stepIndex % 3 == 0 ? PeerOutcome.VERIFIED : PeerOutcome.BUSY, 1L << 19, ""));
            fleet.scheduler.advanceTime(Duration.ofSeconds(2));
        }
    }

    @Test
    void anotherSourceIsTriedWhileFourHoldersSupply256KibPer7Seconds() {
        assertThat(selectSlowHolders(5)).hasSizeGreaterThan(4);
    }

    @Test
    void anotherSourceIsTriedWhileEightHoldersAreSlow() {
        assertThat(selectSlowHolders(9)).hasSizeGreaterThan(8);
    }

    @Test
    void everyHolderIsTriedWhileThirtyAreSlow() {
        assertThat(selectSlowHolders(30))
                .filteredOn(url -> !url.equals(ORIGIN_URL))
                .hasSize(30);
    }

    /** Returns the sources that are used in 700 s, while each step takes 7 s for 64 KiB. */
    private Set<String> selectSlowHolders(int holderCount) {
        for (int index = 0; index < holderCount; index++) {
            var _ = addHolder(true);
        }
        ShardSources sources = createSources(true);
        Set<String> selectedUrls = new HashSet<>();
        for (int round = 0; round < 100; round++) {
            List<RepairSource> steps = Stream.generate(() -> sources.acquireSource(SHARD, /* nearlyComplete= */ false))
                    .limit(RepairRunner.BASE_PARALLEL_STEPS)
                    .takeWhile(Objects::nonNull)
                    .toList();
            fleet.scheduler.advanceTime(Duration.ofSeconds(7));
            for (RepairSource source : steps) {
                selectedUrls.add(source.url());
                source.release().accept(new RepairSource.StepResult(PeerOutcome.VERIFIED, 64 << 10, ""));
            }
        }
        return selectedUrls;
    }

    @Test
    void stepLimitOfASourceGrowsWithLargeStepsAndHalvesWithARefusal() {
        var _ = addHolder(true);
        ShardSources sources = createSources(true);
        var small = new RepairSource.StepResult(PeerOutcome.VERIFIED, 1000, "");
        var large = new RepairSource.StepResult(PeerOutcome.VERIFIED, 1 << 19, "");
        assertThat(Stream.of(small, large, large, large, large, small).map(result -> runAllSteps(sources, result)))
                .containsExactly(2, 2, 4, 8, 16, 24);

        sources.acquireSource(SHARD, /* nearlyComplete= */ false)
                .release()
                .accept(new RepairSource.StepResult(PeerOutcome.BUSY, 0, ""));
        fleet.scheduler.advanceTime(Duration.ofSeconds(1));
        assertThat(runAllSteps(sources, small)).isEqualTo(12);
    }

    /** Returns how many steps the sources allow at once. */
    private static int runAllSteps(ShardSources sources, RepairSource.StepResult result) {
        List<RepairSource> steps = Stream.generate(() -> sources.acquireSource(SHARD, /* nearlyComplete= */ false))
                .takeWhile(Objects::nonNull)
                .toList();
        steps.forEach(source -> source.release().accept(result));
        return steps.size();
    }

    /** Adds holders that have a version but no buckets, until {@code count} precede this mirror in the seeding order. */
    private void addUnreadyHolders(int count) {
        while (fleet.holders.getSeedingRank(SHARD) < count) {
            var _ = addHolder(false);
        }
    }

    private String addHolder(boolean ready) {
        return fleet.addMirror(SHARD, SimulatedFleet.withProbes(ready, _ -> null))
                .url();
    }

    /** Returns sources whose first probes have ended. */
    private ShardSources createSources(boolean hasOlderCopy) {
        var _ = fleet.holders.listUnreadyHolders(SHARD);
        fleet.scheduler.advanceTime(Duration.ofSeconds(1));
        return new ShardSources(fleet.holders, shared, hasOlderCopy);
    }

    /** Returns the URLs of the sources that were selected before {@code expectedUrl}. */
    private List<String> runStepsUntilSelected(
            ShardSources sources, String expectedUrl, Duration stepDuration, IntFunction<PeerOutcome> outcomeByStep) {
        List<String> urls = new ArrayList<>();
        long deadlineNanos = fleet.scheduler.getNowNanos() + TIMEOUT.toNanos();
        while (fleet.scheduler.getNowNanos() < deadlineNanos) {
            RepairSource source = sources.acquireSource(SHARD, /* nearlyComplete= */ false);
            if (source != null && source.url().equals(expectedUrl)) {
                source.release().accept(new RepairSource.StepResult(PeerOutcome.VERIFIED, SMALL_STEP_BYTES, ""));
                return urls;
            }
            if (source != null) {
                fleet.scheduler.advanceTime(stepDuration);
                source.release()
                        .accept(new RepairSource.StepResult(outcomeByStep.apply(urls.size()), SMALL_STEP_BYTES, ""));
                urls.add(source.url());
            }
            fleet.scheduler.advanceTime(Duration.ofMillis(100));
        }
        throw new AssertionError(expectedUrl + " was not selected within " + TIMEOUT + "; selected " + urls);
    }
}
