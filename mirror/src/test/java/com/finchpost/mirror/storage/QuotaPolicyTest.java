package com.finchpost.mirror.storage;

import static java.util.Collections.nCopies;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.TopTree;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaPolicyTest {
    private static final Hash CHANGED_HASH = TopTree.createEmpty(5).getRootHash();

    private Hash shardHash = TopTree.createEmpty(4).getRootHash();
    private boolean isPurging;
    private long purgeCount;
    private final QuotaPolicy policy = new QuotaPolicy(1_000, _ -> shardHash, () -> isPurging, () -> purgeCount, 0);

    private long requiredBytes;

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
        assertThat(updateShards(List.of(900, 10, 10), 0, 1_000, 0)).containsOnly(1, 2);
        assertThat(updateShards(List.of(900, 10, 10), 0, 120, MINUTES.toNanos(11)))
                .containsOnly(1, 2);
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
        assertThat(updateShards(List.of(100), 660, 760, MINUTES.toNanos(11))).isEmpty();
        assertThat(updateShards(List.of(100), 0, 100, MINUTES.toNanos(12))).hasSize(1);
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

        policy.splitDroppedShards(2, 4);

        assertThat(policy.selectShards(Set.of(0, 1, 2, 3))).containsOnly(2, 3);
    }

    @Test
    void repeatedlyRefusedDownloadIsDroppedWithThePendingOnes() {
        readyShards = Set.of(0, 1);
        List<Integer> sizes = List.of(20, 20, 250, 0);

        assertThat(refuseWrites(sizes, 0, 29)).hasSize(4);
        assertThat(refuseWrites(sizes, 30, 30)).containsOnly(0, 1);
        assertThat(updateShards(sizes, 500, 590, MINUTES.toNanos(11))).containsOnly(0, 1, 3);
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
        shardHash = CHANGED_HASH;

        assertThat(updateShards(List.of(2, 10), 500, 540, MINUTES.toNanos(10))).hasSize(2);
        assertThat(updateShards(List.of(2, 10), 500, 540, MINUTES.toNanos(11))).hasSize(2);
    }

    @Test
    void changedShardThatStillDoesNotFitDisplacesNoOtherAndBacksOff() {
        readyShards = Set.of(1);
        assertThat(updateShards(List.of(440, 10), 500, 990, 0)).containsOnly(1);
        shardHash = CHANGED_HASH;
        List<Integer> sizes = List.of(345, 10);

        assertThat(updateShards(sizes, 500, 540, MINUTES.toNanos(10))).hasSize(2);
        assertThat(updateShards(sizes, 500, 950, MINUTES.toNanos(11))).containsOnly(1);
        shardHash = TopTree.createEmpty(6).getRootHash();
        assertThat(updateShards(sizes, 500, 540, MINUTES.toNanos(29))).containsOnly(1);
        assertThat(updateShards(sizes, 500, 540, MINUTES.toNanos(30))).hasSize(2);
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
    void droppedShardReturnsOnceAnUnassignedOneIsErased() {
        readyShards = Set.of(1);
        policy.expectReassignment(0);
        assertThat(refuseWrites(List.of(100, 200), 0, 30)).containsOnly(1);

        assertThat(updateShards(List.of(100), 500, 900, SECONDS.toNanos(40))).isEmpty();
        assertThat(updateShards(List.of(100), 500, 520, SECONDS.toNanos(70))).containsOnly(0);
    }

    @Test
    void shardThatReturnsEarlyAndDoesNotFitIsDroppedAfterThirtySeconds() {
        readyShards = Set.of(1, 2);
        assertThat(refuseWrites(List.of(50, 100, 100), 0, 30)).containsOnly(1, 2);
        assertThat(updateShards(List.of(50, 100), 500, 900, SECONDS.toNanos(40)))
                .containsOnly(1);
        assertThat(updateShards(List.of(50, 100), 500, 620, SECONDS.toNanos(70)))
                .containsOnly(0, 1);

        assertThat(refuseWrites(List.of(200, 100), 71, 109)).containsOnly(0, 1);
        assertThat(refuseWrites(List.of(200, 100), 110, 110)).containsOnly(1);
        assertThat(updateShards(List.of(200, 100), 0, 100, SECONDS.toNanos(699)))
                .containsOnly(1);
    }

    /** An expected failure: no purge can make the restored shard fit, and writes are refused until its drop. */
    @Test
    void knownIssuePurgeDoesNotPostponeTheDropOfAShardThatReturnedEarly() {
        readyShards = Set.of(1, 2);
        assertThat(refuseWrites(List.of(50, 100, 100), 0, 30)).containsOnly(1, 2);
        assertThat(updateShards(List.of(50, 100), 500, 620, SECONDS.toNanos(70)))
                .containsOnly(0, 1);
        isPurging = true;

        Set<Integer> heldShards = refuseWrites(List.of(300, 100), 71, 110);

        assertThat(heldShards).contains(1);
        assertThatThrownBy(() -> assertThat(heldShards).containsOnly(1)).isInstanceOf(AssertionError.class);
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
        policy.splitDroppedShards(2, 4);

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
    void repeatedPurgesOfChangingShardsStopPostponingADrop() {
        refuseWritesDuringPurges(2);
        shardHash = CHANGED_HASH;

        assertThat(refuseWrites(nCopies(4, 80), 121, 149)).hasSize(4);
        assertThat(refuseWrites(nCopies(4, 80), 150, 150)).hasSize(3);
    }

    /** An expected failure: the live data fits, and a third purge would end the refusals. */
    @Test
    void knownIssueBurstWhoseRepairNeedsThreePurgesDropsNoShard() {
        refuseWritesDuringPurges(2);
        shardHash = CHANGED_HASH;
        refuseWrites(nCopies(4, 80), 121, 180);
        purgeCount = 3;
        isPurging = false;

        Set<Integer> heldShards = updateShards(nCopies(4, 60), 500, 800, SECONDS.toNanos(181));

        assertThat(heldShards).isNotEmpty();
        assertThatThrownBy(() -> assertThat(heldShards).hasSize(4)).isInstanceOf(AssertionError.class);
    }

    @Test
    void repeatedPurgesOfUnchangedShardsDropNone() {
        refuseWritesDuringPurges(1);
        shardHash = CHANGED_HASH;
        assertThat(refuseWrites(nCopies(4, 80), 61, 120)).hasSize(4);
        purgeCount = 20;

        assertThat(refuseWrites(nCopies(4, 80), 121, 1_200)).hasSize(4);
    }

    @Test
    void purgeLimitRestartsAfterADrop() {
        refuseWritesDuringPurges(2);
        shardHash = CHANGED_HASH;

        assertThat(updateShards(nCopies(4, 90), 500, 990, SECONDS.toNanos(121))).hasSize(3);
        assertThat(updateShards(nCopies(4, 120), 500, 990, SECONDS.toNanos(122)))
                .hasSize(3);
    }

    @Test
    void purgeLimitRestartsAfterTenMinutesWithoutAPurge() {
        refuseWritesDuringPurges(2);
        shardHash = CHANGED_HASH;

        assertThat(refuseWrites(nCopies(4, 80), 720, 900)).hasSize(4);
    }

    @Test
    void purgeLimitRestartsAfterTheStoreIsReopened() {
        isPurging = true;
        purgeCount = 100;
        refuseWrites(nCopies(4, 80), 0, 0);
        refuseWritesDuringPurges(2);
        shardHash = CHANGED_HASH;

        assertThat(refuseWrites(nCopies(4, 80), 121, 150)).hasSize(3);
    }

    @Test
    void repeatedPurgesWithoutRefusedWritesDropNoShard() {
        refuseWritesDuringPurges(2);
        shardHash = CHANGED_HASH;

        assertThat(updateShards(nCopies(4, 90), 500, 990, SECONDS.toNanos(150))).hasSize(4);
    }

    /** Refuses writes for {@code minuteCount} minutes, and finishes one purge at the end of each. */
    private void refuseWritesDuringPurges(int minuteCount) {
        isPurging = true;
        for (int second = 0; second <= 60 * minuteCount; second++) {
            purgeCount = second / 60;
            assertThat(refuseWrites(nCopies(4, 80), second, second)).hasSize(4);
        }
    }

    /** Checks once per second, with a refused write in every tenth, and returns the shards that are held at the end. */
    @CanIgnoreReturnValue
    private Set<Integer> refuseWrites(List<Integer> sizes, int firstSecond, int lastSecond) {
        Set<Integer> heldShards = Set.of();
        for (int second = firstSecond; second <= lastSecond; second++) {
            requiredBytes = second % 10 == 0 ? 1_050 : 0;
            heldShards = updateShards(sizes, 500, 900, SECONDS.toNanos(second));
        }
        requiredBytes = 0;
        return heldShards;
    }

    /** Assigns one shard per element of {@code sizes}, and returns those that are held after one check. */
    private Set<Integer> updateShards(List<Integer> sizes, long otherBytes, long reservedBytes, long nowNanos) {
        Set<Integer> assignedShards = ContiguousSet.closedOpen(0, sizes.size());
        policy.updateDroppedShards(
                Maps.toMap(policy.selectShards(assignedShards), shard -> (long) sizes.get(shard)),
                readyShards,
                otherBytes,
                reservedBytes,
                requiredBytes,
                nowNanos);
        return policy.selectShards(assignedShards);
    }
}
