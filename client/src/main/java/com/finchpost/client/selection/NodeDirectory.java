package com.finchpost.client.selection;

import com.finchpost.protocol.directory.NodeAddress;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every node address that a client knows. Immutable, so that clients can share one. Nodes are identified by URL. */
public final class NodeDirectory {
    private final List<NodeAddress> origins;
    private final Map<String, NodeAddress> mirrorsByUrl;
    private final ImmutableMap<String, WeightedMirrors> mirrorsByRegion;
    private final WeightedMirrors allMirrors;
    private final Set<String> inactiveUrls;

    /**
     * Creates a directory. Of two addresses with the same URL, the later one is kept.
     *
     * @param inactiveUrls the mirrors that are offline or delisted
     */
    public NodeDirectory(Collection<NodeAddress> origins, Collection<NodeAddress> mirrors, Set<String> inactiveUrls) {
        this.origins = List.copyOf(indexByUrl(origins).values());
        this.mirrorsByUrl = ImmutableMap.copyOf(indexByUrl(mirrors));
        this.mirrorsByRegion = ImmutableMap.copyOf(Maps.transformValues(
                Multimaps.index(getMirrors(), NodeAddress::region).asMap(), WeightedMirrors::new));
        this.allMirrors = new WeightedMirrors(getMirrors());
        this.inactiveUrls = Set.copyOf(inactiveUrls);
    }

    public List<NodeAddress> getOrigins() {
        return origins;
    }

    public Collection<NodeAddress> getMirrors() {
        return mirrorsByUrl.values();
    }

    public Set<String> getInactiveUrls() {
        return inactiveUrls;
    }

    /** Returns every mirror if {@code region} is null. */
    WeightedMirrors getMirrorsIn(@Nullable String region) {
        return region == null ? allMirrors : mirrorsByRegion.getOrDefault(region, WeightedMirrors.EMPTY);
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
