package com.finchpost.chaos.fault;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.Member;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.origin.config.OriginConfig;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** The links between origin nodes. HTTP is not affected, so clients still reach a leader that has been cut off. */
final class PeerLinks implements Closeable {
    private final Table<String, String, LinkProxy> proxies = TreeBasedTable.create();

    /** Rewrites the configuration of the stopped origin nodes, so that they dial each other through proxies. */
    PeerLinks(LocalCluster cluster) throws IOException {
        for (ClusterNode origin : cluster.getOrigins()) {
            Path file = cluster.getNodeDirectory(origin.id()).getOriginConfigFile();
            OriginConfig config = OriginConfig.readFile(file);
            for (Member member : config.cluster().members()) {
                if (!member.id().equals(origin.id())) {
                    HostAndPort address = HostAndPort.fromString(member.address());
                    proxies.put(
                            origin.id(),
                            member.id(),
                            new LinkProxy(new InetSocketAddress(address.getHost(), address.getPort())));
                }
            }
            JsonFiles.writeFile(
                    file,
                    config.withDialOverrides(Maps.transformValues(proxies.row(origin.id()), LinkProxy::getAddress)));
        }
    }

    /** Sets the mode of the connections from each of {@code sources} to each of {@code targets}. */
    void setMode(List<String> sources, List<String> targets, LinkProxy.Mode mode) {
        for (Table.Cell<String, String, LinkProxy> link : proxies.cellSet()) {
            if (sources.contains(link.getRowKey()) && targets.contains(link.getColumnKey())) {
                requireNonNull(link.getValue()).setMode(mode);
            }
        }
    }

    void partitionNodes(List<String> firstSide, List<String> secondSide) {
        setMode(firstSide, secondSide, LinkProxy.Mode.BLOCKED);
        setMode(secondSide, firstSide, LinkProxy.Mode.BLOCKED);
    }

    void healLinks(boolean dropsHeldBytes) throws IOException {
        for (LinkProxy proxy : proxies.values()) {
            if (dropsHeldBytes) {
                proxy.resetConnections();
            }
            proxy.setMode(LinkProxy.Mode.OPEN);
        }
    }

    @Override
    public void close() throws IOException {
        for (LinkProxy proxy : proxies.values()) {
            proxy.close();
        }
    }
}
