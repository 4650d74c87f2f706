package com.finchpost.harness.cluster;

import com.finchpost.harness.fault.Behavior;
import com.finchpost.protocol.directory.NodeAddress;
import java.net.URI;
import java.util.Collection;
import java.util.List;

/**
 * One node of a test cluster.
 *
 * @param behavior what the mirror does when the cluster starts
 * @param process the name of the process that runs the node: the id of that process's first node
 */
public record ClusterNode(String id, Role role, String region, String url, Behavior behavior, String process) {
    public enum Role {
        ORIGIN,
        MIRROR,
        SHIELD,
        /** Serves no lookups, so it is not among {@link ClusterTopology#nodes}. */
        WITNESS,
        /** Serves nothing, so it is not among {@link ClusterTopology#nodes}. Its URL is that of its directory. */
        ARCHIVER
    }

    public static List<String> listIds(Collection<ClusterNode> nodes) {
        return nodes.stream().map(ClusterNode::id).toList();
    }

    /** Whether the node runs the mirror program, as a shield does too. */
    public boolean runsMirrorProgram() {
        return role == Role.MIRROR || role == Role.SHIELD;
    }

    public String getHost() {
        return URI.create(url).getHost();
    }

    public int getPort() {
        return URI.create(url).getPort();
    }

    public NodeAddress toAddress() {
        return new NodeAddress(id, url, region, 1);
    }
}
