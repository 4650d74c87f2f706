package com.finchpost.consensus;

import com.finchpost.consensus.LogStatus.GateState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the group.
 *
 * @param waitReason what the node waits for, worded for an operator; null when the gate is open
 */
public record LogStatus(
        String nodeId,
        long term,
        @Nullable String leaderId,
        List<Member> members,
        long commitIndex,
        long appliedIndex,
        GateState gateState,
        @Nullable String waitReason) {

    /** How far the node is from voting without restriction and being caught up. */
    public enum GateState {
        /** The node needs a peer's checkpoint. */
        AWAITING_CHECKPOINT,
        /** The node cannot prove its disk current, and too few peers have reported their logs. */
        AWAITING_PEERS,
        /** The node has yet to receive or apply entries that were committed before it started. */
        CATCHING_UP,
        OPEN
    }
}
