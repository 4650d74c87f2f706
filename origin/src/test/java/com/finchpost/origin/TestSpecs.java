package com.finchpost.origin;

import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.LoopbackPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Specifications of test networks on loopback. */
public final class TestSpecs {
    static final String NETWORK_ID = "test.example";

    private TestSpecs() {}

    /** Returns a node on free ports. A null {@code runtimeDirectory} selects the default, on tmpfs. */
    public static NodeSpec createNodeSpec(String id, @Nullable Path runtimeDirectory) {
        int port = LoopbackPorts.findFreePort();
        return new NodeSpec(
                id,
                "europe",
                "http://127.0.0.1:" + port,
                ServerConfig.ofLoopback(port),
                "127.0.0.1:" + LoopbackPorts.findFreePort(),
                null,
                Objects.toString(runtimeDirectory, null));
    }

    /** Returns a network with the shard count of {@code mirrors}, or the default if that is empty. */
    public static NetworkSpec createNetworkSpec(
            List<NodeSpec> origins,
            List<DirectoryEntry> mirrors,
            boolean allowPrivateAddresses,
            OriginSettings settings) {
        Integer shardCount = mirrors.isEmpty() ? null : mirrors.getFirst().shardCount();
        return new NetworkSpec(
                NetworkSpec.FORMAT,
                NETWORK_ID,
                origins,
                mirrors,
                null,
                0L,
                null,
                shardCount,
                null,
                null,
                null,
                allowPrivateAddresses,
                null,
                settings);
    }
}
