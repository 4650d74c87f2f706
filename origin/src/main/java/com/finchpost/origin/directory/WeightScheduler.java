package com.finchpost.origin.directory;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.SlowStart;
import com.finchpost.origin.time.ClusterTime;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Raises the weights of mirrors in {@link SlowStart} while this node leads. A mirror gains one step for each period that
 * it spends online without interruption, so its declared uplink only limits its weight. See journal/weights.md.
 */
public final class WeightScheduler {
    /** A quarter of the default uplink in Mbit/s. The default is reached after 30 steps, and 1,000 after 152. */
    static final int INITIAL_WEIGHT = 10;

    /** One hour at the default audit interval. */
    private static final int AUDITS_PER_STEP = 120;

    private static final int STEP_DIVISOR = 32;

    private final ReplicatedState state;
    private final ClusterTime time;
    private final Duration auditInterval;

    public WeightScheduler(ReplicatedState state, ClusterTime time, Duration auditInterval) {
        this.state = state;
        this.time = time;
        this.auditInterval = auditInterval;
    }

    public void raiseWeights() throws InterruptedException {
        if (state.log().isLeader()) {
            long nowMillis = time.requireMillis();
            Map<String, Integer> weights =
                    planWeights(state.requireControl().mirrors().values(), auditInterval, nowMillis);
            if (!weights.isEmpty()) {
                state.commitCommand(new ControlCommand.RaiseWeights(weights, nowMillis));
            }
        }
    }

    /** Returns the new weights by mirror key. A mirror gains none while an audit is failing, or if it lacks IPv4. */
    static Map<String, Integer> planWeights(Collection<MirrorRecord> mirrors, Duration auditInterval, long nowMillis) {
        Map<String, Integer> weights = new TreeMap<>();
        for (MirrorRecord mirror : mirrors) {
            SlowStart slowStart = mirror.getSlowStart();
            DirectoryEntry entry = mirror.entry();
            if (slowStart != null
                    && entry.status() == DirectoryEntry.Status.ONLINE
                    && !mirror.isIpv6Only()
                    && AuditRetry.parseReason(mirror.statusReason()).isEmpty()
                    && nowMillis - Math.max(slowStart.sinceMillis(), mirror.statusSinceMillis())
                            >= auditInterval.multipliedBy(AUDITS_PER_STEP).toMillis()) {
                weights.put(entry.key(), entry.weight() + Math.max(1, entry.weight() / STEP_DIVISOR));
            }
        }
        return weights;
    }
}
