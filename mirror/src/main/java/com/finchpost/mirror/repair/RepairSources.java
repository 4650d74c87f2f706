package com.finchpost.mirror.repair;

import com.finchpost.mirror.holder.Holder;
import com.finchpost.mirror.holder.HolderTable;
import com.finchpost.replica.repair.RepairRunner;
import com.finchpost.replica.repair.RepairSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spreads repair steps over holders. */
final class RepairSources {
    /** A second step on one source keeps its uplink busy while the first is being applied. */
    private static final int MAX_STEPS_PER_SOURCE = 2;

    private RepairSources() {}

    /** Reserves a holder of {@code selection} or, if all of them are busy, one of as many more. */
    static @Nullable RepairSource acquireReadyMirror(HolderTable holders, int shard, HolderTable.Selection selection) {
        RepairSource source = acquireRandom(selection.usable());
        if (source != null || selection.usable().size() < RepairRunner.MAX_PARALLEL_STEPS) {
            return source;
        }
        return acquireRandom(holders.selectHolders(shard, 2 * RepairRunner.MAX_PARALLEL_STEPS, Holder::acceptsRepair)
                .usable());
    }

    static @Nullable RepairSource acquireRandom(List<Holder> candidates) {
        List<Holder> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled);
        return acquireLeastLoaded(shuffled);
    }

    /** Prefers the nearest origin node. */
    static @Nullable RepairSource acquireOrigin(HolderTable holders) {
        return acquireLeastLoaded(holders.listReadyOrigins());
    }

    /** Reserves the first of the {@code candidates} that run the fewest steps. */
    private static @Nullable RepairSource acquireLeastLoaded(List<Holder> candidates) {
        for (int maxStepCount = 1; maxStepCount <= MAX_STEPS_PER_SOURCE; maxStepCount++) {
            for (Holder holder : candidates) {
                RepairSource source = holder.tryAcquireForRepair(maxStepCount);
                if (source != null) {
                    return source;
                }
            }
        }
        return null;
    }
}
