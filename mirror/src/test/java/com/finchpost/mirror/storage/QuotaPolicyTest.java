package com.finchpost.mirror.storage;

import static java.util.Collections.nCopies;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.ShardSet;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The quota is 1,000 bytes. The origin acts only where a test calls {@link #runOrigin} or shortens the list of sizes. */
class QuotaPolicyTest {

    private boolean isPurging;
    private long purgeCount;
    private final QuotaPolicy policy = new QuotaPolicy(1_000, 0, () -> isPurging, () -> purgeCount, 0);
    private final Set<Integer> unassignedShards = new HashSet<>();
    private int shardCount = 16;
    private long shardRevision;
    private boolean hasRefusedWrite;
    private int remainingBucketCount = 100;
    private Set<Integer> readyShards = Set.of(0, 1, 2, 3, 4, 5, 6);

    @Test
    void oneLargeShardDoesNotDisplaceSmallOnesThatFit() {
        assertThat(updateShards(List.of(600, 40, 40, 40), 0, 800, 0)).hasSize(4);
    }

    @Test
    void largeShardThatIsDownloadedFirstDisplacesNoOther() {
        readyShards = Set.of(0);

        assertThat(updateShards(List.of(440, 0, 0, 0), 0, 540, 0)).hasSize(4);
    }

    @Test
    void shardThatDoesNotFitDisplacesNoSmallerOne() {
        List<Integer> sizes = List.of(900, 10, 10);
        assertThat(updateShards(sizes, 0, 1_000, 0)).containsOnly(1, 2);

        assertThat(runWithOrigin(sizes, 0, 1, 120)).containsOnly(Set.of(1, 2));
    }

    @Test
    void otherFilesAreReportedUnlessTheyAreSmallOrFluctuate() {
        assertThat(new QuotaPolicy(1_000, 170, () -> false, () -> 0, 0).getUsableBytes())
                .isEqualTo(800);
        List<Long> reportedBytes = new ArrayList<>();
        for (int otherBytes : List.of(40, 85, 60, 120, 170, 10)) {
            updateShards(List.of(100), otherBytes, 400, 0);
            reportedBytes.add(policy.getUsableBytes());
        }

        assertThat(reportedBytes).containsExactly(1_000L, 900L, 900L, 900L, 800L, 1_000L);
    }

    @Test
    void dropMakesTheOriginRemoveAsMuchAndTheMirrorThenHoldsExactlyItsAssignment() {
        List<Integer> sizes = nCopies(6, 100);
        updateShards(sizes, 0, 990, 0);
        Set<Integer> keptShards = updateShards(sizes, 0, 990, SECONDS.toNanos(30));
        assertThat(keptShards).hasSize(5).contains(5);

        assertThat(runWithOrigin(sizes, 0, 1, 9)).containsOnly(Set.of(0, 1, 2, 3, 4));
        assertThat(runWithOrigin(sizes, 0, 10, 12).getLast()).hasSize(6);
    }

    @Test
    void firstDownloadThatDoesNotFitEndsTheOthersBeforeTheQuotaIsReached() {
        readyShards = Set.of(0, 1);

        assertThat(updateShards(List.of(400, 400, 60, 1, 0), 0, 960, 0)).containsOnly(0, 1);
    }

    /** Downloads 16 equal shards in order, 10 bytes per second, and continues for an hour. */
    @ParameterizedTest
    @CsvSource({"10, 16", "120, 7"})
    void downloadsEndBeforeTheQuotaIsReachedAndNoCompleteShardIsDropped(int shardBytes, int expectedShardCount) {
        readyShards = new HashSet<>();
        List<Integer> sizes = new ArrayList<>(nCopies(16, 0));
        int downloadedBytes = 0;
        Set<Integer> heldShards = Set.of();
        for (int second = 0; second < 3_600; second++) {
            int storedBytes = heldShards.stream().mapToInt(sizes::get).sum();
            heldShards = updateShards(sizes, 0, storedBytes + 10, SECONDS.toNanos(second));
            assertThat(readyShards).isSubsetOf(heldShards);
            int shard = readyShards.size();
            if (heldShards.contains(shard)) {
                downloadedBytes += 10;
                sizes.set(shard, sizes.get(shard) + 10);
                if (sizes.get(shard) == shardBytes) {
                    readyShards.add(shard);
                }
            }
        }

        assertThat(heldShards).hasSize(expectedShardCount).isEqualTo(readyShards);
        assertThat(downloadedBytes)
                .as("85% of the quota, plus one check interval")
                .isLessThanOrEqualTo(860);
    }

    @Test
    void otherFilesDisplaceShardsAtOnceAndNoMoreWhileThoseAreErased() {
        assertThat(updateShards(nCopies(7, 100), 500, 1_300, 0)).hasSize(3);
        assertThat(updateShards(nCopies(7, 100), 500, 1_300, MINUTES.toNanos(5)))
                .hasSize(3);
    }

    @Test
    void storeThatStaysFullLosesOneShard() {
        assertThat(updateShards(nCopies(4, 100), 0, 900, SECONDS.toNanos(100))).hasSize(4);
        assertThat(updateShards(nCopies(4, 100), 0, 990, SECONDS.toNanos(120))).hasSize(4);
        assertThat(updateShards(nCopies(4, 100), 0, 990, SECONDS.toNanos(130))).hasSize(3);
    }

    @Test
    void storeThatStaysFullAlsoLosesItsPendingDownloads() {
        readyShards = Set.of(0);

        assertThat(updateShards(List.of(500, 300, 1, 0), 0, 990, SECONDS.toNanos(30)))
                .containsOnly(0);
    }

    @Test
    void shardReturnsOnlyWithAmpleSpace() {
        assertThat(updateShards(List.of(100), 800, 990, 0)).isEmpty();

        assertThat(runWithOrigin(List.of(100), 800, 1, 10)).containsOnly(Set.of());
        assertThat(runWithOrigin(List.of(100), 720, 11, 11)).containsOnly(Set.of());
        assertThat(runWithOrigin(List.of(100), 0, 12, 12)).containsOnly(Set.of(0));
    }

    @Test
    void allShardsThatFitReturnTogether() {
        List<Integer> sizes = List.of(500, 40, 40, 40);

        assertThat(updateShards(sizes, 340, 1_060, 0)).containsOnly(0);
        assertThat(updateShards(sizes, 0, 600, MINUTES.toNanos(9))).containsOnly(0);
        assertThat(updateShards(sizes, 0, 600, MINUTES.toNanos(10))).hasSize(4);
    }

    @Test
    void partsOfADroppedShardStayDroppedAfterASplit() {
        assertThat(updateShards(List.of(400, 500), 0, 1_000, 0)).containsOnly(1);

        assertThat(policy.selectShards(new ShardSet(32, Set.of(0, 1, 2, 3)), 0)).containsOnly(2, 3);
    }

    @Test
    void repeatedlyRefusedDownloadIsDroppedWithThePendingOnes() {
        readyShards = Set.of(0, 1);
        List<Integer> sizes = List.of(20, 20, 250, 0);

        assertThat(refuseWrites(sizes, 0, 29)).hasSize(4);
        assertThat(refuseWrites(sizes, 30, 30)).containsOnly(0, 1);
        assertThat(runWithOrigin(sizes, 500, 1, 11).getLast()).containsOnly(0, 1, 3);
    }

    @Test
    void refusedWritesDropOneShardIfAllAreUnready() {
        readyShards = Set.of();

        assertThat(refuseWrites(nCopies(4, 80), 0, 120)).hasSize(3);
    }

    @Test
    void transientRefusalsDropNoShard() {
        refuseWrites(nCopies(4, 80), 0, 20);
        for (int second = 21; second < 60; second++) {
            assertThat(updateShards(nCopies(4, 80), 500, 900, SECONDS.toNanos(second)))
                    .hasSize(4);
        }
        assertThat(refuseWrites(nCopies(4, 80), 60, 80)).hasSize(4);
    }

    @Test
    void droppedShardReturnsAfterItHasShrunk() {
        assertThat(updateShards(List.of(440, 10), 500, 990, 0)).containsOnly(1);
        assertThat(runWithOrigin(List.of(440, 10), 500, 1, 9)).containsOnly(Set.of(1));

        assertThat(runWithOrigin(List.of(2, 10), 500, 10, 11)).containsOnly(Set.of(0, 1));
    }

    @Test
    void changedShardThatStillDoesNotFitIsNeverDownloaded() {
        assertThat(updateShards(List.of(440, 10), 500, 990, 0)).containsOnly(1);

        assertThat(runWithOrigin(List.of(345, 10), 500, 1, 3_000)).containsOnly(Set.of(1));
    }

    @Test
    void shardThatTheOriginKeepsAssignedDisplacesNoOtherAndBacksOff() {
        readyShards = Set.of(1);
        List<Integer> sizes = List.of(900, 10);
        List<Integer> returnMinutes = new ArrayList<>();
        for (int minute = 0; minute < 100; minute++) {
            Set<Integer> heldShards = updateShards(sizes, 0, 540, MINUTES.toNanos(minute));
            assertThat(heldShards).contains(1);
            if (heldShards.contains(0)) {
                returnMinutes.add(minute);
            }
        }

        assertThat(returnMinutes).containsExactly(10, 31, 72);
    }

    @Test
    void loweredQuotaDropsShardsOnlyAfterTheReassignmentTimeout() {
        policy.expectReassignment(0);

        assertThat(updateShards(nCopies(7, 200), 0, 1_500, MINUTES.toNanos(9))).hasSize(7);
        assertThat(updateShards(nCopies(7, 200), 0, 1_500, MINUTES.toNanos(10))).hasSize(4);
    }

    @Test
    void shardsThatFitAtTheStartAwaitNoReassignment() {
        policy.expectReassignment(0);

        assertThat(updateShards(nCopies(7, 100), 500, 1_300, 0)).hasSize(3);
        assertThat(updateShards(nCopies(7, 300), 0, 1_000, 1)).hasSize(2);
    }

    @Test
    void assignedShardsStayWhileUnassignedOnesAreErased() {
        policy.expectReassignment(0);
        assertThat(updateShards(nCopies(7, 200), 0, 1_500, SECONDS.toNanos(60))).hasSize(7);
        assertThat(updateShards(nCopies(3, 200), 0, 1_500, SECONDS.toNanos(61))).hasSize(3);
        isPurging = true;

        assertThat(updateShards(nCopies(3, 200), 0, 1_200, MINUTES.toNanos(20))).hasSize(3);
    }

    @Test
    void droppedShardReturnsOnceTheOriginHasRemovedAnother() {
        readyShards = Set.of(1);
        policy.expectReassignment(0);
        assertThat(refuseWrites(List.of(100, 200), 0, 30)).containsOnly(1);

        assertThat(updateShards(List.of(100), 500, 900, SECONDS.toNanos(40))).containsOnly(0);
        assertThat(updateShards(List.of(100), 500, 520, SECONDS.toNanos(70))).containsOnly(0);
    }

    @Test
    void selectionOfTheOriginThatDoesNotFitIsDroppedAfterThirtySeconds() {
        readyShards = Set.of(1, 2);
        assertThat(refuseWrites(List.of(50, 100, 100), 0, 30)).containsOnly(1, 2);
        assertThat(updateShards(List.of(50, 100), 500, 620, SECONDS.toNanos(70)))
                .containsOnly(0, 1);

        assertThat(refuseWrites(List.of(200, 100), 71, 109)).containsOnly(0, 1);
        assertThat(refuseWrites(List.of(200, 100), 110, 110)).containsOnly(1);
        assertThat(updateShards(List.of(200, 100), 0, 100, SECONDS.toNanos(699)))
                .containsOnly(1);
    }

    @Test
    void shardThatIsLargerThanItsPartialDownloadDoesNotReturn() {
        readyShards = Set.of(1, 2);
        assertThat(refuseWrites(List.of(50, 100, 100), 0, 30)).containsOnly(1, 2);

        assertThat(runWithOrigin(List.of(300, 100, 100), 500, 1, 120)).containsOnly(Set.of(1, 2));
    }

    @Test
    void refusalsBeforeAReassignmentDropNoRemainingShard() {
        readyShards = Set.of(1);
        assertThat(refuseWrites(List.of(100, 200), 0, 29)).hasSize(2);

        assertThat(refuseWrites(List.of(100), 30, 59)).containsOnly(0);
        assertThat(refuseWrites(List.of(100), 60, 60)).isEmpty();
    }

    @Test
    void splitDoesNotShortenTheWaitOfADroppedShard() {
        assertThat(updateShards(List.of(400, 500), 0, 1_000, 0)).containsOnly(1);
        shardCount = 32;

        assertThat(updateShards(List.of(200, 200, 10, 10), 0, 100, MINUTES.toNanos(9)))
                .containsOnly(2, 3);
    }

    @Test
    void shardsAreDroppedByTheirSizeAfterThePurge() {
        isPurging = true;
        assertThat(updateShards(nCopies(4, 120), 500, 1_080, 0)).hasSize(4);
        isPurging = false;

        assertThat(updateShards(nCopies(4, 100), 500, 1_000, 1)).hasSize(3);
    }

    @Test
    void filesBeyondTheQuotaDisplaceShardsDuringAPurge() {
        isPurging = true;

        assertThat(updateShards(nCopies(7, 100), 500, 1_300, 0)).hasSize(3);
    }

    @Test
    void refusedWritesDropAShardOnlyIfTheyOutlastThePurge() {
        isPurging = true;
        assertThat(refuseWrites(nCopies(4, 80), 0, 120)).hasSize(4);
        isPurging = false;

        assertThat(refuseWrites(nCopies(4, 80), 121, 149)).hasSize(4);
        assertThat(refuseWrites(nCopies(4, 80), 150, 150)).hasSize(3);
    }

    @Test
    void purgesThatDoNotAdvanceTheRepairStopPostponingADrop() {
        refuseWritesDuringPurges(2);

        assertThat(refuseWrites(nCopies(4, 80), 121, 139)).hasSize(4);
        assertThat(refuseWrites(nCopies(4, 80), 140, 140)).hasSize(3);
    }

    @Test
    void burstWhoseRepairAdvancesWithEachPurgeDropsNoShard() {
        refuseWritesDuringPurges(1);

        for (int minute = 1; minute <= 20; minute++) {
            assertThat(refuseWrites(nCopies(4, 80), 60 * minute + 1, 60 * minute + 60))
                    .hasSize(4);
            remainingBucketCount--;
            shardRevision++;
            purgeCount++;
        }
        isPurging = false;

        assertThat(updateShards(nCopies(4, 60), 500, 800, SECONDS.toNanos(1_261)))
                .hasSize(4);
    }

    @Test
    void repeatedPurgesOfUnchangedShardsDropNone() {
        refuseWritesDuringPurges(1);

        for (int minute = 1; minute <= 20; minute++) {
            assertThat(refuseWrites(nCopies(4, 80), 60 * minute + 1, 60 * minute + 60))
                    .hasSize(4);
            purgeCount++;
        }
    }

    @Test
    void purgeLimitRestartsAfterADrop() {
        refuseWritesDuringPurges(2);

        assertThat(updateShards(nCopies(4, 90), 500, 990, SECONDS.toNanos(121))).hasSize(3);
        assertThat(updateShards(nCopies(4, 120), 500, 990, SECONDS.toNanos(122)))
                .hasSize(3);
    }

    @Test
    void purgeLimitRestartsAfterTenMinutesWithoutAPurge() {
        refuseWritesDuringPurges(2);

        assertThat(refuseWrites(nCopies(4, 80), 720, 900)).hasSize(4);
    }

    @Test
    void purgeLimitRestartsAfterTheStoreIsReopened() {
        isPurging = true;
        purgeCount = 100;
        refuseWrites(nCopies(4, 80), 0, 0);
        refuseWritesDuringPurges(2);

        assertThat(refuseWrites(nCopies(4, 80), 121, 150)).hasSize(3);
    }

    @Test
    void repeatedPurgesWithoutRefusedWritesDropNoShard() {
        refuseWritesDuringPurges(2);

        assertThat(updateShards(nCopies(4, 90), 500, 990, SECONDS.toNanos(150))).hasSize(4);
    }

    /** Refuses writes for {@code minuteCount} minutes, in which the shards change, and finishes one purge at the end of each. */
    private void refuseWritesDuringPurges(int minuteCount) {
        isPurging = true;
        for (int second = 0; second <= 60 * minuteCount; second++) {
            purgeCount = second / 60;
            shardRevision++;
            assertThat(refuseWrites(nCopies(4, 80), second, second)).hasSize(4);
        }
    }

    /** Checks once per second, with a refused write in every tenth, and returns the shards that are held at the end. */
    @CanIgnoreReturnValue
    private Set<Integer> refuseWrites(List<Integer> sizes, int firstSecond, int lastSecond) {
        Set<Integer> heldShards = Set.of();
        for (int second = firstSecond; second <= lastSecond; second++) {
            hasRefusedWrite = second % 10 == 0;
            heldShards = updateShards(sizes, 500, 900, SECONDS.toNanos(second));
        }
        hasRefusedWrite = false;
        return heldShards;
    }

    /** Checks once a minute, each time followed by a round of the origin, and returns the held shards after each. */
    private List<Set<Integer>> runWithOrigin(List<Integer> sizes, long otherBytes, int firstMinute, int lastMinute) {
        List<Set<Integer>> history = new ArrayList<>();
        for (int minute = firstMinute; minute <= lastMinute; minute++) {
            long nowNanos = MINUTES.toNanos(minute);
            long storedBytes =
                    selectShards(sizes, nowNanos).stream().mapToLong(sizes::get).sum();
            updateShards(sizes, otherBytes, storedBytes + otherBytes + 100, nowNanos);
            runOrigin(sizes);
            history.add(selectShards(sizes, nowNanos));
        }
        return history;
    }

    /** Removes the largest shards above 75% of the reported bytes, and adds shards up to 60%, as ShardBudget does. */
    private void runOrigin(List<Integer> sizes) {
        List<Integer> shardsBySize = IntStream.range(0, sizes.size())
                .boxed()
                .sorted(Comparator.comparing(sizes::get))
                .toList();
        long assignedBytes = shardsBySize.stream()
                .filter(shard -> !unassignedShards.contains(shard))
                .mapToLong(sizes::get)
                .sum();
        for (int shard : shardsBySize.reversed()) {
            if (assignedBytes > 0.75 * policy.getUsableBytes() && unassignedShards.add(shard)) {
                assignedBytes -= sizes.get(shard);
            }
        }
        for (int shard : shardsBySize) {
            if (assignedBytes + sizes.get(shard) <= 0.6 * policy.getUsableBytes() && unassignedShards.remove(shard)) {
                assignedBytes += sizes.get(shard);
            }
        }
    }

    /** Returns the shards that are held after one check. */
    @CanIgnoreReturnValue
    private Set<Integer> updateShards(List<Integer> sizes, long otherBytes, long reservedBytes, long nowNanos) {
        policy.checkUsage(
                new QuotaPolicy.Usage(
                        Maps.toMap(selectShards(sizes, nowNanos), shard -> (long) sizes.get(shard)),
                        readyShards,
                        Map.of(0, new Hash(shardRevision, 0, 0, 0)),
                        remainingBucketCount,
                        otherBytes,
                        reservedBytes,
                        hasRefusedWrite),
                nowNanos);
        return selectShards(sizes, nowNanos);
    }

    /** Assigns one shard per element of {@code sizes}, except those that the origin has removed. */
    private Set<Integer> selectShards(List<Integer> sizes, long nowNanos) {
        return policy.selectShards(
                new ShardSet(shardCount, Sets.difference(ContiguousSet.closedOpen(0, sizes.size()), unassignedShards)),
                nowNanos);
    }
}
