package com.finchpost.mirror.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.repair.RepairSource;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Selects among running mirrors for simulated steps, one at a time, as the repair of one large bucket does. */
class ShardSourcesTest extends FleetTestBase {
    private static final int SHARD = 0;
    private static final long SMALL_STEP_BYTES = 2000;

    @BeforeEach
    void loadRecords() throws Exception {
        origin.publishVersion(TreeId.DATA, TestOrigin.createRecords(30, 1, 100, random));
        sealVersion(List.of(TestOrigin.createPut(SCORE_KEY, "4")), true);
    }

    @Test
    void readyHolderIsUsedWhenDistantUnreadyHoldersLackTheData() throws Exception {
        TestMirror mirror = startUnreadyHolders(4);
        TestMirror ready = startSuccessor(mirror);

        List<String> urls =
                runStepsUntilSelected(mirror, ready.server(), Duration.ofMillis(1100), _ -> PeerOutcome.UNAVAILABLE);

        assertThat(urls).doesNotContain(origin.getServer().getUrl());
    }

    @Test
    void originIsUsedWhenUnreadyHoldersSupplyOnlySmallSteps() throws Exception {
        List<String> urls = runStepsUntilSelected(
                startUnreadyHolders(3),
                origin.getServer(),
                Duration.ofMillis(100),
                stepIndex -> stepIndex % 5 == 0 ? PeerOutcome.VERIFIED : PeerOutcome.UNAVAILABLE);

        assertThat(urls).as("steps sent to unready holders first").isNotEmpty();
    }

    @Test
    void lastBucketsOfANewFleetComeFromTheOriginBeforeAnyUnreadyHolder() throws Exception {
        TestMirror mirror = startUnreadyHolders(3);
        await().atMost(TIMEOUT)
                .until(() -> mirror.holders().listUnreadyHolders(SHARD).size() == 2
                        && !mirror.holders().listReadyOrigins().isEmpty());
        ShardSources sources = new ShardSources(mirror.holders(), new StallClock(), /* hasOlderCopy= */ false);

        assertThat(sources.acquireSource(SHARD, /* nearlyComplete= */ false).partial())
                .isTrue();
        assertThat(sources.acquireSource(SHARD, /* nearlyComplete= */ true).url())
                .isEqualTo(origin.getServer().getUrl());
    }

    @Test
    void returningMirrorWithoutAReadyHolderWaitsBeforeItAsksTheOrigin() throws Exception {
        TestMirror mirror = startUnreadyHolders(1);
        await().atMost(TIMEOUT).until(() -> !mirror.holders().listReadyOrigins().isEmpty());
        StallClock stallClock = new StallClock();
        var returning = new ShardSources(mirror.holders(), stallClock, /* hasOlderCopy= */ true);
        var empty = new ShardSources(mirror.holders(), stallClock, /* hasOlderCopy= */ false);

        assertThat(returning.acquireSource(SHARD, /* nearlyComplete= */ true)).isNull();
        assertThat(empty.acquireSource(SHARD, /* nearlyComplete= */ true).url())
                .isEqualTo(origin.getServer().getUrl());
    }

    @Test
    void stallTimeoutsOfShardsDoNotAddUp() throws Exception {
        HolderTable holders = startUnreadyHolders(1).holders();
        StallClock stallClock = new StallClock();
        Supplier<ShardSources> createSources = () -> new ShardSources(holders, stallClock, /* hasOlderCopy= */ true);
        ShardSources first = createSources.get();
        await().atMost(TIMEOUT)
                .until(() -> first.acquireSource(SHARD, /* nearlyComplete= */ false), Objects::nonNull)
                .release()
                .accept(PeerOutcome.VERIFIED, SMALL_STEP_BYTES);

        assertThat(createSources.get().acquireSource(SHARD + 1, /* nearlyComplete= */ false))
                .returns(origin.getServer().getUrl(), RepairSource::url);

        stallClock.finishRepair();
        assertThat(createSources.get().acquireSource(SHARD + 1, /* nearlyComplete= */ false))
                .isNull();
    }

    @Test
    void originStaysInUseWhileOnlyUnreadyHoldersSupplyBuckets() throws Exception {
        StallClock stallClock = new StallClock();
        var sources = new ShardSources(startUnreadyHolders(2).holders(), stallClock, /* hasOlderCopy= */ true);
        assertThat(stallClock.tryExpireStall(stallClock.startStall(), 0)).isTrue();

        await().atMost(TIMEOUT)
                .until(
                        () -> sources.acquireSource(SHARD, /* nearlyComplete= */ false),
                        source -> source != null && source.partial())
                .release()
                .accept(PeerOutcome.VERIFIED, 1L << 20);

        assertThat(stallClock.hasExpiredStall()).isTrue();
    }

    @Test
    void originIsUsedWhenTheReadyHolderShedsMostSteps() throws Exception {
        TestMirror ready = startHolder("ready", "europe");

        List<String> urls = runStepsUntilSelected(
                addMirror("new", "europe", ALL_SHARDS),
                origin.getServer(),
                Duration.ofMillis(100),
                stepIndex -> stepIndex % 10 == 0 ? PeerOutcome.VERIFIED : PeerOutcome.BUSY);

        assertThat(urls).containsOnly(ready.server().getUrl());
    }

    /** Starts assigned holders that have a version but fetch no buckets, and returns the last in the seeding order. */
    private TestMirror startUnreadyHolders(int holderCount) throws Exception {
        List<TestMirror> mirrors = new ArrayList<>();
        for (int index = 0; index < holderCount; index++) {
            TestMirror mirror = addMirror("unready-" + index, "europe", ALL_SHARDS);
            mirror.setOwnedShards(List.of());
            resynchronizeMirror(mirror);
            mirrors.add(mirror);
        }
        return Collections.max(mirrors, Comparator.comparingInt(ShardSourcesTest::getSeedingRank));
    }

    /** Starts a ready holder that follows {@code mirror} in the seeding order. */
    private TestMirror startSuccessor(TestMirror mirror) throws Exception {
        for (int index = 0; ; index++) {
            TestMirror candidate = addMirror("ready-" + index, "europe", ALL_SHARDS);
            if (getSeedingRank(candidate) > getSeedingRank(mirror)) {
                resynchronizeMirror(candidate);
                waitUntilRepaired(candidate);
                return candidate;
            }
            stopMirror(candidate);
        }
    }

    private static int getSeedingRank(TestMirror mirror) {
        return mirror.holders().getSeedingRank(SHARD);
    }

    /** Returns the URLs of the sources that were selected before {@code expected}. */
    private static List<String> runStepsUntilSelected(
            TestMirror mirror, TestServer expected, Duration stepDuration, IntFunction<PeerOutcome> outcomeByStep) {
        ShardSources sources = new ShardSources(mirror.holders(), new StallClock(), /* hasOlderCopy= */ false);
        List<String> urls = new ArrayList<>();
        await().atMost(TIMEOUT).until(() -> {
            RepairSource source = sources.acquireSource(SHARD, /* nearlyComplete= */ false);
            if (source == null) {
                return false;
            }
            if (source.url().equals(expected.getUrl())) {
                return true;
            }
            Thread.sleep(stepDuration);
            source.release().accept(outcomeByStep.apply(urls.size()), SMALL_STEP_BYTES);
            urls.add(source.url());
            return false;
        });
        return urls;
    }
}
