package com.finchpost.origin.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitPolicyTest {
    private static final long DEADLINE_MILLIS = SplitPolicy.GRACE_PERIOD.toMillis();
    /** A mirror's operator is the first letter of its id. */
    private static final ControlState FLEET = ControlState.EMPTY.withMirrors(Maps.toMap(
            List.of("a1", "a2", "a3", "b1", "c1"),
            id -> MirrorRecord.ofListed(
                    new DirectoryEntry(
                            id,
                            "europe",
                            "https://" + id + ".example",
                            40,
                            DirectoryEntry.Status.ONLINE,
                            "",
                            id.substring(0, 1),
                            16,
                            List.of(0)),
                    0)));

    @Test
    void splitIsDueAboveTheSizeLimitWhileTheTreeAllowsIt() {
        assertThat(createPolicy(new TreeLayout(20, 16), 100).isSplitDue()).isFalse();
        assertThat(createPolicy(new TreeLayout(20, 16), 101).isSplitDue()).isTrue();
        assertThat(createPolicy(new TreeLayout(20, 128), 101).isSplitDue()).isTrue();
        assertThat(createPolicy(new TreeLayout(20, 512), 101).isSplitDue()).isFalse();
        assertThat(createPolicy(new TreeLayout(4, 16), 101).isSplitDue()).isFalse();
    }

    @Test
    void over128ShardsWaitForTheLogFormat() {
        var layout = new TreeLayout(20, 16);

        assertThat(SplitPolicy.computeMaxShardCount(layout, LogFormat.GUARDS)).isEqualTo(128);
        assertThat(SplitPolicy.computeMaxShardCount(layout, LogFormat.MANY_SHARDS))
                .isEqualTo(512);
    }

    @Test
    void oneOperatorDelaysASplitOnlyForTheGracePeriod() {
        assertThat(findWaitReason(101, 0)).isNull();
        assertThat(findWaitReason(101, DEADLINE_MILLIS - 1, "a1", "a2", "a3")).contains("1 of 3 operators");
        assertThat(findWaitReason(101, DEADLINE_MILLIS, "a1", "a2", "a3")).isNull();
    }

    @Test
    void manyOperatorsDelayASplitUntilSmallMirrorsWouldLoseTheirShard() {
        assertThat(findWaitReason(139, 10 * DEADLINE_MILLIS, "a1", "b1")).contains("the limit is 1");
        assertThat(findWaitReason(140, 0, "a1", "b1")).isNull();
        assertThat(ShardBudget.computeCapacity(200).keepLimit()).isGreaterThan(140);
    }

    @Test
    void companyAboveTheLimitCausesNoSplitThatCannotShrinkItsShard() {
        List<Long> rangeBytes = new ArrayList<>(Collections.nCopies(128, 1L));
        rangeBytes.set(5, 110L);

        assertThat(new SplitPolicy(new TreeLayout(20, 2), rangeBytes, 100).isSplitDue())
                .isTrue();
        assertThat(new SplitPolicy(new TreeLayout(20, 4), rangeBytes, 100).isSplitDue())
                .isFalse();

        rangeBytes.set(6, 90L);
        assertThat(new SplitPolicy(new TreeLayout(20, 4), rangeBytes, 100).isSplitDue())
                .as("two large companies")
                .isTrue();
    }

    /** Returns a policy for evenly distributed data, with shards of {@code sizePercent} of the limit. */
    private static SplitPolicy createPolicy(TreeLayout layout, long sizePercent) {
        int rangeCount = layout.getMaxShardCount();
        return new SplitPolicy(
                layout, Collections.nCopies(rangeCount, sizePercent), 100L * rangeCount / layout.shardCount());
    }

    private static String findWaitReason(long shardBytes, long nowMillis, String... outdatedIds) {
        return createPolicy(new TreeLayout(20, 16), shardBytes)
                .findWaitReason(FLEET, new Sharding.PendingSplit(32, 0, List.of(outdatedIds)), nowMillis);
    }
}
