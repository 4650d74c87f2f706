package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Every node address that a client knows. Immutable, so that clients can share one. Nodes are identified by URL. */
public final class NodeDirectory {
    private final List<NodeAddress> origins;
    private final Map<String, NodeAddress> mirrorsByUrl;
    private final ImmutableListMultimap<String, NodeAddress> mirrorsByRegion;
    private final Set<String> inactiveUrls;

    /**
     * Creates a directory. Of two addresses with the same URL, the later one is kept.
     *
     * @param inactiveUrls the mirrors that are offline or delisted
     */
    public NodeDirectory(Collection<NodeAddress> origins, Collection<NodeAddress> mirrors, Set<String> inactiveUrls) {
        this.origins = List.copyOf(indexByUrl(origins).values());
        this.mirrorsByUrl = indexByUrl(mirrors);
        this.mirrorsByRegion = Multimaps.index(mirrorsByUrl.values(), NodeAddress::region);
        this.inactiveUrls = Set.copyOf(inactiveUrls);
    }

    public List<NodeAddress> getOrigins() {
        return origins;
    }

    public Collection<NodeAddress> getMirrors() {
        return mirrorsByRegion.values();
    }

    public Set<String> getInactiveUrls() {
        return inactiveUrls;
    }

    List<NodeAddress> getMirrorsIn(String region) {
        return mirrorsByRegion.get(region);
    }

    List<String> getRegions() {
        return mirrorsByRegion.keySet().asList();
    }

    Optional<NodeAddress> findMirror(String url) {
        return Optional.ofNullable(mirrorsByUrl.get(url));
    }

    boolean isOrigin(String url) {
        return origins.stream().anyMatch(origin -> origin.url().equals(url));
    }

    boolean isMirror(NodeAddress node) {
        return mirrorsByUrl.containsKey(node.url());
    }

    private static Map<String, NodeAddress> indexByUrl(Collection<NodeAddress> nodes) {
        Map<String, NodeAddress> nodesByUrl = new LinkedHashMap<>();
        nodes.forEach(node -> nodesByUrl.put(node.url(), node));
        return nodesByUrl;
    }
}
