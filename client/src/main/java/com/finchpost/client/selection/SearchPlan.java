package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.List;

/**
 * How a search starts. A lookup and its time search use one plan, so that they share connections.
 *
 * @param firstHedgeMillis the time in which a healthy nearby mirror completes a handshake, or responds on an open connection
 * @param coldResponseMillis the time in which a healthy nearby mirror responds on a new connection
 */
public record SearchPlan(
        List<NodeAddress> firstNodes, int firstHedgeSize, long firstHedgeMillis, long coldResponseMillis) {
    public SearchPlan withFirstNodes(List<NodeAddress> nodes) {
        return new SearchPlan(nodes, firstHedgeSize, firstHedgeMillis, coldResponseMillis);
    }

    public SearchPlan delayHedges(long extraMillis) {
        return new SearchPlan(
                firstNodes, firstHedgeSize, firstHedgeMillis + extraMillis, coldResponseMillis + extraMillis);
    }
}
