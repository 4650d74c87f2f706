package com.finchpost.mirror.storage;

import static java.util.Collections.nCopies;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuotaPolicyTest {
    private final QuotaPolicy policy = new QuotaPolicy(1_000, 0);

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

    /** Assigns one shard per element of {@code sizes}, and returns those that are held after one check. */
    private Set<Integer> updateShards(List<Integer> sizes, long otherBytes, long reservedBytes, long nowNanos) {
        Set<Integer> assignedShards = ContiguousSet.closedOpen(0, sizes.size());
        policy.updateDroppedShards(
                Maps.toMap(policy.selectShards(assignedShards), shard -> (long) sizes.get(shard)),
                readyShards,
                otherBytes,
                reservedBytes,
                nowNanos);
        return policy.selectShards(assignedShards);
    }
}
