package com.finchpost.harness.cluster;

import com.finchpost.files.JsonFiles;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.network.RoundTrips;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.transport.ChannelCustomizer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contents of {@code cluster.json}. */
public record ClusterTopology(
        int format,
        RoundTrips roundTrips,
        List<String> originJvmOptions,
        List<String> mirrorJvmOptions,
        List<ClusterNode> nodes,
        @Nullable String archiveDirectory) {
    public static final String ARCHIVER_ID = "archiver";

    static final int FORMAT = 1;
    static final String FILE_NAME = "cluster.json";

    public ClusterTopology {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    public static ClusterTopology readDirectory(Path clusterDirectory) throws IOException {
        return JsonFiles.readFile(clusterDirectory.resolve(FILE_NAME), ClusterTopology.class);
    }

    /** Returns the nodes, and then the archiver if there is one. */
    List<ClusterNode> listNodesAndArchiver() {
        return Stream.concat(
                        nodes.stream(),
                        Stream.ofNullable(archiveDirectory)
                                .map(directory -> new ClusterNode(
                                        ARCHIVER_ID,
                                        ClusterNode.Role.ARCHIVER,
                                        nodes.getFirst().region(),
                                        Path.of(directory).toUri().toString(),
                                        Behavior.HONEST,
                                        ARCHIVER_ID)))
                .toList();
    }

    public List<String> listRegions() {
        return nodes.stream().map(ClusterNode::region).distinct().sorted().toList();
    }

    /** Returns the delay of connections from {@code sourceRegion}. Creating it is slow; share the result. */
    public ChannelCustomizer createLinkDelay(String sourceRegion) {
        Map<String, String> regionByAuthority = nodes.stream()
                .collect(Collectors.toMap(node -> URI.create(node.url()).getAuthority(), ClusterNode::region));
        return roundTrips.createLinkDelay(
                sourceRegion, address -> regionByAuthority.get(address.getHostString() + ":" + address.getPort()));
    }
}
