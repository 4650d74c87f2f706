package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.Sharding;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardBudgetTest {
    private static final long QUOTA_BYTES = 1_000;

    @Test
    void assignmentFollowsDataGrowthWithHysteresis() {
        ControlState state = createState(createMirror("mirror", Status.ONLINE, true, List.of(0, 1, 2, 3, 4, 5)));

        assertThat(new ShardBudget(16, 0).planChanges(state, 0).get("mirror")).hasSize(16);
        assertThat(new ShardBudget(16, 100).planChanges(state, 0)).isEmpty();
        assertThat(new ShardBudget(16, 120).planChanges(state, 0)).isEmpty();
        assertThat(new ShardBudget(16, 130).planChanges(state, 0).get("mirror")).hasSize(5);
    }

    @Test
    void offlineMirrorsShardMovesOnlyAfterTheGracePeriodAndOnlyToAnEnrolledMirror() {
        ControlState state = createState(
                createMirror("a-listed", Status.ONLINE, false, List.of(0)),
                createMirror("b-enrolled", Status.ONLINE, true, List.of(0)),
                createMirror("c-offline", Status.OFFLINE, true, List.of(1)));
        ShardBudget budget = new ShardBudget(2, QUOTA_BYTES / 2);

        assertThat(budget.planChanges(state, Duration.ofMinutes(29).toMillis())).isEmpty();
        assertThat(budget.planChanges(state, Duration.ofMinutes(31).toMillis()))
                .isEqualTo(Map.of("b-enrolled", List.of(1)));
    }

    @Test
    void splitAssignsNoFurtherShardAlthoughOneWouldFit() {
        ControlState state = createState(createMirror("mirror", Status.ONLINE, true, List.of(3)))
                .withSharding(new Sharding(32, null));
        ShardBudget budget = new ShardBudget(32, 160);

        assertThat(budget.computeCapacity(QUOTA_BYTES, 2)).isEqualTo(3);
        assertThat(budget.planChanges(state, 0)).isEmpty();
    }

    @Test
    void outgrownMirrorsLoseTheirLastShardOneAtATime() {
        ControlState state = createState(
                createMirror("a", Status.ONLINE, true, List.of(0)), createMirror("b", Status.ONLINE, true, List.of(1)));

        assertThat(new ShardBudget(16, 800).planChanges(state, 0)).isEqualTo(Map.of("a", List.of()));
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
