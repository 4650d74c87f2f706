package com.finchpost.chaos.fault;

import static java.util.Objects.requireNonNull;

import com.finchpost.consensus.Member;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.origin.config.OriginConfig;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** The links between origin nodes. HTTP is not affected, so clients still reach a leader that has been cut off. */
public final class PeerLinks implements Closeable {
    private final Table<String, String, LinkProxy> proxies = TreeBasedTable.create();

    private final LocalCluster cluster;

    PeerLinks(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        List<Member> members = OriginConfig.readFile(
                        getConfigFile(cluster.getOrigins().getFirst().id()))
                .cluster()
                .members();
        for (Member source : members) {
            for (Member target : members) {
                if (!source.equals(target)) {
                    HostAndPort address = HostAndPort.fromString(target.address());
                    proxies.put(
                            source.id(),
                            target.id(),
                            new LinkProxy(
                                    allocateProxyAddress(),
                                    new InetSocketAddress(address.getHost(), address.getPort())));
                }
            }
        }
        writeDialOverrides();
    }

    /** Rewrites the configuration of the stopped origin nodes, so that they dial each other through the proxies. */
    void writeDialOverrides() throws IOException {
        for (String id : proxies.rowKeySet()) {
            JsonFiles.writeFile(
                    getConfigFile(id),
                    OriginConfig.readFile(getConfigFile(id))
                            .withDialOverrides(Maps.transformValues(proxies.row(id), LinkProxy::getAddress)));
        }
    }

    /** Blocks all connections but those from {@code source} to {@code targets}, so that no other node can be elected. */
    public void connectOnly(String source, List<String> targets) {
        for (Table.Cell<String, String, LinkProxy> link : proxies.cellSet()) {
            boolean open = source.equals(link.getRowKey()) && targets.contains(link.getColumnKey());
            requireNonNull(link.getValue()).setMode(open ? LinkMode.OPEN : LinkMode.BLOCKED);
        }
    }

    public void blockAllLinks() {
        proxies.values().forEach(proxy -> proxy.setMode(LinkMode.BLOCKED));
    }

    /** Sets the mode of the connections from each of {@code sources} to each of {@code targets}. */
    public void setMode(List<String> sources, List<String> targets, LinkMode mode) {
        for (Table.Cell<String, String, LinkProxy> link : proxies.cellSet()) {
            if (sources.contains(link.getRowKey()) && targets.contains(link.getColumnKey())) {
                requireNonNull(link.getValue()).setMode(mode);
            }
        }
    }

    public void partitionNodes(List<String> firstSide, List<String> secondSide) {
        setMode(firstSide, secondSide, LinkMode.BLOCKED);
        setMode(secondSide, firstSide, LinkMode.BLOCKED);
    }

    public void healLinks(boolean dropsHeldBytes) throws IOException {
        for (LinkProxy proxy : proxies.values()) {
            if (dropsHeldBytes) {
                proxy.resetConnections();
            }
            proxy.setMode(LinkMode.OPEN);
        }
    }

    @Override
    public void close() throws IOException {
        for (LinkProxy proxy : proxies.values()) {
            proxy.close();
        }
    }

    /** In an emulated network, the path from a node to its proxy is a link between regions. */
    private InetSocketAddress allocateProxyAddress() {
        return EmulatedNetwork.isActive()
                ? new InetSocketAddress(
                        InetAddress.ofLiteral(EmulatedAddresses.getNodeHost(0, proxies.size())),
                        EmulatedAddresses.REMOTE_PORT)
                : new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    private Path getConfigFile(String id) {
        return cluster.getNodeDirectory(id).getOriginConfigFile();
    }
}
