package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.Sharding;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardBudgetTest {
    private static final long UNIT_BYTES = 1 << 20;
    private static final long QUOTA_BYTES = 1_000 * UNIT_BYTES;

    @Test
    void assignmentFollowsDataGrowthWithHysteresis() {
        ControlState state = createState(
                createMirror("mirror", Status.ONLINE, true, List.of(0, 1, 2, 3, 4, 5)),
                createMirror("full", Status.ONLINE, false, listShards(0, 16)));

        assertThat(createBudget(16, 0).planChanges(state, 0, false).get("mirror"))
                .hasSize(16);
        assertThat(createBudget(16, 100).planChanges(state, 0, false)).isEmpty();
        assertThat(createBudget(16, 120).planChanges(state, 0, false)).isEmpty();
        assertThat(createBudget(16, 130).planChanges(state, 0, false).get("mirror"))
                .hasSize(5);
    }

    @Test
    void offlineMirrorsShardMovesOnlyAfterTheGracePeriodAndOnlyToAnEnrolledMirror() {
        ControlState state = createState(
                createMirror("a-listed", Status.ONLINE, false, List.of(0)),
                createMirror("b-enrolled", Status.ONLINE, true, List.of(0)),
                createMirror("c-offline", Status.OFFLINE, true, List.of(1)));
        ShardBudget budget = createBudget(2, 500);

        assertThat(budget.planChanges(state, Duration.ofMinutes(29).toMillis(), false))
                .isEmpty();
        assertThat(budget.planChanges(state, Duration.ofMinutes(31).toMillis(), false))
                .isEqualTo(Map.of("b-enrolled", List.of(1)));
    }

    @Test
    void splitAssignsNoFurtherShardAlthoughOneWouldFit() {
        ControlState state = createState(createMirror("mirror", Status.ONLINE, true, List.of(3)))
                .withSharding(new Sharding(32, null));
        ShardBudget budget = createBudget(32, 160);

        assertThat(ShardBudget.computeCapacity(QUOTA_BYTES).addLimit() / (160 * UNIT_BYTES))
                .isEqualTo(3);
        assertThat(budget.planChanges(state, 0, false)).isEmpty();
    }

    @Test
    void outgrownMirrorsLoseTheirLastShardOneAtATime() {
        ControlState state = createState(
                createMirror("a", Status.ONLINE, true, List.of(0)), createMirror("b", Status.ONLINE, true, List.of(1)));

        assertThat(createBudget(16, 900).planChanges(state, 0, false)).isEqualTo(Map.of("a", List.of()));
    }

    @Test
    void lastCopyStaysWhileTheMirrorCanStoreIt() {
        ControlState state = createState(
                createMirror("a", Status.ONLINE, true, List.of(0)),
                createMirror("b", Status.ONLINE, true, List.of(1)),
                createMirror("c", Status.ONLINE, true, List.of(1)));

        assertThat(createBudget(16, 800).planChanges(state, 0, false)).isEqualTo(Map.of("b", List.of()));
    }

    /** A store with this quota refuses writes at about 29 MB. */
    @Test
    void lastCopiesLeaveASmallQuotaItsSpaceForCompaction() {
        ControlState state = createState(new MirrorRecord(
                createMirror("a", Status.ONLINE, true, List.of(0, 1)).entry(),
                new MirrorRecord.Enrolment(36 * UNIT_BYTES, 1, null, null),
                0,
                ""));

        assertThat(createBudget(2, 15).planChanges(state, 0, false).get("a")).hasSize(1);
    }

    @Test
    void noMirrorLosesItsLastShardWhileASplitIsDue() {
        ControlState state = createState(createMirror("a", Status.ONLINE, true, List.of(0)));

        assertThat(createBudget(16, 900).planChanges(state, 0, true)).isEmpty();
    }

    @Test
    void oneLargeShardDoesNotReduceTheCapacityForSmallOnes() {
        ControlState state = createState(
                createMirror("a", Status.ONLINE, true, listShards(0, 8)),
                createMirror("b", Status.ONLINE, true, listShards(8, 16)));

        assertThat(createSkewedBudget(600, 20).planChanges(state, 0, false)).isEqualTo(Map.of("b", listShards(1, 16)));
    }

    @Test
    void largeShardWithoutAHolderDisplacesSeveralSmallOnes() {
        ControlState state = createState(Stream.of("a", "b", "c", "d")
                .map(id -> createMirror(id, Status.ONLINE, true, listShards(1, 16)))
                .toArray(MirrorRecord[]::new));

        assertThat(createSkewedBudget(700, 40).planChanges(state, 0, false).values())
                .singleElement()
                .satisfies(shards -> assertThat(shards).hasSize(2).contains(0));
    }

    @Test
    void firstCopyOfALargeShardOutweighsAnyNumberOfFurtherCopies() {
        for (List<String> ids : List.of(List.of("a", "b"), List.of("a", "b", "c"))) {
            ControlState state = createState(ids.stream()
                    .map(id -> createMirror(id, Status.ONLINE, true, listShards(1, 16)))
                    .toArray(MirrorRecord[]::new));

            assertThat(createSkewedBudget(700, 40).planChanges(state, 0, false).values())
                    .singleElement()
                    .satisfies(shards -> assertThat(shards).contains(0));
        }
    }

    @Test
    void shardThatExceedsTheQuotaIsTheOnlyOneRemoved() {
        ControlState state = createState(createMirror("a", Status.ONLINE, true, listShards(0, 16)));

        assertThat(createSkewedBudget(2000, 20).planChanges(state, 0, false)).isEqualTo(Map.of("a", listShards(1, 16)));
    }

    private static List<Integer> listShards(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    private static ShardBudget createBudget(int shardCount, long shardUnits) {
        return new ShardBudget(shardCount, Collections.nCopies(shardCount, shardUnits * UNIT_BYTES));
    }

    private static ShardBudget createSkewedBudget(long firstShardUnits, long otherShardUnits) {
        return new ShardBudget(
                16,
                IntStream.range(0, 16)
                        .mapToObj(shard -> (shard == 0 ? firstShardUnits : otherShardUnits) * UNIT_BYTES)
                        .toList());
    }

    private static MirrorRecord createMirror(String id, Status status, boolean enrolled, List<Integer> shards) {
        DirectoryEntry entry =
                new DirectoryEntry(id, "europe", "https://" + id + ".example", 40, status, "", id, 16, shards);
        return new MirrorRecord(entry, enrolled ? new MirrorRecord.Enrolment(QUOTA_BYTES, 1, null, null) : null, 0, "");
    }

    private static ControlState createState(MirrorRecord... mirrors) {
        return ControlState.EMPTY.withMirrors(
                Maps.uniqueIndex(List.of(mirrors), mirror -> mirror.entry().id()));
    }
}
