package com.finchpost.consensus.gate;

import com.finchpost.consensus.Member;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a {@link Survey}.
 *
 * @param historyId null if the node has no state
 * @param log the current term and the last entry, flushed or not
 * @param floor the floor of the node's gate, if known
 * @param refilling whether the node is known to have lost its disk
 * @param previousMembers the outgoing membership during a change, otherwise empty
 */
public record LogReport(
        @Nullable UUID historyId,
        Watermark log,
        @Nullable Watermark floor,
        boolean refilling,
        List<Member> members,
        List<Member> previousMembers) {
    public static final LogReport EMPTY = new LogReport(null, Watermark.INITIAL, null, true, List.of(), List.of());

    /** Whether the report bounds the node's earlier replies, as far as the node can tell. */
    boolean coversEarlierReplies() {
        return !refilling || floor != null;
    }

    Watermark mergeLogAndFloor() {
        return floor == null ? log : log.merge(floor);
    }
}
