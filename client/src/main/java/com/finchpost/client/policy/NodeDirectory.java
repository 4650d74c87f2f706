package com.finchpost.client.policy;

import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every node address that a client knows. Immutable, so that clients can share one. Nodes are identified by URL. */
public final class NodeDirectory {
    private final List<NodeAddress> origins;
    private final List<NodeAddress> mirrors;
    private final List<NodeAddress> shields;
    private final Map<String, NodeAddress> mirrorsByUrl;
    private final Map<String, NodeAddress> shieldsByUrl;
    private final ImmutableListMultimap<String, NodeAddress> mirrorsByRegion;
    private final Set<String> inactiveUrls;
    private final Map<String, String> operatorsByUrl;
    private final int maxWeight;

    public NodeDirectory(Collection<NodeAddress> origins, Collection<NodeAddress> mirrors) {
        this(origins, mirrors, Set.of(), Set.of(), Map.of());
    }

    /**
     * Creates a directory. Of two addresses with the same URL, the later one is kept.
     *
     * @param mirrors the volunteers' mirrors, and the shields, which {@code shieldUrls} names
     * @param inactiveUrls the mirrors and shields that are offline or delisted
     */
    public NodeDirectory(
            Collection<NodeAddress> origins,
            Collection<NodeAddress> mirrors,
            Set<String> shieldUrls,
            Set<String> inactiveUrls,
            Map<String, String> operatorsByUrl) {
        this.origins = List.copyOf(indexByUrl(origins).values());
        this.mirrorsByUrl = indexByUrl(mirrors);
        this.shieldsByUrl = new LinkedHashMap<>(Maps.filterKeys(mirrorsByUrl, shieldUrls::contains));
        this.shields = List.copyOf(shieldsByUrl.values());
        mirrorsByUrl.keySet().removeAll(shieldUrls);
        this.mirrors = List.copyOf(mirrorsByUrl.values());
        this.mirrorsByRegion = Multimaps.index(this.mirrors, NodeAddress::region);
        this.inactiveUrls = Set.copyOf(inactiveUrls);
        this.operatorsByUrl = Map.copyOf(operatorsByUrl);
        this.maxWeight =
                this.mirrors.stream().mapToInt(NodeAddress::weight).max().orElse(0);
    }

    public List<NodeAddress> getOrigins() {
        return origins;
    }

    public List<NodeAddress> getShields() {
        return shields;
    }

    public Set<String> getShieldUrls() {
        return Set.copyOf(shieldsByUrl.keySet());
    }

    public List<NodeAddress> listMirrorsAndShields() {
        return Stream.concat(mirrors.stream(), shields.stream()).toList();
    }

    /** Returns the volunteers' mirrors. */
    public List<NodeAddress> getMirrors() {
        return mirrors;
    }

    public Set<String> getInactiveUrls() {
        return inactiveUrls;
    }

    public Map<String, String> getOperatorsByUrl() {
        return operatorsByUrl;
    }

    int getMaxWeight() {
        return maxWeight;
    }

    List<NodeAddress> getMirrorsIn(String region) {
        return mirrorsByRegion.get(region);
    }

    List<String> getRegions() {
        return mirrorsByRegion.keySet().asList();
    }

    @Nullable
    NodeAddress findNode(String url) {
        NodeAddress node = mirrorsByUrl.getOrDefault(url, shieldsByUrl.get(url));
        return node != null
                ? node
                : origins.stream()
                        .filter(origin -> origin.url().equals(url))
                        .findFirst()
                        .orElse(null);
    }

    boolean isMirror(NodeAddress node) {
        return mirrorsByUrl.containsKey(node.url());
    }

    boolean isShield(NodeAddress node) {
        return shieldsByUrl.containsKey(node.url());
    }

    boolean isOrigin(NodeAddress node) {
        return !isMirror(node)
                && !isShield(node)
                && origins.stream().anyMatch(origin -> origin.url().equals(node.url()));
    }

    boolean isInactive(NodeAddress node) {
        return inactiveUrls.contains(node.url());
    }

    /** The configuration names no operators, so a mirror counts as its own until the signed directory has been read. */
    String getOperator(NodeAddress node) {
        return operatorsByUrl.getOrDefault(node.url(), node.url());
    }

    private static Map<String, NodeAddress> indexByUrl(Collection<NodeAddress> nodes) {
        Map<String, NodeAddress> nodesByUrl = new LinkedHashMap<>();
        nodes.forEach(node -> nodesByUrl.put(node.url(), node));
        return nodesByUrl;
    }
}
