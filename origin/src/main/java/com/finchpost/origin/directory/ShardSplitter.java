package com.finchpost.origin.directory;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.control.Sharding;
import com.finchpost.origin.control.SplitCommand;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.TreeLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Carries out the {@link SplitPolicy} and operators' requests. The state is replicated, so a new leader continues it. */
public final class ShardSplitter {
    /** A split is irreversible, so a shard that exceeds the limit only briefly does not start one. */
    static final int DUE_CHECKS_UNTIL_REQUEST = 3;

    private final ReplicatedState state;
    private final ClusterTime time;
    private final long maxShardBytes;
    private final SupportProbe probe;
    /** The mirrors that have confirmed the pending split. Used only by the thread that calls {@link #advanceSplit}. */
    private final Set<String> confirmedUrls = new HashSet<>();

    /** The consecutive checks at which a split was due. Used by the same thread. */
    private int dueCheckCount;

    /** Asks mirrors whether they follow a split. */
    public interface SupportProbe {
        List<String> selectSupportingUrls(List<String> urls, int shardCount) throws InterruptedException;
    }

    public ShardSplitter(ReplicatedState state, ClusterTime time, long maxShardBytes, SupportProbe probe) {
        this.state = state;
        this.time = time;
        this.maxShardBytes = maxShardBytes;
        this.probe = probe;
    }

    /** While this node leads, requests a split that is due, and executes a pending one that need not wait. */
    public void advanceSplit() throws InterruptedException {
        // Followers measure too, because they plan the shards of mirrors that enrol through them.
        state.requireStore()
                .shardSizes()
                .measureChangedRanges(state.requireLayout(state.machine().getControl()), maxShardBytes);
        boolean enabled = state.log().isLeader();
        if (enabled) {
            requestSplitIfDue(state.requireControl());
        } else {
            dueCheckCount = 0;
        }
        ControlState control = state.machine().getControl();
        Sharding.PendingSplit pending = control.sharding().pendingSplit();
        if (!enabled || pending == null) {
            confirmedUrls.clear();
            return;
        }
        var probed = new Sharding.PendingSplit(
                pending.shardCount(), pending.requestedAtMillis(), findOutdatedMirrors(control, pending.shardCount()));
        if (createPolicy(control).findWaitReason(control, probed, time.requireMillis()) == null) {
            state.commitCommand(new SplitCommand.ExecuteSplit(pending.shardCount()));
            confirmedUrls.clear();
        } else if (!probed.equals(pending)) {
            state.commitCommand(new SplitCommand.RecordOutdatedMirrors(probed.outdatedMirrorIds()));
        }
    }

    /** Returns the command that requests {@code shardCount} shards, or throws status 400 if no split leads there. */
    public SplitCommand createRequest(int shardCount) {
        TreeLayout layout = state.requireLayout(state.requireControl());
        var _ = JsonBodies.validateInput(() -> {
            checkArgument(
                    shardCount > layout.shardCount(),
                    "shard_count is %s, but the network has %s shards and cannot merge them",
                    shardCount,
                    layout.shardCount());
            var requested = new TreeLayout(layout.bucketBits(), shardCount);
            checkArgument(
                    shardCount <= getMaxShardCount(layout),
                    "shard_count is %s; over %s shards need every origin node upgraded to this release",
                    shardCount,
                    getMaxShardCount(layout));
            return requested;
        });
        return new SplitCommand.RequestSplit(shardCount, time.requireMillis());
    }

    public ShardStatus getStatus() {
        ControlState control = state.requireControl();
        SplitPolicy policy = createPolicy(control);
        Sharding.PendingSplit pending = control.sharding().pendingSplit();
        String waitReason = null;
        if (pending != null) {
            waitReason = policy.findWaitReason(control, pending, time.requireMillis());
        }
        return new ShardStatus(
                policy.layout().shardCount(),
                getMaxShardCount(policy.layout()),
                policy.computeLargestShardBytes(),
                maxShardBytes,
                pending,
                waitReason);
    }

    private void requestSplitIfDue(ControlState control) throws InterruptedException {
        SplitPolicy policy = createPolicy(control);
        dueCheckCount = control.sharding().pendingSplit() == null
                        && state.requireStore().shardSizes().isFullyMeasured()
                        && policy.isSplitDue()
                ? dueCheckCount + 1
                : 0;
        if (dueCheckCount >= DUE_CHECKS_UNTIL_REQUEST) {
            dueCheckCount = 0;
            measureOversizedShards(policy.layout());
            if (state.log().isLeader()
                    && state.requireControl().sharding().equals(control.sharding())
                    && createPolicy(control).isSplitDue()) {
                state.commitCommand(
                        new SplitCommand.RequestSplit(2 * policy.layout().shardCount(), time.requireMillis()));
            }
        }
    }

    private void measureOversizedShards(TreeLayout layout) throws InterruptedException {
        List<Long> shardBytes = ShardBudget.estimateShardBytes(state, layout);
        Set<Integer> oversizedShards = IntStream.range(0, layout.shardCount())
                .filter(shard -> shardBytes.get(shard) > maxShardBytes)
                .boxed()
                .collect(Collectors.toSet());
        state.requireStore().shardSizes().measureShards(layout, oversizedShards);
    }

    private List<String> findOutdatedMirrors(ControlState control, int shardCount) throws InterruptedException {
        List<DirectoryEntry> online = SplitPolicy.listOnlineMirrors(control);
        confirmedUrls.addAll(probe.selectSupportingUrls(
                online.stream()
                        .map(DirectoryEntry::url)
                        .filter(url -> !confirmedUrls.contains(url))
                        .toList(),
                shardCount));
        return online.stream()
                .filter(mirror -> !confirmedUrls.contains(mirror.url()))
                .map(DirectoryEntry::id)
                .toList();
    }

    private int getMaxShardCount(TreeLayout layout) {
        return SplitPolicy.computeMaxShardCount(layout, state.machine().getLogFormat());
    }

    private SplitPolicy createPolicy(ControlState control) {
        TreeLayout layout = state.requireLayout(control);
        TreeLayout finestLayout = new TreeLayout(layout.bucketBits(), getMaxShardCount(layout));
        return new SplitPolicy(layout, ShardBudget.estimateShardBytes(state, finestLayout), maxShardBytes);
    }
}
